package model

import "math/bits"

const million = 1_000_000

// MarketFees is a market's rates, in millionths, and what it has gathered for their account.
type MarketFees struct{ Maker, Taker, Account, Gathered uint64 }

// SetFees changes a market's rates and their account, and returns the outcome.
func (x *Exchange) SetFees(market uint16, maker, taker, account uint64) string {
	if account >= x.usableAccounts || !x.HasAccount(account) {
		return "no_such_account"
	}
	x.collect(market)
	x.fees[market] = MarketFees{Maker: maker, Taker: taker, Account: account}
	return outcomeOK
}

func (x *Exchange) collect(market uint16) {
	if fees := x.fees[market]; fees.Gathered > 0 {
		x.balance(fees.Account, x.terms.Markets[market].Quote).Available += fees.Gathered
		x.changed(fees.Account)
		fees.Gathered = 0
		x.fees[market] = fees
	}
}

func feeOn(value, rate uint64) uint64 {
	high, low := bits.Mul64(value, rate)
	fee, rest := bits.Div64(high, low, million)
	return fee + min(rest, 1)
}

func (x *Exchange) worstFee(o *Order, lots uint64) uint64 {
	return lots * feeOn(o.Price*x.terms.Markets[o.Market].Tick, o.rate)
}

func (x *Exchange) worstRate(p *op) uint64 {
	fees := x.fees[p.market]
	switch {
	case p.flags&iocFlag != 0:
		return fees.Taker
	case p.flags&postOnlyFlag != 0:
		return fees.Maker
	}
	return max(fees.Maker, fees.Taker)
}
