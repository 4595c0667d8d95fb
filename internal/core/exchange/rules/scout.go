//go:build !guest

package rules

import (
	"math/bits"

	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/state"
)

// scout fetches cells ahead of their use. Execution would wait for each cache miss in turn, which takes 20 times as long as
// one of many that overlap. So many searches take one step in each round, and a step only reads the cell that the last asked for.
// Searches of one kind are in one list, so that the processor can foresee their branches.
//
// It only reads, so a wrong guess costs nothing but time.
type scout struct {
	wanted [fetchGroup]*state.Cell
	count  uint

	walks     []walk
	holdings  []holdingSearch
	next, now [goals][]search
	pending   uint32 // a bit for each list of next that has any

	height uint64 // of the frame
	assets uint16 // the founding ones

	// These bound what a frame's cancel-alls and takers spread into, by the work that could follow them.
	branches, fills int

	holdingsFound [1 << guessBits]ref // by a hash of the account and the asset
	makers        makerScout
	removals      removalScout
	layer, below  []branch
}

// fetchGroup cells are asked for at a time, so that memory works while the next are found.
const fetchGroup = 16

// goal is what a search does once its cell has come.
type goal uint8

const (
	// These can also end a walk.
	toLeaf   goal = iota // nothing
	toName               // nothing, but a walk that finds no leaf goes on toFirst
	toQueue              // the same, or the end of the queue that it finds
	toCancel             // an order: all that its removal writes
	toOwned              // the same if it is the account's, and its balances

	toFirst    // a fork: the lowest key below it
	toSpread   // a fork: all of an account's orders below it, or the lowest
	toEmptied  // a queue: the way to it, if a cancel or two would empty it
	toStakes   // a market: the balances that the account trades there
	toFronts   // the same, and its best prices
	toFront    // a side's best queue: its first orders, if they are within the limit
	toMaker    // an order: all that its fill writes, and the next if lots are left
	toPurse    // an account: its balances of the two assets in the key
	toWallet   // the table of its other balances: the same
	toOwner    // an account: the orders that a cancel-all removes
	toPresence // its other bits of presence: the same
	toAnnex    // an account's: the root of its index of references
	toNode     // one of that index: the next, by the lowest bits of the key
	goals
)

// search is at a cell that has been asked for. Its goal says which fields it needs.
type search struct {
	at      *state.Cell
	key     uint64 // in a trie, or lots
	account uint32
	link    link // that led here, or a limit's rank
	market  uint16
	count   uint16 // orders
	side    uint8
	bits    uint8 // in which the keys of the orders that it wants can differ
}

// walk follows a key down a trie. It is at a fork that has been asked for, or at a cell of roots.
type walk struct {
	at        *fork
	key, part uint64
	market    uint16
	entry     uint8
	goal      goal
	atRoot    bool
}

// look returns a cell that is likely to be in the cache.
func (h *Host) look(index uint64) *state.Cell {
	if c := h.Find(index); c != nil {
		return c
	}
	return h.Peek(index)
}

// fetch asks for a cell, which should not be read before the next round.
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

// search returns one for the caller to fill in, before it starts another.
func (h *Host) search(g goal, index uint64, market uint16) *search {
	return h.scout.add(g, h.fetch(index), market)
}

func (s *scout) add(g goal, at *state.Cell, market uint16) *search {
	s.pending |= 1 << g
	s.next[g] = append(s.next[g], search{})
	added := &s.next[g][len(s.next[g])-1]
	added.at, added.market = at, market
	return added
}

func (h *Host) walk(g goal, at *site, root slot, key uint64) {
	s := &h.scout
	s.walks = append(s.walks, walk{})
	w := &s.walks[len(s.walks)-1]
	w.at, w.key, w.part, w.market = as[fork](h.fetch(at.at(root.cell))), key, at.first, at.number
	w.entry, w.goal, w.atRoot = root.entry, g, true
}

// finishScouting takes every search to its end.
func (h *Host) finishScouting() {
	s := &h.scout
	for s.flush(); int(s.pending)+len(s.walks)+len(s.holdings) > 0; s.flush() {
		due := s.pending
		for left := due; left != 0; left &= left - 1 {
			g := bits.TrailingZeros32(left)
			s.now[g], s.next[g] = s.next[g], s.now[g][:0]
		}
		s.pending = 0
		h.stepWalks()
		h.stepHoldings()
		for ; due != 0; due &= due - 1 {
			g := goal(bits.TrailingZeros32(due))
			for i := range s.now[g] {
				h.advance(g, &s.now[g][i])
			}
		}
	}
}

