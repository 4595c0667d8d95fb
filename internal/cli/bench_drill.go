package cli

import (
	"context"
	"errors"
	"time"

	"github.com/tidewell/quayside/internal/lab/bench"
	"github.com/tidewell/quayside/internal/lab/hostile"
	"github.com/tidewell/quayside/internal/lab/liar/cast"
	"github.com/tidewell/quayside/internal/lab/load"
	"github.com/tidewell/quayside/internal/sys/keyfile"
	"github.com/tidewell/quayside/internal/user/network"
)

type benchDrillCmd struct {
	Seed *uint64 `help:"Seed of the keys, frames and lies. Without it, one is drawn. With --network, that of the chain's accounts."`

	Attack hostile.Attack `group:"A hostile operator" default:"sweeps" enum:"signatures,transfers,sweeps,cancels,singles,queues,takers" help:"How it spends each block's work: ${enum}."`
	hostileFlags
	FalseRoots int          `group:"The liars" default:"201" help:"The operator's false root, and one for each liar."`
	Arrival    cast.Arrival `group:"The liars" default:"first" help:"When they come: first, challenge, waves or last-block."`
	Batches    int          `group:"The liars" default:"1" help:"Spread them over this many batches."`
	Delay      uint64       `group:"The liars" help:"Hold them all back until this many blocks after the first batch is sealed."`
	Overtime   bool         `group:"The liars" help:"Keep every batch undecided until the backlog is full, and then spread the liars over all of it."`

	Set          map[string]uint64 `group:"A cluster of its own" mapsep:"," placeholder:"NAME=N" help:"Set a parameter, such as limits.floor.work=2800000."`
	Accounts     int               `group:"A cluster of its own" default:"3000000" help:"Accounts in the opening state."`
	Ledger       int               `group:"A cluster of its own" default:"1" help:"Ledger nodes. Each keeps every block."`
	BlockTime    time.Duration     `group:"A cluster of its own" default:"2s" help:"Time between ledger blocks. A run takes about 350 blocks."`
	VerifierCPUs string            `group:"A cluster of its own" name:"verifier-cpus" placeholder:"LIST" help:"Hold the verifier to these CPUs, such as 0-7. Linux only."`
	Keep         string            `group:"A cluster of its own" type:"path" help:"Put its files and logs in this new folder, and keep them."`

	Network     string `group:"A running cluster" type:"path" and:"running" help:"Its network.toml. The first verifier must be the only one with a key."`
	OperatorKey string `group:"A running cluster" type:"path" and:"running" help:"The posting key's file."`
	LiarKey     string `group:"A running cluster" type:"path" and:"running" help:"A ledger key with a bond for each false root, such as faucet.key."`
}

func (benchDrillCmd) Help() string {
	return "A running cluster must come from `quayside init --load-accounts`, with no sequencer ever started. " +
		"Restart its verifier yourself, during the duels. See docs/brake.md.\n\nExamples:\n\n  quayside bench drill\n" +
		"  quayside bench drill --seed 7 --network net --operator-key net/sequencer0/operator.key --liar-key net/faucet.key"
}

func (c *benchDrillCmd) Run(ctx context.Context, out *Output) (err error) {
	config := bench.DrillConfig{
		Hostile: c.config(c.Attack), FalseRoots: c.FalseRoots, Arrival: c.Arrival, Batches: c.Batches, Delay: c.Delay, Overtime: c.Overtime,
		Seed: seedOrDraw(c.Seed), Progress: out.Progress,
		Genesis: load.Genesis(c.BlockTime), Accounts: c.Accounts, Ledgers: c.Ledger, VerifierCPUs: c.VerifierCPUs, Keep: c.Keep,
	}
	if c.Network == "" {
		err = setParameters(config.Genesis, c.Set)
	} else {
		err = c.attach(&config)
	}
	if err != nil {
		return err
	}
	r, err := bench.Drill(ctx, config)
	if r == nil {
		return err
	}
	return errors.Join(out.Result(r, "%v", r), err)
}

func (c *benchDrillCmd) attach(config *bench.DrillConfig) (err error) {
	if c.Seed == nil || len(c.Set) > 0 {
		return usage(errors.New("a running cluster needs the --seed of its accounts, and has its parameters already, so takes no --set"))
	}
	if config.Network, err = network.Load(c.Network); err != nil {
		return err
	}
	if config.Operator, err = keyfile.Read(c.OperatorKey); err != nil {
		return err
	}
	config.Liars, err = keyfile.Read(c.LiarKey)
	return err
}
