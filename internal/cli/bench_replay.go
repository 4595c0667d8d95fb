package cli

import (
	"context"
	"slices"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/core/vector"
	"github.com/tidewell/quayside/internal/lab/bench"
	"github.com/tidewell/quayside/internal/lab/hostile"
	"github.com/tidewell/quayside/internal/lab/workload"
	"github.com/tidewell/quayside/internal/ops/deploy"
	"github.com/tidewell/quayside/internal/sys/gctune"
	"github.com/tidewell/quayside/internal/user/outfile"
)

type benchReplayCmd struct {
	Accounts int            `default:"3000000" help:"Accounts in the opening state."`
	Txs      int            `default:"1200000" help:"Transactions to replay, in blocks of 80,000 and batches of 15 blocks."`
	Mix      workload.Mix   `default:"transfers" enum:"transfers,exchange" help:"The traffic: ${enum}."`
	Skew     workload.Skew  `default:"zipf" enum:"zipf,hot" help:"With hot, one market takes 70% of orders, one account sends 40%, and one receives 90% of payments."`
	OpsPerTx int            `default:"1" help:"Operations under each signature."`
	Edition  *uint32        `placeholder:"N" help:"The edition of the rules. By default, this release's."`
	Attack   hostile.Attack `group:"A hostile operator" default:"" enum:",signatures,transfers,keys,withdrawals,references,aliases,dust,young,sweeps,cancels,singles,queues,takers" help:"Replay its full blocks instead. docs/replay.md describes each of: ${enum}."`
	hostileFlags
	Caps    string            `group:"A hostile operator" default:"floor" enum:"floor,high" help:"Fill a new chain's floor, or its high caps."`
	Set     map[string]uint64 `group:"A hostile operator" mapsep:"," placeholder:"NAME=N" help:"Change one of those limits, such as limits.floor.work=2800000."`
	Vector  bool              `default:"true" negatable:"" help:"Use AVX-512 IFMA or AVX2 kernels if the processor can."`
	Seed    *uint64           `help:"Seed of the keys and traffic. Without it, one is drawn."`
	Profile string            `type:"path" help:"Write a CPU profile of the timed part to this file."`
}

type hostileFlags struct {
	ForgedEvery int  `group:"A hostile operator" default:"1" help:"Forge one frame in this many of those that only fill the block."`
	FreshKeys   bool `group:"A hostile operator" help:"Have each forged frame name a key from the block before."`
	Padding     bool `group:"A hostile operator" help:"Fill the block's bytes with operations that no work pays for."`
}

func (f hostileFlags) config(attack hostile.Attack) hostile.Config {
	return hostile.Config{Attack: attack, ForgedEvery: f.ForgedEvery, FreshKeys: f.FreshKeys, Padding: f.Padding}
}

func setParameters(g *genesis.Genesis, values map[string]uint64) error {
	for name, value := range values {
		if err := deploy.SetParameter(g, name, value); err != nil {
			return err
		}
	}
	return nil
}

func (c *benchReplayCmd) Run(ctx context.Context, out *Output) error {
	gctune.Keep(ctx) // as a verifier does
	seed := seedOrDraw(c.Seed)
	if !c.Vector {
		vector.Best = nil
	}
	if err := outfile.Check(c.Profile); err != nil {
		return usage(err)
	}
	g := genesis.Default()
	if err := setParameters(g, c.Set); err != nil {
		return err
	}
	block, bytes := ledger.FloorLimit(g.Limits), g.Limits.AtFloor().Bytes
	if c.Caps == "high" {
		block, bytes = ledger.BlockLimit(g.Limits), g.Limits.BlockBytes
	}
	edition := uint32(exchange.Edition)
	if c.Edition != nil {
		edition = *c.Edition
	}
	r, err := bench.Replay(ctx, bench.ReplayConfig{
		Edition:  edition,
		Accounts: c.Accounts, Txs: c.Txs, OpsPerTx: c.OpsPerTx, Mix: c.Mix, Skew: c.Skew, Seed: seed, Profile: c.Profile, Progress: out.Progress,
		Hostile: c.config(c.Attack), Block: block, BlockBytes: bytes,
	})
	if err != nil {
		return err
	}
	return out.Result(r, "%.0f transactions a second on %d cores, %.2f µs of CPU each, %d MB at the peak, %.2f s for the slowest block; the root is right",
		r.TxPerS, r.Cores, r.CPUUsPerTx, r.PeakRSSMB, slices.Max(r.BlockS))
}
