package replay

import (
	"encoding/binary"
	"io"
	"sync"

	"github.com/tidewell/quayside/internal/durable"
	"github.com/tidewell/quayside/internal/frame"
	"github.com/tidewell/quayside/internal/merkle"
	"github.com/tidewell/quayside/internal/state"
)

// batch is what stays in memory of a sealed batch. Its frames and journal are
// on disk, in parts, and so is its checkpoint's blob.
type batch struct {
	Checkpoint
	parts   []partInfo
	final   uint64        // the last batch known to be final when this one was saved
	written chan struct{} // closed once the parts are on disk

	// The archivist works these out, a part at a time.
	roots    []merkle.Hash // before each frame, and after the last
	leaves   []merkle.Hash // of the frames
	tree     *merkle.Tree  // over all the leaves
	surveyed bool          // all three are whole and checked; the engine's lock guards writing it
}

type partInfo struct{ Frames, Bytes uint32 }

func newBatch(number uint64) *batch {
	return &batch{Checkpoint: Checkpoint{Batch: number}, written: make(chan struct{})}
}

func (b *batch) frames() (count int) {
	for _, p := range b.parts {
		count += int(p.Frames)
	}
	return count
}

func (b *batch) isWritten() bool {
	select {
	case <-b.written:
		return true
	default:
		return false
	}
}

// part is a run of a batch's frames, with the changes that each made. Encoded, it is
//
//	for each frame: u8 kind ‖ u8 first ‖ u64 paid ‖ u32 length ‖ u32 end in the journal
//	the frames' bytes
//	the journal
type part struct {
	frames     []frame.Placed
	ends       []uint32
	journal    state.Journal
	frameBytes int
	encoded    []byte // what a decoded part points into
}

const frameHeaderBytes = 18

// Parts are used again, since at full speed they would be most of the garbage.
var writtenParts, readParts sync.Pool

// newPart makes room for a journal somewhat longer than the last, because
// growing one would copy it on the thread that executes.
func newPart(lastJournalBytes int) *part {
	if p, ok := writtenParts.Get().(*part); ok && cap(p.journal) > lastJournalBytes {
		return p
	}
	return &part{journal: state.NewJournal(min(2*lastJournalBytes, partBytes+partBytes/8))}
}

func (p *part) recycle() {
	clear(p.frames)
	if p.encoded != nil {
		readParts.Put(p)
		return
	}
	*p = part{frames: p.frames[:0], ends: p.ends[:0], journal: p.journal[:0]}
	writtenParts.Put(p)
}

// add appends a frame whose changes have just been written to the journal.
func (p *part) add(f *frame.Placed) {
	p.frames, p.ends = append(p.frames, *f), append(p.ends, uint32(len(p.journal)))
	p.frameBytes += len(f.Bytes)
}

// start returns where a frame's changes begin in the journal.
func (p *part) start(frame int) uint32 {
	if frame == 0 {
		return 0
	}
	return p.ends[frame-1]
}

func (p *part) size() int { return len(p.frames)*frameHeaderBytes + p.frameBytes + len(p.journal) }

// changes returns the journal of each frame from first up to end.
func (p *part) changes(first, end int) []state.Journal {
	journals, start := make([]state.Journal, 0, end-first), p.start(first)
	for _, next := range p.ends[first:end] {
		journals, start = append(journals, p.journal[start:next]), next
	}
	return journals
}

func (p *part) encode(w io.Writer) error {
	headers := make([]byte, len(p.frames)*frameHeaderBytes)
	pieces := [][]byte{headers}
	for i, f := range p.frames {
		header := headers[i*frameHeaderBytes:]
		if header[0] = byte(f.Kind); f.First {
			header[1] = 1
		}
		binary.LittleEndian.PutUint64(header[2:], f.Paid)
		binary.LittleEndian.PutUint32(header[10:], uint32(len(f.Bytes)))
		binary.LittleEndian.PutUint32(header[14:], p.ends[i])
		pieces = append(pieces, f.Bytes)
	}
	for _, piece := range append(pieces, p.journal) {
		if _, err := w.Write(piece); err != nil {
			return err
		}
	}
	return nil
}

func partToReadInto(size int) *part {
	if p, ok := readParts.Get().(*part); ok && cap(p.encoded) >= size {
		return &part{encoded: p.encoded, frames: p.frames[:0], ends: p.ends[:0]}
	}
	return &part{encoded: state.NewJournal(size + size/8)}
}

func (p *part) decode(encoded []byte, info partInfo) error {
	if len(encoded) != int(info.Bytes) || info.Frames > info.Bytes/frameHeaderBytes {
		return durable.ErrDamaged
	}
	rest, end := encoded[info.Frames*frameHeaderBytes:], uint32(0)
	for i := range info.Frames {
		header := encoded[i*frameHeaderBytes:]
		length, nextEnd := int(binary.LittleEndian.Uint32(header[10:])), binary.LittleEndian.Uint32(header[14:])
		if length > len(rest) || nextEnd < end {
			return durable.ErrDamaged
		}
		p.frames = append(p.frames, frame.Placed{
			Kind: frame.Kind(header[0]), First: header[1] != 0, Paid: binary.LittleEndian.Uint64(header[2:]), Bytes: rest[:length],
		})
		p.ends, rest, end = append(p.ends, nextEnd), rest[length:], nextEnd
	}
	if p.journal = rest; len(rest) != int(end) {
		return durable.ErrDamaged
	}
	return nil
}
