package edition2

import (
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/state"
)

// scout fetches cells ahead of their use. Execution would wait for each cache miss
// in turn. Here many searches take one step at a time, so their misses overlap.
// It only reads, so a wrong guess costs nothing but time.
type scout struct {
	wanted         [fetchGroup]*state.Cell
	count          uint
	searches, next []search
	// branches bounds the searches that a frame's cancel-alls spread into, by the work that could follow them.
	branches int
	height   uint64 // of the frame
	assets   uint16 // the founding ones

	makersLeft   [frame.MaxMarkets][2]uint8 // fills until a side's makers are fetched again
	layer, below []link

	holdings []holdingSearch
	unwanted ref // what most of those find
}

const (
	makersAhead = 32
	// fetchGroup cells are asked for at a time, so that memory works while the next are found.
	fetchGroup = 16
)

// search is at a cell that has been asked for.
type search struct {
	at     *state.Cell
	key    uint64
	link   link // that led here
	market uint16
	goal   goal
	root   uint8 // 1 + its entry, at a cell of roots
}

type goal uint8

const (
	toName     goal = iota // the place of an order in its owner's trie
	toCancel               // that order, and all that its removal writes
	toAll                  // every order of an account
	toQueue                // the end of the queue at a price
	toEmptied              // a queue of the side in the key, and the way to it if a cancel or two would empty it
	toLeaf                 // a key, and no further
	toFirst                // the lowest key below a fork
	toStakes               // a market, on the way to the balances that the account in the key trades there
	toFronts               // the same, and to its best prices
	toMakers               // as many orders of a queue as the key says, and all that their fills write
	toPurse                // an account, on the way to its balances of the two assets in the key
	toWallet               // the table of its other balances
	toPresence             // an account, on the way to its orders in a market or in all
)

func (h *Host) partOf(market uint16) uint64 { return partOf(market, h.founded) }

func (h *Host) site(market uint16) (s site) {
	s.locate(market, h.founded)
	return s
}

func (h *Host) fetch(index uint64) *state.Cell {
	c := h.Find(index)
	if c == nil {
		c = h.Peek(index)
	}
	if s := &h.scout; s.want(c) {
		s.flush()
	}
	return c
}

func (s *scout) want(c *state.Cell) (full bool) {
	s.wanted[s.count%fetchGroup] = c
	s.count++
	return s.count == fetchGroup
}

func (s *scout) flush() {
	state.Prefetch(s.wanted[:s.count])
	s.count = 0
}

func (h *Host) search(index uint64, g goal, market uint16, key uint64) *search {
	h.scout.next = append(h.scout.next, search{})
	s := &h.scout.next[len(h.scout.next)-1]
	s.at, s.goal, s.market, s.key = h.fetch(index), g, market, key
	return s
}

// finishScouting takes every search to its end.
func (h *Host) finishScouting() {
	s := &h.scout
	for s.flush(); len(s.next)+len(s.holdings) > 0; s.flush() {
		h.stepHoldings()
		s.searches, s.next = s.next, s.searches[:0]
		for i := range s.searches {
			if at := &s.searches[i]; at.root != 0 {
				h.follow(as[fork](at.at)[(at.root-1)&15], at.goal, at.market, at.key)
			} else if !at.link.isFork() {
				h.advance(at)
			} else if next := as[fork](at.at)[at.link.digit(at.key)]; next == 0 || at.goal == toAll || at.goal == toFirst {
				h.advanceAtFork(at, next)
			} else { // most steps are these, so they make few calls
				index := next.ref().in(h.partOf(at.market))
				c := h.Find(index)
				if c == nil {
					c = h.Peek(index)
				}
				s.next = append(s.next, search{at: c, key: at.key, link: next, market: at.market, goal: at.goal})
				if s.want(c) {
					s.flush()
				}
			}
		}
	}
}

