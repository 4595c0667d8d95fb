package verifier

import (
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/ledger"
)

func TestUnderALongWindowANewReaderServesFromARecentStateAndCallsNothingFinalEarly(t *testing.T) {
	t.Parallel()
	w, ctx := newWeek(t, shortDay), t.Context()
	source := w.challenger("honest").start()
	w.runTo(2.5)
	w.stateAfter(source, w.day) // so that the reader replays only part of the second period

	p, running := w.watcher(), new(atomic.Pointer[node])
	p.config.HistoryFrom = []string{source.config.Listen}
	refill := p.gateAt("refill")
	refill.shut(t)
	gated := p.adjust
	w.nodes[p], p.adjust = running, func(n *node) {
		gated(n)
		running.Store(n)
	}
	w.catchUp(p.launch())
	note := p.until("it has all history", func(s *status) bool { return s.HistoryFrom.Height == 0 && s.NotReady == "" }).HistoryNote
	require.Contains(t, note, "judges no root of batches 1 to")
	first := must(p.GetTransaction(ctx, byNumber(0)))
	require.Equal(t, api.PostedState_POSTED_STATE_POSTED, first.State)
	require.Greater(t, first.BlocksToFinal, w.day)
	requireCode(t, "unavailable", second(p.ProveBalance(ctx, &api.ProveBalanceRequest{})))
	requireCode(t, "out_of_range", second(p.GetDispute(ctx, &api.GetDisputeRequest{Batch: 1})))

	refill.open()
	w.stop(p)
	refill.shut(t)
	keyed := w.challenger("joiner")
	check(t, os.CopyFS(filepath.Join(keyed.home, "data"), os.DirFS(filepath.Join(p.home, "data"))))
	w.catchUp(keyed.launch())
	require.Contains(t, keyed.log(), "from_block=1 ", "a stake must defend every open period")
	w.stop(keyed)
	w.catchUp(p.launch())

	w.runTo(8.2)
	w.until("both have the ledger's final root", func() bool {
		var final uint64
		w.solo.Read(func(s *ledger.State) { final = s.Final().Batch })
		return final > 0 && source.status().AgreedBatch == final && running.Load().Head.Get() != nil && running.Load().Head.Get().Final.Batch == final
	})
	want := must(source.GetEscrow(ctx, &api.GetEscrowRequest{}))
	require.Equal(t, want.WithdrawalsFinal, must(p.GetEscrow(ctx, &api.GetEscrowRequest{})).WithdrawalsFinal)
	require.Equal(t, api.PostedState_POSTED_STATE_FINAL, must(p.GetTransaction(ctx, byNumber(0))).State)
	require.Equal(t, api.PostedState_POSTED_STATE_POSTED, must(p.GetWithdrawal(ctx, &api.GetWithdrawalRequest{Number: want.WithdrawalsFinal})).State)
	w.until("it has borrowed that period's stories", func() bool { return second(p.GetDispute(ctx, &api.GetDisputeRequest{Batch: 1})) == nil })

	refill.open()
	w.runTo(10.2)
	p.until("it has checked all that it took on trust", func(s *status) bool { return s.HistoryNote == "" && s.NotReady == "" })
	must(p.ProveBalance(ctx, &api.ProveBalanceRequest{}))
	require.False(t, must(p.ListBatches(ctx, &api.ListBatchesRequest{From: 1, Limit: 1000})).Partial)
}
