package state

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/tidewell/quayside/internal/core/parallel"
)

// A branch is a store that holds only how it differs from another, its trunk.
// The trunk goes on being written in place, by another goroutine, so branches
// are measured from the trunk as it was at one moment, the anchor:
//
//	anchor = the trunk's cell, or the copy kept when it was first written since
//	branch = anchor XOR delta
//
// [Store.Rebase] moves the anchor up to the present, and XORs that move into
// every delta. No branch changes by it, so none has to know. [Store.Patch] has
// the move already, in its journals, so it takes the anchor along and keeps no cells.

const (
	// maxOwedChanges to a chunk may wait until a branch reads it. Each of its pages
	// is a few cache misses in every branch, which many changes can then share.
	maxOwedChanges = 16 << 10
	// maxLockedChanges bounds how long a change to one branch holds up the readers of another.
	maxLockedChanges = 1024
)

// family is a trunk and its branches.
type family struct {
	// mu is held while the anchor moves, and while a branch is made or released.
	mu       sync.Mutex
	branches []*Store
	branched atomic.Bool // there are some

	directory sync.Mutex
	forks     map[Index]*fork // by first cell
}

// fork is one chunk of a whole family.
type fork struct {
	family *family

	mu     sync.Mutex // guards deltas, and keeps the anchor still
	deltas map[*Store]*deltas
	// The anchor's latest moves, until they are in the deltas that they are owed to.
	moved moves
	owed  []*deltas
	due   bool // they should be paid soon; the trunk's writer alone uses this

	// writing is the only lock that the trunk's Set and Edit take, and comes after mu.
	// It guards the rest, the trunk's table of pages, and its cells that are not kept.
	writing sync.Mutex
	trunk   *chunk // nil until the trunk has it
	kept    keeping
}

// Branch returns an independent copy of s that takes memory only for the words
// in which they come to differ, and for its own hashes. It is several times
// slower than a [Store.Clone] to read or write, and must be released.
//
// Unless s is itself a branch, this counts as a write to s, and while it has
// branches s keeps a copy of each cell that it changes, until [Store.Rebase].
func (s *Store) Branch() *Store {
	s.Root()
	return s.branch(true)
}

// IsBranch reports whether s is one.
func (s *Store) IsBranch() bool { return s.isBranch }

// BranchCells is [Store.Branch] without the hashes, for a copy that is not expected to need a root.
func (s *Store) BranchCells() *Store { return s.branch(false) }

func (s *Store) branch(hashed bool) *Store {
	if s.lanes != nil {
		return s.CopyCells()
	}
	if s.family == nil {
		s.family = &family{forks: make(map[Index]*fork)}
		for _, c := range s.chunks {
			s.join(c)
		}
	}
	twin := &Store{family: s.family, isBranch: true, throttle: s.throttle}
	s.family.enter(twin, s)
	for _, c := range s.chunks {
		twin.addChunk(c.first)
	}
	if hashed {
		twin.upper = maps.Clone(s.upper)
	}
	s.spread(len(s.chunks), func(i int) {
		if hashed {
			twin.chunks[i].copyHashes(s.chunks[i])
		} else {
			twin.chunks[i].markAll()
		}
	})
	return twin
}

// enter gives a new branch the cells of a store of the family.
func (f *family) enter(branch, from *Store) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if from.isBranch {
		// All forks, since one that the branch has no chunk for holds what cancels the trunk's cells.
		forks := f.allForks()
		from.spread(len(forks), func(i int) {
			k := forks[i]
			k.mu.Lock()
			defer k.mu.Unlock()
			k.pay()
			*k.deltasOf(branch) = k.deltasOf(from).clone()
		})
	} else {
		from.rebase()
	}
	f.branches = append(f.branches, branch)
	f.branched.Store(true)
}

func (f *family) allForks() []*fork {
	f.directory.Lock()
	defer f.directory.Unlock()
	return slices.Collect(maps.Values(f.forks))
}

// join ties a new chunk of s to the rest of its family.
func (s *Store) join(c *chunk) {
	f := s.family
	f.directory.Lock()
	k := f.forks[c.first]
	if k == nil {
		k = &fork{family: f, deltas: make(map[*Store]*deltas)}
		f.forks[c.first] = k
	}
	f.directory.Unlock()

	k.mu.Lock()
	defer k.mu.Unlock()
	if c.fork = k; s.isBranch {
		c.deltas = k.deltasOf(s)
	} else {
		k.trunk = c
	}
}

