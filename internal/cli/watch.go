package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/ledgerclient"
	"github.com/tidewell/quayside/internal/node/verifier"
	"github.com/tidewell/quayside/internal/sys/disk"
	"github.com/tidewell/quayside/internal/sys/gctune"
	"github.com/tidewell/quayside/internal/sys/home"
	"github.com/tidewell/quayside/internal/sys/keyfile"
	"github.com/tidewell/quayside/internal/sys/net/serve"
	"github.com/tidewell/quayside/internal/user/amount"
	"github.com/tidewell/quayside/internal/user/devkeys"
	"github.com/tidewell/quayside/internal/user/network"
)

// watchMark is in each folder that watch made, so that it never rewrites another node's.
const watchMark = "made-by-watch"

type watchCmd struct {
	Genesis string   `type:"path" xor:"chain" help:"The chain's genesis.json. A ca.pem beside it is trusted for TLS."`
	Ledger  []string `placeholder:"ADDRESS" help:"Ledger nodes. Give all that you can reach: one honest node is enough."`
	Network string   `type:"path" xor:"chain" help:"A network.toml or its folder, in place of those two."`

	// With a key it can remove a false root, and not only report it; that was not measured. It is off because it
	// locks a bond, which an outage in a duel can forfeit. Give one to defend the chain. See journal/challenger.md.
	Key string `type:"path" help:"A key with funds on the ledger. It makes the watcher a challenger, which locks a bond."`
	// Off by default: see verifier.Config.Stake.
	Stake string `placeholder:"AMOUNT" help:"The most to lock as one stake, such as '50,000 USD'. By default, one bond."`
	// It spares a second process for the explorer and the API. It is off because history then takes the challenger's cores and
	// disk, and it has failed the drill so. Turn it on with a machine for both jobs. See journal/split-verifier.md.
	Reads  bool   `help:"With --key, also keep history and serve the explorer and the API, as a watcher does. That needs a larger machine."`
	Dir    string `type:"path" help:"Where to keep the state. By default, a folder here that is named for the chain."`
	Listen string `default:"127.0.0.1:7400" help:"Where to serve the explorer, the API and the metrics."`
	// Off by default: see verifier.Config.Snapshot, and journal/one-follower.md.
	Snapshot []string `placeholder:"ADDRESS" help:"Verifiers to take a final state from, in place of a replay from genesis. They need not be trusted."`
}

func (watchCmd) Help() string {
	return "It prints its verdict on each root, and runs until Ctrl-C. See docs/watchers/watching.md.\n\n" +
		"Example:\n\n  quayside watch --genesis genesis.json --ledger https://l0.example:7100,https://l1.example:7100"
}

func (c *watchCmd) Run(ctx context.Context, out *Output) error {
	out.neverWait()
	n, err := c.chain()
	if err != nil {
		return err
	}
	g := n.Genesis
	stake, err := c.stake(g, func() uint64 { return c.bondInForce(ctx, g) })
	if err != nil {
		return usage(fmt.Errorf("--stake: %w", err))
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
		kind = fmt.Sprintf("Staking with %x on", keyfile.Public(key))
	}
	// Other commands will ask this port, so it must not be another node's.
	probe, err := net.Listen("tcp", c.Listen)
	if err != nil {
		return fmt.Errorf("%w; choose another --listen", err)
	}
	c.Listen = probe.Addr().String()
	c.Dir = cmp.Or(c.Dir, fmt.Sprintf("quayside-%.8s", g.ID().String()))
	if err := probe.Close(); err != nil {
		return err
	}
	unlock, err := disk.LockDir(c.Dir) // the verifier's own lock comes too late to guard its key and settings
	if err != nil {
		return err
	}
	defer unlock()
	if err := c.writeHome(g, stake); err != nil {
		return err
	}
	if err := c.describe(n); err != nil {
		return err
	}
	served := "its explorer at " + serve.URL(c.Listen)
	if c.onlyChallenges() {
		served = "its metrics at " + serve.URL(c.Listen) + "/metrics. It serves no explorer or reads without --reads"
	}
	out.Progress("%s chain %s. Its state is in %s, and %s.", kind, g.ID(), c.Dir, served)
	out.Progress("Other commands use it after: export QUAYSIDE_NETWORK=%s", c.Dir)

	gctune.Keep(ctx)
	return runNode(ctx, out, nodeFlags{Home: c.Dir}, func(ctx context.Context, home string, config verifier.Config, log *slog.Logger) error {
		config.Hear = newTeller(out).hear
		return runVerifier(ctx, home, config, log)
	})
}

