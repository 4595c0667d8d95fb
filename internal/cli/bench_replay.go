package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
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
	Mix      workload.Mix   `default:"transfers" enum:"transfers,exchange,lean,tight" help:"The traffic: ${enum}."`
	Skew     workload.Skew  `default:"zipf" enum:"zipf,hot" help:"With hot, one market takes 70% of orders, one account sends 40%, and one receives 90% of payments."`
	Markets  int            `placeholder:"N" help:"Trade in N markets that were listed after genesis, each with its own asset. By default, in the 12 founding ones."`
	OpsPerTx int            `default:"1" help:"Operations under each signature."`
	Edition  *uint32        `placeholder:"N" help:"The edition of the rules. By default, this release's."`
	Width    uint32         `placeholder:"N" help:"The chain's width. Above 1, an attack may be posted in turns."`
	Attack   hostile.Attack `group:"A hostile operator" help:"Replay its full blocks instead, such as queues. docs/watchers/drill.md lists the attacks."`
	hostileFlags
	Swell   int               `group:"A hostile operator" placeholder:"PERCENT" help:"First use up this much of the state's room."`
	Blocks  int               `group:"A hostile operator" default:"16" help:"Blocks to replay."`
	Caps    string            `group:"A hostile operator" default:"floor" help:"Fill a new chain's floor, its high caps, or the floor of named caps: 110k, 400k or 1m, or a long window's 100k or 200k."`
	Set     map[string]uint64 `group:"A hostile operator" mapsep:"," placeholder:"NAME=N" help:"Change one of those limits, such as limits.floor.work=2800000."`
	Vector  bool              `default:"true" negatable:"" help:"Use AVX-512 IFMA or AVX2 kernels if the processor can."`
	Seed    *uint64           `help:"Seed of the keys and traffic. Without it, one is drawn."`
	Profile string            `type:"path" help:"Write a CPU profile of the timed part to this file."`
}

type hostileFlags struct {
	ForgedEvery int  `group:"A hostile operator" placeholder:"N" help:"Forge one frame in this many of those that only fill the block. By default, all."`
	FreshKeys   bool `group:"A hostile operator" help:"Have each forged frame name a key from the block before."`
	Padding     bool `group:"A hostile operator" help:"Fill the block's bytes with operations that no work pays for."`
	Decoys      bool `group:"A hostile operator" help:"Begin each working frame with transactions that mislead the prefetcher."`
	Echoes      bool `group:"A hostile operator" help:"Send each cancel_all three times."`
	Twins       bool `group:"A hostile operator" help:"Send two slight transactions before each heavy one."`
	Burst       bool `group:"A hostile operator" help:"Keep to one market at a time."`
	Splinters   bool `group:"A hostile operator" help:"Spread the working transactions over all frames, with forged ones among them."`
	Turns       int  `group:"A hostile operator" placeholder:"SPAN" help:"Make each working frame a turn of about this span."`
}

func (f hostileFlags) config(attack hostile.Attack, swell int) hostile.Config {
	f.ForgedEvery = cmp.Or(f.ForgedEvery, 1)
	return hostile.Config{Attack: attack, Tricks: hostile.Tricks(f), Swell: swell}
}

// useCaps gives a benchmark's chain the caps of that name, if there is one.
func useCaps(g *genesis.Genesis, name string) error {
	if name == "" {
		return nil
	}
	size, err := genesis.SizeNamed(name)
	if long, unknown := genesis.LongSizeNamed(exchange.Draft, name); err != nil && unknown == nil {
		size, err = long, nil
	}
	if err != nil {
		return usage(err)
	}
	g.Limits.UseSize(size)
	return nil
}

func setParameters(g *genesis.Genesis, values map[string]uint64) error {
	for name, value := range values {
		if err := deploy.SetParameter(g, name, value); err != nil {
			return err
		}
	}
	return nil
}

func (benchReplayCmd) Help() string {
	return "Example:\n\n  quayside bench replay --mix exchange"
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
	if c.Blocks < 1 {
		return usage(errors.New("--blocks must be at least 1"))
	}
	if c.Markets < 0 || c.Markets > workload.MaxListed || c.Markets > 0 && c.Attack != "" {
		return usage(fmt.Errorf("--markets must be from 1 to %d, and is not for an attack", workload.MaxListed))
	}
	g := genesis.Default()
	if c.Caps != "floor" && c.Caps != "high" {
		if err := useCaps(g, c.Caps); err != nil {
			return err
		}
	}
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
		Edition: edition, Width: cmp.Or(c.Width, g.Limits.Width), Markets: c.Markets,
		Accounts: c.Accounts, Txs: c.Txs, OpsPerTx: c.OpsPerTx, Mix: c.Mix, Skew: c.Skew, Seed: seed, Profile: c.Profile, Progress: out.Progress,
		Hostile: c.config(c.Attack, c.Swell), Blocks: c.Blocks, Block: block, BlockBytes: bytes,
	})
	if err != nil {
		return err
	}
	return out.Result(r, "%.0f transactions a second on %d cores, %.2f µs of CPU each, %d MB at the peak, %.2f s for the slowest block; the root is right",
		r.TxPerS, r.Cores, r.CPUUsPerTx, r.PeakRSSMB, slices.Max(r.BlockS))
}
