//go:build !guest

package rules

import (
	"math"

	"github.com/tidewell/quayside/internal/core/frame"
)

// No operation names the makers that it will meet. So the scout guesses from the book as it stands before a window of operations,
// and follows the makers of all its takers side by side. A fill that it did not foresee fetches for itself and for the next ones.

const (
	// makersEach are foreseen for one taker, at most.
	makersEach = 4
	// makersAhead are fetched at a fill, at most.
	makersAhead = 32
	// A side's run of fills has ended after so many fills elsewhere.
	runGap = 1024

	guessBits = 9
)

type makerScout struct {
	// These are by a hash of a cell's index. A collision costs only time.
	foreseen [1 << guessBits]uint32 // the low bits of an order's index
	searches [1 << guessBits]uint16 // the place of the search that starts at an order
	runs     [1 << guessBits]fillRun

	fills uint32
}

// fillRun is the recent fills on one side of a book.
type fillRun struct {
	side        uint16 // after its market's number
	ahead, left uint8  // makers that were last fetched, and that are still to be met
	last        uint32 // of [makerScout.fills]
}

func guessAt(index uint64) uint64 {
	const odd = 0x9e3779b97f4a7c15 // 2^64 divided by the golden ratio
	return index * odd >> (64 - guessBits)
}

// advanceAtFront adds a taker to the search for a queue's first makers.
func (h *Host) advanceAtFront(s *search, queue *queueCell) {
	if queue.rank > uint64(s.link) || s.key == 0 {
		return
	}
	index, ahead := queue.oldest.in(h.partOf(s.market)), &h.scout
	place, started := &ahead.makers.searches[guessAt(index)], ahead.next[toMaker]
	if int(*place) >= len(started) || started[*place].link != link(queue.oldest) || started[*place].market != s.market {
		*place = uint16(len(started))
		h.search(toMaker, index, s.market).link = link(queue.oldest)
		h.scoutEmptied(s.market, s.side, queue)
	}
	first := &ahead.next[toMaker][*place]
	first.key, first.count = first.key+s.key, uint16(min(uint32(first.count)+makersEach, queue.orders, makersAhead))
}

func (h *Host) advanceAtMaker(s *search, order *restingCell) {
	part, ahead := h.partOf(s.market), &h.scout
	if !s.sure {
		if ahead.fills <= 0 {
			return
		}
		ahead.fills--
		ahead.makers.foreseen[guessAt(ref(s.link).in(part))] = uint32(ref(s.link).in(part))
	}
	if s.count > 1 && s.key > order.lots {
		next := h.search(toMaker, order.newer.in(part), s.market)
		next.link, next.key, next.count, next.sure = link(order.newer), s.key-order.lots, s.count-1, s.sure
	}
	h.scoutOrder(toLeaf, s.market, order.account(), order.id)
	h.scoutStakes(s.market, order.account())
	to := h.search(toSweep, sweepIndex(order.account()), 0)
	to.account, to.key = order.account(), uint64(order.by.key-1)%MaxKeys
	h.fetchGrant(part, order)
}

func (h *Host) advanceAtSweep(s *search, sweeps *sweepCell) {
	if sweeps[s.account%sweepsPerCell].flags != 0 {
		h.fetch(cancelIndex(s.account))
		h.fetch(keyRegion | s.key)
		h.fetch(keyringIndex(s.account))
		h.fetch(keyNoteIndex(s.key))
	}
}

// prefetchMakers is called before each fill. While a side's fills keep coming, it fetches twice as many makers each time.
func (h *Host) prefetchMakers(m *market, side frame.Side) {
	s := &h.scout.makers
	s.fills++
	best := m.front[side&1]
	index := m.at(as[queueCell](h.Peek(m.at(best))).oldest)
	if seen := &s.foreseen[guessAt(index)]; *seen == uint32(index) {
		return
	}
	name := m.number<<1 | uint16(side&1)
	run := &s.runs[guessAt(uint64(name))]
	if run.side != name || s.fills-run.last > runGap {
		*run = fillRun{side: name}
	}
	if run.last = s.fills; run.left == 0 {
		run.ahead = min(max(2*run.ahead, 1), makersAhead)
		run.left = run.ahead
		h.scoutMakers(m, side, uint32(run.ahead))
	}
	run.left--
}

// scoutMakers fetches all that so many fills on a side will use.
func (h *Host) scoutMakers(m *market, side frame.Side, orders uint32) {
	s, best := &h.scout, m.front[side&1]
	s.layer = append(s.layer[:0], branch{link(best), m.number})
	if as[queueCell](h.Peek(m.at(best))).orders < orders {
		s.layer[0].link = as[fork](h.Peek(m.at(m.roots)))[side&1]
	}
	for _, b := range h.descend(int(orders), 0, m.number) {
		queue := as[queueCell](h.Peek(m.at(b.link.ref())))
		first := h.search(toMaker, m.at(queue.oldest), m.number)
		first.key, first.count, first.sure = math.MaxUint64, uint16(min(queue.orders, orders)), true
		if orders -= uint32(first.count); orders == 0 {
			break
		}
	}
	h.finishScouting()
}
