package cli

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/lab/load"
	"github.com/tidewell/quayside/internal/lab/workload"
	"github.com/tidewell/quayside/internal/ops/deploy"
	"github.com/tidewell/quayside/internal/ops/devnet"
	"github.com/tidewell/quayside/internal/sys/keyfile"
	"github.com/tidewell/quayside/internal/user/amount"
	"github.com/tidewell/quayside/internal/user/devkeys"
	"github.com/tidewell/quayside/internal/user/network"
)

type initCmd struct {
	Dir string `arg:"" type:"path" help:"A new folder for the cluster's files."`

	Ledger      []string `required:"" placeholder:"HOST" help:"The ledger nodes' machines, as HOST or HOST:PORT. Ports 7100 and 7101 by default."`
	Sequencers  []string `required:"" placeholder:"HOST" help:"The sequencers' machines. Ports 7200 and 7201 by default."`
	Verifiers   []string `required:"" placeholder:"HOST" help:"The machines of the verifiers, which serve reads. Port 7400 by default."`
	Challengers []string `placeholder:"HOST" xor:"split" help:"The machines of the challengers, which hold the stakes and serve no reads. Port 7401 by default. Without it, one runs beside each verifier."`
	// It saves a process and its copies of the state on each machine. It is off because readers then share a process with the stake.
	// Turn it on for a rehearsal on small machines. See journal/split-verifier.md.
	NoSplit bool `xor:"split" help:"Lay out no challengers: each verifier holds a stake, and serves reads too."`
	// Off by default: see sequencer.Config.GatewayKeys for what they gain and when, and journal/gateways.md.
	Gateways []string `placeholder:"HOST" help:"Machines that take clients and check signatures for the sequencers. Port 7300 by default."`
	// A relay served 14,000 readers on 2.1 cores, and is one reader to a verifier. There are none by default, since each needs
	// a machine, and verifiers serve the API's feeds themselves. Add them for WebSockets, or for many readers. See journal/relays.md.
	Relays []string `placeholder:"HOST" help:"Machines that serve feeds over WebSocket. Port 7500 by default."`
	TLS    bool     `default:"true" negatable:"" help:"Make a certificate authority, and turn on TLS at every client port."`

	foundingFlags

	BlockTime time.Duration     `default:"2s" help:"Time between ledger blocks."`
	Caps      string            `placeholder:"NAME" help:"The caps and safe limit of this name, such as 110k. By default, 400k, or with a long window 200k. docs/operators/sizing.md lists them."`
	Set       map[string]uint64 `mapsep:"," placeholder:"NAME=N" help:"Set a parameter of the genesis, such as game.clock=200."`
	Bonds     int               `default:"2" help:"Each challenger's money, in bonds. It stakes one, and another if that is put out."`
	InUse     string            `placeholder:"AMOUNT" help:"How much of the first asset everyone may have together; the bond is 1/20,480 of it, or under a long window 1/2,048. The treasury's excess is reserved. By default, the whole supply."`

	// It lets the test tools run; that was not measured. It is off because anyone can derive the development
	// keys. Turn it on only for a chain with no real money. See journal/switches.md.
	Devnet       bool   `help:"Mark the chain as a devnet, on which development keys and liars work."`
	LoadAccounts int    `placeholder:"N" help:"Create a devnet with the N accounts, assets and markets that quayside load drives."`
	Seed         uint64 `default:"1" help:"The seed of those accounts."`
}

func (initCmd) Help() string {
	return "Each node gets a folder with its keys, certificate, configuration and systemd unit. See docs/operators/operating.md.\n\n" +
		"Example:\n\n  quayside init cluster --ledger l0,l1,l2,l3,l4 --sequencers s0,s1,s2 --verifiers v0,v1,v2"
}

func (c *initCmd) Run(ctx context.Context, out *Output) error {
	if err := deploy.CheckEmpty(c.Dir); err != nil { // before the long work on the plan
		return err
	}
	plan, err := c.plan(out)
	if err != nil {
		return err
	}
	if g := plan.Genesis; g.Game.Ranked() || !g.Limits.References() {
		return usage(errors.New("a chain needs game.tables and limits.chunk_bytes: without them, validators make no block"))
	}
	var n *network.Network
	err = deploy.InNewFolder(c.Dir, 0o700, func() (err error) {
		if n, err = c.found(ctx, plan); err != nil {
			return err
		}
		if err := foundingDuty(n.Genesis).CheckLongWindow(); err != nil {
			return usage(err)
		}
		return c.listAccounts(out, c.Dir, plan.Accounts)
	})
	if err != nil {
		return err
	}
	g, assets := n.Genesis, amount.Of(n.Genesis.Assets)
	var shared string
	if c.sharesMachines() {
		shared = "Each verifier's machine also runs a challenger, which needs as much again. --challengers gives those their own machines.\n"
	}
	challengerGB, ledgerGB := diskGB(foundingDuty(g))
	return out.Result(describeNetwork(n, map[string]any{
		"dir": c.Dir, "devnet": g.Devnet, "accounts": g.Opening.Accounts, "bond": g.Game.MinBond, "memory_gb": g.MemoryNeeded(g.Terms()),
		"window_blocks": g.Game.Window, "challenger_disk_gb": challengerGB, "ledger_disk_gb": ledgerGB,
	}), "Founded chain %s in %s, with %s. A stake is %s, which covers the %s in use.\n"+
		"A verifier with %d GB of memory can defend the largest state that anyone could make.\n"+
		"%sNodes that may be down at once: %d of the ledger's, and %d of the sequencers.\n"+
		"Copy each node's folder to its machine. Keep this folder safe and off them: it holds every key.",
		g.ID(), c.Dir, amount.Counted(g.Opening.Accounts, "account"), assets.Format(genesis.BondAsset, g.Game.MinBond), assets.Format(genesis.BondAsset, g.InUse()),
		g.MemoryNeeded(g.Terms()), shared+describeWindow(foundingDuty(g))+listHomes(plan.Nodes), len(n.Ledger)-g.Quorum(), (len(n.Sequencers)-1)/2)
}

