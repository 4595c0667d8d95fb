package era

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"math/bits"
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/merkle"
	"github.com/tidewell/quayside/internal/core/sig"
)

// This file reads CometBFT's signed headers without its code, which is most of a
// node. Its test compares every step with that code.

// Field numbers, from tendermint/types/types.proto and canonical.proto.
const (
	signedHeader, signedCommit = 1, 2

	headerVersion, headerHeight, headerTime, headerLastBlock = 1, 3, 4, 5
	headerChain, headerDataHash, headerAppHash, headerFields = 2, 7, 11, 14

	commitHeight, commitRound, commitBlock, commitVotes = 1, 2, 3, 4
	voteFlag, voteValidator, voteTime, voteSignature    = 1, 2, 3, 4
	blockHash, seconds, nanoseconds                     = 1, 1, 2

	signedType, signedHeight, signedRound, signedBlock, signedTime, signedChain = 1, 2, 3, 4, 5, 6
)

const (
	precommit, forBlock   = 2, 2 // a vote's type and its flag
	validatorAddressBytes = 20
	// maxHeader bounds a signed header, which for 100 validators takes 12 KB.
	maxHeader = 64 << 10
)

// Header is what the validators signed about a block.
type Header struct {
	Height uint64
	Time   time.Time
	// AppHash is the hash of the ledger's state after the block before.
	AppHash merkle.Hash
	// Hash is the block's, and Last that of the block before.
	Hash, Last merkle.Hash
	// Opens is set in an era's first block, which names no block before it.
	Opens    bool
	dataHash merkle.Hash
}

// Holds reports whether the block's transactions have exactly these SHA-256 hashes.
func (h Header) Holds(hashes [][]byte) bool { return treeRoot(hashes) == h.dataHash }

// nameOf returns the name of the era that a signed header claims.
func nameOf(encoded []byte) string {
	return string(decode(decode(encoded).get(signedHeader).bytes).get(headerChain).bytes)
}

// Header decodes a tendermint.types.SignedHeader, and checks that over two thirds of the
// era's validators signed it under its name. It takes any height: see [List.Header].
func (e Era) Header(encoded []byte) (Header, error) {
	signed := decode(encoded)
	header, commit := decode(signed.get(signedHeader).bytes), decode(signed.get(signedCommit).bytes)
	height, err := e.commit(commit)
	if err != nil {
		return Header{}, err
	}
	hash := hashHeader(header)
	if !bytes.Equal(hash[:], decode(commit.get(commitBlock).bytes).get(blockHash).bytes) {
		return Header{}, fmt.Errorf("the header is not the one that the validators signed for block %d", height)
	}
	at := decode(header.get(headerTime).bytes)
	last := decode(header.get(headerLastBlock).bytes).get(blockHash).bytes
	return Header{
		Height: height, Time: time.Unix(int64(at.get(seconds).number), int64(at.get(nanoseconds).number)).UTC(),
		AppHash: toHash(header.get(headerAppHash).bytes), Hash: hash, Last: toHash(last), Opens: len(last) == 0,
		dataHash: toHash(header.get(headerDataHash).bytes),
	}, nil
}

// Commit returns the height of a tendermint.types.Commit, if the validators of that block's era signed it.
func (l List) Commit(encoded []byte) (uint64, error) {
	commit := decode(encoded)
	return l.At(commit.get(commitHeight).number).commit(commit)
}

// commit returns the height of the block that a quorum signed.
func (e Era) commit(commit message) (uint64, error) {
	height := commit.get(commitHeight).number
	if height == 0 {
		return 0, errors.New("the signatures do not decode, or are for no block")
	}
	vote := protowire.AppendVarint(protowire.AppendTag(nil, signedType, protowire.VarintType), precommit)
	vote = appendFixed(appendFixed(vote, signedHeight, height), signedRound, commit.get(commitRound).number)
	vote = appendBytes(vote, signedBlock, commit.get(commitBlock).bytes)
	keys := make(map[string]genesis.Address) // by the address that a vote names
	for _, key := range e.Validators {
		sum := sha256.Sum256(key[:])
		keys[string(sum[:validatorAddressBytes])] = key
	}
	seen, good := make(map[genesis.Address]bool), 0
	for _, f := range commit {
		if f.tag != commitVotes {
			continue
		}
		cast := decode(f.bytes)
		key, known := keys[string(cast.get(voteValidator).bytes)]
		if !known || seen[key] || cast.get(voteFlag).number != forBlock {
			continue
		}
		seen[key] = true
		text := appendBytes(appendBytes(slices.Clip(vote), signedTime, cast.get(voteTime).bytes), signedChain, []byte(e.Name()))
		if !sig.Verify(key[:], protowire.AppendBytes(nil, text), cast.get(voteSignature).bytes) {
			return 0, fmt.Errorf("the validators did not sign block %d: the signature of %s is false", height, key.Short())
		}
		good++
	}
	if good < e.Validators.Quorum() {
		return 0, fmt.Errorf("the validators did not sign block %d: it has the votes of %d of %d", height, good, len(keys))
	}
	return height, nil
}