// deltasOf needs mu.
func (k *fork) deltasOf(branch *Store) *deltas {
	if k.deltas[branch] == nil {
		k.deltas[branch] = new(deltas)
	}
	return k.deltas[branch]
}

// leave takes a branch out of its family.
func (f *family) leave(branch *Store) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.branches = slices.DeleteFunc(f.branches, func(s *Store) bool { return s == branch })
	f.branched.Store(len(f.branches) > 0)
	for _, k := range f.allForks() {
		k.mu.Lock()
		delete(k.deltas, branch)
		if len(f.branches) == 0 {
			k.writing.Lock()
			freeKeptBlocks(k.kept.blocks)
			k.moved.clear()
			k.kept, k.owed = keeping{}, nil
			k.writing.Unlock()
		}
		k.mu.Unlock()
	}
}

// Rebase frees the cells that a trunk has kept for its branches, which may be in
// use meanwhile. It counts as a write to s, and changes no state.
//
// It leaves most of its work as tasks, which any goroutines may do at any time.
// Until they have, the memory is not free.
func (s *Store) Rebase() (tasks []func()) {
	if s.family == nil || s.isBranch {
		return nil
	}
	s.family.mu.Lock()
	defer s.family.mu.Unlock()
	s.rebase()
	for _, c := range s.chunks {
		if k := c.fork; k.due {
			k.due, tasks = false, append(tasks, k.lockAndPay)
		}
	}
	return tasks
}

// rebase takes all cores whatever the throttle, since the writer waits for it.
func (s *Store) rebase() {
	var written []*chunk
	for _, c := range s.chunks {
		if c.soiled || c.fork.kept.count > 0 {
			written = append(written, c)
		}
	}
	parallel.For(len(written), func(i int) { written[i].rebase() })
}

// rebase needs the family's lock. It runs in place of the trunk's writer, so the fork's mu is lock enough.
func (c *chunk) rebase() {
	c.settle() // so that the next write to any cell is seen as its first
	if k := c.fork; k.kept.count > 0 {
		k.moveAnchor(func() { k.kept.moveTo(&k.moved, c) })
	}
}

// moveAnchor calls move, which adds to what every branch is owed, while none can read. It needs the family's lock.
func (k *fork) moveAnchor(move func()) {
	k.mu.Lock()
	defer k.mu.Unlock()
	isOwed := func(d *deltas, branch *Store) bool { return d == k.deltasOf(branch) }
	if !slices.EqualFunc(k.owed, k.family.branches, isOwed) {
		k.pay()
		for _, branch := range k.family.branches {
			k.owed = append(k.owed, k.deltasOf(branch))
		}
	}
	if move(); k.moved.count > 2*maxOwedChanges { // a large block must not keep all its changes until it ends
		k.pay()
	}
	k.due = k.moved.count > maxOwedChanges
}

// pay needs mu. Deltas can be changed while they are owed something, since XOR commutes, but not read.
func (k *fork) pay() {
	if k.moved.count > 0 {
		k.moved.applyTo(k.owed)
		k.moved.clear()
	}
	k.owed = nil
}

func (k *fork) lockAndPay() {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.pay()
}

// read copies out a branch's cells from first on, which lie in one page.
func (k *fork) read(d *deltas, first uint16, cells []Cell) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if slices.Contains(k.owed, d) {
		k.pay()
	}
	k.readAnchor(first, cells)
	d.xorInto(first, cells)
}

func (k *fork) readAnchor(first uint16, cells []Cell) {
	k.writing.Lock()
	defer k.writing.Unlock()
	if k.trunk == nil {
		clear(cells)
		return
	}
	// A cell that is kept may be being written, and must not even be looked at.
	isKept := k.kept.restore(first, cells)
	live := k.trunk.pages[first/pageCells][first%pageCells:]
	for at := range cells {
		if isKept[at/64]>>(at%64)&1 == 0 {
			cells[at] = live[at]
		}
	}
}

func (k *fork) apply(d *deltas, changes []change) {
	for some := range slices.Chunk(changes, maxLockedChanges) {
		k.mu.Lock()
		d.apply(some)
		k.mu.Unlock()
	}
}

func (s *Store) setInBranch(i Index, value *Cell) {
	if s.chunkAt(i) == nil {
		s.addChunk(i)
	}
	s.chunkAt(i).apply(appendChanges(make([]change, 0, cellWords), uint16(i), s.Get(i), value))
}
