package state

import (
	"math/bits"
	"slices"
	"unsafe"

	"github.com/tidewell/quayside/internal/merkle"
	"github.com/tidewell/quayside/internal/parallel"
)

// A tile is the unit of a flat state's memory, one huge page, and of its parallel work.
const (
	tileLevel = 14
	tileCells = 1 << tileLevel
)

// Flat is a state that is laid out for one job: to be moved through journals,
// and give a witness at each stop. That rehashes much of a busy state every
// time, so it keeps every hash, in arrays, and takes twice the memory of its cells.
//
// The zero value is the empty state. It is for one goroutine, uses all cores,
// and must be released.
type Flat struct {
	regions [Regions][]*tile
	tiles   []*tile
	upper   map[node]merkle.Hash
	sorters []*sorter
	trial   trial
}

// heap is a tile's tree as the 64-byte inputs of its hashes. The cells are its
// second half, and the hash of item n is one half of item n/2.
type heap [2 * tileCells]Cell

// item is &h[n], without the load that would test h for nil.
func (h *heap) item(n uint16) *Cell {
	return (*Cell)(unsafe.Add(unsafe.Pointer(h), int(n)%len(h)*CellBytes))
}

func (h *heap) hash(n uint16) *merkle.Hash {
	return (*merkle.Hash)(unsafe.Add(unsafe.Pointer(h), int(n)%len(h)*len(merkle.Hash{})))
}

type tile struct {
	first Index
	heap  *heap // nil while all its cells are zero
	free  func()
	dirty *[tileCells / 64]uint64 // allocated alone, which aligns it to cache lines
	work  int                     // how many cells it last hashed
}

func (f *Flat) tileAt(i Index) *tile {
	if tiles, n := f.regions[i>>RegionBits], tileNumber(i); n < len(tiles) {
		return tiles[n]
	}
	return nil
}

func tileNumber(i Index) int { return int(i % (1 << RegionBits) >> tileLevel) }

func (f *Flat) addTile(i Index) *tile {
	slot := extend(&f.regions[i>>RegionBits], tileNumber(i))
	if *slot == nil {
		*slot = &tile{first: i &^ (tileCells - 1), dirty: new([tileCells / 64]uint64)}
		f.tiles = append(f.tiles, *slot)
	}
	return *slot
}

func (t *tile) allocate() {
	if t.heap != nil {
		return
	}
	memory, free := allocateHugePage()
	t.heap, t.free = (*heap)(memory), free
	for i := range t.dirty {
		t.dirty[i] = 1<<64 - 1
	}
}

// Release returns the memory to the system, and leaves the empty state.
func (f *Flat) Release() {
	for _, t := range f.tiles {
		if t.heap != nil {
			t.free()
		}
	}
	*f = Flat{}
}

// Bytes returns about how much memory the state takes.
func (f *Flat) Bytes() int { return len(f.tiles) * hugePageBytes }

// Load makes f equal to s, which it only reads.
func (f *Flat) Load(s *Store) {
	for _, c := range s.chunks {
		for i := c.first; i < c.first+chunkCells; i += tileCells {
			f.addTile(i)
		}
	}
	parallel.For(len(f.tiles), func(n int) { f.tiles[n].load(s.chunkAt(f.tiles[n].first)) })
}

// load leaves the cells that are right as they are, so that they keep their hashes.
func (t *tile) load(from *chunk) {
	var cells page
	for start := 0; start < tileCells; start += pageCells {
		if from != nil {
			from.read(uint16(t.first)+uint16(start), cells[:])
		}
		if t.heap == nil && cells == zeroPage {
			continue
		}
		t.allocate()
		for i := range cells {
			if cell := &t.heap[tileCells+start+i]; *cell != cells[i] {
				*cell = cells[i]
				t.dirty[(start+i)/64] |= 1 << (i % 64)
			}
		}
	}
}

func (f *Flat) cell(i Index) *Cell {
	if t := f.tileAt(i); t != nil && t.heap != nil {
		return t.heap.item(uint16(tileCells + i%tileCells))
	}
	return &zeroPage[0]
}

