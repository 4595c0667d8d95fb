// Package signed checks what a ledger node says against the validators' signatures.
//
// An era's validators are fixed, so a reader has no trust to carry from header
// to header: anything that more than two thirds of them signed under the era's
// name can be checked alone. Package era says which blocks are whose.
//
// A block travels, and is stored, as one record:
//
//	u32 length of the commit | tendermint.types.Commit | tendermint.types.Block
//
// The commit is the block's own, so a reader need not wait for the next block.
package signed

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/crypto/merkle"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"github.com/tidewell/quayside/internal/core/era"
	"github.com/tidewell/quayside/internal/core/genesis"
)

const (
	lengthBytes = 4
	// commitBytes is room for a commit, which for 100 validators takes 11 KB.
	commitBytes = 64 << 10
	// txPrefixBytes is the most that protobuf adds to a transaction.
	txPrefixBytes = 6
)

// ErrUnsigned means that a commit is false, or another era's.
var ErrUnsigned = errors.New("the validators did not sign")

// Validators is one era's validator set. It is safe for concurrent use.
type Validators struct {
	Era era.Era
	// ChainName is the era's name, which CometBFT signs as its chain id.
	ChainName string
	// MaxBlockBytes bounds an encoded block. It leaves room for a block whose
	// transactions fill the genesis's cap exactly.
	MaxBlockBytes int
	maxTxs        int
	set           *types.ValidatorSet
}

// NewValidators returns the validators of the era that g founds.
func NewValidators(g *genesis.Genesis) *Validators { return ValidatorsOf(g, era.First(g)) }

// ValidatorsOf returns the validators of an era of g's chain.
func ValidatorsOf(g *genesis.Genesis, e era.Era) *Validators {
	members := make([]*types.Validator, len(e.Validators))
	for i, key := range e.Validators {
		members[i] = types.NewValidator(ed25519.PubKey(key[:]), 1)
	}
	// CometBFT sets aside room for a header and a commit, with signatures far longer than ours.
	reserved := types.MaxBlockSizeBytes - int(types.MaxDataBytes(types.MaxBlockSizeBytes, 0, len(members)))
	return &Validators{
		Era:           e,
		ChainName:     e.Name(),
		MaxBlockBytes: g.ConsensusBytes() + g.Limits.BlockTxs*txPrefixBytes + reserved,
		maxTxs:        g.Limits.BlockTxs,
		set:           types.NewValidatorSet(members),
	}
}

// Set returns a copy of the set, with the proposer of the era's first block chosen.
func (v *Validators) Set() *types.ValidatorSet { return v.set.Copy() }

// MaxRecordBytes bounds a record.
func (v *Validators) MaxRecordBytes() int { return v.MaxBlockBytes + commitBytes }

// CheckCommit returns nil if a quorum signed the commit and no signature in it is false.
func (v *Validators) CheckCommit(commit *types.Commit) error {
	if commit.Height < int64(v.Era.First) {
		return errors.New("the commit is for no block of this era")
	}
	if err := v.set.VerifyCommit(v.ChainName, commit.BlockID, commit.Height, commit); err != nil {
		return fmt.Errorf("%w block %d: %w", ErrUnsigned, commit.Height, err)
	}
	return nil
}

// Record decodes a record, and checks that it is the signed block at height.
// It decodes only bytes that a quorum has signed, since others could take gigabytes.
func (v *Validators) Record(encoded []byte, height uint64) (*Record, error) {
	r, err := splitRecord(encoded)
	if err != nil {
		return nil, err
	}
	if uint64(r.Commit.Height) != height {
		return nil, fmt.Errorf("got block %d in place of block %d", r.Commit.Height, height)
	}
	if err := v.CheckCommit(r.Commit); err != nil {
		return nil, err
	}
	// The block's hash leaves out some of its encoding, such as the round of the commit before. The hash of its parts does not.
	if !r.Parts().HasHeader(r.Commit.BlockID.PartSetHeader) {
		return nil, fmt.Errorf("block %d is not encoded as it was signed", height)
	}
	if err := r.decodeBlock(); err != nil {
		return nil, err
	}
	return r, nil
}

// Record is a block with the commit that decided it.
type Record struct {
	Block  *types.Block
	Commit *types.Commit
	Body   []byte // the block as it was encoded, which the commit's parts cover
}

