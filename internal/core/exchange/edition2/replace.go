package edition2

import (
	. "github.com/tidewell/quayside/internal/core/exchange/events"
	"github.com/tidewell/quayside/internal/core/frame"
)

// replace changes a resting order. Its size includes what has traded, so a fill
// that the signer has not heard of makes the new order smaller, and nothing trades twice.
//
// The new order takes over the old one's room and its hold. So it pays no crowd fee,
// and the account is asked only for the difference.
func (x *exchange) replace(m *market, op *frame.Op) Outcome {
	if outcome := m.checkOrder(op); outcome != OK {
		return outcome
	}
	var name path
	var old restingCell
	if !m.find(&name, ordersOf(x.account), m.orderKey(x.account, op.OrderID)) {
		return NoSuchOrder
	}
	m.host.Commit()
	m.host.Load(m.at(ref(name.end())), raw(&old))
	if old.side != op.Side || m.ended(&old, x.height) != NoReason {
		return NoSuchOrder
	}
	m.host.Commit()
	m.lastBlock = old.lastBlock
	if op.LastBlock != 0 {
		m.lastBlock = uint32(op.LastBlock)
	}
	lots := op.Lots - min(op.Lots, old.placedLots-old.lots)
	if lots != 0 && lots <= old.lots && op.Price == uint64(old.price) && m.lastBlock == old.lastBlock {
		m.reduce(ref(name.end()), old.lots-lots)
		x.settle(m)
		return OK
	}
	if lots != 0 {
		if outcome := x.checkReplacement(m, op, lots, &old); outcome != OK {
			return outcome
		}
	}
	m.cancel(&name, ByReplacement)
	x.settle(m)
	if lots != 0 && m.reaches(op) && !x.match(m, op, &lots) {
		x.host.recordDropped(m, op, lots)
		return CutShort
	}
	if lots != 0 {
		var level path
		m.find(&name, name.root, name.key)
		m.findPrice(&level, op.Side, uint32(op.Price))
		m.rest(&name, &level, op.Side, lots, op.Lots)
		x.settle(m)
	}
	return OK
}

func (x *exchange) checkReplacement(m *market, op *frame.Op, lots uint64, old *restingCell) Outcome {
	if m.status != frame.Open {
		return m.refusal()
	}
	if isPast(m.lastBlock, x.height) {
		return Expired
	}
	m.fee = 0
	if outcome := x.permit(m, op, lots, old); outcome != OK {
		return outcome
	}
	var n need
	_, held := m.hold(old.side, old.price, old.lots, old.rate)
	n.asset, n.amount = m.hold(op.Side, uint32(op.Price), lots, m.fees.worstRate(op))
	n.amount -= min(n.amount, held)
	if outcome := x.admit(&n); outcome != OK || !m.reaches(op) {
		return outcome
	}
	return x.mayTake(op)
}

// reduce takes some lots, but not all, off an order where it stands.
func (m *market) reduce(at ref, lots uint64) {
	if lots == 0 {
		return
	}
	order := edit[restingCell](m.host, m.at(at))
	order.placedLots -= lots
	m.shrink(order, Reduced, lots)
	m.host.Commit()
}
