//go:build !guest

package rules

import (
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/state"
)

func marketIndex(market uint16) uint64 { return marketsStart + uint64(market%frame.MaxMarkets) }

// scoutStakes starts the searches for what an order's coming or going writes of its account.
func (h *Host) scoutStakes(market uint16, account uint32) {
	h.fetchPresence(market, account)
	if market >= h.founded {
		h.search(toStakes, marketIndex(market), market).account = account
		return
	}
	m := as[marketCell](h.look(marketIndex(market)))
	h.scoutBalances(uint64(account), m.base(), m.quote())
}

func (h *Host) fetchPresence(market uint16, account uint32) {
	if h.bitOf(market) >= marketsPerWord {
		h.fetch(presenceIndex(account))
	}
}

// scoutBalance starts the search for an account's balance of an asset.
func (h *Host) scoutBalance(account uint64, asset uint16) { h.scoutBalances(account, asset, 0) }

func (h *Host) scoutBalances(account uint64, one, other uint16) {
	if one >= h.scout.assets {
		h.searchHolding(uint32(account), one)
		one = 0
	}
	if other >= h.scout.assets {
		h.searchHolding(uint32(account), other)
		other = 0
	}
	if owner := h.fetch(accountIndex(account)); one|other != 0 {
		h.scout.add(toPurse, owner, 0).key = uint64(one)<<16 | uint64(other)
	}
}

func (a *accountCell) keepsInWallet(asset uint16) bool {
	return a.wallet != 0 && asset != 0 && uint16(a.assets[0]) != asset && uint16(a.assets[1]) != asset
}

// holdingSearch is at a cell that has been asked for: first an account's annex, and then one of its index.
type holdingSearch struct {
	cell          *state.Cell
	account       uint32
	at            ref // 0 at the annex
	asset, digits uint16
}

func (h *Host) searchHolding(account uint32, asset uint16) {
	s := &h.scout
	s.holdings = append(s.holdings, holdingSearch{})
	at := &s.holdings[len(s.holdings)-1]
	at.cell, at.account, at.asset, at.digits = h.fetch(annexIndex(account)), account, asset, asset
}

// stepHoldings takes each of those searches to its next cell.
func (h *Host) stepHoldings() {
	s, left := &h.scout, 0
	holdings := s.holdings
	for i := range holdings {
		at := &holdings[i]
		next, digits := ref(0), at.digits
		if holding := as[holdingCell](at.cell); at.at == 0 {
			next = *holdingsOf(as[annexCell](at.cell), at.account)
		} else if holding.name.low == uint64(at.asset) {
			*s.holdingFound(at.account, at.asset) = at.at
		} else {
			next, digits = holding.children[digits&3], digits>>2
		}
		if next == 0 {
			continue
		}
		c := h.Find(next.in(holdingRegion))
		if c == nil {
			c = h.Peek(next.in(holdingRegion))
		}
		to := &holdings[left]
		to.cell, to.account, to.at, to.asset, to.digits = c, at.account, next, at.asset, digits
		left++
		if s.want(c) {
			s.flush()
		}
	}
	s.holdings = holdings[:left]
}

func (s *scout) holdingFound(account uint32, asset uint16) *ref {
	return &s.holdingsFound[guessAt(uint64(account)<<16|uint64(asset))]
}

// foundHolding returns the index of a holding that the scout has lately come to, or 0. A cell that names the account and the asset
// is that holding, since one that is freed is cleared. A witness needs the whole path.
func (h *Host) foundHolding(account uint32, asset uint16) uint64 {
	index := h.scout.holdingFound(account, asset).in(holdingRegion)
	if c := as[holdingCell](h.Find(index)); c != nil && c.account == account && c.name.low == uint64(asset) {
		return index
	}
	return 0
}

// scoutReference starts the search for the place of the nth operation's reference, if the decoder has named it.
func (h *Host) scoutReference(s *Scratch, n, account uint32, r *frame.Reference) {
	if low, _, found := s.Name(n, r); found {
		to := h.search(toAnnex, annexIndex(account), 0)
		to.account, to.key = account, low
	}
}

func (h *Host) followReference(at ref, digits uint64) {
	if at != 0 {
		h.search(toNode, at.in(referenceRegion), 0).key = digits
	}
}

// fewChanges are settled sooner without a scout.
const fewChanges = 3

// prefetchOwners fetches the balances that a market's changes will move.
func (h *Host) prefetchOwners(m *market) {
	if m.count > fewChanges {
		h.scoutOwners(m)
	}
}

func (h *Host) scoutOwners(m *market) {
	for i := range m.count {
		h.scoutBalances(uint64(m.changes[i].account), m.base(), m.quote())
	}
	h.finishScouting()
}

func (h *Host) prefetchDraws(draws []draw) {
	for i := range draws {
		h.scoutBalances(uint64(draws[i].account), draws[i].assets[1], draws[i].assets[2])
	}
	h.finishScouting()
}