// Parts cuts the block as consensus sent it. Earlier releases took a block
// whose last part was empty, and only the commit's count of parts shows that.
func (r *Record) Parts() *types.PartSet {
	const size = int(types.BlockPartSizeBytes)
	if len(r.Body) != (int(r.Commit.BlockID.PartSetHeader.Total)-1)*size {
		return types.NewPartSetFromData(r.Body, types.BlockPartSizeBytes)
	}
	return PartsOf(append(slices.Collect(slices.Chunk(r.Body, size)), nil)...)
}

// PartsOf returns the set of exactly these parts.
func PartsOf(pieces ...[]byte) *types.PartSet {
	root, proofs := merkle.ProofsFromByteSlices(pieces)
	parts := types.NewPartSetFromHeader(types.PartSetHeader{Total: uint32(len(pieces)), Hash: root})
	for i, piece := range pieces {
		_, _ = parts.AddPart(&types.Part{Index: uint32(i), Bytes: piece, Proof: *proofs[i]}) // it has its proof
	}
	return parts
}

// EncodeRecord joins a commit and the parts of its block.
func EncodeRecord(commit *types.Commit, parts *types.PartSet) []byte {
	signatures := EncodeCommit(commit)
	out := make([]byte, 0, lengthBytes+len(signatures)+int(parts.ByteSize()))
	out = append(binary.LittleEndian.AppendUint32(out, uint32(len(signatures))), signatures...)
	for i := range int(parts.Total()) {
		out = append(out, parts.GetPart(i).Bytes...)
	}
	return out
}

// DecodeRecord checks that a record's commit names its block, but no signature. It is for a node's own files.
func DecodeRecord(encoded []byte) (*Record, error) {
	r, err := splitRecord(encoded)
	if err != nil {
		return nil, err
	}
	if err := r.decodeBlock(); err != nil {
		return nil, err
	}
	return r, nil
}

// splitRecord returns a record whose Block is yet to be decoded.
func splitRecord(encoded []byte) (*Record, error) {
	if len(encoded) < lengthBytes {
		return nil, errors.New("the block's record is cut short")
	}
	size, rest := binary.LittleEndian.Uint32(encoded), encoded[lengthBytes:]
	if uint64(size) > uint64(len(rest)) {
		return nil, errors.New("the block's record is cut short")
	}
	commit, err := DecodeCommit(rest[:size])
	return &Record{Commit: commit, Body: rest[size:]}, err
}

func (r *Record) decodeBlock() (err error) {
	var message cmtproto.Block
	if err := message.Unmarshal(r.Body); err != nil {
		return fmt.Errorf("decode a block: %w", err)
	}
	if len(message.Evidence.Evidence) > 0 {
		return errors.New("the block holds evidence, which this ledger never admits")
	}
	if r.Block, err = types.BlockFromProto(&message); err != nil { // compares the transactions with the header's hash of them
		return fmt.Errorf("decode a block: %w", err)
	}
	if id := r.Commit.BlockID; r.Commit.Height != r.Block.Height || id.IsZero() || !bytes.Equal(id.Hash, r.Block.Hash()) {
		return fmt.Errorf("the commit is not for this block %d", r.Block.Height)
	}
	return nil
}

// EncodeCommit returns a tendermint.types.Commit.
func EncodeCommit(commit *types.Commit) []byte { return Marshal(commit.ToProto()) }

// DecodeCommit reads a tendermint.types.Commit, and checks no signature.
func DecodeCommit(encoded []byte) (*types.Commit, error) {
	if len(encoded) > commitBytes {
		return nil, fmt.Errorf("decode a commit: it has %d bytes, and may have %d", len(encoded), commitBytes)
	}
	var message cmtproto.Commit
	if err := message.Unmarshal(encoded); err != nil {
		return nil, fmt.Errorf("decode a commit: %w", err)
	}
	commit, err := types.CommitFromProto(&message)
	if err != nil {
		return nil, fmt.Errorf("decode a commit: %w", err)
	}
	return commit, nil
}

// EncodeHeader returns a tendermint.types.SignedHeader.
func EncodeHeader(header *types.Header, commit *types.Commit) []byte {
	return Marshal((&types.SignedHeader{Header: header, Commit: commit}).ToProto())
}

// Marshal encodes a CometBFT message that is known to be valid.
func Marshal(message interface{ Marshal() ([]byte, error) }) []byte {
	encoded, err := message.Marshal()
	if err != nil {
		panic(fmt.Sprintf("signed: encode a valid %T: %v", message, err))
	}
	return encoded
}
