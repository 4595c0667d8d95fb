//go:build !guest

package rules

import (
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/state"
)

// CountersCell is the first of those that say how far a state has grown. All lie in the first 2^HeadBits.
const (
	CountersCell = state.Index(countersIndex)
	HeadBits     = 9
)

// Extents returns where a state can have cells that are not empty. It reads only the first 2^[HeadBits] cells.
func (v View) Extents() []state.Extent {
	c := v.counters()
	extent := func(region, first, end uint64) state.Extent {
		return state.Extent{First: state.Index(region + first), End: state.Index(region + end)}
	}
	// Every account has a key, and each skip begins another run of them.
	runs := uint64(read[terms](v, termsIndex).skips) + 1
	byAccount := func(region, perCell uint64) state.Extent {
		return extent(region, 0, uint64(c.accounts)/perCell+1).Sparse(uint64(c.keys)/perCell+2*runs, runs)
	}
	extents := []state.Extent{
		extent(0, 0, marketsStart+MaxMarkets),
		extent(keyRegion, 0, uint64(c.keys)),
		byAccount(accountRegion, 1),
		extent(walletRegion, 1, uint64(c.wallets)+1),
		extent(referenceRegion, 1, uint64(c.references)+1),
		byAccount(annexRegion, annexesPerCell),
		extent(openerRegion, 1, uint64(c.keys)+1),
		extent(outboxRegion, c.cleared, c.withdrawals),
	}
	if read[params](v, paramsIndex).edition >= endingsEdition {
		extents = append(extents, byAccount(sweepRegion, sweepsPerCell),
			extent(aliasRegion, 1, min(read[aliasRing](v, aliasRingIndex).aliases, read[terms](v, termsIndex).aliasRoom())+1))
	}
	if v.Edition() >= frame.EndStateEdition {
		extents = append(extents, byAccount(keyringRegion, notesPerCell), extent(keyNoteRegion, 0, uint64(c.keys)/notesPerCell+1),
			extent(recentRegion, 0, 2*read[terms](v, termsIndex).recentRows()))
	}
	if v.Edition() >= frame.ControlsEdition {
		extents = append(extents, extent(controlRegion, 0, uint64(c.keys)), byAccount(cancelRegion, CancelsPerCell),
			extent(headsRegion, 0, min(uint64(c.accounts)/headsPerCell+1, EarmarkHeadCells)))
	}
	markets := read[params](v, paramsIndex).markets
	hasListed := read[listed](v, listedIndex).markets != 0
	if markets > marketsPerWord || hasListed {
		extents = append(extents, byAccount(presenceRegion, 2))
	}
	if hasListed {
		extents = append(extents, extent(0, marketsStart, marketsStart+frame.MaxMarkets))
	}
	addPart := func(first, pool uint64) {
		if pooled := read[marketCell](v, pool).pooled; pooled != 0 {
			extents = append(extents, extent(first, 0, uint64(pricesAt+pooled)+1), alarmsOf(first, pooled))
		}
	}
	for number := range uint16(markets) {
		addPart(partOf(number, uint16(markets)), marketsStart+uint64(number))
	}
	for part := range uint64(linksPart + 1) {
		addPart(commonAt(part), poolsStart+part)
	}
	if l := read[listed](v, listedIndex); l.assets != 0 {
		extents = append(extents, extent(0, assetsStart, assetsStart+frame.MaxAssets), extent(holdingRegion, 1, uint64(l.pooled)+1))
	}
	return extents
}
