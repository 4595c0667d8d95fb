package hostile

import "github.com/tidewell/quayside/internal/core/frame"

const (
	// baleOrders are the fewest for which a frame is heavy, and so has a journal of its own.
	baleOrders = 5
	baleLots   = 1 << 18 // of which any maker can afford that many
)

// baleTx places or cancels all of a cold maker's orders. It aims at the journals, and not at the rules' thread:
// ids and sizes fill their bytes, each order after the first makes a fork, and each leaves from the middle of a queue.
func (o *Operator) baleTx() tx {
	number := o.anyMarket()
	m, op := &o.books.markets[number], inMarket(number)
	if m.anchors < o.nearPrices() {
		return o.anchor(m, op)
	}
	from, to := &m.quoted, &m.free
	op.Kind = frame.Cancel
	if most := min(o.room()/baleOrders+1, len(m.free)+len(m.quoted)); o.rng.IntN(most) >= len(m.quoted) {
		from, to, op.Kind = to, from, frame.PlaceOrder
	}
	maker, nth := o.move(from, to), uint32(0)
	return o.repeat(maker, baleOrders, func() frame.Op {
		op.OrderID = uint32(maker*scatter) ^ nth&1 ^ nth&2<<3 ^ nth&4<<6
		op.Price, op.Lots = nearFrom+o.rng.Uint64N(uint64(o.nearPrices())), 1+o.rng.Uint64N(baleLots)
		nth++
		return op
	})
}
