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
	believed                      bool // more nodes say that they have pruned than may lie
	hasSnapshot                   bool

	ran []uint64
}

func (a *archive) Opening(context.Context) ([]byte, error) { return a.opening, nil }

func (a *archive) Follow(ctx context.Context, from uint64, fn func(ledgerclient.Block) error) error {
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

func (a *archive) PrunedThrough(_ context.Context, next uint64) (uint64, bool) {
	if a.believed && next <= prunedBlocks {
		return prunedBlocks, true
	}
	return 0, next <= prunedBlocks
}

func (*archive) String() string { return "a verifier" }

func (a *archive) Snapshot(ctx context.Context, after uint64) (follow.Start, error) {
	if !a.hasSnapshot || !clock.Sleep(ctx, a.perSnapshot) {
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
	for name, test := range map[string]struct {
		archive
		skips bool
	}{
		"slow":                       {archive{perBlock: time.Second, believed: true, hasSnapshot: true}, true},
		"silent":                     {archive{perBlock: 24 * time.Hour, believed: true, hasSnapshot: true}, true},
		"slow, with no snapshot":     {archive{perBlock: 10 * time.Second, believed: true}, false},
		"slow, as is the snapshot":   {archive{perBlock: time.Second, perSnapshot: time.Hour, believed: true, hasSnapshot: true}, false},
		"pruned on a liar's word":    {archive{perBlock: time.Second, hasSnapshot: true}, false},
		"the follower is what slows": {archive{perBlock: time.Millisecond, perRun: time.Second, believed: true, hasSnapshot: true}, false},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				a := &test.archive
				a.chain, a.Replica = c, follow.Replica{Genesis: c.genesis, Cores: 1}
				require.ErrorIs(t, follow.Run(t.Context(), follow.Config{
					Genesis: c.genesis, Data: a, Sources: []follow.Source{a}, Machine: a, Log: slog.New(slog.DiscardHandler),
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
