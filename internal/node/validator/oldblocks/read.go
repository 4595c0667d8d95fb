package oldblocks

import (
	"bufio"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/core/merkle"
	"github.com/tidewell/quayside/internal/ledgerclient"
	"github.com/tidewell/quayside/internal/ledgerclient/signed"
	"github.com/tidewell/quayside/internal/sys/archive"
)

const (
	// readAhead bytes of a block come in one request.
	readAhead = 4 << 20
	// maxRecordBytes is more than any chain's consensus allows.
	maxRecordBytes = 128 << 20
)

// ErrNoChunk means that no block of a volume names a chunk.
var ErrNoChunk = errors.New("no block names the chunk")

// Block is a signed block on its way out of a volume.
type Block struct {
	Record  *signed.Record
	Encoded []byte // the record
	Labels  []ledger.Label

	rest  *io.SectionReader // after the record
	ahead io.Reader         // the same, through a buffer
	blame func(error) error
}

// blame takes whatever is wrong with a volume's bytes for damage.
func (s *Store) blame(ctx context.Context, v Volume, err error) error {
	if err == nil || archive.Failed(err) || ctx.Err() != nil {
		return err
	}
	return fmt.Errorf("%w: %s: %s", archive.ErrDamaged, s.File(v).Key(), err.Error())
}

func (s *Store) index(ctx context.Context, v Volume) ([]place, error) {
	if index, cached := s.indexes.Get(v); cached {
		return index, nil
	}
	index := make([]place, v.Last-v.First+1)
	size := int64(len(index)) * placeBytes
	if size > v.Size {
		return nil, errors.New("it has no index")
	}
	if err := binary.Read(io.NewSectionReader(s.Archive.Reader(ctx, s.File(v)), v.Size-size, size), le, index); err != nil {
		return nil, err
	}
	var start uint64
	for _, p := range index {
		if p.RecordBytes > maxRecordBytes || start+uint64(p.RecordBytes) > p.End || p.End > uint64(v.Size) {
			return nil, errors.New("its index is out of order")
		}
		start = p.End
	}
	s.indexes.Add(v, index)
	return index, nil
}

// Read returns one of a volume's blocks. With withData, the same request brings its first chunks.
func (s *Store) Read(ctx context.Context, v Volume, height uint64, withData bool) (*Block, error) {
	b, err := s.readUnchecked(ctx, v, height, withData)
	if err != nil {
		return nil, err
	}
	if b.Record, err = s.Record(b.Encoded, height); err != nil {
		return nil, b.blame(err)
	}
	b.Labels = labelsOf(b.Record)
	return b, nil
}

// Load returns one of a volume's blocks, with all its chunks in memory.
func (s *Store) Load(ctx context.Context, v Volume, height uint64) (ledgerclient.Block, error) {
	b, err := s.Read(ctx, v, height, true)
	if err != nil {
		return ledgerclient.Block{}, err
	}
	block := ledgerclient.NewBlock(b.Record)
	err = b.Chunks(func(d *ledger.Data) bool {
		block.Data = append(block.Data, d)
		return true
	})
	return block, err
}

func (s *Store) readUnchecked(ctx context.Context, v Volume, height uint64, withData bool) (*Block, error) {
	b := &Block{blame: func(err error) error { return s.blame(ctx, v, err) }}
	index, err := s.index(ctx, v)
	if err != nil {
		return nil, b.blame(err)
	}
	var start int64
	if height > v.First {
		start = int64(index[height-v.First-1].End)
	}
	content, at := s.Archive.Reader(ctx, s.File(v)), index[height-v.First]
	size, recordBytes := int64(at.End)-start, int64(at.RecordBytes)
	b.rest = io.NewSectionReader(content, start+recordBytes, size-recordBytes)
	b.ahead = io.NewSectionReader(content, start, size)
	if withData {
		b.ahead = bufio.NewReaderSize(b.ahead, int(min(size, readAhead)))
	}
	b.Encoded = make([]byte, recordBytes)
	if _, err := io.ReadFull(b.ahead, b.Encoded); err != nil {
		return nil, b.blame(err)
	}
	return b, nil
}

// Chunks passes each chunk that the block names to use, until that returns false. It can be called once.
func (b *Block) Chunks(use func(*ledger.Data) bool) error {
	for _, label := range b.Labels {
		d, err := readChunk(b.ahead, label)
		if err != nil || !use(d) {
			return b.blame(err)
		}
	}
	return nil
}

func readChunk(r io.Reader, label ledger.Label) (*ledger.Data, error) {
	frames := make([]byte, label.Bytes)
	if _, err := io.ReadFull(r, frames); err != nil {
		return nil, err
	}
	return label.Open(frames)
}

// Chunk returns one of a volume's chunks.
func (s *Store) Chunk(ctx context.Context, v Volume, number uint64, hash merkle.Hash) (*ledger.Data, error) {
	index, err := s.index(ctx, v)
	if err != nil {
		return nil, s.blame(ctx, v, err)
	}
	i, _ := slices.BinarySearchFunc(index[:len(index)-1], number, func(p place, number uint64) int { return cmp.Compare(p.LastChunk, number) })
	b, err := s.Read(ctx, v, v.First+uint64(i), false)
	if err != nil {
		return nil, err
	}
	var offset int64
	for _, label := range b.Labels {
		if label.Number == number && label.Hash == hash {
			d, err := readChunk(io.NewSectionReader(b.rest, offset, int64(label.Bytes)), label)
			return d, b.blame(err)
		}
		offset += int64(label.Bytes)
	}
	return nil, ErrNoChunk
}

// Check reads a volume up to an entry's end: each block is signed, follows the one before and has its chunks, and the name tells the truth.
func (s *Store) Check(ctx context.Context, e Entry) error {
	v := e.Volume
	if err := s.Archive.Check(ctx, s.File(v)); err != nil { // which no cache can answer
		return err
	}
	var found Draft
	for height := v.First; height <= e.Through; height++ {
		b, err := s.Read(ctx, v, height, true)
		if err != nil {
			return err
		}
		if err := cmp.Or(b.Chunks(func(*ledger.Data) bool { return true }), found.Add(b.Record, len(b.Encoded))); err != nil {
			return b.blame(err)
		}
	}
	if !e.End.admits(found.volume.Tip) {
		return s.blame(ctx, v, fmt.Errorf("its block %d is of another history", e.Through))
	}
	index, err := s.index(ctx, v)
	if err == nil && (!v.beginsWith(found.volume) || !slices.Equal(found.index, index[:found.Blocks()])) {
		err = errors.New("its name or its index does not describe its blocks")
	}
	return s.blame(ctx, v, err)
}

func (v Volume) beginsWith(start Volume) bool {
	chunksFit := start.FirstChunk == 0 || start.FirstChunk == v.FirstChunk && start.LastChunk <= v.LastChunk
	start.Size, start.Hash = v.Size, v.Hash
	return start == v || start.Last < v.Last && start.Parent == v.Parent && chunksFit
}
