package signed

import (
	"bytes"
	"errors"
	"fmt"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
	"google.golang.org/protobuf/encoding/protowire"
)

// Proposed decodes the parts of a proposed block, and checks that no other parts that pass can have its hash.
// It does not compare the block with its header, or judge it.
//
// The hash leaves out how a block is encoded and cut, and all of the last commit but its signatures.
// Every part but the last must be known to be full. The last commit that it returns has been checked.
func (v *Validators) Proposed(parts [][]byte, height int64) (*cmtproto.Header, *types.Commit, error) {
	if len(parts[len(parts)-1]) == 0 {
		return nil, nil, errors.New("its last part is empty")
	}
	body := bytes.Join(parts, nil)
	if err := v.checkCounts(body); err != nil {
		return nil, nil, err
	}
	var block cmtproto.Block
	if err := block.Unmarshal(body); err != nil {
		return nil, nil, fmt.Errorf("decode a block: %w", err)
	}
	if again, err := block.Marshal(); err != nil || !bytes.Equal(again, body) {
		return nil, nil, errors.New("it is not in its canonical encoding")
	}
	if block.Header.Height != height || block.LastCommit == nil {
		return nil, nil, errors.New("it is for another height, or has no last commit")
	}
	if height == int64(v.Era.First) {
		if !bytes.Equal(Marshal(block.LastCommit), EncodeCommit(&types.Commit{})) {
			return nil, nil, errors.New("an era's first block has a last commit")
		}
		return &block.Header, nil, nil
	}
	commit, err := types.CommitFromProto(block.LastCommit)
	if err != nil {
		return nil, nil, fmt.Errorf("decode a commit: %w", err)
	}
	return &block.Header, commit, v.CheckCommit(commit) // its signatures cover the rest of it
}

// checkCounts counts the entries of an encoded block's lists. An empty entry takes two
// bytes there, and hundreds once it is decoded and hashed.
func (v *Validators) checkCounts(body []byte) error {
	type list struct {
		name  string
		field protowire.Number
		room  int
	}
	lists := map[protowire.Number]*list{2: {"transactions", 1, v.maxTxs}, 3: {"evidence", 1, 0}, 4: {"signatures", 4, v.set.Size()}}
	return eachField(body, func(field protowire.Number, message []byte) error {
		l := lists[field]
		if l == nil {
			return nil
		}
		return eachField(message, func(field protowire.Number, _ []byte) error {
			if field != l.field {
				return nil
			}
			if l.room--; l.room < 0 {
				return fmt.Errorf("it holds more %s than this ledger admits", l.name)
			}
			return nil
		})
	})
}

// eachField passes use each field of a message that has a length.
func eachField(message []byte, use func(protowire.Number, []byte) error) error {
	for len(message) > 0 {
		field, kind, tag := protowire.ConsumeTag(message)
		if tag < 0 {
			return fmt.Errorf("decode a block: %w", protowire.ParseError(tag))
		}
		size := protowire.ConsumeFieldValue(field, kind, message[tag:])
		if size < 0 {
			return fmt.Errorf("decode a block: %w", protowire.ParseError(size))
		}
		if kind == protowire.BytesType {
			value, _ := protowire.ConsumeBytes(message[tag:])
			if err := use(field, value); err != nil {
				return err
			}
		}
		message = message[tag+size:]
	}
	return nil
}
