package state

import (
	"cmp"
	"math/bits"
	"math/rand/v2"
	"slices"
)

// spanCells is how many neighbours share an entry of a cellSet.
const spanCells = 64

// cellSet is a set of indexes. A heavy frame looks up 100,000 cells, mostly near
// each other, so one entry serves a span of them and the table stays in the cache.
type cellSet struct {
	spans []span // open addressing, at most half full
	count int
}

type span struct {
	first Index
	marks uint64 // zero if the entry is free
	// number is for the set's owner. After list, it is the place of the span's lowest member.
	number int32
}

// spreader is secret, so that no one can choose cells that collide.
var spreader = rand.Uint64() | 1

func newCellSet() cellSet { return cellSet{spans: make([]span, 16)} }

// spanOf returns the entry for i, or else the free one where it belongs.
func (s *cellSet) spanOf(i Index) *span {
	i &^= spanCells - 1
	high, low := bits.Mul64(uint64(i), spreader)
	for at := (high ^ low) * spreader >> 32; ; at++ {
		if entry := &s.spans[at&uint64(len(s.spans)-1)]; entry.first == i || entry.marks == 0 {
			return entry
		}
	}
}

// add returns the entry for i, which is good until the next add.
func (s *cellSet) add(i Index) *span {
	entry := s.spanOf(i)
	if entry.marks == 0 {
		if s.count++; 2*s.count > len(s.spans) {
			s.grow()
			entry = s.spanOf(i)
		}
		entry.first = i &^ (spanCells - 1)
	}
	entry.marks |= 1 << (i % spanCells)
	return entry
}

func (s *cellSet) grow() {
	old := s.spans
	s.spans = make([]span, 4*len(old))
	for _, entry := range old {
		if entry.marks != 0 {
			*s.spanOf(entry.first) = entry
		}
	}
}

// list returns the members in rising order.
func (s *cellSet) list() []Index {
	used, members := make([]*span, 0, s.count), 0
	for n := range s.spans {
		if entry := &s.spans[n]; entry.marks != 0 {
			used, members = append(used, entry), members+bits.OnesCount64(entry.marks)
		}
	}
	slices.SortFunc(used, func(a, b *span) int { return cmp.Compare(a.first, b.first) })
	indexes := make([]Index, 0, members)
	for _, entry := range used {
		entry.number = int32(len(indexes))
		for marks := entry.marks; marks != 0; marks &= marks - 1 {
			indexes = append(indexes, entry.first+Index(bits.TrailingZeros64(marks)))
		}
	}
	return indexes
}

// find returns the place of i in the last list.
func (s *cellSet) find(i Index) (place int32, ok bool) {
	entry, bit := s.spanOf(i), uint64(1)<<(i%spanCells)
	return entry.number + int32(bits.OnesCount64(entry.marks&(bit-1))), entry.marks&bit != 0
}
