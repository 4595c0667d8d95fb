package state

import (
	"encoding/binary"
	"errors"
	"math/bits"
	"slices"
	"unsafe"

	"github.com/tidewell/quayside/internal/parallel"
)

// shards is how many ways a flat state's blocks are shared out for patching. It
// is few enough for the processor to follow each as a stream while they are written.
const shards = 16

// shardOf staggers the regions, since their first blocks are the busiest.
func shardOf(i Index) int { return int((i>>blockLevel + 5*(i>>RegionBits)) % shards) }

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
		errs[n] = sorters[n].sort(f, journals[n*len(journals)/len(errs):(n+1)*len(journals)/len(errs)])
	})
	if err := errors.Join(errs...); err != nil || bytes == 0 {
		return err
	}
	var sizes, order [shards]int
	for _, s := range sorters {
		for _, i := range s.unplaced {
			f.addBlock(i).allocate()
		}
		for shard, run := range &s.runs {
			sizes[shard], order[shard] = sizes[shard]+len(run), shard
		}
	}
	slices.SortFunc(order[:], func(a, b int) int { return sizes[b] - sizes[a] })
	parallel.For(shards, func(n int) {
		for _, s := range sorters {
			f.apply(s.runs[order[n]])
		}
	})
	return nil
}

// sorter cuts journals into one for each shard.
type sorter struct {
	runs     [shards]Journal
	unplaced []Index // cells whose blocks have no memory yet
}

func (s *sorter) sort(f *Flat, journals []Journal) error {
	for shard := range s.runs {
		s.runs[shard] = s.runs[shard][:0]
	}
	s.unplaced = s.unplaced[:0]
	for _, j := range journals {
		if !s.add(f, j) {
			return ErrJournal
		}
	}
	return nil
}

// deltaAt reads the header of a change that has at least one word.
func deltaAt(j Journal) (i Index, mask byte, size int) {
	header := binary.LittleEndian.Uint64(j)
	return Index(header % Cells), byte(header >> Depth), deltaHeaderBytes + 8*bits.OnesCount8(byte(header>>Depth))
}

func (s *sorter) add(f *Flat, j Journal) (ok bool) {
	// Copying the longest change every time is quicker than a branch on the length.
	type longest [(maxDeltaBytes + 15) / 16][16]byte
	const longestBytes = len(longest{}) * 16
	for len(j) >= deltaHeaderBytes+8 {
		i, mask, size := deltaAt(j)
		if mask == 0 || size > len(j) {
			return false
		}
		if b := f.blockAt(i); b == nil || b.heap == nil {
			s.unplaced = append(s.unplaced, i)
		}
		run := &s.runs[shardOf(i)]
		if used := len(*run); len(j) >= longestBytes && cap(*run)-used >= longestBytes {
			to, from := (*longest)(unsafe.Pointer(&(*run)[:used+1][used])), (*longest)(unsafe.Pointer(&j[0]))
			to[0], to[1], to[2], to[3], to[4] = from[0], from[1], from[2], from[3], from[4]
			*run = (*run)[:used+size]
		} else {
			*run = append(*run, j[:size]...)
		}
		j = j[size:]
	}
	return len(j) == 0
}

// apply takes a journal that a sorter has checked. It finds and fetches the
// cells of a few changes while it makes the few before them.
func (f *Flat) apply(j Journal) {
	const few = 64
	var (
		found     [2][few]*Cell
		ready, to = found[0][:0], &found[1]
	)
	for ahead, turn := j, 0; len(j) > 0; turn ^= 1 {
		count := 0
		for ; count < few && len(ahead) > 0; count++ {
			i, _, size := deltaAt(ahead)
			b := f.blockAt(i)
			b.dirty[i%blockCells/64] |= 1 << (i % 64)
			b.work++
			to[count], ahead = b.heap.item(uint16(blockCells+i%blockCells)), ahead[size:]
		}
		prefetch(to[:count])
		for _, cell := range ready {
			_, mask, size := deltaAt(j)
			for words := j[deltaHeaderBytes:]; mask != 0; mask, words = mask&(mask-1), words[8:] {
				word := cell[bits.TrailingZeros8(mask)%cellWords*8:]
				binary.LittleEndian.PutUint64(word, binary.LittleEndian.Uint64(word)^binary.LittleEndian.Uint64(words))
			}
			j = j[size:]
		}
		ready, to = to[:count], &found[turn]
	}
}