// rehash brings the tile's hashes up to date, one level at a time.
func (t *tile) rehash() {
	h := hashers.Get().(*hasher)
	defer hashers.Put(h)
	row := h.row[:0]
	for word, marks := range t.dirty {
		for ; marks != 0; marks &= marks - 1 {
			row = append(row, uint16(tileCells+64*word+bits.TrailingZeros64(marks)))
		}
	}
	if h.row, t.work = row, len(row); len(row) == 0 {
		return
	}
	clear(t.dirty[:])
	for range tileLevel + 1 {
		t.heap.hashRow(h, row)
		row = parentsOf(row)
	}
}

// hashRow hashes some items into their parents. Memory takes about as long to
// deliver an item as it takes to hash, so a few are fetched while a few others are hashed.
func (h *heap) hashRow(buffers *hasher, row []uint16) {
	const few = 32
	in := (*[few]Cell)(unsafe.Pointer(&buffers.in))
	var wanted [2 * few]*Cell
	for len(row) > 0 {
		items := row[:min(few, len(row))]
		row = row[len(items):]
		for i, n := range items {
			copyCell(&in[i], h.item(n))
			wanted[i] = h.item(n / 2)
		}
		next := row[:min(few, len(row))]
		for i, n := range next {
			wanted[len(items)+i] = h.item(n)
		}
		prefetch(wanted[:len(items)+len(next)])
		hashPairs(buffers.out[:len(items)], buffers.in[:2*len(items)])
		for i, n := range items {
			*h.hash(n) = buffers.out[i]
		}
	}
}

// parentsOf overwrites a rising row with its parents. Half of them are repeats, so it takes no branch on that.
func parentsOf(row []uint16) []uint16 {
	count, last := 0, -1
	for _, n := range row {
		row[count] = n / 2
		count += int(uint64(last-int(n/2)) >> 63)
		last = int(n / 2)
	}
	return row[:count]
}

// rehash hashes what has changed, and meanwhile calls read, which may read the cells.
func (f *Flat) rehash(read func()) {
	// The tiles that were busy are likely to be so again, and should start first.
	slices.SortFunc(f.tiles, func(a, b *tile) int { return b.work - a.work })
	parallel.For(1+len(f.tiles), func(task int) {
		if task == 0 {
			read()
		} else {
			f.tiles[task-1].rehash()
		}
	})
	if f.upper == nil {
		f.upper = make(map[node]merkle.Hash)
	}
	var nodes []node
	for _, t := range f.tiles {
		if n := nodeAbove(t.first, tileLevel); t.work > 0 {
			nodes, f.upper[n] = append(nodes, n), *t.heap.hash(1)
		}
	}
	rehashAbove(nodes, f.hashOf, f.upper)
}

// hashOf returns the hash of a tile or of a node above one, as of the last rehash.
func (f *Flat) hashOf(n node) merkle.Hash {
	if hash, ok := f.upper[n]; ok {
		return hash
	}
	return empty[n.level()]
}

func (f *Flat) cellsAt(to []Cell, indexes []Index) {
	from := make([]*Cell, len(indexes))
	for n, i := range indexes {
		from[n] = f.cell(i)
	}
	gather(to, from)
}

func gather(to []Cell, from []*Cell) {
	prefetch(from)
	for n, cell := range from {
		copyCell(&to[n], cell)
	}
}

// pairsAt finds all the pairs before it copies any, so that their cache misses overlap.
func (f *Flat) pairsAt(to []merkle.Hash, lefts []node) {
	out, from := unsafe.Slice((*Cell)(unsafe.Pointer(unsafe.SliceData(to))), len(lefts)), make([]*Cell, len(lefts))
	for k, left := range lefts {
		level := left.level()
		if t := f.tileAt(Index(left << level % Cells)); level < tileLevel && t != nil && t.heap != nil {
			from[k] = t.heap.item(uint16(left.within(tileLevel-level) / 2))
		} else {
			to[2*k], to[2*k+1], from[k] = f.hashOf(left), f.hashOf(left+1), &out[k]
		}
	}
	gather(out, from)
}
