package model

import (
	"cmp"
	"maps"
	"math"
	"slices"
)

// Grant is what a trading key may lose in one market.
type Grant struct {
	Market               uint16
	Price, Lots, MaxLoss uint64
	Lost, Fees           uint64
	Bought, Sold         uint64 // lots, modulo 2^64
	revoked              bool   // it only takes up room
}

// grantIn returns the position of the grant for a market among the key's, or -1.
func (k *Key) grantIn(market uint16) int {
	return slices.IndexFunc(k.Grants, func(g *Grant) bool { return g.Market == market })
}

// against returns what a trade loses and gains against a grant's price.
func (x *Exchange) against(g *Grant, sell bool, price, lots uint64) (loss, gain uint64) {
	if difference := (max(price, g.Price) - min(price, g.Price)) * lots * x.terms.Markets[g.Market].Tick; sell == (price < g.Price) {
		loss = difference
	} else {
		gain = difference
	}
	return loss, gain
}

// Left returns the lots that a grant still allows on one side, and the most that its resting orders, apart from one, can lose.
func (x *Exchange) Left(account uint64, g *Grant, sell bool, apart *Order) (lots, reserved uint64) {
	lots = g.Lots - g.Bought + g.Sold
	if sell {
		lots = g.Lots + g.Bought - g.Sold
	}
	for _, o := range x.Account(account).Orders {
		if o.grant == g && o != apart {
			worst, _ := x.against(g, o.Sell, o.Price, o.Lots)
			reserved += worst + x.worstFee(o, o.Lots)
			if o.Sell == sell {
				lots -= o.Lots
			}
		}
	}
	return lots, reserved
}

// permit names the signer in a new order, and says whether its grant allows that. The order may replace another.
func (x *Exchange) permit(signer uint64, o *Order, fee uint64, replaced *Order) string {
	key := &x.Keys[signer]
	if x.terms.Edition >= 2 {
		o.key = &signer
	}
	if !key.Limited {
		return outcomeOK
	}
	at := key.grantIn(o.Market)
	if at < 0 || key.Grants[at].revoked {
		return "no_grant"
	}
	g := key.Grants[at]
	o.grant = g
	lots, reserved := x.Left(o.Account, g, o.Sell, replaced)
	if o.Lots > lots {
		return "over_position"
	}
	worst, _ := x.against(g, o.Sell, o.Price, o.Lots)
	worst += x.worstFee(o, o.Lots)
	left, inQuote := g.MaxLoss-g.Lost-reserved, x.terms.Markets[o.Market].Quote == feeAsset
	if worst > left || inQuote && fee > left-worst || !inQuote && fee > g.Fees {
		return "over_budget"
	}
	return outcomeOK
}

// chargeFill enters one side of a trade in the order's grant, if it has one.
func (x *Exchange) chargeFill(o *Order, price, lots, fee uint64) {
	g := o.grant
	if g == nil {
		return
	}
	loss, gain := x.against(g, o.Sell, price, lots)
	g.Lost += loss + fee
	g.Lost -= min(g.Lost, gain)
	if o.Sell {
		g.Sold += lots
	} else {
		g.Bought += lots
	}
}

func (x *Exchange) chargeFee(g *Grant, fee uint64) {
	switch {
	case g == nil:
	case x.terms.Markets[g.Market].Quote == feeAsset:
		g.Lost += fee
	default:
		g.Fees -= fee
	}
}

func (x *Exchange) grant(account uint64, o *op) string {
	switch {
	case x.shut[o.market] == outcomeClosed:
		return outcomeClosed
	case o.price == 0 || o.price > math.MaxUint32:
		return "bad_price"
	case overflows(2, o.amount, o.price, x.terms.Markets[o.market].Tick):
		return "overflow"
	case !x.ownsKey(account, o.target) || x.Keys[o.target].Revoked || !x.Keys[o.target].TradeOnly:
		return "no_such_key"
	case x.Keys[o.target].cleared && x.timeless && !x.forced:
		return "not_allowed"
	}
	key := &x.Keys[o.target]
	g := &Grant{Market: o.market, Price: o.price, Lots: o.amount, MaxLoss: o.loss, Fees: min(o.fees, math.MaxUint32)}
	at, endsOrders := key.grantIn(o.market), !key.Limited
	switch {
	case at >= 0:
		for _, order := range x.Account(account).Orders {
			endsOrders = endsOrders || order.grant == key.Grants[at]
		}
		key.Grants[at] = g
	case !x.roomForOrder(o.market):
		return outcomeFull
	case !x.payForRoom(account, x.crowdFee(o.market, false)):
		return outcomeNoFee
	default:
		key.Grants = append(key.Grants, g)
		x.countOrder(o.market, 1)
	}
	key.Limited = true
	if endsOrders {
		x.endOrders(o.target)
	}
	return x.sweep(account, o.target)
}

func (x *Exchange) ownsKey(account, key uint64) bool {
	return x.Signer(key) != nil && x.Keys[key].Account == account
}

// endOrders marks a key's orders, other than those under the grants that it has now, and starts its account's sweep again.
func (x *Exchange) endOrders(index uint64) {
	key := &x.Keys[index]
	account := x.Account(key.Account)
	for _, o := range account.Orders {
		if o.key == nil && !key.named || o.key != nil && *o.key == index && (key.Revoked || !slices.Contains(key.Grants, o.grant) || o.grant.revoked) {
			o.ended, x.mortal = true, true
		}
	}
	key.named, account.sweepFrom = true, new(OrderName)
}

// compareNames puts the founding markets first, and then each group's listed ones.
func (x *Exchange) compareNames(a, b OrderName) int {
	part := func(market uint16) int {
		if int(market) < x.foundingMarkets {
			return -1
		}
		return int(market % groups)
	}
	return cmp.Or(cmp.Compare(part(a.Market), part(b.Market)), cmp.Compare(a.Market, b.Market), cmp.Compare(a.ID, b.ID))
}

func (x *Exchange) sweep(number, index uint64) string {
	if !x.ownsKey(number, index) {
		return "no_such_key"
	}
	if account := x.Account(number); account.sweepFrom != nil {
		for _, name := range slices.SortedFunc(maps.Keys(account.Orders), x.compareNames) {
			if x.compareNames(name, *account.sweepFrom) < 0 {
				continue
			}
			if !x.payForMeeting() {
				return "more"
			}
			*account.sweepFrom = OrderName{name.Market, min(name.ID, math.MaxUint32-1) + 1}
			if o := account.Orders[name]; x.Ended(o, x.height) {
				x.release(o, o.Lots)
			}
		}
		account.sweepFrom = nil
	}
	for key := &x.Keys[index]; key.Revoked && len(key.Grants) > 0; {
		if !x.payForMeeting() {
			return "more"
		}
		x.freeGrant(key, x.nextToFree(key))
	}
	return outcomeOK
}
