package oldblocks

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"path"

	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/ledgerclient/signed"
	"github.com/tidewell/quayside/internal/sys/archive"
)

// A volume's content is
//
//	for each block: its record | the frames of each chunk that it names
//	the writer's key
//	for each block: u64 offset of its end | u32 length of its record | u64 last chunk named so far
//
// Another format would take another name.
const (
	nameFormat = "%010d-%010d_%d-%d_%x-%x"
	placeBytes = 20
	// fullBytes end a volume.
	fullBytes = 1 << 30
)

var le = binary.LittleEndian

// ErrUnlinked means that a signed block does not follow the one before it.
var ErrUnlinked = errors.New("it does not follow the block before it")

// Link is the start of a block's hash.
type Link [16]byte

// unknown is the parent of block 1, and of the first block after a change of validators. Their headers name none.
var unknown Link

// admits reports whether a block with that hash can be the one that l asks for.
func (l Link) admits(block Link) bool { return l == unknown || l == block }

func linkTo(r *signed.Record) Link { return Link(r.Commit.BlockID.Hash) }

// ParentOf returns the block before r, as far as r says.
func ParentOf(r *signed.Record) (parent Link) {
	if acts, opens := ledger.ActsOf(r.Block.Txs.ToSliceOfBytes()); opens {
		return Link(acts[len(acts)-1].Cut.Block[:])
	}
	copy(parent[:], r.Block.LastBlockID.Hash)
	return parent
}

// Volume is a file of consecutive blocks, as its name describes it.
type Volume struct {
	First, Last           uint64
	FirstChunk, LastChunk uint64 // 0 if its blocks name none
	Parent, Tip           Link   // the block before its first, and its last
	Size                  int64
	Hash                  archive.Hash
}

// place is an entry of a volume's index.
type place struct {
	End         uint64
	RecordBytes uint32
	LastChunk   uint64
}

func (s *Store) dirOf(height uint64) string {
	return fmt.Sprintf("%s/%d", s.prefix, height/s.dirBlocks)
}

// File returns a volume as the archive knows it.
func (s *Store) File(v Volume) archive.File {
	name := fmt.Sprintf(nameFormat, v.First, v.Last, v.FirstChunk, v.LastChunk, v.Parent[:], v.Tip[:])
	return archive.File{Name: path.Join(s.dirOf(v.First), name), Size: v.Size, Hash: v.Hash}
}

func (s *Store) parse(f archive.File) (Volume, bool) {
	v := Volume{Size: f.Size, Hash: f.Hash}
	var parent, tip []byte
	_, err := fmt.Sscanf(path.Base(f.Name), nameFormat, &v.First, &v.Last, &v.FirstChunk, &v.LastChunk, &parent, &tip)
	copy(v.Parent[:], parent)
	copy(v.Tip[:], tip)
	return v, err == nil && s.File(v) == f && 0 < v.First && v.First <= v.Last && v.First/Span == v.Last/Span
}

// Draft describes a volume before it is written. The zero value has no block.
type Draft struct {
	volume Volume
	index  []place
	bytes  uint64
}

// Add takes the next block, whose record has that length.
func (d *Draft) Add(r *signed.Record, recordBytes int) error {
	v, height := &d.volume, uint64(r.Block.Height)
	if d.Blocks() == 0 {
		v.First, v.Parent = height, ParentOf(r)
	} else if height != v.Last+1 || !ParentOf(r).admits(v.Tip) {
		return fmt.Errorf("block %d: %w", height, ErrUnlinked)
	}
	v.Last, v.Tip = height, linkTo(r)
	d.bytes += uint64(recordBytes)
	for _, label := range labelsOf(r) {
		if v.FirstChunk == 0 {
			v.FirstChunk = label.Number
		}
		v.LastChunk = label.Number
		d.bytes += uint64(label.Bytes)
	}
	d.index = append(d.index, place{d.bytes, uint32(recordBytes), v.LastChunk})
	return nil
}

// Blocks returns how many it has.
func (d *Draft) Blocks() int { return len(d.index) }

// Full reports whether a draft must end with its last block.
func (s *Store) Full(d *Draft) bool { return d.bytes >= fullBytes || (d.volume.Last+1)%s.Span == 0 }

func labelsOf(r *signed.Record) []ledger.Label {
	return ledger.References(r.Block.Txs.ToSliceOfBytes())
}

// Put stores a draft, whose records and frames body writes, and reads it back. It does not list it in the catalog.
func (s *Store) Put(ctx context.Context, d *Draft, body func(io.Writer) error) (Entry, error) {
	v := d.volume
	f, err := s.Archive.Put(ctx, s.File(v).Name, func(w io.Writer) error {
		if err := body(w); err != nil {
			return err
		}
		return errors.Join(binary.Write(w, le, s.Writer), binary.Write(w, le, d.index))
	})
	v.Size, v.Hash = f.Size, f.Hash
	return Entry{From: v.First, Through: v.Last, End: v.Tip, Volume: v}, err
}
