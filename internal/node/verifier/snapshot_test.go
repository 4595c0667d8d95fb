package verifier

import (
	"context"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/node/verifier/reads"
)

func TestAStrangerCannotHaveTheStateCopiedOverAndOver(t *testing.T) {
	t.Parallel()
	w := newWorld(t, setup{genesis: shortWindow})
	var copies atomic.Int64
	p := w.watcher()
	p.adjust = func(n *node) {
		n.Hold = func(stage string, _ uint64) {
			if stage == "export" {
				copies.Add(1)
			}
		}
	}
	p.start()
	p.reach(w.challenger().start().settle(w.trade(1)))
	began := time.Now()
	for copies.Load() < 10 {
		ctx, hangUp := context.WithCancel(t.Context())
		stream := must(p.DownloadSnapshot(ctx, &api.DownloadSnapshotRequest{}))
		stream.Receive()
		hangUp()
		_ = stream.Close()
	}
	require.GreaterOrEqual(t, time.Since(began), (10-reads.MaxSnapshotReaders-1)*reads.ExportBlocks*w.g.BlockTime())
}

func TestAVerifierWithNoFinalBatchSaysSoWithoutCopyingItsState(t *testing.T) {
	t.Parallel()
	p := newWorld(t, setup{}).watcher().start()
	stream := must(p.DownloadSnapshot(t.Context(), &api.DownloadSnapshotRequest{}))
	require.False(t, stream.Receive())
	require.ErrorContains(t, stream.Err(), "no batch is final yet")
}

func TestAMissingStateFileDoesNotCostHistory(t *testing.T) {
	t.Parallel()
	w := newWorld(t, setup{genesis: shortWindow})
	source, p := w.challenger().start(), w.watcher().start()
	end := p.reach(source.settle(w.trade(3)))
	must(source.ProveBalance(t.Context(), &api.ProveBalanceRequest{}))
	p.stop()
	check(t, os.Remove(filepath.Join(p.home, "data", "replay", "first")))
	p.config.Snapshot = []string{source.config.Listen}
	p.gateAt("refill").shut(t)
	p.start()
	require.Contains(t, p.log(), "started from a snapshot")
	requireWhole(t, source, p, end)
}

// missADecision makes two batches final. It returns a history that ends between the second's seal and its decision.
func (w *world) missADecision(source *peer) (history fs.FS, end *api.Position) {
	t, away := w.t, w.watcher()
	var stopped gate
	var isStopped atomic.Bool
	away.adjust = func(n *node) {
		var since uint64
		n.Hold = func(stage string, _ uint64) {
			if stage == "record" && n.historian.History.View().End().Transactions == 2 {
				if since++; since > w.g.Limits.BatchBlocks+1 {
					isStopped.Store(true)
					stopped.pass()
				}
			}
		}
	}
	stopped.shut(t)
	away.start().reach(source.settle(w.post(w.traffic.Frame(1))))
	end = source.settle(w.post(w.traffic.Frame(1)))
	w.until("its history has stopped", isStopped.Load)
	return os.DirFS(filepath.Join(away.home, "data", "history")), end
}

func TestABatchThatWasDecidedBeforeASnapshotStartIsNotLeftOutOfHistory(t *testing.T) {
	t.Parallel()
	w := newWorld(t, setup{genesis: shortWindow})
	source, p := w.challenger().start(), w.watcher()
	history, end := w.missADecision(source)
	must(source.ProveBalance(t.Context(), &api.ProveBalanceRequest{}))

	check(t, os.CopyFS(filepath.Join(p.home, "data", "history"), history))
	p.config.Snapshot = []string{source.config.Listen}
	requireUntoldBatchIsRefilled(t, source, p, end, "started from a snapshot")
}

func TestABatchThatWasDecidedBeforeAReturnToTheFinalStateIsNotLeftOutOfHistory(t *testing.T) {
	t.Parallel()
	w := newWorld(t, setup{genesis: shortWindow})
	source, p := w.challenger().start(), w.watcher().start()
	history, end := w.missADecision(source)
	w.post(w.traffic.Frame(1))
	data := filepath.Join(p.home, "data")
	w.until("a third checkpoint says that the second batch is final", func() bool {
		return len(must(filepath.Glob(filepath.Join(data, "replay", "*", "*03.batch")))) > 0
	})
	p.stop()

	check(t, os.RemoveAll(filepath.Join(data, "history")))
	check(t, os.CopyFS(filepath.Join(data, "history"), history))
	damage(t, filepath.Join(data, "checkpoint-*"))
	requireUntoldBatchIsRefilled(t, source, p, end, "going back to the last final state")
}

// requireUntoldBatchIsRefilled starts p, which must log how, and call a list of disputed batches partial until it has refilled.
func requireUntoldBatchIsRefilled(t *testing.T, source, p *peer, end *api.Position, how string) {
	t.Helper()
	refill := p.gateAt("refill")
	refill.shut(t)
	p.start().reach(end)
	require.Contains(t, p.log(), how)
	require.True(t, must(p.ListBatches(t.Context(), &api.ListBatchesRequest{Disputed: true, Partial: true})).Partial)

	refill.open()
	requireWhole(t, source, p, end)
	require.False(t, must(p.ListBatches(t.Context(), &api.ListBatchesRequest{Disputed: true})).Partial)
}

func TestAnEmptyDiskAsksItsSourceAgainOnALedgerThatPrunes(t *testing.T) {
	t.Parallel()
	w := newWorld(t, setup{genesis: quick})
	source := w.challenger().start()
	away := w.link(source.config.Listen)
	source.settle(w.trade(1))
	w.prune(1, 1)

	p := w.watcher()
	p.config.Snapshot = []string{away.address}
	away.shut(t)
	p.launch().until("it has missed its source, and met the pruning", func(*status) bool {
		away.sever()
		return strings.Contains(p.log(), "cannot follow the ledger yet") && strings.Contains(p.log(), "replaying")
	})
	p.stop()
	away.open()
	requireSame(t, source, p.start(), source.settle(w.trade(1)))
}

func TestAWatcherThatIsGivenAKeySaysWhatItHasNotSurveyed(t *testing.T) {
	t.Parallel()
	w := newWorld(t, setup{})
	p := w.watcher().start()
	w.trade(1)
	p.until("it has checked a batch", func(s *status) bool { return s.CheckedBatch >= 1 })
	w.until("it has saved it", func() bool {
		return len(must(filepath.Glob(filepath.Join(p.home, "data", "replay", "*", "*1.batch")))) > 0
	})
	p.stop()

	var running atomic.Pointer[node]
	p.config.Key, p.config.MayBack = w.people.PrivateKey(0), func(uint64) bool { return false }
	p.adjust = func(n *node) {
		running.Store(n)
		n.StartHeld = true
	}
	p.start().until("it says what it owes", func(s *status) bool { return hasAlert(s, "1 undecided batches still need their survey") })
	running.Load().Engine.Hold(false)
	p.until("it owes nothing", func(s *status) bool { return !hasAlert(s, "survey") })
}

func TestAChallengerSaysAtItsStartIfADisputeCouldFillItsDisk(t *testing.T) {
	t.Parallel()
	w := newWorld(t, setup{genesis: func(g *genesis.Genesis) {
		g.Devnet, g.Limits.BlockWork, g.Limits.Floor = false, 1<<40, genesis.Floor{} // which no disk could journal
	}})
	require.Contains(t, w.challenger().start().log(), "this disk is too small")
}
