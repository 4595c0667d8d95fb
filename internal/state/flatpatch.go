package state

import (
	"encoding/binary"
	"errors"
	"math/bits"
	"slices"
	"unsafe"

	"github.com/tidewell/quayside/internal/parallel"
)

const (
	// shards is how many ways a flat state's cells are shared out for patching. It
	// is few enough for the processor to follow each as a stream while they are sorted.
	shards = 16
	// A shard takes turns of so many cells, whose dirty marks fill one cache line.
	turnLevel = 9
	// flipsAhead is how many flips are made in the time that memory takes to answer.
	flipsAhead = 64
)

// flip is one changed word. Unlike a journal's entries, flips are all of one size.
type flip struct {
	word uint64 // its cell's index, times cellWords, plus its place in the cell
	xor  uint64 // in the processor's byte order
}

func (f *flip) cell() Index { return Index(f.word / cellWords % Cells) }

// Patch is [Store.Patch].
func (f *Flat) Patch(journals ...Journal) error {
	bytes := 0
	for _, j := range journals {
		bytes += len(j)
	}
	errs := make([]error, min(1+bytes/minSplitBytes, parallel.Cores(), len(journals)))
	for len(f.sorters) < len(errs) {
		f.sorters = append(f.sorters, new(sorter))
	}
	sorters := f.sorters[:len(errs)]
	parallel.For(len(sorters), func(n int) {
		errs[n] = sorters[n].sort(journals[n*len(journals)/len(errs) : (n+1)*len(journals)/len(errs)])
	})
	if err := errors.Join(errs...); err != nil || bytes == 0 {
		return err
	}
	var unplaced [shards][]flip
	parallel.For(shards, func(shard int) {
		for _, s := range sorters {
			f.apply(s.flips[shard][:s.used[shard]], &unplaced[shard])
		}
	})
	for _, flips := range unplaced {
		for i := range flips {
			f.addTile(flips[i].cell()).allocate()
		}
		f.apply(flips, nil)
	}
	return nil
}

// sorter turns journals into the flips of each shard.
type sorter struct {
	flips [shards][]flip
	used  [shards]int
}

func (s *sorter) sort(journals []Journal) error {
	clear(s.used[:])
	for _, j := range journals {
		for shard, flips := range &s.flips { // any one may get them all, and add writes one too many
			if missing := s.used[shard] + len(j)/8 + 1 - len(flips); missing > 0 {
				flips = slices.Grow(flips, missing)
				s.flips[shard] = flips[:cap(flips)]
			}
		}
		if !s.add(j) {
			return ErrJournal
		}
	}
	return nil
}

// add runs for every change of a window of batches. Its pointers stay within
// j because each size is checked first, and within the flips because sort made room.
func (s *sorter) add(j Journal) (ok bool) {
	start, at := unsafe.Pointer(unsafe.SliceData(j)), 0
	wordAt := func(at int) uint64 { return binary.NativeEndian.Uint64((*[8]byte)(unsafe.Add(start, at))[:]) }
	for at+deltaHeaderBytes+8 <= len(j) {
		header := binary.LittleEndian.Uint64((*[8]byte)(unsafe.Add(start, at))[:])
		mask, first, shard := uint32(header>>Depth)&0xff, header%Cells*cellWords, header>>turnLevel%shards
		words := bits.OnesCount8(uint8(mask))
		end := at + deltaHeaderBytes + 8*words
		if mask == 0 || end > len(j) {
			return false
		}
		out := (*[2]flip)(unsafe.Add(unsafe.Pointer(unsafe.SliceData(s.flips[shard])), s.used[shard]*int(unsafe.Sizeof(flip{}))))
		s.used[shard] += words
		// Most changes have one word or two, so writing the first and the last spares a branch that is hard to predict.
		out[0].word, out[0].xor = first+uint64(bits.TrailingZeros32(mask)), wordAt(at+deltaHeaderBytes)
		out[1].word, out[1].xor = first+uint64(bits.Len32(mask)-1), wordAt(end-8)
		for n := 2; n < words; n++ {
			mask &= mask - 1
			middle := (*flip)(unsafe.Add(unsafe.Pointer(out), n*int(unsafe.Sizeof(flip{}))))
			middle.word, middle.xor = first+uint64(bits.TrailingZeros32(mask)), wordAt(at+deltaHeaderBytes+8*(n-1))
		}
		at = end
	}
	return at == len(j)
}

// target is the word that a flip changes, and the word that holds its cell's dirty mark.
type target [2]*uint64

// apply finds and fetches a few targets while it flips the few before them. It
// sets aside the flips whose tiles have no memory yet.
func (f *Flat) apply(flips []flip, unplaced *[]flip) {
	var found [2][flipsAhead]target
	var ready []flip
	for turn := 0; len(flips)+len(ready) > 0; turn ^= 1 {
		next := flips[:min(flipsAhead, len(flips))]
		if !f.find(&found[turn], next) {
			for n := range next {
				if found[turn][n][0] == nil {
					*unplaced, found[turn][n] = append(*unplaced, next[n]), target{new(uint64), new(uint64)}
				}
			}
		}
		prefetch(unsafe.Slice(&found[turn][0][0], 2*len(next)))
		for n := range ready {
			to := &found[turn^1][n%flipsAhead]
			*to[0] ^= ready[n].xor
			*to[1] |= 1 << (ready[n].word / cellWords % 64)
		}
		ready, flips = next, flips[len(next):]
	}
}

// find reports whether all the flips have targets, and leaves nil for those that do not.
func (f *Flat) find(targets *[flipsAhead]target, flips []flip) (all bool) {
	all = true
	for n := range flips {
		i := flips[n].cell()
		var word, marks *uint64
		if t := f.tileAt(i); t != nil && t.heap != nil {
			word = (*uint64)(unsafe.Add(unsafe.Pointer(t.heap), tileCells*CellBytes+flips[n].word%(tileCells*cellWords)*8))
			marks = (*uint64)(unsafe.Add(unsafe.Pointer(t.dirty), i%tileCells/64*8))
		} else {
			all = false
		}
		targets[n%flipsAhead][0], targets[n%flipsAhead][1] = word, marks
	}
	return all
}
