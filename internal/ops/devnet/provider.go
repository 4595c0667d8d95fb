package devnet

import (
	"errors"
	"os"
	"path/filepath"

	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/node/saleboard"
	"github.com/tidewell/quayside/internal/ops/deploy"
	"github.com/tidewell/quayside/internal/sys/keyfile"
	"github.com/tidewell/quayside/internal/sys/net/serve"
	"github.com/tidewell/quayside/internal/user/amount"
)

const (
	// Provider is the role of the process that buys withdrawals. It is no part of a cluster's description.
	Provider deploy.Role = "provider"
	// ProviderFile is its key, in a devnet's folder.
	ProviderFile = "provider.key"

	providerShare = 100 // it gets this fraction of the faucet's money
)

// fundProvider moves a part of the faucet's balances to a new key.
func fundProvider(dir string, g *genesis.Genesis, faucet genesis.Address) error {
	key, err := keyfile.Generate(filepath.Join(dir, ProviderFile))
	if err != nil {
		return err
	}
	var funds []genesis.Balance
	for i, b := range g.Balances {
		if share := b.Amount / providerShare; b.Address == faucet && share > 0 && len(funds) < saleboard.MaxAssets {
			g.Balances[i].Amount -= share
			funds = append(funds, genesis.Balance{Address: keyfile.Public(key), Asset: b.Asset, Amount: share})
		}
	}
	g.Balances = append(g.Balances, funds...)
	return nil
}

// addProvider lets the provider advance all that genesis gave it. A devnet that was founded without one gets none.
func (c *Cluster) addProvider() error {
	file := filepath.Join(c.Dir, ProviderFile)
	key, err := keyfile.Read(file)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	address, err := serve.FreeAddress()
	if err != nil {
		return err
	}
	node := c.newNode(string(Provider), Provider, address)
	node.args = []string{"provide", "--network", c.Dir, "--key", file, "--verifier", c.Verifiers[0], "--listen", address}
	assets := amount.Of(c.Genesis.Assets)
	for _, b := range c.Genesis.Balances {
		if b.Address == keyfile.Public(key) {
			node.args = append(node.args, "--limit", assets.Format(b.Asset, b.Amount))
		}
	}
	c.Nodes = append(c.Nodes, node)
	return os.MkdirAll(node.Home, 0o755) // for its log
}
