package load

import (
	"time"

	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/lab/workload"
	"github.com/tidewell/quayside/internal/sys/home"
)

// Genesis returns the start of a genesis with the assets, markets and fees that
// the traffic needs. The chain must also open with a [workload.Population].
func Genesis(blockTime time.Duration) *genesis.Genesis {
	g := home.NewGenesis()
	g.Devnet, g.BlockMillis = true, int(blockTime.Milliseconds())
	for _, a := range workload.Assets() {
		g.Assets = append(g.Assets, genesis.Asset{Symbol: a.Symbol, Decimals: a.Decimals, Supply: genesis.MaxSupply})
	}
	for _, m := range workload.Markets() {
		g.Markets = append(g.Markets, genesis.Market{Name: m.Name, Base: m.Base, Quote: m.Quote, Lot: m.Lot, Tick: m.Tick})
	}
	fees := workload.Setup().Fees
	g.Fees.OpenAccount, g.Fees.AddKey, g.Fees.Withdrawal = fees.OpenAccount, fees.AddKey, fees.Withdrawal
	return g
}
