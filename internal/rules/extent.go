//go:build !guest

package rules

import "github.com/tidewell/quayside/internal/state"

// CountersCell is the one cell that says how far a state has grown.
const CountersCell = state.Index(countersIndex)

// Extents returns where a state can have cells that are not empty, given its [CountersCell].
func Extents(cell state.Cell) []state.Extent {
	var c counters
	*raw(&c) = cell
	extent := func(region, first, end uint64) state.Extent {
		return state.Extent{First: state.Index(region + first), End: state.Index(region + end)}
	}
	return []state.Extent{
		extent(0, 0, marketsStart+MaxMarkets),
		extent(keyRegion, 0, uint64(c.keys)),
		extent(accountRegion, 0, uint64(c.accounts)),
		extent(walletRegion, 1, uint64(c.wallets)+1),
		extent(orderRegion, 1, uint64(c.orders.last)+1),
		extent(bookRegion, 1, uint64(c.book.last)+1),
		extent(outboxRegion, c.cleared, c.withdrawals),
	}
}
