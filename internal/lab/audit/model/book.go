package model

import (
	"cmp"
	"container/list"
	"math"
	"math/bits"
	"slices"
)

const maxOpenOrders = 65_535

// OrderName names an order within its account.
type OrderName struct {
	Market uint16
	ID     uint32
}

// Order is a resting order.
type Order struct {
	OrderName
	Account     uint64
	Sell        bool
	Price, Lots uint64
	Filled      uint64
	LastBlock   uint64
	rate        uint64 // of its fee: the worst while it arrives, and then the maker's
	place       *list.Element
	key         *uint64 // that placed it, from edition 2
	grant       *Grant
	ended       bool
}

// Trade is one fill, at the maker's price.
type Trade struct {
	Market                 uint16
	TakerSells             bool
	Price, Lots            uint64
	Taker, Maker           uint64
	TakerOrder, MakerOrder uint32
	TakerFee, MakerFee     uint64
}

// Level is all that is open at one price.
type Level struct{ Price, Lots uint64 }

type queue struct {
	Level
	orders list.List // oldest first
}

// side holds one side's queues, best price first.
type side []*queue

func (x *Exchange) side(market uint16, sell bool) *side {
	if sell {
		return &x.books[market][1]
	}
	return &x.books[market][0]
}

func (s side) find(price uint64, sell bool) (int, bool) {
	return slices.BinarySearchFunc(s, price, func(q *queue, price uint64) int {
		if sell {
			return cmp.Compare(q.Price, price)
		}
		return cmp.Compare(price, q.Price)
	})
}

// Depth returns one side of a market's book, best price first.
func (x *Exchange) Depth(market uint16, sell bool) (levels []Level) {
	for _, q := range *x.side(market, sell) {
		levels = append(levels, q.Level)
	}
	return levels
}

// LiveDepth returns what can still trade, after the block at height, on one side of a market's book, best price first.
func (x *Exchange) LiveDepth(market uint16, sell bool, height uint64) (levels []Level) {
	for _, q := range *x.side(market, sell) {
		level := q.Level
		for at := q.orders.Front(); at != nil && x.mortal; at = at.Next() {
			if o := at.Value.(*Order); x.Ended(o, max(height+1, x.height)) {
				level.Lots -= o.Lots
			}
		}
		if level.Lots > 0 {
			levels = append(levels, level)
		}
	}
	return levels
}

// cost returns what an order must hold for that many of its lots.
func (x *Exchange) cost(o *Order, lots uint64) (asset uint16, amount uint64) {
	m := x.terms.Markets[o.Market]
	if o.Sell {
		return m.Base, lots * m.Lot
	}
	return m.Quote, lots*o.Price*m.Tick + x.worstFee(o, lots)
}

func (x *Exchange) rest(o *Order) {
	o.rate, x.mortal = x.fees[o.Market].Maker, x.mortal || o.LastBlock != 0
	s := x.side(o.Market, o.Sell)
	at, found := s.find(o.Price, o.Sell)
	if !found {
		*s = slices.Insert(*s, at, &queue{Price: o.Price})
		x.used.cells += s.ownCells(at)
	}
	x.countOrder(o.Market, 1)
	x.sortName(o, true)
	(*s)[at].Lots += o.Lots
	o.place = (*s)[at].orders.PushBack(o)
	account := x.Account(o.Account)
	if account.Orders == nil {
		account.Orders = map[OrderName]*Order{}
	}
	account.Orders[o.OrderName] = o
	asset, amount := x.cost(o, o.Lots)
	b := x.balance(o.Account, asset)
	b.Available, b.Held = b.Available-amount, b.Held+amount
}

// release takes lots off a resting order, and frees their hold.
func (x *Exchange) release(o *Order, lots uint64) {
	x.changed(o.Account) // its hold
	asset, amount := x.cost(o, lots)
	b := x.balance(o.Account, asset)
	b.Available, b.Held = b.Available+amount, b.Held-amount
	s := x.side(o.Market, o.Sell)
	at, _ := s.find(o.Price, o.Sell)
	q := (*s)[at]
	q.Lots -= lots
	if o.Lots -= lots; o.Lots > 0 {
		return
	}
	delete(x.Account(o.Account).Orders, o.OrderName)
	x.countOrder(o.Market, -1)
	x.sortName(o, false)
	if q.orders.Remove(o.place); q.orders.Len() == 0 {
		x.used.cells -= s.ownCells(at)
		*s = slices.Delete(*s, at, at+1)
	}
}

// reached returns the first resting order that an incoming one meets, or nil.
func (x *Exchange) reached(o *Order) *Order {
	s := *x.side(o.Market, !o.Sell)
	if len(s) == 0 || o.Sell && s[0].Price < o.Price || !o.Sell && s[0].Price > o.Price {
		return nil
	}
	return s[0].orders.Front().Value.(*Order)
}

