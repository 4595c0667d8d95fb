package frozen

import (
	. "github.com/tidewell/quayside/internal/core/exchange/events"
	"github.com/tidewell/quayside/internal/core/frame"
)

// In edition 0 all markets share two regions, and an account has one tree of
// orders. The edition0 files keep those books, so that old blocks replay to their roots.

func (x *exchange) tradeInSharedBooks(op *frame.Op) Outcome {
	switch op.Kind {
	case frame.PlaceOrder:
		return x.placeShared(op)
	case frame.Cancel:
		return x.cancelShared(op)
	default:
		return x.cancelAllShared(uint8(op.Market))
	}
}

func (x *exchange) placeShared(op *frame.Op) Outcome {
	var b book
	x.loadBook(&b, uint8(op.Market))
	if outcome := b.checkOrder(op); outcome != OK {
		return outcome
	}
	var owner accountCell
	var order orderCell
	x.host.Load(accountRegion|uint64(x.account), raw(&owner))
	free := x.findOrder(&owner, uint8(op.Market), op.OrderID, &order)
	rests := op.TimeInForce != frame.ImmediateOrCancel
	asset, stake := b.stake(op.Side, uint32(op.Price), op.Lots)
	switch {
	case free.at != 0:
		return DuplicateOrder
	case rests && owner.openOrders == MaxOpenOrders:
		return TooManyOrders
	case rests && x.booksUsed() >= x.params.room.Orders:
		return StateFull
	}
	var fee uint64
	if rests && x.booksUsed() > x.params.room.Orders/2 {
		fee = uint64(x.params.room.CrowdFee)
	}
	if outcome := x.checkFunds(asset, stake, fee); outcome != OK {
		return outcome
	}

	lots, outcome := op.Lots, OK
	var best levelCell
	if x.crosses(&b, op, &best) {
		if op.TimeInForce == frame.PostOnly {
			return WouldCross
		}
		if x.reopening() {
			return Reopening
		}
		lots, outcome = x.sweepShared(&b, op, &best)
		// The sweep paid the owner, and may have removed some of its orders.
		x.host.Load(accountRegion|uint64(x.account), raw(&owner))
		free = x.findOrder(&owner, uint8(op.Market), op.OrderID, &order)
	}
	if outcome == OK && lots != 0 {
		if rests {
			x.rest(&b, &owner, free, op, lots)
			x.payFee(fee)
		} else if lots == op.Lots {
			outcome = Unfilled
		}
	}
	x.storeBook(&b)
	return outcome
}

// booksUsed is the fuller of the two regions that a resting order takes from.
func (x *exchange) booksUsed() uint32 { return max(x.counters.orders.used, x.counters.book.used) }

// crosses loads the other side's best level, and reports whether the order reaches it.
func (x *exchange) crosses(b *book, op *frame.Op, best *levelCell) bool {
	other := op.Side.Opposite()
	return x.loadBest(b, other, best) && rank(other, best.price) <= rank(other, uint32(op.Price))
}

// sweepShared trades an order against the book, best price and then oldest first,
// starting from a level that it crosses. It returns the lots not traded.
func (x *exchange) sweepShared(b *book, op *frame.Op, best *levelCell) (uint64, Outcome) {
	lots := op.Lots
	var maker orderCell
	for x.work.fill() {
		x.host.Load(best.oldest.in(orderRegion), raw(&maker))
		if maker.account == x.account {
			x.cancelOrder(b, maker.id, BySelfTrade)
		} else {
			lots -= x.fill(b, op, lots, best, &maker)
		}
		if lots == 0 || !x.crosses(b, op, best) {
			return lots, OK
		}
	}
	return lots, CutShort
}

// fill trades up to lots with the best level's oldest order, at that order's price.
func (x *exchange) fill(b *book, op *frame.Op, lots uint64, level *levelCell, maker *orderCell) uint64 {
	lots = min(lots, maker.lots)
	x.host.recordFill(maker, x.account, op.OrderID, lots, level.lots-lots)

	// The taker's funds were checked at its limit, and this price is no worse.
	asset, amount := b.stake(op.Side, maker.price, lots)
	x.pay(x.account, maker.account, asset, amount, ByTrade)
	asset, amount = b.stake(op.Side.Opposite(), maker.price, lots)
	after := x.adjust(maker.account, asset, 0, -amount)
	x.host.recordBalance(Debited, maker.account, x.account, asset, amount, after, ByTrade)
	x.credit(x.account, maker.account, asset, amount, ByTrade)

	if lots == maker.lots {
		x.removeOrder(b, maker.account, maker.id, maker)
		return lots
	}
	maker.lots -= lots
	level.lots -= lots
	x.host.Store(level.oldest.in(orderRegion), raw(maker))
	x.host.Store(maker.level.in(bookRegion), raw(level))
	return lots
}

// rest puts an order's remainder in the book, at a free place in its owner's tree.
func (x *exchange) rest(b *book, owner *accountCell, free place, op *frame.Op, lots uint64) {
	var order orderCell
	order.account, order.market, order.id = x.account, uint8(op.Market), op.OrderID
	order.side, order.price = uint8(op.Side), uint32(op.Price)
	order.lots, order.placedLots = lots, op.Lots
	at := x.counters.orders.take(x.host, orderRegion)
	levelLots := x.enqueue(b, at, &order)
	x.host.Store(at.in(orderRegion), raw(&order))

	x.attach(owner, free, at)
	owner.openOrders++
	x.host.Store(accountRegion|uint64(x.account), raw(owner))

	asset, amount := b.stake(op.Side, order.price, lots)
	x.adjust(x.account, asset, -amount, amount)
	x.host.recordOrder(Rested, &order, levelLots, NoReason)
}

// removeOrder takes a named order out of the book and its owner's tree, and
// leaves it in order. It returns the lots left at its price, and moves no money.
func (x *exchange) removeOrder(b *book, account, id uint32, order *orderCell) (levelLots uint64, found bool) {
	var owner accountCell
	x.host.Load(accountRegion|uint64(account), raw(&owner))
	p := x.findOrder(&owner, b.number, id, order)
	if p.at == 0 {
		return 0, false
	}
	x.detach(&owner, p, order)
	owner.openOrders--
	x.host.Store(accountRegion|uint64(account), raw(&owner))
	levelLots = x.dequeue(b, order)
	x.counters.orders.release(x.host, orderRegion, p.at)
	return levelLots, true
}

// cancelOrder removes one of the signer's orders and frees what it held.
func (x *exchange) cancelOrder(b *book, id uint32, why Reason) bool {
	var order orderCell
	levelLots, found := x.removeOrder(b, x.account, id, &order)
	if found {
		asset, amount := b.stake(frame.Side(order.side), order.price, order.lots)
		x.adjust(x.account, asset, amount, -amount)
		x.host.recordOrder(Cancelled, &order, levelLots, why)
	}
	return found
}

func (x *exchange) cancelShared(op *frame.Op) Outcome {
	var b book
	x.loadBook(&b, uint8(op.Market))
	if !x.cancelOrder(&b, op.OrderID, ByCancel) {
		return NoSuchOrder
	}
	x.storeBook(&b)
	return OK
}

func (x *exchange) cancelAllShared(market uint8) Outcome {
	var owner accountCell
	var order orderCell
	var b book
	for {
		x.host.Load(accountRegion|uint64(x.account), raw(&owner))
		if x.anyOrder(&owner, market, &order).at == 0 {
			return OK
		}
		if !x.work.removal() {
			return More
		}
		x.loadBook(&b, order.market)
		x.cancelOrder(&b, order.id, ByCancel)
		x.storeBook(&b)
	}
}
