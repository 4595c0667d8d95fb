package rules

import (
	. "github.com/tidewell/quayside/internal/core/exchange/events"
	"github.com/tidewell/quayside/internal/core/frame"
)

// rank orders a side's prices from best to worst. The rank of a rank is the price.
func rank(side frame.Side, price uint32) uint32 {
	if side == frame.Buy {
		return ^price
	}
	return price
}

// restingCell is an order, and a leaf in its owner's trie.
type restingCell struct {
	id, holder uint32
	lots       uint64 // not yet filled
	placedLots uint64
	price      uint32
	queue      ref
	// The link that leads off an end of the queue is stale, which spares a write to a cold neighbour.
	older, newer ref
	side         frame.Side
	Pad          uint8
	rate         rate // the maker's when it was placed
	by           placer
	lastBlock    uint32 // or 0
	mask         uint32 // by which its account differs from its holder
}

func (o *restingCell) account() uint32 { return o.holder ^ o.mask }

// queueCell is the orders at one price, and a leaf in its side's trie.
type queueCell struct {
	rank           uint64
	lots           uint64
	oldest, newest ref
	orders         uint32
	Unused         [9]uint32
}

// spareCell lists free cells, and is one itself. They keep their old bytes, so
// freeing writes nothing cold, and a whole list can be fetched ahead of its use.
type spareCell struct {
	cells [15]ref
	next  ref // a list that is full, or 0
}

// change is what an operation did to one resting order. Its effect on accounts follows from it.
type change struct {
	lots, queueLots    uint64 // the lots that rested, traded or left, and those now at the price
	account, id, price uint32
	by                 placer
	rate               rate
	kind               EventKind // Rested, Filled, Reduced or Cancelled
	why                Reason
	side               frame.Side
	gone               bool // the order has left the book
	last               bool // and its owner has no other in this market
	absent             bool // nor in its part
}

// maxChanges are settled at a time: enough for their cache misses to overlap.
const maxChanges = 64

// market is a copy of one market's cell, for the length of one operation.
type market struct {
	marketCell
	site
	host    *Host
	changed bool

	taker, takerID uint32 // the incoming order
	placer         placer
	lastBlock      uint32
	fee            uint64 // what it pays if it rests, and 0 once it has
	traded         bool
	count          int
	changes        [maxChanges]change
}

func (m *market) open(h *Host, number uint16) {
	h.Load(marketsStart+uint64(number), raw(&m.marketCell))
	m.host, m.changed, m.count, m.placer.grant = h, false, 0, 0
	m.locate(number, h.founded)
	if m.isListed {
		m.copyPool(glance[marketCell](h, m.poolIndex()))
	}
}

func (m *marketCell) copyPool(from *marketCell) {
	m.spares, m.spare, m.pooled, m.orders, m.room = from.spares, from.spare, from.pooled, from.orders, from.room
}

func (m *market) close() {
	if m.changed && m.isListed {
		edit[marketCell](m.host, m.poolIndex()).copyPool(&m.marketCell)
		m.spares, m.spare, m.pooled, m.orders, m.room = 0, 0, 0, 0, 0
	}
	if m.changed {
		m.host.Store(marketsStart+uint64(m.number), raw(&m.marketCell))
	}
	m.host.Commit()
}

// take returns a free cell, which may hold anything. The most recently freed goes first.
func (m *market) take() ref {
	m.changed = true
	if m.spare == 0 {
		m.pooled++
		return pricesAt + m.pooled
	}
	list := get[spareCell](m.host, m.at(m.spare))
	if m.spares > 0 {
		m.spares--
		return list.cells[m.spares]
	}
	taken := m.spare
	m.spare, m.spares = list.next, uint16(len(list.cells))
	m.host.prefetchSpares(m)
	return taken
}

