package state

import (
	"encoding/binary"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
)

// A branch is a store that holds only how it differs from another, its trunk.
// The trunk goes on being written in place, by another goroutine, so branches
// are measured from the trunk as it was at one moment, the anchor:
//
//	anchor = the trunk's cell, or the copy kept when it was first written since
//	branch = anchor XOR delta
//
// [Store.Rebase] moves the anchor up to the present, and XORs that move into
// every delta. No branch changes by it, so none has to know.

// keptBlockCells is how many copies of cells are allocated at once.
const keptBlockCells = 64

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
	// The anchor's last move, until it is in the deltas that it is owed to.
	moved []change
	owed  []*deltas

	// writing is the only lock that the trunk's writer takes, and comes after mu.
	// It guards the rest, the trunk's table of pages, and its cells that are not kept.
	writing sync.Mutex
	trunk   *chunk // nil until the trunk has it
	kept    []keptCell
	// Readers link the kept cells by group, so that the writer only appends.
	linked int
	newest *[chunkGroups]uint32 // 1 + a place in kept
}

// keptCell is a cell as it was before a write. Of two for one cell, the first is the anchor's.
type keptCell struct {
	old   *Cell
	cell  uint16
	older uint32 // 1 + the place of the group's previous one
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

// BranchCells is [Store.Branch] without the hashes, for a copy that is not expected to need a root.
func (s *Store) BranchCells() *Store { return s.branch(false) }

func (s *Store) branch(hashed bool) *Store {
	if s.family == nil {
		s.family = &family{forks: make(map[Index]*fork)}
		for _, c := range s.chunks {
			s.join(c)
		}
	}
	twin := &Store{family: s.family, isBranch: true, cores: s.cores}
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
		from.rebase(nil)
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
			k.kept, k.linked, k.newest = nil, 0, nil
			k.writing.Unlock()
		}
		k.mu.Unlock()
	}
}

// keep saves a cell of the trunk that is about to be written. It needs writing.
func (k *fork) keep(i Index, cell *Cell, room *keptRoom) {
	if !k.family.branched.Load() {
		return
	}
	if len(room.free) == 0 {
		room.free = make([]Cell, keptBlockCells)
	}
	old := &room.free[0]
	*old, room.free = *cell, room.free[1:]
	room.used++
	k.kept = append(k.kept, keptCell{old: old, cell: uint16(i)})
}

// keptRoom hands out memory for kept cells, in order, to one writer.
type keptRoom struct {
	free []Cell
	used int
}

// Kept returns how many cells Set has had to keep for branches since the last Rebase.
func (s *Store) Kept() int { return s.room.used }

// Rebase frees the cells that a trunk has kept for its branches, which may be
// in use meanwhile. It counts as a write to s, and changes no state. It saves work
// to name as level a branch that has the same cells as s, and is not being written.
func (s *Store) Rebase(level *Store) {
	if s.family != nil && !s.isBranch {
		s.family.mu.Lock()
		defer s.family.mu.Unlock()
		s.rebase(level)
	}
}

// rebase leaves most of the work to another goroutine, so that the writer can go on.
func (s *Store) rebase(level *Store) {
	s.room = keptRoom{}
	forks := make([]*fork, len(s.chunks))
	s.spread(len(forks), func(i int) {
		s.chunks[i].settle() // so that the next write to any cell is seen as its first
		forks[i] = s.chunks[i].fork
		forks[i].rebase(s.family.branches, level)
	})
	go func() {
		for _, k := range forks {
			k.mu.Lock()
			k.pay()
			k.mu.Unlock()
		}
	}()
}