func overflows(factors ...uint64) bool {
	product := uint64(1)
	for _, factor := range factors {
		var high uint64
		if high, product = bits.Mul64(product, factor); high != 0 {
			return true
		}
	}
	return false
}

func (x *Exchange) newOrder(account uint64, p *op) *Order {
	o := &Order{
		Market: p.market, ID: uint32(p.target), Account: account, Sell: p.flags&sellFlag != 0, Price: p.price, Lots: p.amount,
		LastBlock: p.lastBlock, rate: x.worstRate(p),
	}
	if x.terms.Edition >= 3 && p.atMarket && !o.Sell && x.checkNumbers(o) == "overflow" {
		o.Price = min(o.Price, max(1, (1<<63-1)/x.terms.Markets[o.Market].Tick/o.Lots))
	}
	return o
}

func (x *Exchange) checkNumbers(o *Order) string {
	switch m := x.terms.Markets[o.Market]; {
	case o.Lots == 0:
		return "zero_amount"
	case o.Price == 0 || o.Price > math.MaxUint32:
		return "bad_price"
	case overflows(o.Lots, m.Lot) || overflows(o.Lots, o.Price, m.Tick) || x.worstFee(o, o.Lots) > math.MaxUint64-o.Lots*o.Price*m.Tick:
		return "overflow"
	}
	return outcomeOK
}

func (x *Exchange) checkCrossing(o *Order, p *op) string {
	switch {
	case p.flags&postOnlyFlag != 0 && x.reached(o) != nil:
		return "would_cross"
	case x.terms.Edition >= 1 && (x.height < x.tradesFrom || x.held && (!x.forced || x.terms.Edition >= 3)) && x.reached(o) != nil:
		return "reopening"
	case x.terms.Edition >= 3 && x.forced && x.reached(o) != nil:
		return "would_cross"
	}
	return outcomeOK
}

func (x *Exchange) place(signer uint64, p *op) string {
	account := x.Keys[signer].Account
	o, open, ioc := x.newOrder(account, p), x.Account(account).Orders, p.flags&iocFlag != 0
	switch numbers := x.checkNumbers(o); {
	case x.shut[o.Market] != "":
		return x.shut[o.Market]
	case numbers != outcomeOK:
		return numbers
	case open[o.OrderName] != nil:
		return "duplicate_order"
	case p.atMarket && !x.limitSlippage(o, p.slippage):
		return "cut_short"
	case x.checkNumbers(o) != outcomeOK:
		return "overflow"
	case past(o.LastBlock, x.height):
		return outcomeExpired
	case !ioc && past(x.Account(account).CancelAfter, x.height):
		return "switch_tripped"
	}
	if cancelling := x.Account(account).cancelling; !ioc && cancelling != nil && o.isIn(*cancelling) {
		if !x.payForMeeting() {
			return "out_of_work"
		} else if x.Account(account).hasOrdersIn(*cancelling) {
			return "still_cancelling"
		}
		x.Account(account).cancelling = nil
	}
	asset, amount := x.cost(o, o.Lots)
	brought, _ := x.cost(&Order{OrderName: o.OrderName, Sell: !o.Sell}, 0)
	holdingFee, roomToHold := x.holdingFee(account, brought)
	if drawn, inTurn := x.barred.holdings[brought]; inTurn {
		holdingFee, roomToHold = drawn.fee, drawn.room
	}
	fee, rests := max(x.crowdFee(o.Market, ioc), holdingFee), false
	defer func() {
		if rests || o.Filled > 0 && holdingFee > 0 {
			x.payCrowdFee(account, fee)
			x.chargeFee(o.grant, fee)
		}
	}()
	permit := x.permit(signer, o, fee, nil)
	funds, crossing := x.checkFunds(account, asset, amount, fee), x.checkCrossing(o, p)
	switch {
	case permit != outcomeOK:
		return permit
	case !ioc && len(open)+x.barred.orders >= maxOpenOrders:
		return "too_many_orders"
	case !roomToHold || !ioc && !x.roomForOrder(o.Market):
		return outcomeFull
	case funds != outcomeOK:
		return funds
	case crossing != outcomeOK:
		return crossing
	case p.fillOrKill:
		return x.fillOrKill(o)
	}
	unpaid := "out_of_work"
	if x.reached(o) != nil {
		unpaid = "cut_short"
	}
	switch {
	case !x.match(o):
		return "cut_short"
	case ioc && o.Lots == p.amount:
		return "unfilled"
	case !ioc && o.Lots > 0 && !x.payForResting(o):
		return unpaid
	case !ioc && o.Lots > 0:
		x.rest(o)
		rests = true
	}
	return outcomeOK
}

