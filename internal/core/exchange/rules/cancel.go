package rules

import (
	. "github.com/tidewell/quayside/internal/core/exchange/events"
	"github.com/tidewell/quayside/internal/core/frame"
)

func (x *exchange) cancel(m *market, id uint32) Outcome {
	var name path
	if !m.find(&name, ordersOf(x.account), m.orderKey(x.account, id)) {
		return NoSuchOrder
	}
	m.cancel(&name, ByCancel)
	x.settle(m)
	return OK
}

// cancelEach removes the signer's orders in one market, lowest id first. A search that finds none costs as much as one order.
// Found says that the path leads to the first already.
func (x *exchange) cancelEach(m *market, name *path, found bool) Outcome {
	for last := false; !last; x.settle(m) {
		if !x.work.removal() {
			return More
		}
		if !found && !m.findLowest(name, x.account) {
			break
		}
		m.cancel(name, ByCancel)
		last, found = m.changes[0].last, false
		x.prefetchRemovals(last)
	}
	return OK
}

// cancelAll searches no book that it could not pay to remove an order from, since its own unit of work would not cover that.
func (x *exchange) cancelAll(number uint16) Outcome {
	var op frame.Op
	op.Kind = frame.CancelAll
	if number != frame.AllMarkets {
		if !x.mayBePresent(number) {
			return OK
		}
		if !x.work.affordsRemoval() {
			return More
		}
		x.expectRemovals(number)
		return x.tradeIn(number, &op)
	}
	x.expectRemovals(number)
	outcome := OK
	for bit := uint16(0); outcome == OK && x.openOrders() != 0; {
		if !x.work.affordsRemoval() {
			return More
		}
		if market, found := x.nextBit(bit, x.host.founded); found {
			bit, outcome = market, x.tradeIn(market, &op)
		} else {
			bit, _ = x.nextBit(max(bit, anyListed), anyListed+Groups)
			outcome = x.cancelFirstOfGroup(bit % Groups)
		}
	}
	return outcome
}

// cancelFirstOfGroup removes the signer's orders in the first listed market of a group where it has any. Each
// order may be in another market, and its work covers only one walk. So the walk that finds the market finds the order too.
func (x *exchange) cancelFirstOfGroup(group uint16) Outcome {
	var name path
	m := x.toSearch(group, 0)
	m.findLowestIn(&name, x.account, m.ownBits())
	x.host.Commit()
	m.open(x.host, m.marketOf(uint32(name.key>>idBits)))
	outcome := x.cancelEach(m, &name, true)
	m.close()
	return outcome
}

// Whoever forces a cancel-all may have no verifier to say that it answered [More]. So the orders that it leaves have ended: its account
// is marked as cancelling their market. Orders carry no date, so none may rest there until those are gone. The first that finds them gone lifts the mark.

// cancelCell has the market of each account that is [cancelling], or [frame.AllMarkets].
type cancelCell [CancelsPerCell]uint16

// CancelsPerCell is how many accounts share one.
const CancelsPerCell = 32

func cancelIndex(account uint32) uint64 { return cancelRegion + uint64(account/CancelsPerCell) }

// cancelled does not end the step.
func (h *Host) cancelled(account uint32) uint16 {
	return glance[cancelCell](h, cancelIndex(account))[account%CancelsPerCell]
}

func covers(cancelled, market uint16) bool {
	return cancelled == market || cancelled == frame.AllMarkets
}

// endTheRest marks the signer. It has one mark, so while orders remain under an earlier one for another market, all its orders end.
func (x *exchange) endTheRest(number uint16) {
	s := x.loadSweep()
	if s.flags&cancelling != 0 {
		earlier := x.host.cancelled(x.account)
		if x.host.Commit(); earlier != number && x.hasOrders(x.toSearch(earlier, x.host.founded), earlier) {
			number = frame.AllMarkets
		}
	}
	edit[cancelCell](x.host, cancelIndex(x.account))[x.account%CancelsPerCell] = number
	s.flags, s.endings = s.flags|cancelling, s.endings+1
	x.storeSweep(s)
}

// hasOrders reports whether the signer has any in m, which has that number, or else in [frame.AllMarkets].
func (x *exchange) hasOrders(m *market, number uint16) bool {
	if number == frame.AllMarkets {
		return x.openOrders() != 0
	}
	var name path
	found := m.findLowest(&name, x.account)
	x.host.Commit()
	return found
}

// finishCancelling says whether an order of a marked signer may rest.
func (x *exchange) finishCancelling(m *market) Outcome {
	number := x.host.cancelled(x.account)
	switch x.host.Commit(); {
	case !covers(number, m.number):
		return OK
	case !x.work.fill():
		return OutOfWork
	case x.hasOrders(m, number):
		return StillCancelling
	}
	s := x.loadSweep()
	s.flags &^= cancelling
	edit[cancelCell](x.host, cancelIndex(x.account))[x.account%CancelsPerCell] = 0
	x.storeSweep(s)
	return OK
}
