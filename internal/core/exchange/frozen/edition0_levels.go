package frozen

import "github.com/tidewell/quayside/internal/core/frame"

// Each side of a book is a trie of price levels: 8 tables deep, one hex digit
// of the rank to a table. Its shape depends on no order of arrival, so there is
// nothing to rebalance and no bad case for a user to arrange.
const trieDepth = 8

func digit(rank uint32, depth int) uint32 { return rank >> (uint(trieDepth-1-depth) * 4 & 31) & 15 }

// firstChild returns the child with the best rank, or 0 if the table is empty.
func (t *table) firstChild() ref {
	// Most entries are empty, and testing four at once halves the machine's steps.
	for i := 0; i <= len(t)-4; i += 4 {
		if t[i]|t[i+1]|t[i+2]|t[i+3] == 0 {
			continue
		}
		for t[i&15] == 0 {
			i++
		}
		return t[i&15]
	}
	return 0
}

// book is a copy of one market's cell, for the length of one operation.
type book struct {
	marketCell
	number  uint8
	changed bool
}

func (x *exchange) loadBook(b *book, market uint8) {
	x.host.Load(marketsStart+uint64(market), raw(&b.marketCell))
	b.number, b.changed = market, false
}

func (x *exchange) storeBook(b *book) {
	if b.changed {
		x.host.Store(marketsStart+uint64(b.number), raw(&b.marketCell))
	}
}

// ensureLevel loads the level for a price, making it if there is none. The caller stores it.
func (x *exchange) ensureLevel(b *book, side frame.Side, price uint32, level *levelCell) ref {
	side &= 1
	fresh := b.trie[side] == 0
	if fresh {
		b.trie[side], b.changed = x.counters.book.take(x.host, bookRegion), true
	}
	at, wanted := b.trie[side], rank(side, price)
	var node table
	for depth := range trieDepth {
		if fresh {
			node = table{}
		} else {
			x.host.Load(at.in(bookRegion), raw(&node))
		}
		child := &node[digit(wanted, depth)]
		if fresh = *child == 0; fresh {
			*child = x.counters.book.take(x.host, bookRegion)
			x.host.Store(at.in(bookRegion), raw(&node))
		}
		at = *child
	}
	if !fresh {
		x.host.Load(at.in(bookRegion), raw(level))
		return at
	}
	if !x.loadBest(b, side, level) || wanted < rank(side, level.price) {
		b.best[side], b.changed = at, true
	}
	*level = levelCell{}
	level.price = price
	return at
}

func (x *exchange) loadBest(b *book, side frame.Side, level *levelCell) bool {
	if b.best[side&1] == 0 {
		return false
	}
	x.host.Load(b.best[side&1].in(bookRegion), raw(level))
	return true
}

// dropLevel frees an empty level and every table that led only to it.
func (x *exchange) dropLevel(b *book, side frame.Side, price uint32) {
	side &= 1
	var path [trieDepth]ref
	var node table
	at, dropped := b.trie[side], rank(side, price)
	for depth := range trieDepth {
		path[depth] = at
		x.host.Load(at.in(bookRegion), raw(&node))
		at = node[digit(dropped, depth)]
	}
	x.counters.book.release(x.host, bookRegion, at)

	for depth := trieDepth - 1; depth >= 0; depth-- {
		x.host.Load(path[depth].in(bookRegion), raw(&node))
		node[digit(dropped, depth)] = 0
		next := node.firstChild()
		if next == 0 {
			x.counters.book.release(x.host, bookRegion, path[depth])
			continue
		}
		x.host.Store(path[depth].in(bookRegion), raw(&node))
		if b.best[side] == at {
			// Nothing ranked before the dropped level, so the next best is under this table.
			for range trieDepth - 1 - depth {
				x.host.Load(next.in(bookRegion), raw(&node))
				next = node.firstChild()
			}
			b.best[side], b.changed = next, true
		}
		return
	}
	b.trie[side], b.best[side], b.changed = 0, 0, true
}

// enqueue puts a new order last at its price, and returns the lots now there. The caller stores the order.
func (x *exchange) enqueue(b *book, at ref, order *orderCell) uint64 {
	var level levelCell
	order.level = x.ensureLevel(b, frame.Side(order.side), order.price, &level)
	order.older = level.newest
	if level.newest == 0 {
		level.oldest = at
	} else {
		var last orderCell
		x.host.Load(level.newest.in(orderRegion), raw(&last))
		last.newer = at
		x.host.Store(level.newest.in(orderRegion), raw(&last))
	}
	level.newest = at
	level.orders++
	level.lots += order.lots
	x.host.Store(order.level.in(bookRegion), raw(&level))
	return level.lots
}

// dequeue takes an order out of its level, and returns the lots left there.
func (x *exchange) dequeue(b *book, order *orderCell) uint64 {
	if order.older == 0 && order.newer == 0 {
		x.dropLevel(b, frame.Side(order.side), order.price)
		return 0
	}
	var level levelCell
	var neighbour orderCell
	x.host.Load(order.level.in(bookRegion), raw(&level))
	if order.older == 0 {
		level.oldest = order.newer
	} else {
		x.host.Load(order.older.in(orderRegion), raw(&neighbour))
		neighbour.newer = order.newer
		x.host.Store(order.older.in(orderRegion), raw(&neighbour))
	}
	if order.newer == 0 {
		level.newest = order.older
	} else {
		x.host.Load(order.newer.in(orderRegion), raw(&neighbour))
		neighbour.older = order.older
		x.host.Store(order.newer.in(orderRegion), raw(&neighbour))
	}
	level.orders--
	level.lots -= order.lots
	x.host.Store(order.level.in(bookRegion), raw(&level))
	return level.lots
}
