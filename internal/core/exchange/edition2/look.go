package edition2

import (
	. "github.com/tidewell/quayside/internal/core/exchange/events"
	"github.com/tidewell/quayside/internal/core/frame"
)

// A fill-or-kill order and a market order must know what they would meet before they change anything.

// look walks one side of a book, in the order in which its orders would be met.
type look struct {
	queue, at ref // at is 0 past the last
	side      frame.Side
	price     uint32
}

func (m *market) startLook(l *look, side frame.Side) {
	l.side = side
	m.enter(l, m.front[side&1])
}

func (m *market) enter(l *look, at ref) {
	l.queue, l.at = at, 0
	if at != 0 {
		queue := get[queueCell](m.host, m.at(at))
		l.at, l.price = queue.oldest, rank(l.side, uint32(queue.rank))
	}
	m.host.Commit()
}

// offered returns the lots of the order in sight that the signer could trade with.
func (x *exchange) offered(m *market, l *look) (lots uint64) {
	if order := get[restingCell](m.host, m.at(l.at)); order.account() != x.account && m.ended(order, x.height) == NoReason {
		lots = order.lots
	}
	m.host.Commit()
	return lots
}

func (m *market) advance(l *look) {
	if l.at != get[queueCell](m.host, m.at(l.queue)).newest {
		l.at = get[restingCell](m.host, m.at(l.at)).newer
		m.host.Commit()
		return
	}
	var next path
	if m.findFrom(&next, m.pricesOf(l.side), uint64(rank(l.side, l.price))+1) {
		m.enter(l, ref(next.end()))
	} else {
		m.enter(l, 0)
	}
}

func (l *look) isWithin(op *frame.Op) bool {
	return l.at != 0 && rank(l.side, l.price) <= rank(l.side, uint32(op.Price))
}

// limitSlippage tightens a market order's price to its slippage from the best that it can trade at.
// That raises a sale's value, so it is checked again.
func (x *exchange) limitSlippage(m *market, op *frame.Op) Outcome {
	var l look
	for m.startLook(&l, op.Side.Opposite()); l.isWithin(op); m.advance(&l) {
		if x.offered(m, &l) != 0 {
			best := uint64(l.price)
			if slip := best * uint64(op.Slippage) / frame.SlippageScale; op.Side == frame.Buy {
				op.Price = min(op.Price, best+slip)
			} else {
				op.Price = max(op.Price, best-slip)
			}
			break
		}
		if !x.work.fill() {
			return CutShort
		}
	}
	return m.checkOrder(op)
}

// fillOrKill trades all of an order, or changes nothing. It pays to meet each order as it looks at it, so the work cannot run out half way.
func (x *exchange) fillOrKill(m *market, op *frame.Op) Outcome {
	var l look
	m.startLook(&l, op.Side.Opposite())
	for wanted := op.Lots; wanted > 0; m.advance(&l) {
		if !l.isWithin(op) {
			return Unfilled
		}
		if looks := x.work.fill(); !looks || !x.work.fill() {
			return CutShort
		}
		wanted -= min(wanted, x.offered(m, &l))
	}
	for lots := op.Lots; lots > 0; {
		lots -= x.meet(m, l.side, lots)
	}
	x.settle(m)
	return OK
}
