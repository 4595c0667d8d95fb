package verifier

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/sys/archive"
)

// archiving starts a challenger, and returns where the chain is once its first transactions are only in its archive.
func (w *world) archiving(p *peer) *api.Position {
	p.config.HistoryMiB, p.config.Archive.Location = 1, archive.DefaultDir
	end := p.start().settle(w.trade(8))
	w.until("the first segment has left the disk", func() bool {
		if end.Transactions < 20_000 {
			end = w.trade(8)
		}
		_, err := os.Stat(filepath.Join(p.home, "data/history/00000000.log"))
		return os.IsNotExist(err)
	})
	return p.settle(end)
}

func TestANewVerifierServesAllHistoryBeforeItHasReplayedAny(t *testing.T) {
	t.Parallel()
	w := newWorld(t, setup{genesis: shortWindow})
	source := w.challenger()
	end := w.archiving(source)
	must(source.ProveBalance(t.Context(), &api.ProveBalanceRequest{}))

	p := w.watcher()
	p.config.Snapshot, p.config.HistoryFrom = []string{source.config.Listen}, []string{source.config.Listen}
	refill := p.gateAt("refill")
	refill.shut(t)
	p.start().reach(end)
	p.until("it has borrowed all history", func(s *status) bool { return s.HistoryFrom.Height == 0 })
	require.Contains(t, p.status().HistoryNote, "the history of blocks 1 to")
	require.NoError(t, readEverything(t, p, &api.Position{Transactions: 2000}))

	refill.open()
	p.until("it has checked and copied that", func(s *status) bool { return s.HistoryNote == "" })
	source.stop()
	require.NoError(t, readEverything(t, p, &api.Position{Transactions: 2000}))
	require.NotEmpty(t, must(filepath.Glob(filepath.Join(p.home, "archive/history/*/0/1-*"))))
}

func TestAnArchiveThatHangsOrIsDamagedCostsOnlyOldReads(t *testing.T) {
	t.Parallel()
	w := newWorld(t, setup{genesis: shortWindow})
	p := w.challenger()
	refill := p.gateAt("refill")
	refill.shut(t)
	w.archiving(p)
	oldest := must(filepath.Glob(filepath.Join(p.home, "archive/history/*/0/1-*")))[0]
	check(t, os.Remove(oldest))
	check(t, syscall.Mkfifo(oldest, 0o600)) // opening it hangs
	ctx, cancel := context.WithCancel(t.Context())
	var waiting sync.WaitGroup
	for range 32 {
		waiting.Go(func() {
			if _, err := p.GetTransaction(ctx, byNumber(0)); err == nil {
				t.Error("a transaction came from a file that is gone")
			}
		})
	}
	end := p.settle(w.trade(2))
	last := must(p.GetTransaction(ctx, byNumber(end.Transactions-1))).Transaction
	unused := &api.GetTransactionRequest_KeySequence{KeySequence: &api.KeySequence{Key: last.Key, Sequence: last.Sequence + 1}}
	requireCode(t, "not_found", second(p.GetTransaction(ctx, &api.GetTransactionRequest{By: unused})))

	cancel()
	waiting.Wait()
	release := must(os.OpenFile(oldest, os.O_RDWR, 0))
	defer release.Close()
	check(t, os.Remove(oldest))
	w.until("a read is told of the loss", func() bool {
		_, err := p.GetStatement(t.Context(), &api.GetStatementRequest{Account: last.Account})
		requireCode(t, "unavailable", err)
		return strings.Contains(err.Error(), archive.ErrMissing.Error())
	})
	refill.open()
	w.until("it has refilled that from the ledger", func() bool { return readEverything(t, p, &api.Position{Transactions: 100}) == nil })
}