// rebase runs in place of the trunk's writer, so mu is lock enough.
func (k *fork) rebase(branches []*Store, level *Store) {
	if len(k.kept) == 0 {
		return
	}
	moved := k.sinceAnchor()
	k.mu.Lock()
	defer k.mu.Unlock()
	k.pay()
	k.moved = moved
	for _, branch := range branches {
		if branch == level {
			clear(k.deltasOf(branch)[:])
		} else {
			k.owed = append(k.owed, k.deltasOf(branch))
		}
	}
	if k.linked > 0 {
		clear(k.newest[:])
	}
	// Room for as many again, and no more, or every chunk that was ever busy would hold some.
	k.kept, k.linked = make([]keptCell, 0, len(k.kept)+len(k.kept)/8), 0
}

// pay needs mu. Deltas can be changed while they are owed something, since XOR commutes, but not read.
func (k *fork) pay() {
	if len(k.owed) > 0 {
		sortByCell(k.moved)
	}
	for _, d := range k.owed {
		d.apply(k.moved)
	}
	k.moved, k.owed = nil, nil
}

// sortByCell is a stable radix sort. Deltas take sorted changes a page at a time, and mostly at its end.
func sortByCell(changes []change) {
	from, to := changes, make([]change, len(changes))
	for shift := 0; shift < chunkLevel; shift += 8 {
		var starts [256 + 1]uint32
		for i := range from {
			starts[int(uint8(from[i].cell>>shift))+1]++
		}
		for digit := range 256 {
			starts[digit+1] += starts[digit]
		}
		for _, c := range from {
			at := &starts[uint8(c.cell>>shift)]
			to[*at] = c
			*at++
		}
		from, to = to, from
	}
}

// sinceAnchor returns what the trunk has changed.
func (k *fork) sinceAnchor() []change {
	const usualWords, ahead = 2, 16
	var seen [chunkCells / 64]uint64
	changes := make([]change, 0, usualWords*len(k.kept))
	for some := range slices.Chunk(k.kept, ahead) {
		var old, now [ahead]Cell
		for n := range some { // in a loop of their own, these cache misses overlap
			old[n], now[n] = *some[n].old, *k.trunk.at(some[n].cell)
		}
		for n := range some {
			if cell := some[n].cell; seen[cell/64]>>(cell%64)&1 == 0 {
				seen[cell/64] |= 1 << (cell % 64)
				changes = appendChanges(changes, cell, &old[n], &now[n])
			}
		}
	}
	return changes
}

// appendChanges appends what turns one value of a cell into another.
func appendChanges(changes []change, cell uint16, old, value *Cell) []change {
	for w := range cellWords {
		if xor := binary.LittleEndian.Uint64(old[8*w:]) ^ binary.LittleEndian.Uint64(value[8*w:]); xor != 0 {
			changes = append(changes, change{xor: xor, cell: cell, word: uint8(w)})
		}
	}
	return changes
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
	k.link()
	// A cell that is kept may be being written, and must not even be looked at.
	var isKept [pageCells / 64]uint64
	for g := int(first) / groupCells; k.linked > 0 && g*groupCells < int(first)+len(cells); g++ {
		for n := k.newest[g]; n != 0; n = k.kept[n-1].older {
			if at := k.kept[n-1].cell - first; int(at) < len(cells) {
				cells[at] = *k.kept[n-1].old
				isKept[at/64] |= 1 << (at % 64)
			}
		}
	}
	live := k.trunk.pages[first/pageCells][first%pageCells:]
	for at := range cells {
		if isKept[at/64]>>(at%64)&1 == 0 {
			cells[at] = live[at]
		}
	}
}

func (k *fork) link() {
	if k.newest == nil && len(k.kept) > 0 {
		k.newest = new([chunkGroups]uint32)
	}
	for ; k.linked < len(k.kept); k.linked++ {
		kept := &k.kept[k.linked]
		newest := &k.newest[kept.cell/groupCells]
		kept.older, *newest = *newest, uint32(k.linked+1)
	}
}

// maxLockedChanges bounds how long a change to one branch holds up the readers of another.
const maxLockedChanges = 1024

func (k *fork) apply(d *deltas, changes []change) {
	for some := range slices.Chunk(changes, maxLockedChanges) {
		k.mu.Lock()
		d.apply(some)
		k.mu.Unlock()
	}
}
