package deploy

import (
	"github.com/tidewell/quayside/internal/genesis"
)

// Keys, in a cluster's folder, to the ledger money that nobody else was given.
const (
	TreasuryFile = "treasury.key"
	FaucetFile   = "faucet.key" // on a devnet
)

// GiveRest gives the treasury all of each supply that g has not given out.
func GiveRest(g *genesis.Genesis, treasury genesis.Address) {
	rest := make([]uint64, len(g.Assets))
	for i, asset := range g.Assets {
		rest[i] = asset.Supply - min(asset.Supply, g.Opening.Totals[i])
	}
	for _, balance := range g.Balances {
		rest[balance.Asset] -= min(rest[balance.Asset], balance.Amount)
	}
	for asset, amount := range rest {
		if amount > 0 {
			g.Balances = append(g.Balances, genesis.Balance{Address: treasury, Asset: uint8(asset), Amount: amount})
		}
	}
}
