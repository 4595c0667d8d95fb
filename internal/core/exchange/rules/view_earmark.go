//go:build !guest

package rules

import (
	"iter"

	. "github.com/tidewell/quayside/internal/core/exchange/events"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/state"
)

// Earmark is money that was set aside. Its Amount is Remaining, Released and Returned together.
type Earmark struct {
	Payer, Payee, Arbiter         uint64 // the last may be [NoAccount]
	Reference                     frame.Reference
	Asset                         uint16
	Amount                        uint64
	Remaining, Released, Returned uint64
	LastBlock                     uint64
}

// earmarkAt returns the one whose reference is at a place, or nil.
func (v View) earmarkAt(at ref) *Earmark {
	c := read[referenceCell](v, at.in(referenceRegion))
	if c.use != forEarmark {
		return nil
	}
	e := read[earmarkCell](v, read[terms](v, termsIndex).after(at).in(referenceRegion))
	return &Earmark{
		Payer: uint64(c.payer), Payee: uint64(c.payee), Arbiter: uint64(e.arbiter), Reference: e.reference, Asset: c.asset, Amount: c.amount,
		Remaining: e.remaining(), Released: c.amount - e.rest, Returned: e.rest - e.remaining(), LastBlock: uint64(c.lastBlock),
	}
}

// Earmark returns the one that a payer made under a reference, or nil if the rules remember none.
func (v View) Earmark(payer uint64, r frame.Reference) *Earmark {
	paid, _ := v.Reference(payer, r)
	return paid.Earmark
}

// HasRunOut reports whether anybody may return an earmark with that last block, at a height.
func (v View) HasRunOut(lastBlock, height uint64) bool {
	return read[terms](v, termsIndex).hasRunOut(uint32(lastBlock), height)
}

// EarmarkNumbered returns the one whose reference has a number, or nil.
func (v View) EarmarkNumbered(number uint64) *Earmark {
	t := read[terms](v, termsIndex)
	if number < t.forgotten || number >= t.references {
		return nil
	}
	return v.earmarkAt(t.referenceAt(number))
}

// RunOut is [View.EarmarkNumbered] for one that holds money, and that anybody may return at a height. It is quick for any other.
func (v View) RunOut(number, height uint64) *Earmark {
	t := read[terms](v, termsIndex)
	at := t.referenceAt(number)
	c := read[referenceCell](v, at.in(referenceRegion))
	if c.use != forEarmark || !t.hasRunOut(c.lastBlock, height) || read[earmarkCell](v, t.after(at).in(referenceRegion)).remaining() == 0 {
		return nil
	}
	return v.EarmarkNumbered(number)
}

// HasHadEarmarks reports whether any account has ever made one.
func (v View) HasHadEarmarks() bool {
	for range v.store.Written(state.Extent{First: state.Index(headsRegion), End: state.Index(headsRegion + EarmarkHeadCells)}) {
		return true
	}
	return false
}

// OldestReference returns the number of the first that is remembered.
func (v View) OldestReference() uint64 { return read[terms](v, termsIndex).forgotten }

// Earmarks yields those that an account is a party to, newest first, with their references' numbers. So that a caller can limit
// its time, it also yields nil for each of other accounts' that it passes. From is 0, or 1 + a number that it has yielded, to go on with that one.
func (v View) Earmarks(account, from uint64) iter.Seq2[uint64, *Earmark] {
	return func(yield func(uint64, *Earmark) bool) {
		t := read[terms](v, termsIndex)
		if account >= v.AccountCount() || v.Edition() < frame.EarmarksEdition || from != 0 && (from <= t.forgotten || from > t.references) {
			return
		}
		at, below := read[headsCell](v, headsIndex(uint32(account)))[account%headsPerCell], t.references
		if from != 0 {
			at = t.referenceAt(from - 1)
		}
		// A link to what has been forgotten leads to an empty place, to a newer one, or out of the chain.
		for at != 0 && t.numberAt(at) < below {
			e := v.earmarkAt(at)
			if e == nil {
				return
			}
			older, own := &read[earmarkCell](v, t.after(at).in(referenceRegion)).older, (*Earmark)(nil)
			below, at = t.numberAt(at), 0
			inChain := false
			for role, party := range [...]uint64{e.Payer, e.Payee, e.Arbiter} {
				if party == account {
					own = e
				}
				if !inChain && party != NoAccount && party%earmarkChains == account%earmarkChains {
					inChain, at = true, older[role]
				}
			}
			if !inChain || !yield(below, own) {
				return
			}
		}
	}
}
