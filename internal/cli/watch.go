package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"sync"

	"github.com/tidewell/quayside/internal/devkeys"
	"github.com/tidewell/quayside/internal/durable"
	"github.com/tidewell/quayside/internal/genesis"
	"github.com/tidewell/quayside/internal/keyfile"
	"github.com/tidewell/quayside/internal/network"
	"github.com/tidewell/quayside/internal/nodehome"
	"github.com/tidewell/quayside/internal/serve"
	"github.com/tidewell/quayside/internal/verifier"
)

// watchMark is in each folder that watch made, so that it never rewrites another node's.
const watchMark = "made-by-watch"

type watchCmd struct {
	Genesis string   `type:"path" xor:"chain" help:"The chain's genesis.json. A ca.pem beside it is trusted for TLS."`
	Ledger  []string `placeholder:"ADDRESS" help:"Ledger nodes. Give all that you can reach: one honest node is enough."`
	Network string   `type:"path" xor:"chain" help:"A network.toml or its folder, in place of those two."`

	Key      string   `type:"path" help:"A key with funds on the ledger. It makes the watcher a challenger, which stakes them."`
	Stake    uint64   `help:"The most to stake, in the bond asset's smallest unit. By default, all of the key's funds."`
	Dir      string   `type:"path" help:"Where to keep the state. By default, a folder here that is named for the chain."`
	Listen   string   `default:"127.0.0.1:7400" help:"Where to serve the explorer, the API and the metrics."`
	Snapshot []string `placeholder:"ADDRESS" help:"Verifiers to take a final state from, in place of a replay from genesis. They need not be trusted."`
}

func (watchCmd) Help() string {
	return "It prints its verdict on each root, and runs until Ctrl-C. See docs/watching.md.\n\n" +
		"Example:\n\n  quayside watch --genesis genesis.json --ledger https://l0.example:7100,https://l1.example:7100"
}

func (c *watchCmd) Run(ctx context.Context, out *Output) error {
	g, err := c.chain()
	if err != nil {
		return err
	}
	kind := "Watching"
	if c.Key != "" {
		key, err := keyfile.Read(c.Key)
		if err != nil {
			return err
		}
		if err := devkeys.Check(g, keyfile.Public(key)); err != nil {
			return err
		}
		kind = fmt.Sprintf("Staking the funds of %x on", keyfile.Public(key))
	}
	// The verdicts are read through this port, so it must not be another node's.
	probe, err := net.Listen("tcp", c.Listen)
	if err != nil {
		return fmt.Errorf("%w; choose another --listen", err)
	}
	c.Listen = probe.Addr().String()
	c.Dir = cmp.Or(c.Dir, fmt.Sprintf("quayside-%.8s", g.ID().String()))
	if err := errors.Join(probe.Close(), c.writeHome(g)); err != nil {
		return err
	}
	out.Progress("%s chain %s. Its state is in %s, and its explorer at %s.", kind, g.ID(), c.Dir, serve.URL(c.Listen))

	var teller sync.WaitGroup
	defer teller.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	teller.Go(func() { tellVerdicts(ctx, out, c.Listen, g.BlockTime()) })
	return verifierCmd{nodeFlags{Home: c.Dir}}.Run(ctx, out)
}

func (c *watchCmd) chain() (*genesis.Genesis, error) {
	if c.Network != "" {
		n, err := network.Load(c.Network)
		if err != nil {
			return nil, err
		}
		if len(c.Ledger) == 0 {
			c.Ledger = n.Ledger
		}
		return n.Genesis, nil
	}
	if c.Genesis == "" || len(c.Ledger) == 0 {
		return nil, exitError{errors.New("give --genesis and --ledger, or --network"), exitUsage}
	}
	if err := network.TrustCA(filepath.Dir(c.Genesis)); err != nil {
		return nil, err
	}
	return genesis.Load(c.Genesis)
}

// writeHome makes the folder a verifier's home. The key stays where it is, and is linked.
func (c *watchCmd) writeHome(g *genesis.Genesis) (err error) {
	if c.Dir, err = filepath.Abs(c.Dir); err != nil {
		return err
	}
	mark, link := filepath.Join(c.Dir, watchMark), filepath.Join(c.Dir, nodehome.KeyFile)
	entries, _ := os.ReadDir(c.Dir)
	if chain, _ := os.ReadFile(mark); len(entries) > 0 && string(chain) != g.ID().String() {
		return fmt.Errorf("%s is not empty, and is not where this chain was watched before; choose another --dir", c.Dir)
	}
	if err := errors.Join(durable.MkdirAll(c.Dir), durable.ReplaceBytes(mark, 0o644, []byte(g.ID().String()))); err != nil {
		return err
	}
	if info, err := os.Lstat(link); err == nil && info.Mode().IsRegular() {
		return fmt.Errorf("%s is a key file, and watch keeps that name for itself; move it, and name it with --key", link)
	} else if err := os.RemoveAll(link); err != nil {
		return err
	}
	if c.Key != "" {
		err = os.Symlink(c.Key, link)
	}
	config := verifier.Config{Config: serve.Config{Listen: c.Listen}, Ledger: c.Ledger, Stake: c.Stake, Snapshot: c.Snapshot}
	return errors.Join(err, network.SaveGenesis(c.Dir, g), network.WriteTOML(filepath.Join(c.Dir, nodehome.ConfigFile), config))
}