func (c *initCmd) sharesMachines() bool { return len(c.Challengers) == 0 && !c.NoSplit }

func listHomes(nodes []*deploy.Node) string {
	var list strings.Builder
	for _, node := range nodes {
		fmt.Fprintf(&list, "  %-20s %s\n", node.Name, node.Client.Address)
	}
	return list.String()
}

func (c *initCmd) plan(out *Output) (plan deploy.Plan, err error) {
	plan.Services = true
	if err := deploy.CheckPorts(slices.Concat(c.Ledger, c.Sequencers, c.Verifiers, c.Gateways, c.Relays)...); err != nil {
		return plan, err
	}
	hosts := deploy.Hosts{Ledger: c.Ledger, Sequencers: c.Sequencers, Verifiers: c.Verifiers, Challengers: c.Challengers, Gateways: c.Gateways, Relays: c.Relays}
	if c.sharesMachines() {
		hosts.Challengers, err = hosts.BesideVerifiers()
		if err != nil {
			return plan, err
		}
	}
	if plan.Nodes, err = hosts.Nodes(c.TLS); err != nil {
		return plan, err
	}
	if err := c.exchange(out, &plan); err != nil {
		return plan, err
	}
	g := plan.Genesis
	g.Game = g.Game.Tolerating(len(c.Ledger))
	if err := c.use(g, len(c.Ledger)); err != nil {
		return plan, err
	}
	if c.Caps != "" {
		if g.Limits, err = namedCaps(foundingDuty(g), c.Caps); err != nil {
			return plan, err
		}
	}
	_, plan.FixedBond = c.Set["game.min_bond"]
	for name, value := range c.Set {
		if err := deploy.SetParameter(g, name, value); err != nil {
			return plan, err
		}
	}
	if err := g.CheckNoWider(genesis.Limits{}, g.Limits); err != nil {
		return plan, usage(err)
	}
	// Found checks everything, but only after the long work on the opening.
	if err := g.Game.Validate(game.Ledger{Slots: g.Limits.GameLane.Slots, Validators: len(c.Ledger), BatchBlocks: g.Limits.BatchBlocks}); err != nil {
		return plan, err
	}
	if c.Bonds < 1 || c.Bonds >= g.Game.Tables.Stakes {
		return plan, fmt.Errorf("--bonds is %d; a challenger needs at least one, and the supply holds under %d", c.Bonds, g.Game.Tables.Stakes)
	}
	for _, node := range plan.Nodes {
		if node.Role == deploy.Challenger || node.Role == deploy.Verifier && c.NoSplit {
			node.Bonds = c.Bonds
		}
	}
	plan.Treasury = new(deploy.Treasury)
	if c.InUse != "" {
		plan.Treasury.InUse, err = bondAmount(g, "--in-use", c.InUse)
	}
	return plan, err
}

// exchange gives plan its assets, markets and opening accounts.
func (c *initCmd) exchange(out *Output, plan *deploy.Plan) (err error) {
	switch {
	case c.LoadAccounts < 0 || c.LoadAccounts > exchange.MaxAccounts:
		return fmt.Errorf("--load-accounts must be from 1 to %d", exchange.MaxAccounts)
	case c.LoadAccounts > 0 && c.Assets+c.Balances != "":
		return errors.New("--load-accounts brings its own assets and balances, so leave out --assets and --balances")
	case c.LoadAccounts > 0:
		plan.Genesis, plan.Accounts = load.Genesis(c.BlockTime), workload.NewPopulation(c.Seed, c.LoadAccounts).Opening()
		return nil
	}
	plan.Genesis = devnet.Sample(c.BlockTime)
	plan.Genesis.Devnet = c.Devnet
	if plan.Accounts, err = c.read(out, plan.Genesis); plan.Accounts == nil {
		return err
	}
	for account := range plan.Accounts {
		if err := devkeys.Check(plan.Genesis, account.PublicKey); err != nil {
			return exitError{fmt.Errorf("%s: %w", c.Balances, err), exitUsage}
		}
	}
	return nil
}

func (c *initCmd) found(ctx context.Context, plan deploy.Plan) (*network.Network, error) {
	name := deploy.TreasuryFile
	if plan.Genesis.Devnet {
		name = deploy.FaucetFile
	}
	treasury, err := keyfile.Generate(filepath.Join(c.Dir, name))
	if err != nil {
		return nil, err
	}
	admin, err := keyfile.Generate(filepath.Join(c.Dir, deploy.AdminFile))
	if err != nil {
		return nil, err
	}
	plan.Genesis.Admin = keyfile.Public(admin)
	if plan.Accounts == nil { // the treasury has account 0
		plan.Accounts = slices.Values([]exchange.OpeningAccount{{PublicKey: keyfile.Public(treasury)}})
	}
	plan.Treasury.Address = keyfile.Public(treasury)
	n, err := deploy.Found(c.Dir, plan)
	return n, errors.Join(err, ctx.Err())
}
