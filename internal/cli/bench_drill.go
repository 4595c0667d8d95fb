package cli

import (
	"context"
	"errors"
	"time"

	"github.com/tidewell/quayside/internal/lab/bench"
	"github.com/tidewell/quayside/internal/lab/hostile"
	"github.com/tidewell/quayside/internal/lab/load"
	"github.com/tidewell/quayside/internal/lab/siege"
	"github.com/tidewell/quayside/internal/sys/gctune"
	"github.com/tidewell/quayside/internal/sys/keyfile"
	"github.com/tidewell/quayside/internal/user/network"
)

type benchDrillCmd struct {
	Seed *uint64 `help:"Seed of the keys, frames and lies. Without it, one is drawn. With --network, that of the chain's accounts."`

	Attack hostile.Attack `group:"A hostile operator" help:"How it spends each block's work; docs/watchers/drill.md lists the attacks. By default, the slowest known one, with its tricks."`
	hostileFlags
	Swell int `group:"A hostile operator" default:"100" help:"The percentage of the state's room that it has used up before the first block."`

	Mob        int    `group:"The liars" default:"1215" help:"Liars who back one root, and all duel the verifier at once."`
	MoreMobs   int    `group:"The liars" placeholder:"N" help:"Further such mobs, one after another, while the first batch's window is open."`
	Apart      int    `group:"The liars" default:"200" help:"Liars who then come one by one, anywhere in the window."`
	FalseRoots int    `group:"The liars" default:"201" help:"Liars of the crowd, who come last and together, each with a root of its own."`
	Batches    int    `group:"The liars" default:"18" help:"Spread the crowd over this many batches."`
	Delay      uint64 `group:"The liars" default:"280" help:"Hold the crowd back until this many blocks after the first batch is sealed."`
	Overtime   bool   `group:"The liars" help:"Keep every batch undecided until the backlog is full, and then spread the crowd over all of it."`

	MemoryGB int `name:"memory-gb" placeholder:"N" help:"The most memory that the verifier may need with the largest possible state. By default, what its caps are stated for."`

	Caps         string            `group:"A cluster of its own" placeholder:"NAME" help:"Use these caps and floor: 110k, 400k or 1m. By default, a new chain's."`
	Set          map[string]uint64 `group:"A cluster of its own" mapsep:"," placeholder:"NAME=N" help:"Set a parameter, such as limits.floor.work=2800000."`
	Accounts     int               `group:"A cluster of its own" default:"3000000" help:"Accounts in the opening state."`
	Ledger       int               `group:"A cluster of its own" default:"1" help:"Ledger nodes. Each keeps two windows of blocks."`
	BlockTime    time.Duration     `group:"A cluster of its own" default:"2s" help:"Time between ledger blocks. A run takes about 380 blocks."`
	VerifierCPUs string            `group:"A cluster of its own" name:"verifier-cpus" placeholder:"LIST" help:"Hold the verifier to these CPUs, such as 0-7. Linux only."`
	AVX512       bool              `group:"A cluster of its own" name:"avx512" default:"true" negatable:"" help:"Let the verifier use AVX-512, if the processor has it."`
	Reads        bool              `group:"A cluster of its own" negatable:"" help:"Have the challenger keep history too, as watch --key --reads does."`
	Disk         string            `group:"A cluster of its own" type:"existingdir" placeholder:"DIR" help:"Put the verifier's files under this folder, and not with the rest. It should be on a real disk."`
	DiskGB       int               `group:"A cluster of its own" name:"disk-gb" placeholder:"N" help:"If that disk cannot hold a window: keep files past N GB in memory, and read as much from the disk whenever one is opened. It needs root."`
	Keep         string            `group:"A cluster of its own" type:"path" help:"Put its files and logs in this new folder, and keep them."`

	Network     string `group:"A running cluster" type:"path" and:"running" help:"Its network.toml. The first verifier must be the only one with a key."`
	OperatorKey string `group:"A running cluster" type:"path" and:"running" help:"The posting key's file."`
	LiarKey     string `group:"A running cluster" type:"path" and:"running" help:"A ledger key with a bond for each liar, such as faucet.key."`
}

func (benchDrillCmd) Help() string {
	return "A running cluster must come from `quayside init --load-accounts`, with no sequencer ever started. " +
		"Restart its verifier yourself, during the duels. See docs/watchers/drill.md.\n\nExamples:\n\n  quayside bench drill --verifier-cpus 0-7\n" +
		"  quayside bench drill --seed 7 --swell 0 --network net --operator-key net/sequencer0/operator.key --liar-key net/faucet.key"
}

func (c *benchDrillCmd) Run(ctx context.Context, out *Output) (err error) {
	gctune.Keep(ctx)
	config := bench.DrillConfig{
		Hostile: c.config(c.Attack, c.Swell), Overtime: c.Overtime, MemoryGB: c.MemoryGB, Seed: seedOrDraw(c.Seed), Progress: out.Progress,
		Liars:   siege.Plan{Mob: c.Mob, MoreMobs: c.MoreMobs, Apart: c.Apart, Crowd: c.FalseRoots, Batches: c.Batches, Delay: c.Delay},
		Genesis: load.Genesis(c.BlockTime), Accounts: c.Accounts, Ledgers: c.Ledger, Keep: c.Keep,
		VerifierCPUs: c.VerifierCPUs, NoAVX512: !c.AVX512, Reads: c.Reads, Disk: c.Disk, DiskGB: c.DiskGB,
	}
	if err := useCaps(config.Genesis, c.Caps); err != nil {
		return err
	}
	if c.Network == "" {
		err = setParameters(config.Genesis, c.Set)
	} else {
		err = c.attach(&config)
	}
	if err != nil {
		return err
	}
	if slowest, _ := bench.WholeDrill(config.Genesis.Setup().Edition, config.Genesis.Limits.Width); c.Attack == "" {
		config.Hostile.Attack = slowest.Attack
		if c.hostileFlags == (hostileFlags{}) {
			config.Hostile.Tricks = slowest.Tricks
		}
	}
	r, err := bench.Drill(ctx, config)
	if r == nil {
		return err
	}
	return errors.Join(out.Result(r, "%v", r), err)
}

func (c *benchDrillCmd) attach(config *bench.DrillConfig) (err error) {
	if c.Seed == nil || len(c.Set) > 0 || c.Caps != "" {
		return usage(errors.New("a running cluster needs the --seed of its accounts, and has its parameters already, so takes no --set or --caps"))
	}
	if config.Network, err = network.Load(c.Network); err != nil {
		return err
	}
	config.Genesis = config.Network.Genesis
	if config.Operator, err = keyfile.Read(c.OperatorKey); err != nil {
		return err
	}
	config.LiarKey, err = keyfile.Read(c.LiarKey)
	return err
}
