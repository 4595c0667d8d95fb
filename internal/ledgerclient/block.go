package ledgerclient

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidewell/quayside/internal/core/era"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/core/merkle"
	"github.com/tidewell/quayside/internal/core/parallel"
	"github.com/tidewell/quayside/internal/ledgerclient/signed"
)

// A block that names no chunk is served as its record alone. Any other is served as
//
//	u32 0 | u32 length of the record | record | the frames of each chunk that it names
//
// No record starts with 0, and the references give each chunk's length.
const dataHeadBytes = 8

// WithoutData is the query that asks for a block's record alone.
const WithoutData = "data=none"

// Block is a ledger block that a quorum of validators signed.
type Block struct {
	Height uint64
	// Time is the validators' median clock when they decided the block before.
	Time time.Time
	// PriorState is the hash of the ledger's state before this block.
	PriorState merkle.Hash
	// Txs belong to the reader.
	Txs [][]byte
	// Data has the chunk that each reference among Txs names.
	Data []*ledger.Data
	// Record is the block as consensus knows it.
	Record *signed.Record

	signers *era.Era // nil in a node's own block
}

// Era returns the era that signed a block which a client has fetched.
func (b Block) Era() era.Era { return *b.signers }

func (b Block) place() blockPlace { return blockPlace{b.Height, b.signers.ID} }

// SignedHeader returns the block's header with its commit, as a tendermint.types.SignedHeader.
func (b Block) SignedHeader() []byte {
	return signed.EncodeHeader(&b.Record.Block.Header, b.Record.Commit)
}

// NewBlock returns the block in a record that is known to be signed. The caller adds its Data.
func NewBlock(r *signed.Record) Block {
	b := Block{Height: uint64(r.Block.Height), Time: r.Block.Time, Txs: r.Block.Txs.ToSliceOfBytes(), Record: r}
	copy(b.PriorState[:], r.Block.AppHash)
	return b
}

// Size returns the bytes of the block and of its data.
func (b Block) Size() int {
	size := len(b.Record.Body)
	for _, d := range b.Data {
		size += d.Bytes
	}
	return size
}

// Has reports whether the block holds a transaction, or names it if it is a chunk.
func (b Block) Has(tx []byte) bool {
	signature, isChunk := nameOf(tx)
	return slices.ContainsFunc(b.Txs, func(held []byte) bool { return bytes.Equal(held, tx) }) ||
		isChunk && slices.ContainsFunc(ledger.References(b.Txs), func(l ledger.Label) bool { return l.Signature == signature })
}

// DataHead returns what is served ahead of a record of that size, if chunks follow it.
func DataHead(recordBytes int) []byte {
	return binary.LittleEndian.AppendUint32(make([]byte, dataHeadBytes/2), uint32(recordBytes))
}

// Encode returns the block as a ledger node serves it.
func (b Block) Encode() []byte {
	record := signed.EncodeRecord(b.Record.Commit, b.Record.Parts())
	if len(b.Data) == 0 {
		return record
	}
	pieces := [][]byte{DataHead(len(record)), record}
	for _, d := range b.Data {
		pieces = append(pieces, d.Pieces()...)
	}
	return slices.Concat(pieces...)
}

// ReadBlock reads size bytes that claim to be the block at height. It checks the signatures,
// then the references against the signed header, and then each chunk against its reference.
func ReadBlock(v *signed.Validators, r io.Reader, size int64, height uint64) (Block, error) {
	var head [dataHeadBytes]byte
	if _, err := io.ReadFull(r, head[:]); err != nil {
		return Block{}, fmt.Errorf("block %d is cut short: %w", height, err)
	}
	if binary.LittleEndian.Uint32(head[:]) != 0 {
		b, err := readRecord(v, io.MultiReader(bytes.NewReader(head[:]), r), size, height)
		if err == nil && len(ledger.References(b.Txs)) > 0 {
			return Block{}, errors.New("the block came without the chunks that it names")
		}
		return b, err
	}
	b, err := readRecord(v, r, int64(binary.LittleEndian.Uint32(head[dataHeadBytes/2:])), height)
	if err != nil {
		return Block{}, err
	}
	b.Data, err = readData(r, ledger.References(b.Txs))
	return b, err
}

func readRecord(v *signed.Validators, r io.Reader, size int64, height uint64) (Block, error) {
	if size < 0 || size > int64(v.MaxRecordBytes()) {
		return Block{}, fmt.Errorf("the block's stated length is %d, and must be from 0 to %d", size, v.MaxRecordBytes())
	}
	encoded := make([]byte, size)
	if _, err := io.ReadFull(r, encoded); err != nil {
		return Block{}, err
	}
	record, err := v.Record(encoded, height)
	if err != nil {
		return Block{}, err
	}
	b := NewBlock(record)
	b.signers = &v.Era
	return b, nil
}

// readData hashes each chunk while the next arrives. The labels are signed, so they bound its memory.
func readData(r io.Reader, labels []ledger.Label) ([]*ledger.Data, error) {
	data := make([]*ledger.Data, len(labels))
	var checks errgroup.Group
	checks.SetLimit(parallel.Cores())
	for i, label := range labels {
		frames := make([]byte, label.Bytes)
		if _, err := io.ReadFull(r, frames); err != nil {
			return nil, fmt.Errorf("chunk %d is cut short: %w", label.Number, err)
		}
		checks.Go(func() (err error) {
			data[i], err = label.Open(frames)
			return err
		})
	}
	return data, checks.Wait()
}
