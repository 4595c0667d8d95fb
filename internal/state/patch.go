package state

import (
	"encoding/binary"
	"errors"
	"math/bits"
	"slices"
	"sync"

	"github.com/tidewell/quayside/internal/parallel"
)

// minSplitBytes is the least journal that is worth a core of its own.
const minSplitBytes = 256 << 10

// Patch applies the journals' changes, on all cores if they are many. That
// redoes them on the state from before, and undoes them on the state from
// after. On an error nothing has changed.
func (s *Store) Patch(journals ...Journal) error {
	shares, done, err := s.split(journals)
	defer done()
	s.spread(len(shares), func(n int) {
		for _, run := range shares[n].runs {
			shares[n].chunk.apply(run)
		}
	})
	return err
}

func (c *chunk) apply(changes []change) {
	if c.deltas == nil {
		for i := range changes {
			changes[i].applyTo(c.edit(Index(changes[i].cell)))
			if i+1 == len(changes) || changes[i+1].cell != changes[i].cell {
				c.reclaim(Index(changes[i].cell))
			}
		}
		return
	}
	for i := range changes {
		c.markStale(changes[i].cell)
		c.changed = true
	}
	c.fork.apply(c.deltas, changes)
}

// change is one changed word. Unlike a journal's entries, changes are all of one
// size, so applying them takes no branch and their cache misses overlap.
type change struct {
	xor     uint64
	journal uint32
	cell    uint16 // within its chunk
	word    uint8
}

func (c *change) applyTo(cell *Cell) {
	word := cell[c.word%cellWords*8:]
	binary.LittleEndian.PutUint64(word, binary.LittleEndian.Uint64(word)^c.xor)
}

// share is one chunk's changes, in the order of the journals.
type share struct {
	chunk *chunk
	runs  [][]change
	size  int
}

// splitter sorts some journals' changes by chunk.
type splitter struct {
	runs    [Regions][][]change // by region, and then by chunk
	touched []Index             // a cell of each chunk whose run is not empty
}

var splitters = sync.Pool{New: func() any { return new(splitter) }}

// split returns each chunk's share of the journals, largest first so that the
// longest task starts first. The shares are good until done is called.
func (s *Store) split(journals []Journal) (shares []*share, done func(), err error) {
	bytes := 0
	for _, j := range journals {
		bytes += len(j)
	}
	tasks := min(1+bytes/minSplitBytes, parallel.Cores(), len(journals))
	workers, errs := make([]*splitter, tasks), make([]error, tasks)
	s.spread(tasks, func(task int) {
		workers[task] = splitters.Get().(*splitter)
		for n := task * len(journals) / tasks; n < (task+1)*len(journals)/tasks && errs[task] == nil; n++ {
			errs[task] = workers[task].add(journals[n], uint32(n))
		}
	})
	done = func() {
		for _, w := range workers {
			w.recycle()
		}
	}
	if err := errors.Join(errs...); err != nil {
		return nil, done, err
	}

	byChunk := map[*chunk]*share{}
	for _, w := range workers {
		for _, i := range w.touched {
			c := s.chunkAt(i)
			if c == nil {
				c = s.addChunk(i)
			}
			if byChunk[c] == nil {
				byChunk[c] = &share{chunk: c}
				shares = append(shares, byChunk[c])
			}
			run, to := *w.run(i), byChunk[c]
			to.runs, to.size = append(to.runs, run), to.size+len(run)
		}
	}
	slices.SortFunc(shares, func(a, b *share) int { return b.size - a.size })
	return shares, done, nil
}

func (w *splitter) run(i Index) *[]change {
	return extend(&w.runs[i>>RegionBits], int(i>>chunkLevel%regionChunks))
}

func (w *splitter) add(j Journal, number uint32) error {
	for len(j) > 0 {
		if len(j) < deltaHeaderBytes || j[5] == 0 || len(j) < deltaHeaderBytes+8*bits.OnesCount8(j[5]) {
			return ErrJournal
		}
		i, mask := Index(binary.LittleEndian.Uint32(j))|Index(j[4])<<32, j[5]
		run := w.run(i)
		if len(*run) == 0 {
			w.touched = append(w.touched, i)
		}
		for j = j[deltaHeaderBytes:]; mask != 0; mask, j = mask&(mask-1), j[8:] {
			*run = append(*run, change{binary.LittleEndian.Uint64(j), number, uint16(i), uint8(bits.TrailingZeros8(mask))})
		}
	}
	return nil
}

// recycle keeps only the memory that was well used, or else every chunk that was ever busy would hold some.
func (w *splitter) recycle() {
	const alwaysKept = 4096
	for _, i := range w.touched {
		if run := w.run(i); cap(*run) > alwaysKept+8*len(*run) {
			*run = nil
		} else {
			*run = (*run)[:0]
		}
	}
	w.touched = w.touched[:0]
	splitters.Put(w)
}