// scoutBook starts the searches that an order, a cancel or a cancel-all needs in one market.
func (h *Host) scoutBook(market uint16, account uint32, op *frame.Op) {
	switch op.Kind {
	case frame.PlaceOrder:
		h.scoutOrder(market, account, op.OrderID, toName)
		if op.TimeInForce.Rests() {
			h.fetch(sweepIndex(account))
			h.scoutPrice(market, op.Side, uint32(op.Price), toQueue)
		}
	case frame.Replace:
		h.scoutOrder(market, account, op.OrderID, toCancel)
		h.scoutPrice(market, op.Side, uint32(op.Price), toQueue)
	case frame.Cancel:
		h.scoutOrder(market, account, op.OrderID, toCancel)
	default:
		h.scoutOrder(market, account, 0, toAll)
	}
}

func (h *Host) scoutOrder(market uint16, account, id uint32, g goal) {
	root, at := ordersOf(account), h.site(market)
	h.search(at.at(root.cell), g, market, at.orderKey(account, id)).root = 1 + root.entry
}

// scoutPrice leaves out a price near the best one of a small book. Ordinary orders are, and the few cells on their paths stay in the cache.
func (h *Host) scoutPrice(market uint16, side frame.Side, price uint32, g goal) {
	const nearBits, smallBook = 8, 1 << 16
	base, key := h.partOf(market), uint64(rank(side, price))
	if market >= h.founded { // a thousand books do not fit
		h.search(h.site(market).roots.in(base), g, market, key).root = 1 + uint8(side&1)
		return
	}
	m := as[marketCell](h.Peek(marketsStart + uint64(market%frame.MaxMarkets)))
	front := m.front[side&1]
	if front != 0 && (m.orders > smallBook || (*as[uint64](h.Peek(front.in(base)))-key+1<<nearBits)>>(nearBits+1) != 0) {
		h.follow(as[fork](h.Peek(pricesAt.in(base)))[side&1], g, market, key)
	}
}

func (h *Host) follow(l link, g goal, market uint16, key uint64) {
	if l != 0 {
		h.search(l.ref().in(h.partOf(market)), g, market, key).link = l
	}
}

// scoutBalance starts the search for an account's balance of an asset.
func (h *Host) scoutBalance(account uint64, asset uint16) { h.scoutBalances(account, asset, 0) }

func (h *Host) scoutBalances(account uint64, one, other uint16) {
	if h.isAtDesk() {
		return
	}
	one, other = h.scoutHolding(account, one), h.scoutHolding(account, other)
	if one|other == 0 {
		h.fetch(accountIndex(account))
	} else {
		h.search(accountIndex(account), toPurse, 0, uint64(one)<<16|uint64(other))
	}
}

// scoutHolding starts the search for a listed asset, and returns 0. It returns any other as it is.
func (h *Host) scoutHolding(account uint64, asset uint16) uint16 {
	if asset < h.scout.assets {
		return asset
	}
	h.searchHolding(uint32(account), asset, &h.scout.unwanted)
	return 0
}

// holdingSearch is at a cell that has been asked for: first an account's annex, and then one of its index.
type holdingSearch struct {
	cell          *state.Cell
	found         *ref
	account       uint32
	at            ref // 0 at the annex
	asset, digits uint16
}

// searchHolding sets found by the end of the scouting, if the account has that holding.
func (h *Host) searchHolding(account uint32, asset uint16, found *ref) {
	h.scout.holdings = append(h.scout.holdings, holdingSearch{h.fetch(annexIndex(account)), found, account, 0, asset, asset})
}

