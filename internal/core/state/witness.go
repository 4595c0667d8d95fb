package state

import (
	"encoding/binary"
	"errors"
	"math/bits"
	"slices"

	"github.com/tidewell/quayside/internal/core/merkle"
)

// A witness is made and saved as bytes, with only the hashes that its cells do not give:
//
//	u32 cells | for each, rising: u64 index | the cell | and then each cell's siblings, highest first
//
// A cell's siblings are those on the part of its path that the cell before does not share,
// less any that have a later cell below them. A witness of no cells has just the root.

// ErrPartial means that some bytes are not a witness.
var ErrPartial = errors.New("malformed witness")

const (
	partialCellBytes = 8 + CellBytes
	hashBytes        = len(merkle.Hash{})
)

// shape is the tree over some cells.
type shape struct {
	indexes []Index // rising
	// siblings has a bit for the level of each of a cell's, and before counts those of all earlier cells.
	siblings []uint64
	before   []int32
}

func shapeOf(indexes []Index) shape {
	t := shape{indexes, make([]uint64, len(indexes)), make([]int32, len(indexes)+1)}
	var forks uint64 // the levels at which later cells part from this one's path
	for n := len(indexes) - 1; n >= 0; n-- {
		own := uint64(1)<<t.unshared(n) - 1
		t.siblings[n], forks = own&^forks, forks&^own|(own+1)
	}
	for n, levels := range t.siblings {
		t.before[n+1] = t.before[n] + int32(bits.OnesCount64(levels))
	}
	return t
}

// unshared returns how many pairs the nth cell adds to those before it.
func (t *shape) unshared(n int) int {
	if n == 0 {
		return Depth
	}
	return bits.Len64(uint64(t.indexes[n-1]^t.indexes[n])) - 1
}

func (t *shape) hashesAt() int { return 4 + len(t.indexes)*partialCellBytes }

func (t *shape) bytes() int { return t.hashesAt() + max(int(t.before[len(t.indexes)]), 1)*hashBytes }

// Witness returns the part of the state that holds the given cells.
func (s *Store) Witness(indexes []Index) *Partial {
	p, err := DecodePartial(PlanWitness(indexes)(s))
	if err != nil {
		panic(err)
	}
	return p
}

// PlanWitness does the part of making a witness's bytes that needs no store. What it returns may be called once.
func PlanWitness(indexes []Index) (write func(*Store) []byte) {
	members := newCellSet()
	for _, i := range indexes {
		members.add(i)
	}
	t := shapeOf(members.list())
	data := make([]byte, t.bytes())
	binary.LittleEndian.PutUint32(data, uint32(len(t.indexes)))
	return func(s *Store) []byte {
		const perTask = 1024 // nearly every one is several cache misses
		root := s.Root()
		copy(data[t.hashesAt():], root[:]) // which stays if there is no cell
		s.spread((len(t.indexes)+perTask-1)/perTask, func(task int) {
			h := hashers.Get().(*hasher)
			defer hashers.Put(h)
			for n, end := task*perTask, min(len(t.indexes), (task+1)*perTask); n < end; {
				n = t.write(data, s, h, n, end)
			}
		})
		return data
	}
}

