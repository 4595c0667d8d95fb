//go:build !guest

package exchange

import (
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/hint"
)

// Payment is the transfer that used a reference.
type Payment struct {
	To     uint64
	Asset  uint8
	Amount uint64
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
		name := referenceName(nil, &references[i])
		descents[i] = descent{index: i, name: name, path: name, cell: top}
	}
	for len(descents) > 0 {
		deeper := descents[:0]
		for _, s := range descents {
			if s.cell.name == s.name {
				found(s.index, Payment{To: uint64(s.cell.payee), Asset: s.cell.asset, Amount: s.cell.amount})
			} else if child := s.cell.children[s.path.low&3]; child != 0 {
				s.cell, s.path = read[referenceCell](v, child.in(referenceRegion)), digest{s.path.low>>2 | s.path.high<<62, s.path.high >> 2}
				hint.WillRead(raw(s.cell)[:])
				deeper = append(deeper, s)
			}
		}
		descents = deeper
	}
}

// References returns how many are remembered, and the most that the next one costs.
func (v View) References() (room Usage, fee uint64) {
	t := read[terms](v, termsIndex)
	if t.referenceRoom == 0 {
		return Usage{}, 0
	}
	return Usage{t.references - t.forgotten, uint64(t.referenceRoom)}, t.referenceFee()
}

// Edition returns the edition of the rules in force.
func (v View) Edition() uint32 { return read[params](v, paramsIndex).edition }

// TradesFrom returns the block from which orders may trade after the last upgrade, or 0 if there has been none.
func (v View) TradesFrom() uint64 { return read[terms](v, termsIndex).tradesFrom }
