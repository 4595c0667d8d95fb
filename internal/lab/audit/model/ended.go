package model

const (
	// OperatorKey stands for the operator, in a frame of its own.
	OperatorKey = 1<<32 - 1

	mostOldKeys = 8
)

// IsOperators reports whether a frame is the operator's own, and so needs no signature.
func (x *Exchange) IsOperators(f Frame, forced bool) bool {
	return x.terms.Edition >= 2 && !forced && len(f.Txs) == 1 && f.Txs[0].Key == OperatorKey
}

func past(lastBlock, height uint64) bool { return lastBlock != 0 && lastBlock < height }

// Ended reports whether a resting order cannot trade in the block at height.
func (x *Exchange) Ended(o *Order, height uint64) bool {
	return o.ended || past(o.LastBlock, height) || past(x.Account(o.Account).CancelAfter, height)
}

// LiveOrders returns an account's orders that can still trade after the block at height.
func (x *Exchange) LiveOrders(account, height uint64) map[OrderName]*Order {
	live := map[OrderName]*Order{}
	for name, o := range x.Account(account).Orders {
		if !x.Ended(o, max(height+1, x.height)) {
			live[name] = o
		}
	}
	return live
}

// endOldOrders is part of the upgrade to edition 2.
func (x *Exchange) endOldOrders() {
	keys := map[uint64]int{}
	for _, key := range x.Keys {
		keys[key.Account]++
		if key.Revoked && key.Next+key.NextForced > 0 || keys[key.Account] > mostOldKeys {
			for _, o := range x.Account(key.Account).Orders {
				o.ended, x.mortal = true, true
			}
		}
	}
}

func (x *Exchange) cancelAfter(account, lastBlock uint64) string {
	if past(x.Account(account).CancelAfter, x.height) && x.cancelAll(account, allMarkets) != outcomeOK {
		return "more"
	}
	x.Account(account).CancelAfter, x.mortal = lastBlock, true
	return outcomeOK
}

func (o *Order) isIn(market uint16) bool { return market == allMarkets || o.Market == market }

func (a *Account) hasOrdersIn(market uint16) bool {
	for _, o := range a.Orders {
		if o.isIn(market) {
			return true
		}
	}
	return false
}

func (x *Exchange) endTheRest(a *Account, market uint16) {
	if a.cancelling != nil && *a.cancelling != market && a.hasOrdersIn(*a.cancelling) {
		market = allMarkets
	}
	a.cancelling, x.mortal = &market, true
	for _, o := range a.Orders {
		o.ended = o.ended || o.isIn(market)
	}
}

// tend runs the operations that need no account, and all of the operator's.
func (x *Exchange) tend(signer uint64, o *op) string {
	operator := signer == OperatorKey
	switch {
	case !x.payForOp(o):
		return "out_of_work"
	case !operator && x.Keys[signer].Revoked:
		return "key_revoked"
	case !operator && x.refusal(signer, o) != "":
		return x.refusal(signer, o)
	case o.kind == returnEarmark:
		return x.returnEarmark(signer, o)
	case o.kind < removeEnded || o.kind > resumeTrading:
		return "not_allowed"
	case o.kind >= holdTrading:
		x.held = o.kind == holdTrading
	case int(o.market) >= len(x.books):
		return "no_such_market"
	case o.kind == collectFees:
		x.collect(o.market)
	case !x.HasAccount(o.owner):
		return "no_such_order"
	default:
		order := x.Account(o.owner).Orders[OrderName{o.market, uint32(o.target)}]
		if order == nil || !x.Ended(order, x.height+1) {
			return "no_such_order"
		}
		x.release(order, order.Lots)
	}
	return outcomeOK
}