// match trades an incoming order, and reports whether the work was enough.
func (x *Exchange) match(o *Order) bool {
	for maker := x.reached(o); maker != nil && o.Lots > 0; maker = x.reached(o) {
		if !x.payForMeeting() {
			return false
		}
		x.meet(o, maker)
	}
	return true
}

func (x *Exchange) canTrade(o, maker *Order) bool {
	return !x.Ended(maker, x.height) && maker.Account != o.Account
}

func (x *Exchange) meet(o, maker *Order) {
	if x.canTrade(o, maker) {
		x.fill(o, maker)
	} else {
		x.release(maker, maker.Lots)
	}
}

func (x *Exchange) replace(signer uint64, p *op) string {
	o := x.newOrder(x.Keys[signer].Account, p)
	old := x.Account(o.Account).Orders[o.OrderName]
	if outcome := x.checkNumbers(o); outcome != outcomeOK {
		return outcome
	}
	if old == nil || x.Ended(old, x.height) || old.Sell != o.Sell {
		return "no_such_order"
	}
	o.Filled, o.Lots = old.Filled, o.Lots-min(o.Lots, old.Filled)
	o.LastBlock = cmp.Or(o.LastBlock, old.LastBlock)
	if o.Lots == 0 || o.Price == old.Price && o.Lots <= old.Lots && o.LastBlock == old.LastBlock {
		x.release(old, old.Lots-o.Lots)
		return outcomeOK
	}
	if x.shut[o.Market] != "" {
		return x.shut[o.Market]
	}
	if past(o.LastBlock, x.height) {
		return outcomeExpired
	}
	asset, amount := x.cost(o, o.Lots)
	_, held := x.cost(old, old.Lots)
	for _, outcome := range []string{x.permit(signer, o, 0, old), x.checkFunds(o.Account, asset, amount-min(amount, held), 0), x.checkCrossing(o, p)} {
		if outcome != outcomeOK {
			return outcome
		}
	}
	x.release(old, old.Lots)
	if !x.match(o) {
		return "cut_short"
	}
	if o.Lots > 0 {
		x.rest(o)
	}
	return outcomeOK
}

func (x *Exchange) fill(taker, maker *Order) {
	lots, m := min(taker.Lots, maker.Lots), x.terms.Markets[taker.Market]
	x.release(maker, lots)
	taker.Lots, taker.Filled, maker.Filled = taker.Lots-lots, taker.Filled+lots, maker.Filled+lots
	fees, value := x.fees[taker.Market], lots*maker.Price*m.Tick
	takerFee, makerFee := feeOn(value, fees.Taker), feeOn(value, maker.rate)
	x.chargeFill(taker, maker.Price, lots, takerFee)
	x.chargeFill(maker, maker.Price, lots, makerFee)
	seller, buyer := maker.Account, taker.Account
	if taker.Sell {
		seller, buyer = buyer, seller
	}
	x.move(seller, buyer, m.Base, lots*m.Lot)
	x.move(buyer, seller, m.Quote, value)
	x.balance(taker.Account, m.Quote).Available -= takerFee
	x.balance(maker.Account, m.Quote).Available -= makerFee
	fees.Gathered += takerFee + makerFee
	x.fees[taker.Market] = fees
	x.trades = append(x.trades, Trade{
		Market: taker.Market, TakerSells: taker.Sell, Price: maker.Price, Lots: lots,
		Taker: taker.Account, Maker: maker.Account, TakerOrder: taker.ID, MakerOrder: maker.ID, TakerFee: takerFee, MakerFee: makerFee,
	})
}

func (x *Exchange) cancel(account uint64, o *op) string {
	order := x.Account(account).Orders[OrderName{o.market, uint32(o.target)}]
	if order == nil {
		return "no_such_order"
	}
	x.release(order, order.Lots)
	return outcomeOK
}

func (x *Exchange) cancelAll(account uint64, market uint16) string {
	var orders []*Order
	var searches bool
	for _, order := range x.Account(account).Orders {
		searches = searches || market != allMarkets && int(min(market, order.Market)) >= x.foundingMarkets && market%groups == order.Market%groups
		if order.isIn(market) {
			orders = append(orders, order)
		}
	}
	if searches && len(orders) == 0 && !x.payForRemoval() {
		return "more"
	}
	slices.SortFunc(orders, func(a, b *Order) int { return x.compareNames(a.OrderName, b.OrderName) })
	for removed, order := range orders {
		if !x.payForRemoval() {
			x.Lost = x.Lost || removed > 0 && x.used.markets == nil
			return "more"
		}
		x.release(order, order.Lots)
	}
	return outcomeOK
}
