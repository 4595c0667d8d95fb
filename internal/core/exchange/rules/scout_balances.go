//go:build !guest

package rules

import "github.com/tidewell/quayside/internal/core/frame"

func marketIndex(market uint16) uint64 { return marketsStart + uint64(market%frame.MaxMarkets) }

// scoutStakes starts the searches for what an order's coming or going writes of its account.
func (h *Host) scoutStakes(market uint16, account uint32) {
	h.fetchPresence(market, account)
	if market >= h.founded {
		h.search(toStakes, marketIndex(market), market).account = account
		return
	}
	m := as[marketCell](h.Peek(marketIndex(market)))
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
	if h.fetch(accountIndex(account)); one|other != 0 {
		h.scout.purses = append(h.scout.purses, purseSearch{uint32(min(account, MaxAccountNumber)), one, other})
	}
}

// purseSearch is at an account that has been asked for, and wants its balances of two founding assets.
type purseSearch struct {
	account    uint32
	one, other uint16
}

func (h *Host) stepPurses() {
	for _, p := range h.scout.purses {
		owner := as[accountCell](h.Peek(accountRegion | uint64(p.account)))
		for _, asset := range [...]uint16{p.one, p.other} {
			if owner.keepsInWallet(asset) {
				h.search(toWallet, owner.wallet.in(walletRegion), 0).key = uint64(asset)
				h.pace()
			}
		}
	}
	h.scout.purses = h.scout.purses[:0]
}

func (a *accountCell) keepsInWallet(asset uint16) bool {
	return a.wallet != 0 && asset != 0 && uint16(a.assets[0]) != asset && uint16(a.assets[1]) != asset
}

// holdingSearch is at a cell that has been asked for: first an account's annex, and then one of its index.
type holdingSearch struct {
	account       uint32
	at            ref // 0 at the annex
	asset, digits uint16
}

func (h *Host) searchHolding(account uint32, asset uint16) {
	h.fetch(annexIndex(account))
	h.scout.holdings = append(h.scout.holdings, holdingSearch{account, 0, asset, asset})
}

// stepHoldings takes each of those searches to its next cell.
func (h *Host) stepHoldings() {
	s, left := &h.scout, 0
	holdings := s.holdings
	for _, at := range holdings {
		if at.at == 0 {
			at.at = *holdingsOf(as[annexCell](h.Peek(annexIndex(at.account))), at.account)
		} else if holding := as[holdingCell](h.Peek(at.at.in(holdingRegion))); holding.name.low == uint64(at.asset) {
			*s.holdingFound(at.account, at.asset) = at.at
			continue
		} else {
			at.at, at.digits = holding.children[at.digits&3], at.digits>>2
		}
		if at.at != 0 {
			holdings[left] = at
			left++
			h.fetch(at.at.in(holdingRegion))
			h.pace()
		}
	}
	s.holdings = s.holdings[:left]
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
func (h *Host) scoutReference(s *Scratch, n, account uint32) {
	if low, found := s.NameStart(n); found {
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
		h.pace()
	}
	h.finishScouting()
}

func (h *Host) prefetchDraws(draws []draw) {
	for i := range draws {
		h.scoutBalances(uint64(draws[i].account), draws[i].assets[1], draws[i].assets[2])
		h.pace()
	}
	h.finishScouting()
}
