//go:build !guest

package rules

import (
	"encoding/binary"
	"encoding/hex"
	"math/bits"

	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/hint"
	"github.com/tidewell/quayside/internal/core/state"
)

// Payment is what has been paid under a reference.
type Payment struct {
	To      uint64
	Asset   uint16
	Amount  uint64   // of an earmark, what has been released
	Earmark *Earmark // nil for a transfer
}

func (v View) paymentAt(at ref) Payment {
	c := read[referenceCell](v, at.in(referenceRegion))
	paid := Payment{To: uint64(c.payee), Asset: c.asset, Amount: c.amount, Earmark: v.earmarkAt(at)}
	if paid.Earmark != nil {
		paid.Amount = paid.Earmark.Released
	}
	return paid
}

// numberAt undoes [terms.referenceAt], for a place that is in use. For any other it returns one that has not been given.
func (t *terms) numberAt(at ref) uint64 {
	room := uint64(t.referenceRoom)
	return t.forgotten + (uint64(at)+room-uint64(t.referenceAt(t.forgotten)))%room
}

// Reference returns the payment that an account made under a reference, if the rules remember one.
func (v View) Reference(account uint64, r frame.Reference) (paid Payment, used bool) {
	v.FindReferences(account, []frame.Reference{r}, func(_ int, found Payment) { paid, used = found, true })
	return paid, used
}

// descent is one reference's way down an account's trie.
type descent struct {
	index      int
	name, path digest
	at         ref
	cell       *referenceCell
}

// FindReferences calls found for each of the references that an account has used, in no particular order.
// All descents go down a level together, so that their cache misses overlap.
func (v View) FindReferences(account uint64, references []frame.Reference, found func(index int, paid Payment)) {
	if account >= v.AccountCount() {
		return
	}
	root := read[annexCell](v, annexIndex(uint32(account)))[account%annexesPerCell].references
	if root == 0 {
		return
	}
	top, descents := read[referenceCell](v, root.in(referenceRegion)), make([]descent, len(references))
	for i := range references {
		name := referenceName(&references[i])
		descents[i] = descent{index: i, name: name, path: name, at: root, cell: top}
	}
	for len(descents) > 0 {
		deeper := descents[:0]
		for _, s := range descents {
			if s.cell.name == s.name {
				found(s.index, v.paymentAt(s.at))
			} else if child := s.cell.children[s.path.low&3]; child != 0 {
				s.at, s.cell, s.path = child, read[referenceCell](v, child.in(referenceRegion)), digest{s.path.low>>2 | s.path.high<<62, s.path.high >> 2}
				hint.WillRead(raw(s.cell)[:])
				deeper = append(deeper, s)
			}
		}
		descents = deeper
	}
}

// ReferenceName is all that the state keeps of a reference's text.
type ReferenceName digest

// NameOf returns a reference's name.
func NameOf(r frame.Reference) ReferenceName { return ReferenceName(referenceName(&r)) }

func (n ReferenceName) String() string {
	return hex.EncodeToString(binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, n.low), n.high))
}

// Remembered is a used reference.
type Remembered struct {
	Payment
	Name    ReferenceName
	Number  uint64 // among those of all accounts, from 0
	Aliases []uint64
}

// ListReferences returns one page of an account's references, having read about limit cells. Next is where
// the following page starts, or 0 after the last.
//
// A page is a range of ranks, and a name's rank is its path from the root, read as a number. So a reference stays
// on its page when the forgetting of another moves it up the trie, and pages may be read at different blocks.
func (v View) ListReferences(account, from uint64, limit int) (page []Remembered, next uint64) {
	if account >= v.AccountCount() {
		return nil, 0
	}
	var seen []ref
	var visit func(at ref, first, span uint64) // the ranks at and below it are from first to first+span
	visit = func(at ref, first, span uint64) {
		if at == 0 || next != 0 || first+span < from {
			return
		} else if len(seen) >= limit && first > from && span > 0 {
			next = first
			return
		}
		seen = append(seen, at)
		quarter := span>>2 + min(span, 1) // ranks are too short to tell deeper names apart
		for branch, child := range read[referenceCell](v, at.in(referenceRegion)).children {
			visit(child, first+uint64(branch)*quarter, span>>2)
		}
	}
	visit(read[annexCell](v, annexIndex(uint32(account)))[account%annexesPerCell].references, 0, ^uint64(0))

	t := read[terms](v, termsIndex)
	for _, at := range seen {
		c := read[referenceCell](v, at.in(referenceRegion))
		if rank := rankOf(c.name); rank >= from && (next == 0 || rank < next) {
			page = append(page, Remembered{v.paymentAt(at), ReferenceName(c.name), t.numberAt(at), v.aliasesOf(c, t)})
		}
	}
	return page, next
}

func (v View) aliasesOf(c *referenceCell, t *terms) (aliases []uint64) {
	for i := range uint64(c.aliases) {
		aliases = append(aliases, read[aliasCell](v, t.aliasAt(uint64(c.firstAlias)-1+i).in(aliasRegion)).alias)
	}
	return aliases
}

// Aliases returns how many the ring holds.
func (v View) Aliases() uint64 {
	ring := read[aliasRing](v, aliasRingIndex)
	return ring.aliases - ring.forgotten
}

// rankOf reverses the order of a name's first 32 branches, which have two bits each.
func rankOf(name digest) uint64 {
	const lowBits = 0x5555555555555555
	reversed := bits.Reverse64(name.low)
	return reversed&lowBits<<1 | reversed>>1&lowBits
}

// NextReference returns the number that the next reference will have.
func (v View) NextReference() uint64 { return read[terms](v, termsIndex).references }

// ReferenceFee returns the most that a reference, or a transfer's aliases, cost while so many are remembered. One that finds no room is refused, for nothing.
func ReferenceFee(remembered, room uint64) uint64 {
	if remembered >= room {
		return 0
	}
	return ringFee(remembered, room)
}

// References returns how many are remembered, and the most that the next one costs, with any aliases.
func (v View) References() (room Usage, fee uint64) {
	t := read[terms](v, termsIndex)
	if t.referenceRoom == 0 {
		return Usage{}, 0
	}
	return Usage{t.references - t.forgotten, uint64(t.referenceRoom)}, max(t.referenceFee(), ringFee(v.Aliases(), t.aliasRoom()))
}

// Edition returns the edition of the rules in force.
func (v View) Edition() uint32 { return read[params](v, paramsIndex).edition }

// ParamsCell holds the edition in force.
const ParamsCell = state.Index(paramsIndex)

// EditionIn reads a [ParamsCell], which need not be aligned. Nil stands for an empty one.
func EditionIn(c *state.Cell) uint32 {
	var p params
	if c != nil {
		*raw(&p) = *c
	}
	return p.edition
}

// TradesFrom returns the block from which orders may trade after the last pause, or 0 if there has been none.
func (v View) TradesFrom() uint64 { return max(v.Edition1From(), read[terms](v, termsIndex).reopens) }

// Edition1From returns a block that is past all payments under edition 0, or 0 if the chain was never upgraded to edition 1.
func (v View) Edition1From() uint64 { return read[terms](v, termsIndex).tradesFrom }
