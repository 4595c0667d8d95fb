//go:build !guest

package rules

import "github.com/tidewell/quayside/internal/core/state"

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
	extents := []state.Extent{
		extent(0, 0, marketsStart+MaxMarkets),
		extent(keyRegion, 0, uint64(c.keys)),
		extent(accountRegion, 0, uint64(c.accounts)),
		extent(walletRegion, 1, uint64(c.wallets)+1),
		extent(referenceRegion, 1, uint64(c.references)+1),
		extent(annexRegion, 0, uint64(c.accounts)/annexesPerCell+1),
		extent(openerRegion, 1, uint64(c.keys)+1),
		extent(outboxRegion, c.cleared, c.withdrawals),
	}
	if read[params](v, paramsIndex).edition >= Edition {
		extents = append(extents, extent(sweepRegion, 0, uint64(c.accounts)/sweepsPerCell+1),
			extent(aliasRegion, 1, min(read[aliasRing](v, aliasRingIndex).aliases, read[terms](v, termsIndex).aliasRoom())+1))
	}
	markets := read[params](v, paramsIndex).markets
	if markets > marketsPerWord {
		extents = append(extents, extent(presenceRegion, 0, uint64(c.accounts)/2+1))
	}
	for number := range uint16(markets) {
		if pooled := read[marketCell](v, marketsStart+uint64(number)).pooled; pooled != 0 {
			extents = append(extents, extent(marketBase(number), 0, uint64(pricesAt+pooled)+1))
		}
	}
	return extents
}