// stepHoldings takes each of those searches to its next cell. They have a loop of their own, since one account's can be all of a turn's.
func (h *Host) stepHoldings() {
	s, left := &h.scout, 0
	for i := range s.holdings {
		at := &s.holdings[i]
		var next ref
		if holding := as[holdingCell](at.cell); at.at == 0 {
			next = *holdingsOf(as[annexCell](at.cell), at.account)
		} else if holding.name.low == uint64(at.asset) {
			*at.found = at.at
		} else {
			next, at.digits = holding.children[at.digits&3], at.digits>>2
		}
		if next == 0 {
			continue
		}
		c := h.Find(next.in(holdingRegion))
		if c == nil {
			c = h.Peek(next.in(holdingRegion))
		}
		s.holdings[left] = holdingSearch{c, at.found, at.account, next, at.asset, at.digits}
		left++
		if s.want(c) {
			s.flush()
		}
	}
	s.holdings = s.holdings[:left]
}

func (a *accountCell) keepsInWallet(asset uint16) bool {
	return a.wallet != 0 && asset != 0 && uint16(a.assets[0]) != asset && uint16(a.assets[1]) != asset
}

func (h *Host) advance(s *search) {
	switch s.goal {
	case toQueue:
		h.fetch(as[queueCell](s.at).newest.in(h.partOf(s.market)))
	case toCancel, toAll:
		order, base := as[restingCell](s.at), h.partOf(s.market)
		h.search(order.queue.in(base), toEmptied, s.market, uint64(order.side))
		h.fetchGrant(s.market, order)
		h.fetch(order.older.in(base))
		h.fetch(order.newer.in(base))
	case toEmptied:
		if queue, side := as[queueCell](s.at), frame.Side(s.key); queue.orders <= 2 {
			h.scoutPrice(s.market, side, rank(side, uint32(queue.rank)), toLeaf)
		}
	case toMakers:
		order := as[restingCell](s.at)
		if s.key > 1 {
			h.follow(link(order.newer), toMakers, s.market, s.key-1)
		}
		h.scoutOrder(s.market, order.account(), order.id, toLeaf)
		h.scoutStakes(s.market, order.account(), toStakes)
		h.fetch(sweepIndex(order.account()))
		h.fetchGrant(s.market, order)
	case toStakes, toFronts:
		m := as[marketCell](s.at)
		h.scoutBalances(s.key, m.base(), m.quote())
		if base := h.partOf(s.market); s.goal == toFronts {
			h.fetch(m.front[0].in(base))
			h.fetch(m.front[1].in(base))
		}
	case toPurse:
		if owner := as[accountCell](s.at); owner.keepsInWallet(uint16(s.key>>16)) || owner.keepsInWallet(uint16(s.key)) {
			h.search(owner.wallet.in(walletRegion), toWallet, 0, s.key)
		}
	case toWallet:
		h.fetch(as[table](s.at)[s.key>>16/4%16].in(walletRegion))
		h.fetch(as[table](s.at)[s.key/4%16].in(walletRegion))
	case toPresence:
		h.advanceAtOwner(s, uint32(as[accountCell](s.at).orders))
	}
}

func (h *Host) fetchGrant(market uint16, order *restingCell) {
	if order.by.grant != 0 {
		h.fetch(order.by.grant.in(h.partOf(market)))
	}
}

// scoutGrant starts the search for a key's grant.
func (h *Host) scoutGrant(market uint16, key uint64) {
	at := h.site(market)
	root := at.grantsRoot()
	h.follow(as[fork](h.Peek(root.cell.in(h.partOf(market))))[root.entry], toLeaf, market, key)
}

// advanceAtFork is for a search that spreads out, or whose key has no link to follow.
func (h *Host) advanceAtFork(s *search, next link) {
	switch f := as[fork](s.at); {
	case s.goal == toAll && s.link.shift() < idBits:
		for _, l := range f {
			if l != 0 && h.scout.branches > 0 {
				h.scout.branches--
				h.follow(l, toAll, s.market, s.key)
			}
		}
	case s.goal == toFirst, next == 0 && (s.goal == toName || s.goal == toQueue):
		h.follow(f.first(), toFirst, s.market, s.key) // an insertion needs some key from below
	default:
		h.follow(next, s.goal, s.market, s.key)
	}
}

