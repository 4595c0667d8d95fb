//go:build !guest

package rules

import (
	"math/bits"

	"github.com/tidewell/quayside/internal/core/frame"
)

// scout fetches cells ahead of their use. Execution would wait for each cache miss in turn, which takes 20 times as long as
// one of many that overlap. So many searches take one step in each round, and a step only reads the cell that the last asked for.
// Searches of one kind are in one list, so that the processor can foresee their branches.
//
// It only reads, so a wrong guess costs nothing but time.
type scout struct {
	wanted [1024]uint64 // more than is asked for between two calls of pace, or else some are lost
	count  uint

	walks     []walk
	purses    []purseSearch
	holdings  []holdingSearch
	next, now [goals][]search
	pending   uint32 // a bit for each list of next that has any

	height uint64 // of the frame
	prices Prices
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
	toSweep    // a maker's: if any of its orders may have ended, all that says whether the key's have
	toWallet   // the table of an account's other balances: that of the asset in the key
	toOwner    // an account: the orders that a cancel-all removes
	toPresence // its other bits of presence: the same
	toAnnex    // an account's: the root of its index of references
	toNode     // one of that index: the next, by the lowest bits of the key
	goals
)

// search is at a cell that has been asked for. Its goal says which fields it needs.
type search struct {
	at      uint64
	key     uint64 // in a trie, or lots
	account uint32
	link    link // that led here, or a limit's rank
	market  uint16
	count   uint16 // orders
	side    uint8
	sure    bool  // it is for a fill under way, and no guess
	bits    uint8 // in which the keys of the orders that it wants can differ
}

// walk follows a key down a trie. It is at a fork that has been asked for, or at a cell of roots. Go keeps four fields in registers.
type walk struct {
	slot      uint64 // a cell's index, and then 4 bits for its entry
	key, part uint64
	errand
}

type errand struct {
	market uint16
	goal   goal
	atRoot bool
}

// fetch asks for a cell, which should not be read before the next round.
func (h *Host) fetch(index uint64) {
	s := &h.scout
	s.wanted[s.count%uint(len(s.wanted))] = index
	s.count++
}

// pace passes on what has been asked for, once that is a group.
func (h *Host) pace() {
	if h.scout.count >= fetchGroup {
		h.flush()
	}
}

//go:noinline
func (h *Host) flush() {
	s := &h.scout
	h.Prefetch(s.wanted[:min(s.count, uint(len(s.wanted)))])
	s.count = 0
}

// search returns one for the caller to fill in, before it starts another.
func (h *Host) search(g goal, index uint64, market uint16) *search {
	h.fetch(index)
	s := &h.scout
	s.pending |= 1 << (g % 32)
	list := &s.next[g]
	*list = append(*list, search{})
	added := &(*list)[len(*list)-1]
	added.at, added.market = index, market
	return added
}

func (h *Host) walk(g goal, at *site, root slot, key uint64) {
	index := at.at(root.cell)
	h.fetch(index)
	h.scout.walks = append(h.scout.walks, walk{index<<4 | uint64(root.entry), key, at.first, errand{at.number, g, true}})
}

// finishScouting takes every search to its end.
func (h *Host) finishScouting() {
	s := &h.scout
	for h.flush(); int(s.pending)+len(s.walks)+len(s.purses)+len(s.holdings) > 0; h.flush() {
		due := s.pending
		for left := due; left != 0; left &= left - 1 {
			g := bits.TrailingZeros32(left)
			s.now[g], s.next[g] = s.next[g], s.now[g][:0]
		}
		s.pending = 0
		h.stepWalks()
		h.stepPurses()
		h.stepHoldings()
		for ; due != 0; due &= due - 1 {
			h.advance(goal(bits.TrailingZeros32(due)))
		}
	}
}

// stepWalks is most of the scout's work, so it makes few calls.
func (h *Host) stepWalks() {
	walks, left := h.scout.walks, 0
	for i := range walks {
		w := &walks[i]
		f := as[fork](h.Peek(w.slot >> 4))
		switch l := f[w.slot&15]; {
		case l.isFork():
			next, to := l.ref().in(w.part), &walks[left]
			h.fetch(next)
			to.slot, to.key, to.part, to.errand = next<<4|uint64(l.digit(w.key)), w.key, w.part, errand{w.market, w.goal, false}
			left++
		case l == 0:
			if !w.atRoot && (w.goal == toName || w.goal == toQueue) { // an insertion needs some key from below
				h.followFirst(f, w.market)
			}
		case w.goal > toName:
			h.search(w.goal, ref(l).in(w.part), w.market)
		default:
			h.fetch(ref(l).in(w.part))
		}
		h.pace()
	}
	h.scout.walks = h.scout.walks[:left]
}

func (h *Host) followFirst(f *fork, market uint16) {
	if l := f.first(); l.isFork() {
		h.search(toFirst, l.ref().in(h.partOf(market)), market)
	} else {
		h.fetch(l.ref().in(h.partOf(market)))
	}
}

// advance takes the searches of one goal a step on.
func (h *Host) advance(g goal) {
	list := h.scout.now[g]
	for i := range list {
		s := &list[i]
		switch c := h.Peek(s.at); g {
		case toQueue:
			h.fetch(as[queueCell](c).newest.in(h.partOf(s.market)))
		case toCancel:
			h.scoutRemoval(s.market, as[restingCell](c))
		case toOwned:
			h.advanceAtOwned(s, as[restingCell](c))
		case toFirst:
			h.followFirst(as[fork](c), s.market)
		case toSpread:
			h.spread(s, as[fork](c))
		case toEmptied:
			h.scoutEmptied(s.market, s.side, as[queueCell](c))
		case toStakes:
			h.scoutBalances(uint64(s.account), as[marketCell](c).base(), as[marketCell](c).quote())
		case toFronts:
			h.advanceAtMarket(s, as[marketCell](c))
		case toFront:
			h.advanceAtFront(s, as[queueCell](c))
		case toMaker:
			h.advanceAtMaker(s, as[restingCell](c))
		case toSweep:
			h.advanceAtSweep(s, as[sweepCell](c))
		case toWallet:
			h.fetch(as[table](c)[s.key/4%16].in(walletRegion))
		case toOwner:
			h.advanceAtOwner(s, as[accountCell](c))
		case toPresence:
			h.scoutPresent(s, as[presenceCell](c))
		case toAnnex:
			h.followReference(as[annexCell](c)[s.account%annexesPerCell].references, s.key)
		case toNode:
			h.followReference(as[indexCell](c).children[s.key&3], s.key>>2)
		}
		h.pace()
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
				children := as[fork](h.Peek(at.at(b.link.ref())))[:]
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
			if h.pace(); len(s.below) >= leaves {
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
