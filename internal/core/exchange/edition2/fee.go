package edition2

import (
	. "github.com/tidewell/quayside/internal/core/exchange/events"
	"github.com/tidewell/quayside/internal/core/frame"
)

// Each side of a trade pays a part of its value, in the quote asset, rounded up. Say the rate is 0.02%
// and a lot is worth 2,600. One lot pays 1, and ten lots in one trade pay 6. So a bid for ten holds 10 for its fees,
// and gets back what they turn out not to need. A seller pays out of what it gets, and holds nothing for that.
//
// Fees gather in their market, so that no account's cell is written by every trade.

// tariff is a market's trading fees.
type tariff struct {
	gathered     uint64 // and not yet paid to the account
	account      uint32
	maker, taker rate
}

// rate is in parts of [frame.FeeScale].
type rate uint16

// of never returns more than the value.
func (r rate) of(value uint64) uint64 {
	if r == 0 {
		return 0
	}
	return value/frame.FeeScale*uint64(r) + (value%frame.FeeScale*uint64(r)+frame.FeeScale-1)/frame.FeeScale
}

// worstFee is what so many lots pay if each trades by itself.
func (m *marketCell) worstFee(r rate, price uint32, lots uint64) uint64 {
	return lots * r.of(uint64(price)*m.tick)
}

// worstRate is the higher of those that an order could pay.
func (t *tariff) worstRate(op *frame.Op) rate {
	switch op.TimeInForce {
	case frame.PostOnly:
		return t.maker
	case frame.GoodTillCancelled:
		return max(t.maker, t.taker)
	default:
		return t.taker
	}
}

// setFees changes a market's rates, for the orders that come later. What it has gathered goes to the account that earned it.
func (x *exchange) setFees(m *market, maker, taker uint16, account uint64) Outcome {
	if !x.hasAccount(account) {
		return NoSuchAccount
	}
	x.collectFees(m)
	m.fees.account, m.fees.maker, m.fees.taker = uint32(account), rate(min(maker, frame.MaxFeeRate)), rate(min(taker, frame.MaxFeeRate))
	m.changed = true
	return OK
}

func (x *exchange) collectFees(m *market) Outcome {
	if m.fees.gathered != 0 {
		x.credit(m.fees.account, NoAccount, m.quote(), m.fees.gathered, ByTradingFee)
		m.fees.gathered, m.changed = 0, true
	}
	return OK
}

// payTradingFee takes a fee that an account has available.
func (x *exchange) payTradingFee(m *market, account uint32, fee uint64) {
	if fee != 0 {
		quote := m.quote()
		x.host.recordBalance(Debited, account, m.fees.account, quote, fee, x.adjust(account, quote, -fee, 0), ByTradingFee)
		m.fees.gathered += fee
		m.changed = true
	}
}