// advanceAtOwner starts a cancel-all's searches, in the markets whose bits are in the account's own cell.
func (h *Host) advanceAtOwner(s *search, present uint32) {
	account := uint32(s.key)
	for market := uint16(0); present != 0 && h.scout.branches > 0; market, present = market+1, present>>1 {
		if present&1 != 0 && (s.market == market || s.market == frame.AllMarkets) {
			h.scout.branches--
			h.scoutOrder(market, account, 0, toAll)
			h.scoutStakes(market, account, toStakes)
		}
	}
	if s.market < min(marketsPerWord, h.founded) || s.market == frame.AllMarkets {
		return
	}
	h.fetch(presenceIndex(account))
	if h.scout.branches > 0 {
		h.scout.branches--
		h.scoutOrder(s.market, account, 0, toAll)
	}
}

// scoutStakes starts the searches for both of an account's balances that a market trades.
func (h *Host) scoutStakes(market uint16, account uint32, g goal) {
	index := marketsStart + uint64(market%frame.MaxMarkets)
	if h.bitOf(market) >= marketsPerWord && !h.isAtDesk() {
		h.fetch(presenceIndex(account))
	}
	if market >= h.founded {
		h.search(index, g, market, uint64(account))
		return
	}
	m := as[marketCell](h.Peek(index))
	h.scoutBalances(uint64(account), m.base(), m.quote())
}

// scoutOps operations are fetched for at a time. With many more, the first ones' pages would have left the TLB by their turn.
const scoutOps = 32

// prefetch fetches a frame's keys, and leaves the rest until its operations are read.
func (h *Host) prefetch(s *Scratch) {
	var starts uint32 // a cancel-all's own unit pays for no search, and so for no fetch
	for i := range s.Entries {
		e := &s.Entries[i]
		h.fetch(keyRegion | e.Key%MaxKeys)
		if e.LastBlock == 0 || e.LastBlock >= h.scout.height {
			starts += uint32(e.CancelAlls) * BaseWork
		}
	}
	h.finishScouting()
	h.scout.assets = uint16(as[params](h.Peek(paramsIndex)).assets)
	work := s.Work
	if s.Turn.Txs != 0 {
		work *= uint32(as[terms](h.Peek(termsIndex)).width)
	}
	h.scoutOnly(s, Places(0, len(s.Entries)), work-min(work, starts))
}

// scoutOnly says which transactions run next, in rising order, and with how much work.
func (h *Host) scoutOnly(s *Scratch, txs []uint8, work uint32) {
	s.scout, s.scouted, s.ahead = h, 0, txs
	h.scout.branches = 2 * int(work) / CancelWork // an order, and at most one fork
}

// nextAhead returns the first operation from n on that is to run, and its transaction.
func (s *Scratch) nextAhead(n uint32) (_ uint32, tx int, found bool) {
	for ; len(s.ahead) > 0; s.ahead = s.ahead[1:] {
		tx = int(s.ahead[0])
		if e := &s.Entries[tx]; n < s.FirstOps[tx]+uint32(e.Ops) && (e.LastBlock == 0 || e.LastBlock >= s.scout.scout.height) {
			return max(n, s.FirstOps[tx]), tx, true
		}
	}
	return 0, 0, false
}

// signerOf spares a desk the key's cell, which another core has just written.
func (h *Host) signerOf(s *Scratch, tx int) (account uint32, limited bool) {
	if h.isAtDesk() {
		return h.post.draws[tx].account, h.post.draws[tx].limited
	}
	key := as[keyCell](h.Peek(keyRegion | s.Entries[tx].Key%MaxKeys))
	return key.account, key.flags&limitedKey != 0
}