// stepWalks is most of the scout's work, so it makes few calls.
func (h *Host) stepWalks() {
	s, left := &h.scout, 0
	walks := s.walks
	for i := range walks {
		w := &walks[i]
		l := w.at[w.entry&15]
		if l == 0 {
			if !w.atRoot && (w.goal == toName || w.goal == toQueue) { // an insertion needs some key from below
				h.followFirst(w.at, w.market)
			}
			continue
		}
		c := h.Find(l.ref().in(w.part))
		if c == nil {
			c = h.Peek(l.ref().in(w.part))
		}
		if s.want(c) {
			s.flush()
		}
		if l.isFork() {
			to := &walks[left]
			to.at, to.key, to.part, to.market = as[fork](c), w.key, w.part, w.market
			to.entry, to.goal, to.atRoot = l.digit(w.key), w.goal, false
			left++
		} else if w.goal > toName {
			s.add(w.goal, c, w.market)
		}
	}
	s.walks = walks[:left]
}

func (h *Host) followFirst(f *fork, market uint16) {
	if l := f.first(); l.isFork() {
		h.search(toFirst, l.ref().in(h.partOf(market)), market)
	} else {
		h.fetch(l.ref().in(h.partOf(market)))
	}
}

func (h *Host) advance(g goal, s *search) {
	switch g {
	case toQueue:
		h.fetch(as[queueCell](s.at).newest.in(h.partOf(s.market)))
	case toCancel:
		h.scoutRemoval(s.market, as[restingCell](s.at))
	case toOwned:
		h.advanceAtOwned(s)
	case toFirst:
		h.followFirst(as[fork](s.at), s.market)
	case toSpread:
		h.spread(s)
	case toEmptied:
		h.scoutEmptied(s.market, s.side, as[queueCell](s.at))
	case toStakes:
		h.scoutBalances(uint64(s.account), as[marketCell](s.at).base(), as[marketCell](s.at).quote())
	case toFronts:
		h.advanceAtMarket(s)
	case toFront:
		h.advanceAtFront(s)
	case toMaker:
		h.advanceAtMaker(s)
	case toPurse:
		if owner := as[accountCell](s.at); owner.keepsInWallet(uint16(s.key>>16)) || owner.keepsInWallet(uint16(s.key)) {
			h.search(toWallet, owner.wallet.in(walletRegion), 0).key = s.key
		}
	case toWallet:
		h.fetch(as[table](s.at)[s.key>>16/4%16].in(walletRegion))
		h.fetch(as[table](s.at)[s.key/4%16].in(walletRegion))
	case toOwner:
		h.advanceAtOwner(s)
	case toPresence:
		h.advanceAtPresence(s)
	case toAnnex:
		h.followReference(as[annexCell](s.at)[s.account%annexesPerCell].references, s.key)
	case toNode:
		h.followReference(as[indexCell](s.at).children[s.key&3], s.key>>2)
	}
}

// branch is a link in a market's part, whose cell has been asked for.
type branch struct {
	link   link
	market uint16
}

// descend takes the scout's layer of branches down, a layer at a time, to the first so many leaves. Those are
// a side's prices, or an account's orders in a market or in all. It finishes all other scouting too.
func (h *Host) descend(leaves int, account uint32, market uint16) []branch {
	s := &h.scout
	for deeper := true; deeper; s.layer, s.below = s.below, s.layer {
		h.finishScouting()
		s.below, deeper = s.below[:0], false
		for _, b := range s.layer {
			if !b.link.isFork() {
				s.below = append(s.below, b)
			} else {
				at := h.site(b.market)
				children := as[fork](h.look(at.at(b.link.ref())))[:]
				if b.link.shift() >= at.bitsWithin(market) {
					children = children[b.link.digit(at.orderKey(account, 0)):][:1]
				}
				for _, child := range children {
					if child != 0 && len(s.below) < leaves {
						s.below, deeper = append(s.below, branch{child, b.market}), true
						h.fetch(at.at(child.ref()))
					}
				}
			}
			if len(s.below) >= leaves {
				break
			}
		}
	}
	return s.layer
}

// bitsWithin returns those in which the keys of an account's orders can differ, in a market or in all. A price has no more.
func (s *site) bitsWithin(market uint16) uint {
	if market == frame.AllMarkets {
		return s.ownBits()
	}
	return idBits
}

func (h *Host) partOf(market uint16) uint64 { return partOf(market, h.founded) }

func (h *Host) site(market uint16) (s site) {
	s.locate(market, h.founded)
	return s
}
