package deploy

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/sys/keyfile"
)

// Keys, in a cluster's folder, to the ledger money that nobody else was given.
const (
	TreasuryFile = "treasury.key"
	FaucetFile   = "faucet.key" // on a devnet
)

// AdminFile is the key that lists assets and markets. The treasury gives it adminFunds for fees, which list 10,000.
const (
	AdminFile  = "admin.key"
	adminFunds = 100_000
)

// Grant is ledger money that is counted in bonds, since the bond is not known until the chain's money is.
type Grant struct {
	Address genesis.Address
	Bonds   int
}

// Treasury is the owner of what is left of each supply.
type Treasury struct {
	Address genesis.Address
	// InUse, if set, is how much of the bond asset everyone may have together.
	// The rest of the treasury's goes into its reserve, where the bond need not cover it.
	InUse uint64
}

// fund works out the bond, and gives the verifiers, the grantees and the treasury their money.
func (plan Plan) fund() error {
	g, grants := plan.Genesis, slices.Clone(plan.Grants)
	for _, node := range plan.Nodes {
		if node.Bonds > 0 {
			grants = append(grants, Grant{keyfile.Public(node.key), node.Bonds})
		}
	}
	bonds := 0
	for _, grant := range grants {
		bonds += grant.Bonds
	}
	if err := plan.tieBond(bonds); err != nil {
		return err
	}
	supply := g.Assets[genesis.BondAsset].Supply
	if left := supply - min(supply, g.InUse()); uint64(bonds) > left/max(g.Game.MinBond, 1) {
		return fmt.Errorf("the verifiers need %d bonds of %d units, and the balances leave %d of the supply of %s",
			bonds, g.Game.MinBond, left, g.Assets[genesis.BondAsset].Symbol)
	}
	for _, grant := range grants {
		give(g, grant.Address, genesis.BondAsset, uint64(grant.Bonds)*g.Game.MinBond)
	}
	if plan.Treasury == nil {
		return nil
	}
	return plan.Treasury.takeRest(g)
}

func (plan Plan) tieBond(bonds int) error {
	g := plan.Genesis
	if g.Game.Ranked() || plan.FixedBond {
		return nil
	}
	if bonds >= g.Game.Tables.Stakes {
		return fmt.Errorf("%d bonds are to be given out, and all the money in use must come to less than %d", bonds, g.Game.Tables.Stakes)
	}
	least := g.Game.BondFor(g.InUse(), bonds)
	if t := plan.Treasury; t != nil {
		least = g.Game.BondFor(t.inUse(g), 0)
	}
	g.Game.MinBond = max(g.Game.MinBond, least)
	return nil
}

func (t Treasury) inUse(g *genesis.Genesis) uint64 {
	supply := g.Assets[genesis.BondAsset].Supply
	return min(supply, cmp.Or(t.InUse, supply))
}

func (t Treasury) takeRest(g *genesis.Genesis) error {
	rest := make([]uint64, len(g.Assets))
	for i, asset := range g.Assets {
		rest[i] = asset.Supply - min(asset.Supply, g.Opening.Totals[i])
	}
	for _, balance := range g.Balances {
		rest[balance.Asset] -= min(rest[balance.Asset], balance.Amount)
	}
	if idle := g.Assets[genesis.BondAsset].Supply - t.inUse(g); idle > rest[genesis.BondAsset] {
		return fmt.Errorf("the balances and the verifiers' bonds come to %d units, and only %d may be in use", g.InUse(), t.InUse)
	} else if idle > 0 {
		rest[genesis.BondAsset] -= idle
		g.Reserves = append(g.Reserves, genesis.Reserve{Address: t.Address, Amount: idle})
	}
	if g.Admin != (genesis.Address{}) {
		funds := min(rest[genesis.BondAsset], adminFunds)
		rest[genesis.BondAsset] -= funds
		give(g, g.Admin, genesis.BondAsset, funds)
	}
	for asset, amount := range rest {
		give(g, t.Address, uint16(asset), amount)
	}
	return nil
}

func give(g *genesis.Genesis, to genesis.Address, asset uint16, amount uint64) {
	at := slices.IndexFunc(g.Balances, func(b genesis.Balance) bool { return b.Address == to && b.Asset == asset })
	if at >= 0 {
		g.Balances[at].Amount += amount
	} else if amount > 0 {
		g.Balances = append(g.Balances, genesis.Balance{Address: to, Asset: asset, Amount: amount})
	}
}
