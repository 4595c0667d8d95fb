package state

import (
	"math/bits"
	"slices"
	"unsafe"

	"github.com/tidewell/quayside/internal/merkle"
	"github.com/tidewell/quayside/internal/parallel"
)

// A block is the unit of a flat state's memory, one huge page, and of its parallel work.
const (
	blockLevel = 14
	blockCells = 1 << blockLevel
)

// Flat is a state that is laid out for one job: to be moved through journals,
// and give a witness at each stop. That rehashes much of a busy state every
// time, so it keeps every hash, in arrays, and takes twice the memory of its cells.
//
// The zero value is the empty state. It is for one goroutine, uses all cores,
// and must be released.
type Flat struct {
	regions [Regions][]*block
	blocks  []*block
	upper   map[node]merkle.Hash
	sorters []*sorter
	trial   trial
}

// heap is a block's tree as the 64-byte inputs of its hashes. The cells are its
// second half, and the hash of item n is one half of item n/2.
type heap [2 * blockCells]Cell

// item is &h[n], without the load that would test h for nil.
func (h *heap) item(n uint16) *Cell {
	return (*Cell)(unsafe.Add(unsafe.Pointer(h), int(n)%len(h)*CellBytes))
}

func (h *heap) hash(n uint16) *merkle.Hash {
	return (*merkle.Hash)(unsafe.Add(unsafe.Pointer(h), int(n)%len(h)*len(merkle.Hash{})))
}

type block struct {
	first Index
	heap  *heap // nil while all its cells are zero
	free  func()
	dirty *[blockCells / 64]uint64 // allocated alone, which aligns it to cache lines
	work  int                      // how many cells it last hashed
}

func (f *Flat) blockAt(i Index) *block {
	if blocks, n := f.regions[i>>RegionBits], blockNumber(i); n < len(blocks) {
		return blocks[n]
	}
	return nil
}

func blockNumber(i Index) int { return int(i % (1 << RegionBits) >> blockLevel) }

func (f *Flat) addBlock(i Index) *block {
	slot := extend(&f.regions[i>>RegionBits], blockNumber(i))
	if *slot == nil {
		*slot = &block{first: i &^ (blockCells - 1), dirty: new([blockCells / 64]uint64)}
		f.blocks = append(f.blocks, *slot)
	}
	return *slot
}

// extend returns element n of a slice, which it lengthens if need be.
func extend[T any](s *[]T, n int) *T {
	if missing := n + 1 - len(*s); missing > 0 {
		*s = append(*s, make([]T, missing)...)
	}
	return &(*s)[n]
}

func (b *block) allocate() {
	if b.heap != nil {
		return
	}
	memory, free := allocateHugePage()
	b.heap, b.free = (*heap)(memory), free
	for i := range b.dirty {
		b.dirty[i] = 1<<64 - 1
	}
}

// Release returns the memory to the system, and leaves the empty state.
func (f *Flat) Release() {
	for _, b := range f.blocks {
		if b.heap != nil {
			b.free()
		}
	}
	*f = Flat{}
}

// Bytes returns about how much memory the state takes.
func (f *Flat) Bytes() int { return len(f.blocks) * hugePageBytes }

// Load makes f equal to s, which it only reads.
func (f *Flat) Load(s *Store) {
	for _, c := range s.chunks {
		for i := c.first; i < c.first+chunkCells; i += blockCells {
			f.addBlock(i)
		}
	}
	parallel.For(len(f.blocks), func(n int) { f.blocks[n].load(s.chunkAt(f.blocks[n].first)) })
}

// load leaves the cells that are right as they are, so that they keep their hashes.
func (b *block) load(from *chunk) {
	var cells page
	for start := 0; start < blockCells; start += pageCells {
		if from != nil {
			from.read(uint16(b.first)+uint16(start), cells[:])
		}
		if b.heap == nil && cells == zeroPage {
			continue
		}
		b.allocate()
		for i := range cells {
			if cell := &b.heap[blockCells+start+i]; *cell != cells[i] {
				*cell = cells[i]
				b.dirty[(start+i)/64] |= 1 << (i % 64)
			}
		}
	}
}

func (f *Flat) cell(i Index) *Cell {
	if b := f.blockAt(i); b != nil && b.heap != nil {
		return b.heap.item(uint16(blockCells + i%blockCells))
	}
	return &zeroPage[0]
}

// rehash brings the block's hashes up to date, one level at a time.
func (b *block) rehash() {
	h := hashers.Get().(*hasher)
	defer hashers.Put(h)
	row := h.row[:0]
	for word, marks := range b.dirty {
		for ; marks != 0; marks &= marks - 1 {
			row = append(row, uint16(blockCells+64*word+bits.TrailingZeros64(marks)))
		}
	}
	if h.row, b.work = row, len(row); len(row) == 0 {
		return
	}
	clear(b.dirty[:])
	for range blockLevel + 1 {
		b.heap.hashRow(h, row)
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
	// The blocks that were busy are likely to be so again, and should start first.
	slices.SortFunc(f.blocks, func(a, b *block) int { return b.work - a.work })
	parallel.For(1+len(f.blocks), func(task int) {
		if task == 0 {
			read()
		} else {
			f.blocks[task-1].rehash()
		}
	})
	if f.upper == nil {
		f.upper = make(map[node]merkle.Hash)
	}
	var nodes []node
	for _, b := range f.blocks {
		if n := nodeAbove(b.first, blockLevel); b.work > 0 {
			nodes, f.upper[n] = append(nodes, n), *b.heap.hash(1)
		}
	}
	rehashAbove(nodes, f.hashOf, f.upper)
}

// hashOf returns the hash of a block or of a node above one, as of the last rehash.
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
		if b := f.blockAt(Index(left << level % Cells)); level < blockLevel && b != nil && b.heap != nil {
			from[k] = b.heap.item(uint16(left.within(blockLevel-level) / 2))
		} else {
			to[2*k], to[2*k+1], from[k] = f.hashOf(left), f.hashOf(left+1), &out[k]
		}
	}
	gather(out, from)
}

// Witness returns the part of the state that use reads or writes. What use is
// given serves only Get and Set, and its writes change nothing else.
func (f *Flat) Witness(use func(*Store)) *Partial {
	var d draft
	f.rehash(func() {
		t := &f.trial
		t.start(f)
		use(&Store{trial: t})
		d = newDraft(t.touched)
	})
	return d.fill(f.hashOf(1), f)
}

// trial is a flat state with some writes laid over it, which notes the cells that are used.
type trial struct {
	under   *Flat
	touched cellSet            // a span's number is its place in places
	places  [][spanCells]int32 // of each cell in written; the first of both stands for none
	written []Cell
}

func (t *trial) start(under *Flat) {
	*t = trial{under, newCellSet(), append(t.places[:0], [spanCells]int32{}), append(t.written[:0], Cell{})}
}

func (t *trial) get(i Index) *Cell {
	if place := t.places[t.touched.add(i).number][i%spanCells]; place != 0 {
		return &t.written[place]
	}
	return t.under.cell(i)
}

func (t *trial) set(i Index, value *Cell) {
	entry := t.touched.add(i)
	if entry.number == 0 {
		entry.number, t.places = int32(len(t.places)), append(t.places, [spanCells]int32{})
	}
	if place := &t.places[entry.number][i%spanCells]; *place == 0 {
		*place, t.written = int32(len(t.written)), append(t.written, *value)
	} else {
		t.written[*place] = *value
	}
}
