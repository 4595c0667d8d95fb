package rules

import (
	. "github.com/tidewell/quayside/internal/core/exchange/events"
	"github.com/tidewell/quayside/internal/core/frame"
)

// An earmark is a referenced transfer whose money waits in its payer's held balance. It takes two places in the ring of references:
// its reference's, and the next for an [earmarkCell]. So that ring's room bounds earmarks, and its fee prices them.
//
// The ring forgets none that still holds money, and waits behind it. One that is old enough has run out, so anybody can return it.
//
// The rules only find an earmark by its payer and reference. So that its parties can list theirs from the state, it also joins
// a chain for each, newest first. Accounts share [earmarkChains] of them, since a head for every account would add to the largest state.

const (
	earmarkPlaces = 2
	earmarkChains = 1 << 20
	headsPerCell  = 16
	// EarmarkHeadCells is the most that the chains' heads take.
	EarmarkHeadCells = earmarkChains / headsPerCell
)

// What a place in the ring is used for. Both kinds of cell say so in the same byte.
const (
	forEarmark = 1 + iota
	forEarmarksRest
)

// earmarkCell follows the [referenceCell] of an earmark, and is in no index.
type earmarkCell struct {
	older     [3]ref // in the chains of its payer, payee and arbiter. A place may have been forgotten or used again.
	arbiter   uint32 // or [NoAccount]
	reference frame.Reference
	returned  bool
	use       uint8
	rest      uint64 // what has not been released
}

type headsCell [headsPerCell]ref

func headsIndex(account uint32) uint64 {
	return headsRegion + uint64(account%earmarkChains/headsPerCell)
}

// earmark is both cells of one.
type earmark struct {
	referenceCell
	more earmarkCell
}

func (e *earmarkCell) remaining() uint64 {
	if e.returned {
		return 0
	}
	return e.rest
}

// after returns the next place in the ring.
func (t *terms) after(at ref) ref { return at%ref(t.referenceRoom) + 1 }

// hasRunOut waits after a pause, in which nobody could release. It ignores the operator's hold, which could last for ever.
func (t *terms) hasRunOut(lastBlock uint32, height uint64) bool {
	return height > uint64(lastBlock) && height >= max(t.tradesFrom, t.reopens)
}

func (x *exchange) earmark(op *frame.Op) Outcome {
	arbiter, hasArbiter := op.Arbiter()
	longest := ReferenceDays * uint64(get[terms](x.host, termsIndex).dayBlocks)
	x.host.Commit()
	switch {
	case x.isListed(op.Asset): // whose release could find no room
		return NoSuchAsset
	case !x.hasAccount(op.Account) || hasArbiter && !x.hasAccount(arbiter):
		return NoSuchAccount
	case op.Amount == 0:
		return ZeroAmount
	case op.Account == uint64(x.account) || arbiter == uint64(x.account) || arbiter == op.Account:
		return BadParty
	case x.height > op.LastBlock:
		return Expired
	case op.LastBlock-x.height > longest:
		return TooLong
	}
	return x.referencedTransfer(op)
}

// setAside completes an earmark whose reference is at a place.
func (x *exchange) setAside(t *terms, at ref, entry *referenceCell, op *frame.Op) {
	var e earmarkCell
	e.use, e.arbiter, e.reference, e.rest = forEarmarksRest, uint32(op.Lots-1), op.Reference, op.Amount
	e.older[0], e.older[1] = x.joinChain(entry.payer, at), x.joinChain(entry.payee, at)
	if e.arbiter != NoAccount {
		e.older[2] = x.joinChain(e.arbiter, at)
	}
	x.host.Store(t.after(at).in(referenceRegion), raw(&e))
	x.adjust(x.account, op.Asset, -op.Amount, op.Amount)
	x.recordEarmark(entry, e.arbiter, op.Amount, false)
}

func (x *exchange) joinChain(account uint32, at ref) (older ref) {
	head := &edit[headsCell](x.host, headsIndex(account))[account%headsPerCell]
	older, *head = *head, at
	x.host.Commit()
	return older
}

// forgetEarmark empties the second cell of one that holds no money.
func (x *exchange) forgetEarmark(t *terms, at ref) bool {
	var e earmarkCell
	var empty cell
	if x.host.Load(t.after(at).in(referenceRegion), raw(&e)); e.remaining() != 0 {
		return false
	}
	x.host.Store(t.after(at).in(referenceRegion), &empty)
	t.forgotten++
	return true
}

// settleEarmark releases or returns.
func (x *exchange) settleEarmark(op *frame.Op) Outcome {
	if !x.hasAccount(op.Account) {
		return NoSuchEarmark
	}
	var t terms
	var extra annexCell
	var e earmark
	at := x.lookUp(referenceRegion, x.loadAnnex(&extra, uint32(op.Account)).references, x.host.nameOf(&op.Reference), asIndexCell(&e.referenceCell)).at
	if at == 0 || e.use != forEarmark {
		return NoSuchEarmark
	}
	x.host.Load(termsIndex, raw(&t))
	x.host.Load(t.after(at).in(referenceRegion), raw(&e.more))
	var outcome Outcome
	if op.Kind == frame.ReleaseEarmark {
		outcome = x.release(&e, op)
	} else {
		outcome = x.giveBack(&e, op, t.hasRunOut(e.lastBlock, x.height))
	}
	if outcome == OK {
		x.host.Store(t.after(at).in(referenceRegion), raw(&e.more))
	}
	return outcome
}

func (x *exchange) release(e *earmark, op *frame.Op) Outcome {
	switch op.Asset = e.asset; {
	case x.account != e.payer && x.account != e.more.arbiter:
		return NotAllowed
	case op.Lots != e.more.remaining():
		return EarmarkChanged
	case op.Amount == 0:
		return ZeroAmount
	case op.Amount > op.Lots:
		return InsufficientFunds
	case x.rights == payingRights && !x.countRelease(op):
		return OverLimit
	}
	e.more.rest -= op.Amount
	x.host.recordBalance(Debited, e.payer, e.payee, e.asset, op.Amount, x.adjust(e.payer, e.asset, 0, -op.Amount), ByTransfer)
	x.credit(e.payee, e.payer, e.asset, op.Amount, ByTransfer)
	x.recordEarmark(&e.referenceCell, e.more.arbiter, op.Amount, true)
	return OK
}

// countRelease charges a paying key, or its holder could pay out all that others have earmarked.
func (x *exchange) countRelease(op *frame.Op) bool {
	today := x.today()
	fits := edit[allowanceCell](x.host, controlIndex(x.signer)).take(today, op, 0)
	x.host.Commit()
	return fits
}

// giveBack takes any remainder of one that has run out. Otherwise its payer could keep it open, by releasing a unit ahead of each return.
func (x *exchange) giveBack(e *earmark, op *frame.Op, runOut bool) Outcome {
	remaining := e.more.remaining()
	switch {
	case runOut && remaining != 0:
	case !runOut && (x.rights&(fullRights|ownerRights) == 0 || x.account != e.payee && x.account != e.more.arbiter):
		return NotAllowed
	case !runOut && x.rights == ownerRights:
		return NotApproved
	case op.Lots != remaining:
		return EarmarkChanged
	case remaining == 0:
		return ZeroAmount
	}
	e.more.returned = true
	x.adjust(e.payer, e.asset, remaining, -remaining)
	x.recordEarmark(&e.referenceCell, e.more.arbiter, remaining, false)
	return OK
}
