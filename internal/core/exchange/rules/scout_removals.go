//go:build !guest

package rules

import (
	"iter"
	"math"
	"math/bits"

	"github.com/tidewell/quayside/internal/core/frame"
)

// A cancel-all costs one unit until it finds an order, and may never run. So ahead of its turn the scout follows only those
// of accounts with few orders. For any other it waits until the work is sure to be there, and then fetches a batch at a time.

const fewOrders, removalsAhead = 8, 48

// removalScout is for the cancel-all in progress.
type removalScout struct {
	left    int // removals until the next batch
	market  uint16
	markets []uint16 // as [Host.presentIn] yields them
}

// scoutCancelAll starts the searches for an account's orders in a market, or in all.
func (h *Host) scoutCancelAll(market uint16, account uint32) {
	h.search(toOwner, accountRegion|uint64(account), market).account = account
}

func (h *Host) advanceAtOwner(s *search, owner *accountCell) {
	to := search{account: s.account, market: s.market}
	to.key, to.count = uint64(owner.orders), owner.openOrders
	switch {
	case owner.openOrders == 0:
	case h.bitOf(s.market) < marketsPerWord, s.market == frame.AllMarkets && bits.OnesCount64(to.key) == int(to.count):
		h.scoutPresent(&to, &presenceCell{})
	default:
		to.at = presenceIndex(s.account)
		*h.search(toPresence, to.at, 0) = to
	}
}

// scoutPresent is given the account's first word of presence, and its count of orders.
func (h *Host) scoutPresent(s *search, others *presenceCell) {
	if s.count > fewOrders {
		if s.count = 1; s.market == frame.AllMarkets {
			return
		}
	}
	for market := range h.presentIn(s.market, uint32(s.key), &others[s.account%2]) {
		at := h.site(market)
		h.scoutOwned(market, s.account, at.bitsWithin(s.market), s.count)
	}
}

// presentIn yields a market of each part in which a cancel-all may find orders, in the order in which it comes to them.
func (h *Host) presentIn(market uint16, first uint32, others *[anyListed / marketsPerWord]uint32) iter.Seq[uint16] {
	return func(yield func(uint16) bool) {
		bit, end := uint16(0), uint16(anyListed+Groups)
		if market != frame.AllMarkets {
			bit, end = h.bitOf(market), h.bitOf(market)+1
		}
		for ; bit < end; bit++ {
			word := first
			if bit >= marketsPerWord {
				word = others[bit%anyListed/marketsPerWord]
			}
			if word >>= bit % marketsPerWord; word == 0 {
				bit |= marketsPerWord - 1
				continue
			}
			found := market
			if bit += uint16(bits.TrailingZeros32(word)); market == frame.AllMarkets {
				found = bit
			}
			if bit < end && !yield(found) {
				return
			}
		}
	}
}

// scoutOwned starts the search for an account's orders in a market's part: all of them, or with a count of 1 the lowest.
func (h *Host) scoutOwned(market uint16, account uint32, ownBits uint, count uint16) {
	if h.scout.branches <= 0 {
		return
	}
	h.scout.branches -= 2 // the way to the first order, and that order
	at := h.site(market)
	s := h.search(toSpread, at.at(ordersOf(account).cell), market)
	s.key, s.account, s.bits, s.count = at.orderKey(account, 0), account, uint8(ownBits), count
	if ownBits == idBits {
		h.scoutStakes(market, account)
	}
}

// spread is at a fork, or with no link at a cell of roots.
func (h *Host) spread(s *search, f *fork) {
	switch {
	case s.link == 0:
		h.spreadTo(s, f[ordersOf(s.account).entry])
	case s.link.shift() >= uint(s.bits):
		h.spreadTo(s, f[s.link.digit(s.key)])
	case s.count == 1:
		h.spreadTo(s, f.first())
	default:
		for _, l := range f {
			if l != 0 && h.scout.branches > 0 {
				h.scout.branches--
				h.spreadTo(s, l)
			}
		}
	}
}

func (h *Host) spreadTo(from *search, l link) {
	if l == 0 {
		return
	}
	g := toOwned
	if l.isFork() {
		g = toSpread
	}
	s := h.search(g, l.ref().in(h.partOf(from.market)), from.market)
	s.link, s.key, s.account, s.bits, s.count = l, from.key, from.account, from.bits, from.count
}

// advanceAtOwned learns from an order which market of its part it is in.
func (h *Host) advanceAtOwned(s *search, order *restingCell) {
	at := h.site(s.market)
	if order.account() != s.account {
		return
	}
	market := at.marketOf(order.holder)
	h.scoutRemoval(market, order)
	if s.bits != idBits {
		h.scoutStakes(market, s.account)
	}
}

// expectRemovals is called as a cancel-all starts.
func (x *exchange) expectRemovals(market uint16) {
	h := x.host
	r := &h.scout.removals
	r.market, r.left = market, math.MaxInt
	switch {
	case as[accountCell](h.Peek(accountRegion|uint64(x.account))).openOrders <= fewOrders && h.scout.branches > 0:
	case market == frame.AllMarkets:
		x.scoutRemovals()
	default:
		r.left = 1
	}
}

// prefetchRemovals is called after each removal.
func (x *exchange) prefetchRemovals(last bool) {
	r := &x.host.scout.removals
	if r.left--; r.left == 0 && (!last || r.market == frame.AllMarkets) {
		x.scoutRemovals()
	}
}

// scoutRemovals fetches for the next orders that the cancel-all in progress can pay for.
func (x *exchange) scoutRemovals() {
	h := x.host
	s, r := &h.scout, &h.scout.removals
	affordable := min(x.work.spare/x.work.removalPrice(), (frame.TxWork-min(x.work.used+x.work.setAside, frame.TxWork))/CancelWork)
	if r.left = int(min(affordable, removalsAhead)); r.left == 0 {
		return
	}
	first, root := as[accountCell](h.Peek(accountRegion|uint64(x.account))).orders, ordersOf(x.account)
	r.markets, s.layer = r.markets[:0], s.layer[:0]
	for market := range h.presentIn(r.market, uint32(first), &as[presenceCell](h.Peek(presenceIndex(x.account)))[x.account%2]) {
		h.fetch(root.cell.in(h.partOf(market)))
		if r.markets = append(r.markets, market); len(r.markets) == r.left {
			break
		}
	}
	h.finishScouting()
	for _, market := range r.markets {
		if l := as[fork](h.Peek(root.cell.in(h.partOf(market))))[root.entry]; l != 0 {
			h.fetch(l.ref().in(h.partOf(market)))
			s.layer = append(s.layer, branch{l, market})
		}
	}
	staked := uint16(frame.AllMarkets)
	for _, b := range h.descend(r.left, x.account, r.market) {
		at := h.site(b.market)
		order := as[restingCell](h.Peek(at.at(b.link.ref())))
		market := at.marketOf(order.holder)
		h.scoutRemoval(market, order)
		if market != staked {
			h.scoutStakes(market, x.account)
		}
		staked = market
		h.pace()
	}
	h.finishScouting()
}
