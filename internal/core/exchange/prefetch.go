//go:build !guest

package exchange

import (
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/state"
)

// warmer pulls a frame's cells into the cache before it runs. Execution would
// wait for each miss in turn. Here all the frame's operations take one step at
// a time, and the loop that touches their cells is short enough for the
// processor to overlap the misses. It only reads, so a wrong guess costs nothing but time.
type warmer struct {
	store       *state.Store
	cells       []*state.Cell // to be touched next
	marks       []*uint64     // and what else the store needs to write them
	walks, next []walk
	sum         uint64 // keeps the loads from being optimised away
}

// walk is a search in progress. Its stage says what kind of cell it is at.
type walk struct {
	at         *state.Cell
	name, path uint64 // an order's name and its digits still to follow; or in a trie, a rank and a depth
	stage      stage
}

type stage uint8

const (
	atOwner     stage = iota // an account, on the way to a named order
	atOrder                  // an order on the path to that name
	belowOrder               // an order on the path to the leaf that will replace it
	atPayee                  // an account, on the way to its balance of an asset
	atWallet                 // the table of that account's other balances
	atPriceNode              // a table on the path to a price
)

func (w *warmer) want(index uint64) *state.Cell {
	c, marks := w.store.Locate(state.Index(index))
	w.cells, w.marks = append(w.cells, c), append(w.marks, marks)
	return c
}

func (w *warmer) touch() {
	var sum uint64
	for i, c := range w.cells {
		sum += uint64(c[0]) + *w.marks[i]
	}
	w.sum, w.cells, w.marks = sum, w.cells[:0], w.marks[:0]
}

func (h *Host) prefetch(s *Scratch) {
	if as[params](h.peek(paramsIndex)).version == sharedBooks {
		h.warmSharedBooks(s)
		return
	}
	h.scoutKeys(s)
	s.scout, s.scouted = h, 0
}

func (h *Host) warmSharedBooks(s *Scratch) {
	entries, work := s.entries, s.work
	w := &h.warm
	w.store = h.State
	var signers [frame.MaxSignatures]*state.Cell
	for i := range entries {
		signers[i] = w.want(keyRegion | entries[i].Key%MaxKeys)
	}
	w.touch()

	var op frame.Op
	for i := range entries {
		owner := w.want(accountRegion | uint64(as[keyCell](signers[i]).account))
		// Operations past the declared work must cost no more here than they do later.
		for ops := s.operations(i, nil); ops.Next(&op) && edition0Work(&op) <= work; work -= edition0Work(&op) {
			w.start(owner, &op)
		}
	}
	for w.touch(); len(w.next) > 0; w.touch() {
		w.walks, w.next = w.next, w.walks[:0]
		for i := range w.walks {
			w.step(&w.walks[i])
		}
	}
}

func (w *warmer) start(owner *state.Cell, op *frame.Op) {
	switch op.Kind {
	case frame.Transfer:
		if payee := w.want(accountIndex(op.Account)); op.Asset != 0 {
			w.next = append(w.next, walk{at: payee, name: uint64(op.Asset), stage: atPayee})
		}
	case frame.PlaceOrder:
		w.toPrice(op.Market, op.Side, uint32(op.Price))
		fallthrough
	case frame.Cancel:
		w.next = append(w.next, walk{at: owner, name: orderName(op.Market, op.OrderID), stage: atOwner})
	}
}

func (w *warmer) follow(r ref, region uint64, next stage, name, path uint64) {
	if r != 0 {
		w.next = append(w.next, walk{at: w.want(r.in(region)), name: name, path: path, stage: next})
	}
}

// toPrice walks a trie, unless the price is near the best one. Ordinary orders
// are, and the few tables on their paths stay in the cache.
func (w *warmer) toPrice(market uint8, side frame.Side, price uint32) {
	const nearBits = 12
	v := NewView(w.store)
	m := read[marketCell](v, marketsStart+uint64(market))
	if best := read[levelCell](v, m.best[side&1].in(bookRegion)); (best.price^price)>>nearBits != 0 {
		w.follow(m.trie[side&1], bookRegion, atPriceNode, uint64(rank(side, price)), 0)
	}
}

func (w *warmer) step(from *walk) {
	order := as[orderCell](from.at)
	switch {
	case from.stage == atOwner:
		w.follow(as[accountCell](from.at).orders, orderRegion, atOrder, from.name, from.name)
	case from.stage == atPayee:
		w.follow(as[accountCell](from.at).wallet, walletRegion, atWallet, from.name, 0)
	case from.stage == atWallet:
		w.want(as[table](from.at)[from.name/4%16].in(walletRegion))
	case from.stage == atPriceNode:
		if from.path < trieDepth {
			w.follow(as[table](from.at)[digit(uint32(from.name), int(from.path))], bookRegion, atPriceNode, from.name, from.path+1)
		}
	case from.stage == atOrder && orderName(order.market, order.id) != from.name:
		w.follow(order.children[from.path&3], orderRegion, atOrder, from.name, from.path>>2)
	default:
		if from.stage == atOrder {
			w.want(order.older.in(orderRegion))
			w.want(order.newer.in(orderRegion))
			w.want(order.level.in(bookRegion))
			if order.older|order.newer == 0 {
				w.toPrice(order.market, frame.Side(order.side), order.price)
			}
		}
		branch, _ := firstBranch(&order.children)
		w.follow(order.children[branch], orderRegion, belowOrder, 0, 0)
	}
}