func (m *market) release(r ref) {
	m.changed = true
	if m.spare != 0 && int(m.spares) < len(spareCell{}.cells) {
		edit[spareCell](m.host, m.at(m.spare)).cells[m.spares] = r
		m.spares++
		return
	}
	edit[spareCell](m.host, m.at(r)).next = m.spare
	m.spare, m.spares = r, 0
}

// note adds to the changes, of which there must be fewer than maxChanges.
func (m *market) note(kind EventKind, why Reason, order *restingCell, lots, queueLots uint64) *change {
	c := &m.changes[m.count]
	m.count++
	c.lots, c.queueLots, c.account, c.id, c.price = lots, queueLots, order.account(), order.id, order.price
	c.by, c.rate = order.by, order.rate
	c.kind, c.why, c.side, c.gone = kind, why, order.side, false
	return c
}

// findPrice fills in the path to a price, and reports whether orders rest there.
func (m *market) findPrice(p *path, side frame.Side, price uint32) bool {
	return m.find(p, m.pricesOf(side), uint64(rank(side, price)))
}

// isNear reports whether a price that was found is within [NearTicks] of its side's best.
func (m *market) isNear(price *path, side frame.Side) bool {
	return price.key-m.keyOf(link(m.front[side&1])) <= NearTicks
}

// rest puts an order last at the price that one path has looked for. Its name is the key that the other did not find.
func (m *market) rest(name, level *path, side frame.Side, lots, placedLots uint64) {
	queueAt, price := m.queueFor(level, side), rank(side, uint32(level.key))
	at := m.take()
	order := edit[restingCell](m.host, m.at(at))
	*order = restingCell{}
	order.id, order.holder, order.side, order.price = uint32(name.key), uint32(name.key>>idBits), side, price
	order.lots, order.placedLots, order.queue, order.by = lots, placedLots, queueAt, m.placer
	order.lastBlock, order.rate, order.mask = m.lastBlock, m.fees.maker, order.holder^m.taker
	if m.lastBlock != 0 {
		m.setAlarm(at, m.lastBlock)
	}

	queue := edit[queueCell](m.host, m.at(queueAt))
	if queue.orders == 0 {
		queue.oldest = at
	} else {
		order.older = queue.newest
		edit[restingCell](m.host, m.at(queue.newest)).newer = at
	}
	queue.newest = at
	queue.orders++
	queue.lots += lots
	m.orders++
	m.note(Rested, NoReason, order, lots, queue.lots)
	m.host.Commit()
	m.insert(name, at)
	m.host.Commit()
}

// queueFor returns the queue at a price, and makes an empty one if there is none.
func (m *market) queueFor(p *path, side frame.Side) ref {
	if p.end() != 0 && m.keyOf(p.end()) == p.key {
		return ref(p.end())
	}
	at := m.take()
	queue := edit[queueCell](m.host, m.at(at))
	*queue = queueCell{}
	queue.rank = p.key
	m.insert(p, at)
	if front := &m.front[side&1]; *front == 0 || p.key < m.keyOf(link(*front)) {
		*front = at
	}
	m.host.Commit()
	return at
}

// dequeue takes an order out of its queue, with all its lots, and notes that. It stays in its owner's trie.
func (m *market) dequeue(at ref, order *restingCell, kind EventKind, why Reason) *change {
	queue := edit[queueCell](m.host, m.at(order.queue))
	queue.lots -= order.lots
	queue.orders--
	m.orders--
	m.changed = true
	c := m.note(kind, why, order, order.lots, queue.lots)
	c.gone = true
	if order.lastBlock != 0 {
		m.setAlarm(at, 0)
	}
	switch {
	case queue.orders == 0:
		m.dropQueue(order.side, order.queue, queue.rank)
	case queue.oldest == at:
		queue.oldest = order.newer
	case queue.newest == at:
		queue.newest = order.older
	default:
		edit[restingCell](m.host, m.at(order.older)).newer = order.newer
		edit[restingCell](m.host, m.at(order.newer)).older = order.older
	}
	return c
}

