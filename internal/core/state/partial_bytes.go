package state

import (
	"encoding/binary"
	"errors"
	"slices"

	"github.com/tidewell/quayside/internal/core/merkle"
)

// ErrPartial means that some bytes are not a witness.
var ErrPartial = errors.New("malformed witness")

const (
	partialCellBytes = 8 + CellBytes
	hashBytes        = len(merkle.Hash{})
)

// AppendTo encodes the witness, with only the hashes that its cells do not give:
//
//	u32 cells | for each, rising: u64 index | the cell | and then those hashes, by slot
func (p *Partial) AppendTo(dst []byte) []byte {
	siblings := p.siblingSlots()
	dst = slices.Grow(dst, 4+len(p.cells)*partialCellBytes+len(siblings)*hashBytes)
	dst = binary.LittleEndian.AppendUint32(dst, uint32(len(p.cells)))
	for n, i := range p.indexes {
		dst = append(binary.LittleEndian.AppendUint64(dst, uint64(i)), p.cells[n][:]...)
	}
	for _, slot := range siblings {
		dst = append(dst, p.hashes[slot][:]...)
	}
	return dst
}

// siblingSlots lists the slots that have none of the witness's cells below them.
func (o *outline) siblingSlots() []int32 {
	onPath := make([]bool, 2*len(o.parents))
	for _, slot := range slices.Concat(o.leaves, o.parents) {
		onPath[slot] = true
	}
	slots := make([]int32, 0, len(o.parents))
	for slot, on := range onPath {
		if !on {
			slots = append(slots, int32(slot))
		}
	}
	return slots
}

// DecodePartial undoes [Partial.AppendTo]. The result deserves no trust until its Root has been compared with a known one.
func DecodePartial(data []byte) (*Partial, error) {
	if len(data) < 4 || int(binary.LittleEndian.Uint32(data)) > (len(data)-4)/partialCellBytes {
		return nil, ErrPartial
	}
	count, members, next := int(binary.LittleEndian.Uint32(data)), newCellSet(), Index(0)
	cells, hashes := data[4:][:count*partialCellBytes], data[4+count*partialCellBytes:]
	for entry := range slices.Chunk(cells, partialCellBytes) {
		i := Index(binary.LittleEndian.Uint64(entry))
		if i < next || i >= Cells {
			return nil, ErrPartial
		}
		members.add(i)
		next = i + 1
	}
	p := newDraft(members).Partial
	siblings := p.siblingSlots()
	if len(hashes) != len(siblings)*hashBytes {
		return nil, ErrPartial
	}
	for n, slot := range siblings {
		p.hashes[slot] = merkle.Hash(hashes[n*hashBytes:])
	}
	for n := range p.cells {
		p.cells[n], p.written = Cell(cells[n*partialCellBytes+8:]), append(p.written, int32(n))
	}
	p.Root()
	return p, nil
}
