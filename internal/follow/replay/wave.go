package replay

import (
	"bytes"
	"cmp"
	"sync"

	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/merkle"
	"github.com/tidewell/quayside/internal/core/state"
)

const (
	// StretchFrames is the width of a part of the game's second split. No wave crosses
	// a multiple of it, so a survey has every root that the first two splits need.
	StretchFrames = 64
	// sharedWork is how much of a stretch's work may be in frames that share a wave.
	// The third split has to run those again, and this bounds what an operator can make that cost.
	sharedWork = 12 * frame.MaxFrameWork
)

// wave is a run of frames of one block, with their net change.
type wave struct {
	frames    []frame.Placed
	authentic []bool
	journal   state.Journal
	leaves    []merkle.Hash // of the frames, if the engine has just run them and may duel
}

// waveCutter decides where the waves of a batch end.
type waveCutter struct {
	batch  uint64
	frames int    // so far
	shared uint32 // of the present stretch's work
}

// nextStretch returns how many frames are in each of a block's next waves, as far as the stretch or the ledger's block goes.
func (c *waveCutter) nextStretch(frames []frame.Placed, stretch int) (counts []int) {
	for len(counts) == 0 || len(frames) > 0 && c.frames%stretch != 0 && !frames[0].First {
		count := c.next(frames, stretch)
		counts, frames = append(counts, count), frames[count:]
	}
	return counts
}

// next returns how many of a block's remaining frames make the next wave.
func (c *waveCutter) next(frames []frame.Placed, stretch int) (count int) {
	if c.frames%stretch == 0 {
		c.shared = 0
	}
	for _, f := range frames[:min(len(frames), stretch-c.frames%stretch)] {
		_, work := frame.Cost(f.Kind, f.Bytes)
		if c.shared+work > sharedWork || count > 0 && f.First {
			break
		}
		count, c.shared = count+1, c.shared+work
	}
	count = max(count, 1)
	c.frames += count
	return count
}

func (d folder) stretch() int { return cmp.Or(d.stretchFrames, StretchFrames) }

var journalBuffers = sync.Pool{New: func() any { return new(state.Journal) }}

// pack makes the wave's journal from what its lanes cut.
func (w *wave) pack(pieces []*state.Wave) {
	buffer := journalBuffers.Get().(*state.Journal)
	defer journalBuffers.Put(buffer)
	*buffer = (*buffer)[:0]
	for _, piece := range pieces {
		*buffer = piece.AppendTo(*buffer)
	}
	w.journal = bytes.Clone(*buffer)
}

func (w *wave) hashFrames() {
	w.leaves = make([]merkle.Hash, len(w.frames))
	for i := range w.frames {
		w.leaves[i] = w.frames[i].Leaf()
	}
}

func journalsOf(waves []*wave) []state.Journal {
	journals := make([]state.Journal, len(waves))
	for i, w := range waves {
		journals[i] = w.journal
	}
	return journals
}
