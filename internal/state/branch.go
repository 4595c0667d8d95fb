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
	f := s.family
	f.mu.Lock()
	defer f.mu.Unlock()
	if !s.isBranch {
		s.rebase()
	}
	twin := &Store{family: f, isBranch: true, cores: s.cores}
	for _, c := range s.chunks {
		twin.addChunk(c.first)
	}
	if hashed {
		twin.upper = maps.Clone(s.upper)
	}
	s.spread(len(s.chunks), func(i int) {
		from, to := s.chunks[i], twin.chunks[i]
		if hashed {
			to.copyHashes(from)
		} else {
			to.markAll()
		}
		if s.isBranch {
			from.fork.mu.Lock()
			defer from.fork.mu.Unlock()
			*to.deltas = from.deltas.clone()
		}
	})
	if s.isBranch {
		f.inheritUnseen(s, twin)
	}
	f.branches = append(f.branches, twin)
	f.branched.Store(true)
	return twin
}

// inheritUnseen copies the deltas of chunks that the trunk has and the branch has not, which cancel the trunk's cells.
func (f *family) inheritUnseen(from, to *Store) {
	for first, k := range f.allForks() {
		if from.chunkAt(first) == nil {
			k.mu.Lock()
			*k.deltasOf(to) = k.deltasOf(from).clone()
			k.mu.Unlock()
		}
	}
}

func (f *family) allForks() map[Index]*fork {
	f.directory.Lock()
	defer f.directory.Unlock()
	return maps.Clone(f.forks)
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
// in use meanwhile. It counts as a write to s, and changes no state.
func (s *Store) Rebase() {
	if s.family != nil && !s.isBranch {
		s.family.mu.Lock()
		defer s.family.mu.Unlock()
		s.rebase()
	}
}

func (s *Store) rebase() {
	s.room = keptRoom{}
	s.spread(len(s.chunks), func(i int) {
		s.chunks[i].settle() // so that the next write to any cell is seen as its first
		s.chunks[i].fork.rebase(s.family.branches)
	})
}

var changeBuffers = sync.Pool{New: func() any { return new([]change) }}

// rebase runs in place of the trunk's writer, so mu is lock enough.
func (k *fork) rebase(branches []*Store) {
	if len(k.kept) == 0 {
		return
	}
	buffer := changeBuffers.Get().(*[]change)
	defer changeBuffers.Put(buffer)
	*buffer = k.sinceAnchor((*buffer)[:0])

	k.mu.Lock()
	defer k.mu.Unlock()
	for _, branch := range branches {
		k.deltasOf(branch).apply(*buffer)
	}
	if k.linked > 0 {
		clear(k.newest[:])
	}
	clear(k.kept)
	k.kept, k.linked = k.kept[:0], 0
}

// sinceAnchor appends what the trunk has changed, in the order of the cells.
func (k *fork) sinceAnchor(changes []change) []change {
	order := make([]uint64, len(k.kept))
	for n := range k.kept {
		order[n] = uint64(k.kept[n].cell)<<32 | uint64(n)
	}
	slices.Sort(order)
	for n, entry := range order {
		if kept := &k.kept[uint32(entry)]; n == 0 || order[n-1]>>32 != entry>>32 {
			changes = appendChanges(changes, kept.cell, kept.old, k.trunk.at(kept.cell))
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
