package rules

import (
	"math"

	. "github.com/tidewell/quayside/internal/core/exchange/events"
)

// Revoking a key ends its orders, and so does a new grant. The account's sweep then looks at its orders in turn, as
// far as the work allows, and removes those that have ended. Only while it is under way can an order have ended so.

// placer is who placed an order.
type placer struct {
	key    uint32 // 1 + its index, or 0 for an order from before edition 2
	grant  ref    // the key's in this market, or 0. It is freed only after all of the key's orders.
	serial uint32 // that the grant had then
}

// sweepState says which of an account's orders may have ended.
type sweepState struct {
	id       uint32 // with market, the first name that it has not passed
	market   uint16
	flags    uint8
	keyless  Reason // why the orders that name no key have ended, if they have
	endings  uint32 // counts the sweep's starts and the unfinished cancels, for a [Finder]
	deadline uint32 // the last block of the account's dead man's switch, or 0
}

// The flags of a sweepState.
const (
	underWay   = 1 << iota
	cancelling // see [cancelCell]
)

const sweepsPerCell = 4

type sweepCell [sweepsPerCell]sweepState

func sweepIndex(account uint32) uint64 { return sweepRegion | uint64(account/sweepsPerCell) }

func (x *exchange) loadSweep() sweepState {
	s := get[sweepCell](x.host, sweepIndex(x.account))[x.account%sweepsPerCell]
	x.host.Commit()
	return s
}

func (x *exchange) storeSweep(s sweepState) {
	edit[sweepCell](x.host, sweepIndex(x.account))[x.account%sweepsPerCell] = s
	x.host.Commit()
}

// endOrders starts the signer's sweep again, since a key's orders are ending. An order that
// names no key may be any old key's, so all of those end with it. The caller stores the key.
func (x *exchange) endOrders(key *keyCell, why Reason) {
	s := x.loadSweep()
	s.id, s.market, s.flags, s.endings = 0, 0, s.flags|underWay, s.endings+1
	if key.flags&namedKey == 0 {
		s.keyless = why
		key.flags |= namedKey
	}
	x.storeSweep(s)
}

func (x *exchange) sweep(index uint64) Outcome {
	var key keyCell
	if !x.loadOwnKey(index, &key) {
		return NoSuchKey
	}
	return x.sweepFor(index, &key)
}

// sweepFor goes on with the signer's sweep. If one of its keys is revoked, it then frees that key's grants.
func (x *exchange) sweepFor(index uint64, key *keyCell) Outcome {
	if s := x.loadSweep(); s.flags&underWay != 0 {
		finished := x.sweepOrders(&s)
		if finished {
			s.id, s.market, s.flags, s.keyless = 0, 0, s.flags&^underWay, NoReason
		}
		x.storeSweep(s)
		if !finished {
			return More
		}
	}
	for m := &x.host.market; key.hasGrants() && !x.isLive(index, key); {
		if !x.work.fill() {
			return More
		}
		m.open(x.host, x.nextGrant(index, key))
		m.removeGrant(index, key)
		m.close()
		x.host.Store(keyRegion|index, raw(key))
	}
	return OK
}

// sweepOrders reports whether it came to the end. From the start there is sure to be an order to look
// at, so that is paid for before it is sought: a revocation's own unit of work would not cover the search.
func (x *exchange) sweepOrders(s *sweepState) bool {
	open := x.openOrders()
	paid := s.market == 0 && s.id == 0
	if open == 0 || paid && !x.work.fill() {
		return open == 0
	}
	m, left := &x.host.market, 0
	if paid && x.since(4) { // that changes no outcome, but the earlier guests search on, so their witnesses need those cells
		left = int(open)
	}
	for number, found := x.presentFrom(s.market, 0); found; number, found = x.presentFrom(number, 1) {
		m.open(x.host, number)
		finished := x.sweepMarket(m, s, paid, &left)
		m.close()
		if !finished {
			return false
		}
		paid = false
	}
	return true
}

// sweepMarket looks at the signer's orders that the sweep has not passed. Paid says that the first is paid for.
// Left counts down those that are sure to come, in any market. It seeks none of them that the spare could not pay for.
func (x *exchange) sweepMarket(m *market, s *sweepState, paid bool, left *int) (finished bool) {
	var name path
	next := m.orderKey(x.account, 0)
	if m.number == s.market {
		next = m.orderKey(x.account, s.id)
	}
	for ; m.findFrom(&name, ordersOf(x.account), next) && uint32(name.key>>idBits) == m.holder(x.account); next, paid = name.key+1, false {
		if !paid && !x.work.fill() {
			return false
		}
		s.market, s.id = m.number, min(uint32(name.key), math.MaxUint32-1)+1
		why := m.ended(get[restingCell](m.host, m.at(ref(name.end()))), x.height)
		m.host.Commit()
		if why != NoReason {
			m.cancel(&name, why)
			x.settle(m)
		}
		if *left--; *left > 0 && x.work.spare < FillWork {
			return false
		}
	}
	return true
}
