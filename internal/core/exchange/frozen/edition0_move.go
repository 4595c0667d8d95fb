package frozen

import "github.com/tidewell/quayside/internal/core/frame"

// A chain that leaves edition 0 moves its orders to the markets' own books. One
// frame could not hold that work, so the ledger repeats the upgrade's frame
// [MoveFrames] times before any other, and each carries on where the last one stopped.
//
// The move is four passes over the shared books' cells. The first only reads them,
// and the layout's version changes at its end, so a view sees whole books after any frame.
const (
	copyOrders  = iota // each queue, oldest first, which keeps time priority
	clearRoots         // an account's root lies where its presence will
	eraseOrders        // and note each in its owner's presence
	erasePrices
	moved
)

// What the move costs in the machine, in hundreds of instructions: for any cell of a pass, and for an order besides.
const (
	cellEffort  = 2
	copyEffort  = 36
	ownerEffort = 3
	frameEffort = 120_000

	// spareCells is how far the shared books' prices could pass their room.
	spareCells = trieDepth + 1
)

// MaxMovedOrders is the most room that a chain can have and leave edition 0. All of it may be in one market's refs.
const MaxMovedOrders = 1 << (refBits - 2)

// MoveFrames returns how many frames move any shared books that have room for that many orders.
func MoveFrames(room uint32) int {
	effort := (uint64(room) + spareCells) * (moved*cellEffort + copyEffort + 2*ownerEffort)
	return int(effort/frameEffort) + 1
}

// moveCell is how far the move has come. It is empty before and after.
type moveCell struct {
	pass   uint32
	done   ref // the last cell that the pass has looked at
	queued ref // the next order of the queue that is being copied
	Unused [13]uint32
}

// moveBooks does a frame's share of the move, if any is left.
func (x *exchange) moveBooks() {
	var at moveCell
	x.host.Load(moveIndex, raw(&at))
	if x.params.version == ownBooks && at.pass == copyOrders {
		return
	}
	for effort := 0; effort < frameEffort && at.pass != moved; {
		last := x.counters.orders.last
		if at.pass == erasePrices {
			last = x.counters.book.last
		}
		switch {
		case at.queued != 0:
			at.queued = x.copyOrder(at.queued)
			effort += copyEffort
		case at.done < last:
			at.done++
			effort += cellEffort + x.passOver(&at)
		default:
			x.endPass(&at)
		}
	}
	if at.pass == moved {
		at = moveCell{}
	}
	x.host.Store(moveIndex, raw(&at))
}

// passOver does a pass's work on one cell, and returns the effort beyond cellEffort.
func (x *exchange) passOver(at *moveCell) (effort int) {
	var empty cell
	if at.pass == erasePrices {
		x.host.Store(at.done.in(bookRegion), &empty)
		return 0
	}
	var order orderCell
	x.host.Load(at.done.in(orderRegion), raw(&order))
	if at.pass == eraseOrders {
		x.host.Store(at.done.in(orderRegion), &empty)
	}
	if order.price == 0 { // the cell is free
		return 0
	}
	if at.pass == copyOrders {
		if order.older == 0 {
			at.queued = at.done
		}
		return 0
	}
	owner := edit[accountCell](x.host, accountRegion|uint64(order.account))
	if at.pass == clearRoots {
		owner.orders = 0
	} else {
		*x.editPresence(owner, order.account, order.market) |= 1 << (order.market % marketsPerWord)
	}
	x.host.Commit()
	return ownerEffort
}

// copyOrder rests an order in its market's own book, and returns the next in its queue. Its hold stays as it is.
func (x *exchange) copyOrder(at ref) ref {
	var order orderCell
	var name, level path
	x.host.Load(at.in(orderRegion), raw(&order))
	m := &x.host.market
	m.open(x.host, order.market)
	m.find(&name, ordersOf(order.account), orderKey(order.account, order.id))
	m.findPrice(&level, frame.Side(order.side), order.price)
	m.rest(&name, &level, frame.Side(order.side), order.lots, order.placedLots)
	m.close()
	return order.newer
}

func (x *exchange) endPass(at *moveCell) {
	switch at.pass {
	case copyOrders:
		x.switchBooks()
	case erasePrices:
		x.counters.orders, x.counters.book = pool{}, pool{}
	}
	at.pass, at.done = at.pass+1, 0
}

// switchBooks leaves a market that holds over half of its share room for as many again, so the move crowds nobody.
func (x *exchange) switchBooks() {
	var m marketCell
	for index := marketsStart; index < marketsStart+x.params.markets; index++ {
		x.host.Load(index, raw(&m))
		m.trie, m.best = [2]ref{}, [2]ref{}
		m.room = max(x.params.marketRoom(), min(2*m.orders, maxMarketOrders))
		x.host.Store(index, raw(&m))
	}
	x.params.version = ownBooks
	x.host.Store(paramsIndex, raw(&x.params))
}