// scoutFrom fetches what the next operations will use. Each that has not expired has
// paid its fixed work, so there is no budget for them, which a decoy could use up.
func (h *Host) scoutFrom(s *Scratch, first uint32) {
	ahead := &h.scout
	later := max(0, ahead.branches-2*frame.MaxFrameWork/CancelWork)
	ahead.branches -= later
	var op frame.Op
	s.scouted = first
	for range scoutOps {
		n, tx, found := s.nextAhead(s.scouted)
		if !found {
			break
		}
		account, limited := h.signerOf(s, tx)
		s.scouted = n + 1
		s.OpAt(n, &op)
		switch op.Kind {
		case frame.Transfer:
			if h.isAtDesk() {
				h.fetch(accountIndex(op.Account))
			}
			h.scoutBalance(uint64(account), op.Asset)
			h.scoutBalance(op.Account, op.Asset)
		case frame.PlaceOrder, frame.Replace:
			h.scoutStakes(op.Market, account, toFronts)
			h.scoutBook(op.Market, account, &op)
			if limited {
				h.scoutGrant(op.Market, s.Entries[tx].Key)
			}
		case frame.Cancel:
			h.scoutStakes(op.Market, account, toStakes)
			h.scoutBook(op.Market, account, &op)
		case frame.RemoveEnded:
			h.fetch(sweepIndex(uint32(op.Account)))
			h.scoutStakes(op.Market, uint32(op.Account), toStakes)
			h.scoutOrder(op.Market, uint32(op.Account), op.OrderID, toCancel)
		case frame.CancelAfter:
			h.fetch(sweepIndex(account))
		case frame.CancelAll:
			if h.isAtDesk() {
				h.scoutBook(op.Market, account, &op)
			} else {
				h.search(accountRegion|uint64(account), toPresence, op.Market, uint64(account))
			}
		case frame.RevokeKey, frame.Sweep, frame.Grant:
			h.fetch(keyRegion | op.Key%MaxKeys)
			h.fetch(accountRegion | uint64(account))
		default:
			h.fetch(accountRegion | uint64(account))
		}
	}
	h.finishScouting()
	ahead.branches += later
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
	h.finishScouting()
}

// fewChanges are settled sooner without a scout.
const fewChanges = 3

// prefetchMakers is called before each fill. Nobody can know from an order alone whom it will
// meet, so once in makersAhead fills it fetches all that the next so many of that side's will use.
func (h *Host) prefetchMakers(m *market, side frame.Side) {
	left := &h.scout.makersLeft[m.number][side&1]
	if *left > 0 {
		*left--
		return
	}
	*left = makersAhead - 1
	orders := uint32(makersAhead)
	for _, l := range h.bestQueues(m, side) {
		queue := as[queueCell](h.Peek(m.at(l.ref())))
		count := min(queue.orders, orders)
		h.follow(link(queue.oldest), toMakers, m.number, uint64(count))
		if orders -= count; orders == 0 {
			break
		}
	}
	h.finishScouting()
}

// bestQueues fetches a side's first queues, up to makersAhead, a layer of the trie at a time.
func (h *Host) bestQueues(m *market, side frame.Side) []link {
	s := &h.scout
	s.layer = append(s.layer[:0], as[fork](h.Peek(m.at(m.roots)))[side&1])
	for deeper := true; deeper; s.layer, s.below = s.below, s.layer {
		s.below, deeper = s.below[:0], false
		for _, l := range s.layer {
			if len(s.below) >= makersAhead {
				break
			}
			if !l.isFork() {
				s.below = append(s.below, l)
				continue
			}
			for _, child := range as[fork](h.Peek(m.at(l.ref()))) {
				if child != 0 {
					s.below, deeper = append(s.below, child), true
					h.fetch(m.at(child.ref()))
				}
			}
		}
		h.finishScouting()
	}
	return s.layer
}

// prefetchOwners fetches the balances that a market's changes will move.
func (h *Host) prefetchOwners(m *market) {
	if m.count <= fewChanges || h.isAtDesk() {
		return
	}
	for i := range m.count {
		h.scoutBalances(uint64(m.changes[i].account), m.base(), m.quote())
	}
	h.finishScouting()
}

func accountIndex(number uint64) uint64 { return accountRegion | min(number, MaxAccountNumber) }