// write fills in the cells from first on with their siblings, from as many groups as the hasher holds, and returns the next.
func (t *shape) write(data []byte, s *Store, h *hasher, first, end int) (next int) {
	var groupOf [hasherPairs]uint8 // for each cell, its group's place in starts
	starts := make([]Index, 0, hasherPairs/groupCells)
	for next = first; next < end; next++ {
		if start := t.indexes[next] &^ (groupCells - 1); len(starts) == 0 || start != starts[len(starts)-1] {
			if len(starts) == cap(starts) {
				break
			}
			starts = append(starts, start)
			s.chunkAt(start).fetchGroup(uint16(start))
		}
		groupOf[next-first] = uint8(len(starts) - 1)
	}
	sibling := func(n, level int) *merkle.Hash {
		higher := bits.OnesCount64(t.siblings[n] >> (level + 1))
		return (*merkle.Hash)(data[t.hashesAt()+(int(t.before[n])+higher)*hashBytes:])
	}
	for n := first; n < next; n++ {
		for levels := t.siblings[n] >> groupLevel << groupLevel; levels != 0; levels &= levels - 1 {
			level := bits.TrailingZeros64(levels)
			*sibling(n, level) = s.hashOf(nodeAbove(t.indexes[n], level) ^ 1)
		}
		entry := data[4+n*partialCellBytes:]
		binary.LittleEndian.PutUint64(entry, uint64(t.indexes[n]))
		copy(entry[8:], s.cell(t.indexes[n])[:])
	}

	// A store keeps no hashes within a group.
	for k, start := range starts {
		if c := s.chunkAt(start); c != nil {
			c.read(uint16(start), h.groupAt(k)[:])
		} else {
			*h.groupAt(k) = group{}
		}
	}
	from, hashes := h.in[:], h.out[:]
	for level := range groupLevel {
		width := groupCells >> level
		hashPairs(hashes[:width*len(starts)], from[:2*width*len(starts)])
		for n := first; n < next; n++ {
			if t.siblings[n]>>level&1 != 0 {
				*sibling(n, level) = hashes[int(groupOf[n-first])*width+(int(t.indexes[n]%groupCells)>>level^1)]
			}
		}
		from, hashes = hashes, from
	}
	return next
}

// DecodePartial reads a witness. The result deserves no trust until its Root has been compared with a known one.
func DecodePartial(data []byte) (*Partial, error) {
	if len(data) < 4 || int(binary.LittleEndian.Uint32(data)) > (len(data)-4)/partialCellBytes {
		return nil, ErrPartial
	}
	count, members, next := int(binary.LittleEndian.Uint32(data)), newCellSet(), Index(0)
	for entry := range slices.Chunk(data[4:][:count*partialCellBytes], partialCellBytes) {
		i := Index(binary.LittleEndian.Uint64(entry))
		if i < next || i >= Cells {
			return nil, ErrPartial
		}
		members.add(i)
		next = i + 1
	}
	t := shapeOf(members.list())
	if len(data) != t.bytes() {
		return nil, ErrPartial
	}
	p := t.expand(data)
	p.members = members
	p.Root()
	return p, nil
}

// expand returns the witness in some bytes, with every cell yet to be hashed.
func (t *shape) expand(data []byte) *Partial {
	count, siblings := len(t.indexes), data[t.hashesAt():]
	pairs := count + int(t.before[count]) // each has a sibling or a fork, and pair 0 has the root
	p := &Partial{
		outline: &outline{leaves: make([]int32, count), parents: make([]int32, 1, max(pairs, 1))},
		cells:   make([]Cell, count), written: make([]int32, count), dirtyCells: make([]bool, count),
		hashes: make([]merkle.Hash, 2*max(pairs, 1)), dirtyPairs: make([]bool, max(pairs, 1)),
	}
	p.hashes[1] = merkle.Hash(siblings) // which stays if there is no cell
	path := [Depth + 1]int32{Depth: 1}  // the slots above the latest cell, by level
	for n, i := range t.indexes {
		level := t.unshared(n)
		path[level] |= 1 // where it parts from the cell before, it goes right
		for level--; level >= 0; level-- {
			path[level] = int32(2*len(p.parents)) | int32(i>>level&1)
			p.parents = append(p.parents, path[level+1])
			if t.siblings[n]>>level&1 != 0 {
				p.hashes[path[level]^1], siblings = merkle.Hash(siblings), siblings[hashBytes:]
			}
		}
		p.leaves[n], p.written[n], p.cells[n] = path[0], int32(n), Cell(data[4+n*partialCellBytes+8:])
	}
	return p
}
