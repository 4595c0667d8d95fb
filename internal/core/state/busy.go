package state

import (
	"crypto/subtle"
	"math/bits"
	"slices"
	"sync"
	"unsafe"
)

// A chunk is patched by one core, and whoever writes the frames chooses the chunks. XOR does not care about
// order, so other cores take most of a busy one's share, each into a blank chunk, and those are added to it afterwards.
const (
	// busyBytes of journal take about ten times as long as adding a chunk.
	busyBytes = 4 << 20
	// busyParts bounds the blanks of one patch, and so their memory.
	busyParts = 32
)

var blanks = sync.Pool{New: func() any {
	c := &chunk{slab: newSlab(true)}
	for p := range c.slab {
		c.pages[p] = &c.slab[p]
	}
	return c
}}

// relief is the shares that were taken off a busy chunk's.
type relief struct {
	busy   *chunk
	shares []*share
}

// relieve returns the shares with those of the busy chunks cut up.
func relieve(shares []*share) (_ []*share, reliefs []relief) {
	all := 0
	for _, s := range shares {
		all += s.bytes
	}
	part := max(busyBytes, all/busyParts)
	var taken []*share
	for _, whole := range shares {
		r := relief{busy: whole.chunk}
		for whole.bytes >= 2*part && len(whole.later) > 0 && whole.chunk.first < Outbox { // whose pages are freed in order
			r.shares = append(r.shares, whole.cutOff(part))
		}
		if r.shares != nil {
			taken, reliefs = append(taken, r.shares...), append(reliefs, r)
		}
	}
	return slices.Insert(shares, 0, taken...), reliefs
}

// cutOff moves about that many bytes to a share of a blank chunk.
func (s *share) cutOff(bytes int) *share {
	cut := s.later[0]
	for s.later = s.later[1:]; cut.bytes < bytes && len(s.later) > 0; s.later = s.later[1:] {
		cut.later, cut.bytes = append(cut.later, s.later[0]), cut.bytes+s.later[0].bytes
	}
	cut.chunk, s.bytes = blanks.Get().(*chunk), s.bytes-cut.bytes
	return cut
}

// add moves the changes from the blanks to the busy chunk.
func (r relief) add() {
	for _, s := range r.shares {
		for p, marks := range &s.chunk.stale {
			if marks != 0 {
				r.busy.own(uint8(p))
				r.busy.stale[p] |= marks
			}
			for ; marks != 0; marks &= marks - 1 {
				first := uint16(p*pageCells + bits.TrailingZeros64(marks)*groupCells)
				to, from := r.busy.groupBytes(first), s.chunk.groupBytes(first)
				subtle.XORBytes(to, to, from)
				clear(from)
			}
		}
		clear(s.chunk.stale[:])
		blanks.Put(s.chunk)
	}
}

func (c *chunk) groupBytes(first uint16) []byte {
	return unsafe.Slice(&c.at(first)[0], groupCells*CellBytes)
}
