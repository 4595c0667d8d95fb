//go:build !guest

package rules

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"github.com/tidewell/quayside/internal/core/exchange/opening"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/merkle"
	"github.com/tidewell/quayside/internal/core/state"
)

// Counts returns how many assets and markets there are, with the listed ones.
func (v View) Counts() (assets, markets int) {
	p, l := read[params](v, paramsIndex), read[listed](v, listedIndex)
	return int(p.assets) + int(l.assets), int(p.markets) + int(l.markets)
}

// MarketStatus returns that of a market which exists.
func (v View) MarketStatus(market uint16) frame.MarketStatus {
	return read[marketCell](v, marketsStart+uint64(market)).status
}

// visitHoldings yields each of an account's holdings after its parent. It reports whether get had every cell, and yield took them all.
func visitHoldings(account uint32, get func(state.Index) *state.Cell, yield func(state.Index, *holdingCell) bool) (whole bool) {
	var below func(at ref) bool
	below = func(at ref) bool {
		if at == 0 {
			return true
		}
		var holding holdingCell
		index := state.Index(at.in(holdingRegion))
		if !copyCell(&holding, get(index)) || !yield(index, &holding) {
			return false
		}
		whole := true
		for _, child := range holding.children {
			whole = below(child) && whole
		}
		return whole
	}
	var extra annexCell
	return copyCell(&extra, get(state.Index(annexIndex(account)))) && below(*holdingsOf(&extra, account))
}

// copyCell serves proofs too, whose cells need not be aligned, or there.
func copyCell[T any](to *T, from *state.Cell) bool {
	if from != nil {
		*raw(to) = *from
	}
	return from != nil
}

func (h *holdingCell) view() Balance {
	return Balance{Asset: uint16(h.name.low), Available: h.available, Held: h.held}
}

// ProvedHoldings bounds a proof, since anybody can give an account thousands of assets.
const ProvedHoldings = 1024

// ProveListed proves an account's balance of one listed asset, and up to [ProvedHoldings] others, each with its asset's name.
// It is empty if the chain has no listed asset.
func (v View) ProveListed(number uint64, asset uint16) (proof []ProvedCell) {
	if read[listed](v, listedIndex).assets == 0 || !v.HasAccount(number) {
		return nil
	}
	account, proved := uint32(number), map[state.Index]bool{}
	prove := func(i state.Index) {
		if !proved[i] {
			proved[i], proof = true, append(proof, ProvedCell{Index: i, Cell: *v.store.Get(i), Siblings: v.store.Prove(i)})
		}
	}
	take := func(i state.Index, holding *holdingCell) bool {
		prove(i)
		prove(state.Index(assetsStart + holding.name.low))
		return true
	}
	prove(state.Index(annexIndex(account)))
	visitHoldings(account, v.store.Get, func(i state.Index, holding *holdingCell) bool {
		return len(proof) <= 2*ProvedHoldings && take(i, holding)
	})
	for at := *holdingsOf(read[annexCell](v, annexIndex(account)), account); at != 0; asset >>= 2 {
		holding := read[holdingCell](v, at.in(holdingRegion))
		take(state.Index(at.in(holdingRegion)), holding)
		at = holding.children[asset&3]
	}
	return proof
}

// ListedBalance is a balance that has been proved with its asset's name.
type ListedBalance struct {
	Balance
	Symbol   string
	Decimals uint8
}

// VerifyListed checks a proof from [View.ProveListed], for an account that exists. It returns the balances that are not zero, and whether it shows them all.
func VerifyListed(root merkle.Hash, number uint64, proof []ProvedCell) (balances []ListedBalance, whole bool, _ error) {
	unused := map[state.Index]*state.Cell{}
	for i := range proof {
		c := &proof[i]
		if unused[c.Index] != nil || !state.VerifyCell(root, c.Index, &c.Cell, c.Siblings) {
			return nil, false, fmt.Errorf("%w: cell %#x is there twice, or is not under root %s", ErrBadProof, uint64(c.Index), root)
		}
		unused[c.Index] = &c.Cell
	}
	use := func(i state.Index) *state.Cell {
		defer delete(unused, i)
		return unused[i]
	}
	whole = visitHoldings(uint32(number), use, func(_ state.Index, holding *holdingCell) bool {
		var asset assetCell
		named := copyCell(&asset, use(state.Index(assetsStart+holding.name.low)))
		if named && holding.balance != (balance{}) {
			balances = append(balances, ListedBalance{holding.view(), string(bytes.TrimRight(asset.symbol[:], "\x00")), asset.decimals})
		}
		return named
	})
	if len(unused) != 0 {
		return nil, false, fmt.Errorf("%w: it has %d cells too many", ErrBadProof, len(unused))
	}
	slices.SortFunc(balances, func(a, b ListedBalance) int { return cmp.Compare(a.Asset, b.Asset) })
	return balances, whole, nil
}

// ListedCells returns the most cells that listed assets and markets can take, with that room.
func ListedCells(room opening.Room) uint64 {
	const orderCells = 4 + 1 // and the holding that its fill may make, past the room for those
	p := params{room: room}
	return frame.MaxAssets + 2*frame.MaxMarkets + (Groups+1)*uint64(pricesAt) + orderCells*Groups*uint64(p.commonRoom()) + uint64(p.holdingRoom())
}
