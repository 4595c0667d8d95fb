package follow_test

import (
	"bytes"
	"context"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/core/state"
	"github.com/tidewell/quayside/internal/follow"
	"github.com/tidewell/quayside/internal/ledgerclient"
	"github.com/tidewell/quayside/internal/sys/clock"
)

const prunedBlocks = 20

// archive is a ledger whose first blocks only one node has, a source of snapshots, and a follower's machine.
type archive struct {
	*chain
	follow.Replica
	// perBlock is how long an old block takes to come, and the others what a snapshot and the machine take.
	perBlock, perSnapshot, perRun time.Duration
	paused                        time.Duration // before the first block
	// Unless one of these is set, more nodes have pruned than may lie, no more than that have not, and the source answers.
	doubted, kept, noSnapshot bool
	reader                    bool

	ran []uint64
}

func (a *archive) Opening(context.Context) ([]byte, error) { return a.opening, nil }

func (a *archive) Follow(ctx context.Context, from uint64, fn func(ledgerclient.Block) error) error {
	if !clock.Sleep(ctx, a.paused) {
		return ctx.Err()
	}
	for height := from; height <= chainBlocks; height++ {
		if height <= prunedBlocks && !clock.Sleep(ctx, a.perBlock) {
			return ctx.Err()
		}
		if err := fn(a.blocks[height]); err != nil {
			return err
		}
	}
	return errEnd
}

func (a *archive) Pruning(_ context.Context, next uint64) ledgerclient.Pruning {
	p := ledgerclient.Pruning{ByAny: next <= prunedBlocks, Kept: a.kept}
	if p.ByAny && !a.doubted {
		p.Through = prunedBlocks
	}
	return p
}

func (*archive) String() string { return "a verifier" }

func (a *archive) Snapshot(ctx context.Context, after uint64) (follow.Start, error) {
	if a.noSnapshot || !clock.Sleep(ctx, a.perSnapshot) {
		return follow.Start{}, errAway
	}
	for after++; a.sealed[after].ledger == nil; {
		after++
	}
	cells := must(state.ReadSnapshot(bytes.NewReader(a.sealed[after].cells)))
	return follow.Start{Ledger: must(ledger.Unmarshal(a.genesis, a.sealed[after].ledger)), Cells: cells}, nil
}

// Resume starts it from the opening state, as a node that has been away since.
func (a *archive) Resume(ctx context.Context) (*ledger.State, error) {
	start := follow.Start{Ledger: must(ledger.New(a.genesis)), Cells: state.New()}
	must(exchange.OpenFrom(start.Cells, a.genesis.Setup(), bytes.NewReader(a.opening)))
	return start.Ledger, a.Adopt(ctx, start)
}

func (a *archive) Execute(_ context.Context, b *follow.Block) error {
	time.Sleep(a.perRun)
	a.Run(b, nil)
	a.ran = append(a.ran, b.Height)
	return nil
}

func TestAFollowerTakesASnapshotIfTheOnlyNodeWithItsBlocksIsSlow(t *testing.T) {
	c := theChain()
	timed := *c.genesis
	timed.BlockMillis = 2000
	for name, test := range map[string]struct {
		archive
		skips bool
	}{
		"slow":                       {archive{perBlock: 4 * time.Second}, true},
		"silent":                     {archive{perBlock: 24 * time.Hour}, true},
		"it gains, but too little":   {archive{perBlock: 1100 * time.Millisecond}, true},
		"a reader gains a little":    {archive{perBlock: 1100 * time.Millisecond, reader: true}, false}, // ER203
		"a reader falls behind":      {archive{perBlock: 4 * time.Second, reader: true}, true},
		"it gains enough":            {archive{perBlock: 900 * time.Millisecond}, false},
		"slow, with no snapshot":     {archive{perBlock: 10 * time.Second, noSnapshot: true}, false},
		"slow, as is the snapshot":   {archive{perBlock: 4 * time.Second, perSnapshot: time.Hour}, false},
		"pruned on a liar's word":    {archive{perBlock: 4 * time.Second, doubted: true}, false},
		"an honest node has them":    {archive{perBlock: 4 * time.Second, kept: true}, false},
		"the follower was paused":    {archive{paused: 7 * time.Second, perBlock: time.Millisecond}, false},
		"the follower is what slows": {archive{perBlock: time.Millisecond, perRun: 4 * time.Second}, false},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				a := &test.archive
				a.chain, a.Replica = c, follow.Replica{Genesis: c.genesis, Cores: 1}
				require.ErrorIs(t, follow.Run(t.Context(), follow.Config{
					Genesis: &timed, Data: a, Sources: []follow.Source{a}, Machine: a, KeepsHistory: a.reader, Log: slog.New(slog.DiscardHandler),
				}), errEnd)
				require.Equal(t, c.roots[chainBlocks], a.Root())
				if test.skips {
					require.NotContains(t, a.ran, uint64(prunedBlocks))
				} else {
					require.Len(t, a.ran, chainBlocks)
				}
			})
		})
	}
}