// hashHeader hashes each field as a message: as it is, or as the only field of one.
func hashHeader(header message) merkle.Hash {
	leaves := make([][]byte, headerFields)
	for i := range leaves {
		switch f := header.get(protowire.Number(i + 1)); f.tag {
		case headerVersion, headerTime, headerLastBlock:
			leaves[i] = f.bytes
		case headerHeight:
			leaves[i] = protowire.AppendVarint(protowire.AppendTag(nil, 1, protowire.VarintType), f.number)
		default:
			if len(f.bytes) > 0 {
				leaves[i] = appendBytes(nil, 1, f.bytes)
			}
		}
	}
	return treeRoot(leaves)
}

// treeRoot is the Merkle tree hash of RFC 6962.
func treeRoot(leaves [][]byte) merkle.Hash {
	switch len(leaves) {
	case 0:
		return sha256.Sum256(nil)
	case 1:
		return sha256.Sum256(append([]byte{0}, leaves[0]...))
	}
	split := 1 << (bits.Len(uint(len(leaves)-1)) - 1)
	left, right := treeRoot(leaves[:split]), treeRoot(leaves[split:])
	return sha256.Sum256(slices.Concat([]byte{1}, left[:], right[:]))
}

// toHash pads or cuts bytes of the wrong length, which then fail their check.
func toHash(b []byte) (h merkle.Hash) {
	copy(h[:], b)
	return h
}

// message is the fields of a protobuf message that has only varints and byte strings.
type message []field

type field struct {
	tag    protowire.Number
	number uint64
	bytes  []byte
}

// decode returns no fields for bytes that are not such a message, and nobody has signed that.
func decode(data []byte) (m message) {
	for len(data) > 0 {
		tag, kind, n := protowire.ConsumeTag(data)
		if n < 0 {
			return nil
		}
		f, size := field{tag: tag}, -1
		switch kind {
		case protowire.VarintType:
			f.number, size = protowire.ConsumeVarint(data[n:])
		case protowire.BytesType:
			f.bytes, size = protowire.ConsumeBytes(data[n:])
		}
		if size < 0 {
			return nil
		}
		m, data = append(m, f), data[n+size:]
	}
	return m
}

func (m message) get(tag protowire.Number) field {
	for _, f := range m {
		if f.tag == tag {
			return f
		}
	}
	return field{}
}

func appendBytes(dst []byte, tag protowire.Number, value []byte) []byte {
	return protowire.AppendBytes(protowire.AppendTag(dst, tag, protowire.BytesType), value)
}

func appendFixed(dst []byte, tag protowire.Number, value uint64) []byte {
	if value == 0 {
		return dst
	}
	return protowire.AppendFixed64(protowire.AppendTag(dst, tag, protowire.Fixed64Type), value)
}

// Quiet is how long a reader goes without a block before it shows its last header to the validators.
func Quiet(blockTime time.Duration) time.Duration { return max(time.Second/2, 2*blockTime) }

// Straggle is how much longer than usual validators wait for a late proposer, while a dispute needs its turn.
func Straggle(blockTime time.Duration) time.Duration { return max(8*blockTime, 4*time.Second) }

// LongestWait is how far apart that can put two blocks: it is added to the usual pause, and followed by a wait for the proposal and a new round.
func LongestWait(blockTime time.Duration) time.Duration { return Straggle(blockTime) + 4*blockTime }

// Hearing is how long validators that have all just started wait for that, before they sign.
func Hearing(blockTime time.Duration) time.Duration { return Quiet(blockTime) + time.Second }
