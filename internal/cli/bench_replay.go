package cli

import (
	"context"
	"slices"

	"github.com/tidewell/quayside/internal/bench"
	"github.com/tidewell/quayside/internal/genesis"
	"github.com/tidewell/quayside/internal/headroom"
	"github.com/tidewell/quayside/internal/vector"
	"github.com/tidewell/quayside/internal/workload"
)

type benchReplayCmd struct {
	Accounts    int                `default:"3000000" help:"Accounts in the opening state."`
	Txs         int                `default:"1200000" help:"Transactions to replay, in blocks of 80,000 and batches of 15 blocks."`
	Mix         workload.Mix       `default:"transfers" enum:"transfers,exchange" help:"The traffic: ${enum}."`
	OpsPerTx    int                `default:"1" help:"Operations under each signature."`
	Attack      bench.ReplayAttack `default:"" enum:",signatures,transfers,keys,sweeps,cancels,dust" help:"Replay a hostile operator's full blocks instead: signatures, transfers, keys, sweeps, cancels or dust."`
	ForgedEvery int                `default:"1" help:"In an attack, forge one frame in this many."`
	Vector      bool               `default:"true" negatable:"" help:"Use AVX-512 IFMA or AVX2 kernels if the processor can."`
	Seed        *uint64            `help:"Seed of the keys and traffic. Without it, one is drawn."`
	Profile     string             `type:"path" help:"Write a CPU profile of the timed part to this file."`
}

func (c *benchReplayCmd) Run(ctx context.Context, out *Output) error {
	headroom.Keep(ctx) // as a verifier does
	seed := seedOrDraw(c.Seed)
	if !c.Vector {
		vector.Best = nil
	}
	r, err := bench.Replay(ctx, bench.ReplayConfig{
		Accounts: c.Accounts, Txs: c.Txs, OpsPerTx: c.OpsPerTx, Mix: c.Mix, Seed: seed, Profile: c.Profile, Progress: out.Progress,
		Attack: c.Attack, ForgedEvery: c.ForgedEvery, Limits: genesis.DefaultLimits(),
	})
	if err != nil {
		return err
	}
	return out.Result(r, "%.0f transactions a second on %d cores, %.2f µs of CPU each, %d MB at the peak, %.2f s for the slowest block; the root is right",
		r.TxPerS, r.Cores, r.CPUUsPerTx, r.PeakRSSMB, slices.Max(r.BlockS))
}