// dropQueue ends the step, and its own. A walk takes the machine half the instructions while no edit is under way.
func (m *market) dropQueue(side frame.Side, at ref, rank uint64) {
	var p path
	m.host.Commit()
	m.find(&p, m.pricesOf(side), rank)
	m.remove(&p)
	m.host.Commit()
	if front := &m.front[side&1]; *front == at {
		// Nothing ranked before it, so the next is under the fork that it left, or what took that fork's place.
		*front = ref(m.least(m.linkAt(p.slot(max(p.depth-1, 0)))))
	}
}

// forget takes a dequeued order out of its owner's trie, and frees it.
func (m *market) forget(name *path, c *change) {
	c.last, c.absent = name.isAlone(idBits), name.isAlone(m.ownBits())
	m.remove(name)
	m.host.Commit()
}

// cancel removes the order at the end of a path.
func (m *market) cancel(name *path, why Reason) {
	at := ref(name.end())
	m.forget(name, m.dequeue(at, get[restingCell](m.host, m.at(at)), Cancelled, why))
}

// findLowest fills in the path to an account's order with the lowest id, and reports whether it has any.
func (m *market) findLowest(name *path, account uint32) bool {
	return m.findLowestIn(name, account, idBits)
}

// findLowestIn looks among the keys that differ from those of the account's orders in this market only in so many low bits.
func (m *market) findLowestIn(name *path, account uint32, bits uint) bool {
	root, key := ordersOf(account), m.orderKey(account, 0)
	l, depth := m.linkAt(root), 0
	for ; l.isFork(); depth++ {
		name.links[depth] = l
		if f := glance[fork](m.host, m.at(l.ref())); l.shift() >= bits {
			l = f[l.digit(key)]
		} else {
			l = f.first()
		}
	}
	if l == 0 {
		return false
	}
	name.key, name.root, name.depth, name.links[depth] = m.keyOf(l), root, depth, l
	return name.key>>bits == key>>bits
}

// reaches reports whether an incoming order would meet the other side's best price.
func (m *market) reaches(op *frame.Op) bool {
	other := op.Side.Opposite()
	front := m.front[other&1]
	return front != 0 && m.keyOf(link(front)) <= uint64(rank(other, uint32(op.Price)))
}

// meet trades up to lots with a side's first order, or removes it if it has ended or is the taker's own, and returns the lots traded.
func (x *exchange) meet(m *market, side frame.Side, lots uint64) (traded uint64) {
	if m.count == maxChanges {
		x.settle(m)
	}
	m.host.prefetchMakers(m, side)
	at := get[queueCell](m.host, m.at(m.front[side&1])).oldest
	maker := get[restingCell](m.host, m.at(at))
	switch ended := m.ended(maker, x.height); {
	case ended != NoReason:
		m.bury(m.dequeue(at, maker, Cancelled, ended))
	case maker.account() == m.taker:
		m.bury(m.dequeue(at, maker, Cancelled, BySelfTrade))
	case maker.lots <= lots:
		traded = maker.lots
		m.bury(m.dequeue(at, maker, Filled, NoReason))
	default:
		traded = lots
		m.shrink(edit[restingCell](m.host, m.at(at)), Filled, lots)
	}
	m.host.Commit()
	return traded
}

// shrink takes some of its lots off an order that is being edited, and notes that.
func (m *market) shrink(order *restingCell, kind EventKind, lots uint64) {
	queue := edit[queueCell](m.host, m.at(order.queue))
	order.lots -= lots
	queue.lots -= lots
	m.note(kind, NoReason, order, lots, queue.lots)
}

// bury is [market.forget] for an order that was found by its price.
func (m *market) bury(c *change) {
	m.host.Commit()
	var name path
	m.find(&name, ordersOf(c.account), m.orderKey(c.account, c.id))
	m.forget(&name, c)
}
