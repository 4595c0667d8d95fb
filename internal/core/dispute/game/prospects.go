package game

import (
	"iter"

	"github.com/tidewell/quayside/internal/core/merkle"
)

// Prospect is how one root of a chain stands, whoever has backed it.
type Prospect struct {
	Batch  uint64
	Backed bool // it has a live backer
	Closed bool // a backing of it in the next block would not be live
	// Running says that its window is open, since some root on its parent has a live backer.
	Running bool
	// Opened is when its window opened, or the next block if that is still to come.
	Opened uint64
}

// Prospects follows a chain from the last final root, for as long as roots knows it.
func (s *State) Prospects(roots func(batch uint64) (merkle.Hash, bool)) iter.Seq[Prospect] {
	return func(yield func(Prospect) bool) {
		var f *fork
		parent := s.final.Root
		for i, in := range s.batches {
			p := Prospect{Batch: in.Last, Opened: s.now()}
			root, known := roots(p.Batch)
			if !known {
				return
			}
			if i == 0 {
				f = in.forks[parent]
			}
			if f != nil && f.liveRoots > 0 {
				c := in.claims[claimName{f, root}]
				p.Backed, p.Closed, p.Opened = c != nil && c.live > 0, !s.takes(f), f.opened
				p.Running = !p.Closed
			}
			if !yield(p) {
				return
			}
			parent, f = root, in.after(f, root)
		}
	}
}
