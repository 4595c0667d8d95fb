package edition2

import (
	. "github.com/tidewell/quayside/internal/core/exchange/events"
	"github.com/tidewell/quayside/internal/core/frame"
)

// need is what an order asks of its owner's account.
type need struct {
	amount, fee uint64
	asset       uint16
	rests       bool // it may become an open order
	full        bool // there is no room for that, or for the balance that it would bring
	opens       bool // that balance costs the fee, so it is paid even if the order only trades
}

// admit is all that a market learns of an account.
func (x *exchange) admit(n *need) Outcome {
	switch {
	case n.rests && !x.roomForOrder():
		return TooManyOrders
	case n.full:
		return StateFull
	}
	return x.checkFunds(n.asset, n.amount, n.fee)
}

// settle is all that a market does to accounts: it empties the market's changes into them, in order.
func (x *exchange) settle(m *market) {
	x.host.prefetchOwners(m)
	for i := range m.count {
		c := &m.changes[i]
		x.host.recordChange(m, c)
		if c.by.grant != 0 || m.placer.grant != 0 {
			m.charge(c)
		}
		asset, amount := m.hold(c.side, c.price, c.lots, c.rate)
		switch c.kind {
		case Rested:
			x.adjust(c.account, asset, -amount, amount)
			x.countOrder(c.account, m.number)
			x.burn(m.fee)
			m.fee = 0
		case Cancelled, Reduced:
			x.adjust(c.account, asset, amount, -amount)
		default:
			x.settleTrade(m, c, amount)
			m.traded = true
		}
		if c.gone {
			x.discountOrder(c.account, m.number, c.absent)
		}
	}
	m.count = 0
}

// settleTrade moves a fill's money, for which the maker held so much. The taker's funds were checked at its limit, and this price is no worse.
func (x *exchange) settleTrade(m *market, c *change, held uint64) {
	asset, amount := m.stake(c.side, c.price, c.lots)
	paidAsset, paid := m.stake(c.side.Opposite(), c.price, c.lots)
	x.move(Debited, m.taker, c.account, paidAsset, -paid, 0)
	x.move(Credited, c.account, m.taker, paidAsset, paid, 0)
	x.move(Debited, c.account, m.taker, asset, held-amount, -held)
	x.move(Credited, m.taker, c.account, asset, amount, 0)
	if c.rate|m.fees.taker != 0 {
		_, value := m.stake(frame.Buy, c.price, c.lots)
		x.payTradingFee(m, c.account, c.rate.of(value))
		x.payTradingFee(m, m.taker, m.fees.taker.of(value))
	}
}

// move is one of the four parts of a trade.
func (x *exchange) move(kind EventKind, account, other uint32, asset uint16, available, held uint64) {
	amount := available + held
	if kind == Debited {
		amount = -amount
	}
	x.host.recordBalance(kind, account, other, asset, amount, x.adjust(account, asset, available, held), ByTrade)
}
