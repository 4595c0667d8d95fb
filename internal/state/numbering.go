package state

import (
	"math/bits"
	"math/rand/v2"
)

// numbering numbers indexes in the order in which they are added. It does the
// work of a map with one cache miss for a look-up, where Go's takes three.
type numbering struct {
	slots []uint64 // an index, and above it its number plus one; zero if free
	count int
}

// spreader is secret, so that no one can choose cells that collide.
var spreader = rand.Uint64() | 1

// newNumbering returns one that need not grow until it has that many indexes.
func newNumbering(room int) numbering {
	return numbering{slots: make([]uint64, 1<<bits.Len(uint(room+room/2)))}
}

// slot returns the slot that holds i, or else the free one where it belongs.
func (t *numbering) slot(i Index) *uint64 {
	mask := uint64(len(t.slots) - 1)
	high, low := bits.Mul64(uint64(i)^spreader>>1, spreader)
	for at := (high ^ low) * spreader >> 32; ; at++ {
		if slot := &t.slots[at&mask]; *slot == 0 || Index(*slot%Cells) == i {
			return slot
		}
	}
}

func (t *numbering) find(i Index) (number int32, ok bool) {
	slot := *t.slot(i)
	return int32(slot>>Depth) - 1, slot != 0
}

// add numbers an index that has no number yet. There may be up to 2^24 − 1.
func (t *numbering) add(i Index) {
	if t.count++; t.count+t.count/2 >= len(t.slots) {
		old := t.slots
		t.slots = make([]uint64, 2*len(old))
		for _, slot := range old {
			if slot != 0 {
				*t.slot(Index(slot % Cells)) = slot
			}
		}
	}
	*t.slot(i) = uint64(t.count)<<Depth | uint64(i)
}