func (c *watchCmd) onlyChallenges() bool { return c.Key != "" && !c.Reads }

// stake returns the limit in the bond asset's smallest unit, or 0 if none is given.
func (c *watchCmd) stake(g *genesis.Genesis, bondInForce func() uint64) (uint64, error) {
	if c.Stake == "" {
		return 0, nil
	} else if c.Key == "" {
		return 0, errors.New("there is nothing to stake without --key")
	}
	assets, fields := amount.Of(g.Assets), strings.Fields(c.Stake)
	symbol := assets.Symbol(genesis.BondAsset)
	// A bare number is refused, since an earlier release read it in the smallest unit.
	if len(fields) != 2 || !strings.EqualFold(fields[1], symbol) {
		return 0, fmt.Errorf("%.40q is not an amount of %s, such as %q", c.Stake, symbol, assets.Format(genesis.BondAsset, g.Game.MinBond))
	}
	units, err := assets.Unit(genesis.BondAsset).Parse(fields[0])
	if err != nil || units >= g.Game.MinBond {
		return units, err
	}
	if bond := bondInForce(); units < bond {
		return 0, fmt.Errorf("%s is less than a bond, which is %s", c.Stake, assets.Format(genesis.BondAsset, bond))
	}
	return units, nil
}

// bondInForce asks the ledger, since a decree may have lowered the bond. With no answer it is 1, so that a defender still starts.
func (c *watchCmd) bondInForce(ctx context.Context, g *genesis.Genesis) uint64 {
	ledger, err := ledgerclient.New(g, c.Ledger)
	if err != nil {
		return 1
	}
	defer ledger.Close()
	ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	cursors, err := ledger.Cursors(ctx)
	if err != nil {
		return 1
	}
	return cmp.Or(cursors.Bond, g.Game.MinBond) // a node of an earlier release does not say
}

func (c *watchCmd) chain() (*network.Network, error) {
	if c.Network != "" {
		n, err := network.Load(c.Network)
		if err != nil {
			return nil, err
		}
		if len(c.Ledger) == 0 {
			c.Ledger = n.Ledger
		}
		return n, nil
	}
	if c.Genesis == "" || len(c.Ledger) == 0 {
		return nil, exitError{errors.New("give --genesis and --ledger, or --network"), exitUsage}
	}
	if err := network.TrustCA(filepath.Dir(c.Genesis)); err != nil {
		return nil, err
	}
	return network.OfGenesis(c.Genesis)
}

// describe makes the folder a network too, whose one verifier is the watcher, so that other commands work from it.
func (c *watchCmd) describe(n *network.Network) error {
	source := cmp.Or(c.Network, c.Genesis)
	if info, err := os.Stat(source); err != nil || !info.IsDir() {
		source = filepath.Dir(source)
	}
	authority, err := os.ReadFile(filepath.Join(source, network.CAFile))
	if err == nil {
		err = disk.ReplaceBytes(filepath.Join(c.Dir, network.CAFile), 0o644, authority)
	}
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	own := &network.Network{Genesis: n.Genesis, Ledger: c.Ledger, Sequencers: n.Sequencers, Gateways: n.Gateways, Relays: n.Relays, Verifiers: []string{c.Listen}}
	return errors.Join(own.Save(c.Dir), n.SaveHandovers(c.Dir))
}

// writeHome makes the folder a verifier's home. The key stays where it is, and is linked.
func (c *watchCmd) writeHome(g *genesis.Genesis, stake uint64) (err error) {
	if c.Dir, err = filepath.Abs(c.Dir); err != nil {
		return err
	}
	mark, link := filepath.Join(c.Dir, watchMark), filepath.Join(c.Dir, home.KeyFile)
	entries, _ := os.ReadDir(c.Dir)
	if chain, _ := os.ReadFile(mark); len(entries) > 0 && string(chain) != g.ID().String() {
		return fmt.Errorf("%s is not empty, and is not where this chain was watched before; choose another --dir", c.Dir)
	}
	if err := disk.ReplaceBytes(mark, 0o644, []byte(g.ID().String())); err != nil {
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
	config := verifier.Config{
		Listen: c.Listen, Ledger: c.Ledger, Stake: stake, Snapshot: c.Snapshot, NoReads: c.onlyChallenges(),
	}
	return errors.Join(err, network.WriteTOML(filepath.Join(c.Dir, home.ConfigFile), config))
}
