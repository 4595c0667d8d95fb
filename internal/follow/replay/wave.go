package replay

import (
	"bytes"
	"cmp"
	"sync"

	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/merkle"
	"github.com/tidewell/quayside/internal/core/state"
)

// StretchFrames is the width of a part of the game's second split. No wave crosses
// a multiple of it, so a survey has every root that the first two splits need.
const StretchFrames = 64

// wave is a run of frames, with their net change. Replay makes one of each stretch, and cuts it where a block ends.
type wave struct {
	frames    []frame.Placed
	authentic []bool
	journal   state.Journal
	// apart has each frame's part of that, if they are heavy. Otherwise a duel must run them again, on one core.
	apart  []state.Journal
	leaves []merkle.Hash // of the frames, if the engine has just run them and may duel
}

// cut returns the frames from first up to end.
func (w *wave) cut(first, end uint32) *wave {
	return &wave{frames: w.frames[first:end], authentic: w.authentic[first:end]}
}

func (d folder) stretch() uint32 { return cmp.Or(d.stretchFrames, StretchFrames) }

var journalBuffers = sync.Pool{New: func() any { return new(state.Journal) }}

// pack makes the wave's journals from what was cut: one of each piece if apart, or else one of all.
func (w *wave) pack(pieces []*state.Wave, apart bool) {
	buffer := journalBuffers.Get().(*state.Journal)
	defer journalBuffers.Put(buffer)
	*buffer = (*buffer)[:0]
	ends := make([]int, 1, len(pieces)+1)
	for _, piece := range pieces {
		*buffer = piece.AppendTo(*buffer)
		ends = append(ends, len(*buffer))
	}
	w.journal = bytes.Clone(*buffer)
	for i := 0; apart && i < len(pieces); i++ {
		w.apart = append(w.apart, w.journal[ends[i]:ends[i+1]])
	}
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
