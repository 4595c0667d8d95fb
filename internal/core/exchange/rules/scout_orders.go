//go:build !guest

package rules

import (
	"github.com/tidewell/quayside/internal/core/exchange/decoded"
	"github.com/tidewell/quayside/internal/core/frame"
)

// scoutPlacement starts the searches of an order or a replacement.
func (h *Host) scoutPlacement(account uint32, op *decoded.Brief) {
	var at site
	at.locate(op.Where, h.founded)
	name, side, lots := toName, op.Side(), op.Size
	if op.Kind == frame.Replace {
		name = toCancel
	}
	h.walk(name, &at, ordersOf(account), at.orderKey(account, op.ID))
	if op.Kind == frame.Replace || op.TimeInForce().Rests() {
		h.fetch(sweepIndex(account))
		h.fetch(cancelIndex(account))
		h.walk(toQueue, &at, at.pricesOf(side), uint64(rank(side, uint32(op.Target))))
	}
	if op.TimeInForce() == frame.PostOnly {
		lots = 0
	}
	h.fetchPresence(op.Where, account)
	other, limit := uint8(side.Opposite()), link(rank(side.Opposite(), uint32(op.Target)))
	if at.isListed {
		s := h.search(toFronts, marketIndex(op.Where), op.Where)
		s.account, s.side, s.link, s.key = account, other, limit, lots
		return
	}
	// The founding markets are few, so their best prices are in the cache.
	m := as[marketCell](h.Peek(marketIndex(op.Where)))
	h.scoutBalances(uint64(account), m.base(), m.quote())
	if front := m.front[other&1]; lots != 0 && front != 0 {
		if queue := as[queueCell](h.Peek(at.at(front))); queue.rank <= uint64(limit) {
			h.advanceAtFront(&search{market: op.Where, side: other, link: limit, key: lots}, queue)
		}
	}
}

// advanceAtMarket is for an order that could take so many lots of a listed market's side.
func (h *Host) advanceAtMarket(s *search, m *marketCell) {
	part := h.partOf(s.market)
	h.scoutBalances(uint64(s.account), m.base(), m.quote())
	h.fetch(m.front[(s.side+1)&1].in(part))
	if front := m.front[s.side&1]; front != 0 {
		to := h.search(toFront, front.in(part), s.market)
		to.side, to.link, to.key = s.side, s.link, s.key
	}
}

// scoutOrder starts the walk to an order by its name.
func (h *Host) scoutOrder(g goal, market uint16, account, id uint32) {
	var at site
	at.locate(market, h.founded)
	h.walk(g, &at, ordersOf(account), at.orderKey(account, id))
}

// scoutRemoval starts the searches for what taking an order from its queue writes.
func (h *Host) scoutRemoval(market uint16, order *restingCell) {
	part := h.partOf(market)
	h.search(toEmptied, order.queue.in(part), market).side = uint8(order.side)
	h.fetch(order.older.in(part))
	h.fetch(order.newer.in(part))
	h.fetchGrant(part, order)
}

func (h *Host) scoutEmptied(market uint16, side uint8, queue *queueCell) {
	if queue.orders <= 2 {
		at := h.site(market)
		h.walk(toLeaf, &at, at.pricesOf(frame.Side(side)), queue.rank)
	}
}

func (h *Host) fetchGrant(part uint64, order *restingCell) {
	if order.by.grant != 0 {
		h.fetch(order.by.grant.in(part))
	}
}

// scoutGrant starts the search for a key's grant.
func (h *Host) scoutGrant(market uint16, key uint64) {
	at := h.site(market)
	h.fetch(keyNoteIndex(key % MaxKeys))
	h.walk(toLeaf, &at, at.grantsRoot(), key)
}

// prefetchSpares fetches the free cells that a market will take next.
func (h *Host) prefetchSpares(m *market) {
	if m.spare == 0 {
		return
	}
	list := as[spareCell](h.Peek(m.at(m.spare)))
	for _, r := range list.cells {
		h.fetch(m.at(r))
	}
	h.fetch(m.at(list.next))
	h.flush()
}
