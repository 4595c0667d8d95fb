package devnet

import (
	"time"

	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/sys/home"
)

// Sample returns the start of a genesis with dollars, and freight credits for
// three lanes that each trade against them in whole credits and cents.
func Sample(blockTime time.Duration) *genesis.Genesis {
	const supply = 1_000_000_000_000_000
	g := home.NewGenesis()
	g.BlockMillis = int(blockTime.Milliseconds())
	g.Assets = []genesis.Asset{{Symbol: "USD", Decimals: 2, Supply: supply}}
	for _, lane := range []string{"LAX", "RTM", "SHA"} {
		g.Markets = append(g.Markets, genesis.Market{Name: lane + "-USD", Base: uint16(len(g.Assets)), Lot: 1, Tick: 1})
		g.Assets = append(g.Assets, genesis.Asset{Symbol: lane, Supply: supply})
	}
	return g
}
