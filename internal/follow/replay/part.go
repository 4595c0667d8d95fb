package replay

import (
	"cmp"
	"encoding/binary"

	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/merkle"
	"github.com/tidewell/quayside/internal/core/state"
)

// A part is the whole stretches of a batch that share two files:
//
//	frames    u32 first frame ‖ for each: u8 authentic ‖ u32 length ‖ its tag ‖ its bytes
//	journal   for each wave, or each frame of a heavy one: u32 first frame ‖ u32 length ‖ its journal
//
// Where a part ends depends only on the frames. So a batch that is run again has the same
// parts, and each of its files can be replaced while others read the rest.
const (
	// partWeight bounds how much of a batch is in memory when it is written or read.
	partWeight = 12 << 20
	// workWeight is about the most bytes of journal that a unit of work makes.
	workWeight = 8

	waveHeaderBytes  = 8
	frameHeaderBytes = 5
)

// filing turns the waves of one batch into its files.
type filing struct {
	record
	number uint64
	disk   folder
	write  func(file, ...[]byte) error
	// roots has the one before each stretch, unless the batch is lean. Another goroutine than add's may append to it.
	roots []merkle.Hash
	// dropsFrames leaves them out of the parts that end from now on.
	dropsFrames bool

	survey survey
	leaves []merkle.Hash // of the open stretch
	// These are of the open part.
	frames, journal [][]byte
	weight          int
}

func (e *Engine) newFiling(number uint64) *filing {
	return &filing{number: number, disk: e.disk, write: func(f file, pieces ...[]byte) error { return e.scribe.write(e.stopped, f, pieces...) }}
}

// add takes the next wave, which must have its leaves unless the batch is lean.
func (f *filing) add(w *wave) error {
	stretch := f.disk.stretch()
	if f.Frames%stretch == 0 {
		f.survey = append(f.survey, surveyed{part: f.Parts, offset: f.JournalBytes})
	}
	if len(f.frames) == 0 {
		f.frames = append(f.frames, encode(f.Frames))
	}
	if w.apart == nil {
		f.journal = appendJournals(f.journal, f.Frames, []state.Journal{w.journal})
	} else {
		f.journal = appendJournals(f.journal, f.Frames, w.apart)
	}
	headers := make([]byte, 0, len(w.frames)*(frameHeaderBytes+frame.MaxTagSize))
	for i := range w.frames {
		placed, start, verdict := &w.frames[i], len(headers), byte(0)
		if w.authentic[i] {
			verdict = 1
		}
		headers = placed.AppendTag(binary.LittleEndian.AppendUint32(append(headers, verdict), uint32(len(placed.Bytes))))
		_, work := frame.Cost(placed.Kind, placed.Bytes)
		f.frames = append(f.frames, headers[start:], placed.Bytes)
		f.weight += len(placed.Bytes) + workWeight*int(min(work, frame.MaxFrameWork))
	}
	f.Frames, f.JournalBytes, f.leaves = f.Frames+uint32(len(w.frames)), f.JournalBytes+int64(len(w.journal)), append(f.leaves, w.leaves...)
	if f.Frames%stretch != 0 {
		return nil
	}
	f.endStretch()
	if f.weight < cmp.Or(f.disk.partWeight, partWeight) {
		return nil
	}
	return f.endPart()
}

func (f *filing) endStretch() {
	if len(f.leaves) > 0 {
		f.survey[len(f.survey)-1].frames, f.leaves = merkle.NewTree(f.leaves).Top(), f.leaves[:0]
	}
}

func (f *filing) endPart() error {
	part, frames, journal := f.Parts, f.frames, f.journal
	if len(journal) == 0 {
		return nil
	}
	f.Parts, f.frames, f.journal, f.weight = part+1, nil, nil, 0
	if err := f.write(f.disk.journalFile(f.number, part), journal...); err != nil || f.dropsFrames {
		return err
	}
	f.FrameBytes += sizeOf(frames)
	return f.write(f.disk.framesFile(f.number, part), frames...)
}

// end writes what is left, and last of all the survey.
func (f *filing) end() error {
	f.endStretch()
	if err := f.endPart(); err != nil || f.Lean {
		return err
	}
	for i := range f.survey {
		f.survey[i].root = f.roots[i]
	}
	return f.write(f.disk.surveyFile(f.number), f.survey.encode())
}

// appendJournals encodes some that start at one frame after another.
func appendJournals(pieces [][]byte, first uint32, journals []state.Journal) [][]byte {
	for i, j := range journals {
		pieces = append(pieces, encode(first+uint32(i), uint32(len(j))), j)
	}
	return pieces
}

// eachJournal calls use with those of a part's that start from frame first up to end.
func eachJournal(rest []byte, first, end uint32, use func(at uint32, j state.Journal)) (ok bool) {
	for len(rest) >= waveHeaderBytes {
		at, size := binary.LittleEndian.Uint32(rest), waveHeaderBytes+int(binary.LittleEndian.Uint32(rest[4:]))
		if size > len(rest) {
			break
		}
		if first <= at && at < end {
			use(at, rest[waveHeaderBytes:size])
		}
		rest = rest[size:]
	}
	return len(rest) == 0
}

func decodeJournals(body []byte, first, end uint32) (journals []state.Journal, ok bool) {
	ok = eachJournal(body, first, end, func(_ uint32, j state.Journal) { journals = append(journals, j) })
	return journals, ok
}

// decodeChanges returns the change of each frame from first up to end, or nil for one that shares a journal.
func decodeChanges(body []byte, first, end uint32) (changes []state.Journal, ok bool) {
	changes = make([]state.Journal, end-first)
	ok = eachJournal(body, first, end, func(at uint32, j state.Journal) { changes[at-first] = j })
	for i := 1; i < len(changes); i++ {
		if changes[i] == nil {
			changes[i-1] = nil
		}
	}
	return changes, ok
}

// decodeFrames returns all of a part's frames as one wave, and the place of the first in its batch.
func decodeFrames(rest []byte) (w *wave, first uint32, ok bool) {
	w, ok = new(wave), take(&rest, &first)
	for ok && len(rest) > 0 {
		rest, ok = w.decodeFrame(rest)
	}
	return w, first, ok
}

func (w *wave) decodeFrame(data []byte) (rest []byte, ok bool) {
	if len(data) < frameHeaderBytes {
		return nil, false
	}
	var f frame.Placed
	length, tag := int(binary.LittleEndian.Uint32(data[1:])), f.ReadTag(data[frameHeaderBytes:])
	if rest = data[frameHeaderBytes+tag:]; tag == 0 || length > len(rest) {
		return nil, false
	}
	f.Bytes = rest[:length]
	w.frames, w.authentic = append(w.frames, f), append(w.authentic, data[0] != 0)
	return rest[length:], true
}
