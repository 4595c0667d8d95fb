package verifier

import (
	"context"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/era"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/merkle"
	"github.com/tidewell/quayside/internal/follow"
	"github.com/tidewell/quayside/internal/lab/liar"
	"github.com/tidewell/quayside/internal/lab/liar/cast"
	"github.com/tidewell/quayside/internal/lab/workload"
	"github.com/tidewell/quayside/internal/node/validator/validatortest"
	"github.com/tidewell/quayside/internal/sys/keyfile"
	"github.com/tidewell/quayside/internal/sys/knownbug"
)

// restore has the ledger go on from its last block under a new signing id.
func (w *world) restore() {
	opened := w.ledger.Act(era.Restore, nil).Opens(era.First(w.g))
	w.ledger.StartAll()
	w.signingID = must(w.up.Block(w.t.Context(), opened.First)).Era().SigningID
	w.traffic = must(w.people.NewGenerator(workload.Config{Chain: w.signingID, Mix: workload.Exchange, Reserved: reserved}))
}

func TestAChallengerDefendsBatchesFromBothSidesOfARestore(t *testing.T) {
	t.Parallel()
	w := newWorld(t, setup{genesis: openGame(150, 4)})
	honest := w.challenger().start()
	honest.reach(w.trade(1))
	w.restore()
	after := w.trade(1)
	honest.until("it has checked both", func(s *status) bool { return s.CheckedBatch >= 2 && s.Position.GetHeight() > after.Height })
	report := w.attack(liar.Scattered, cast.Attack{Count: 2, Batch: 1, Batches: 2, Spread: true})()
	require.Equal(t, 2, report.Removed)
	honest.settle(after)
	for batch := uint64(1); batch <= 2; batch++ {
		dispute := honest.dispute(batch)
		require.Equal(t, dispute.Batch.TrueRoot, dispute.Batch.FinalRoot)
		require.Positive(t, dispute.StepProofs)
	}
	require.False(t, hasAlert(honest.status(), follow.KeptAside), "it had no block past the cut")
}

func TestAVerifierBrakesAfterARestore(t *testing.T) {
	t.Parallel()
	w := newWorld(t, setup{genesis: lowFloor})
	w.restore()
	honest := w.challenger()
	replay := honest.gateAt("replay")
	honest.start()
	replay.shut(t)
	w.flood("the ledger is braked", isBraked)
}

func TestAVerifierThatMeetsAnotherHistoryAnswersNothingUntilAnAct(t *testing.T) {
	t.Parallel()
	w := newWorld(t, setup{genesis: shortWindow})
	image := filepath.Join(t.TempDir(), "data")
	w.ledger.Stop(0)
	check(t, os.CopyFS(image, os.DirFS(w.ledger.Data(0))))
	w.ledger.Restart(0)
	p := w.watcher().start()
	lost := p.reach(w.trade(2))
	p.stop()
	seen := w.tip()

	w.ledger.Stop(0)
	check(t, os.RemoveAll(w.ledger.Data(0)))
	check(t, os.CopyFS(w.ledger.Data(0), os.DirFS(image)))
	w.ledger.Restart(0)
	must(w.ledger.Client().Block(t.Context(), seen+5))
	p.launch().until("it says so", func(s *status) bool { return hasAlert(s, "the ledger has gone back") })
	requireCode(t, "unavailable", second(p.GetTransaction(t.Context(), byNumber(0))))

	w.restore()
	s := p.until("it has rebuilt", func(s *status) bool { return s.NotReady == "" && hasAlert(s, follow.KeptAside) })
	require.Less(t, s.Position.Transactions, lost.Transactions)
	require.Equal(t, w.signingID.String(), must(p.GetChain(t.Context(), new(api.GetChainRequest))).SigningId)
}

// Its catalog and fees may be those of blocks that the restore dropped.
func TestAVerifierShortOfARestoreDoesNotDescribeTheChain(t *testing.T) {
	t.Parallel()
	w := newWorld(t, setup{})
	p := w.watcher().start()
	p.reach(w.trade(1))
	p.stop()
	w.trade(1)
	w.restore()
	var withheld atomic.Bool
	withheld.Store(true)
	w.ledger.Stop(0)
	w.ledger.Nodes[0].Hooks.Serve = func(next http.Handler) http.Handler {
		return http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
			if withheld.Load() && strings.HasPrefix(r.URL.Path, "/v1/blocks") {
				http.Error(out, "not now", http.StatusServiceUnavailable)
				return
			}
			next.ServeHTTP(out, r)
		})
	}
	w.ledger.StartAll()

	p.launch().until("it says that it is short of a restore", func(*status) bool {
		chain, err := p.GetChain(t.Context(), new(api.GetChainRequest))
		require.NotEqual(t, w.signingID.String(), chain.GetSigningId())
		return err != nil && strings.Contains(err.Error(), "the ledger was restored")
	})
	withheld.Store(false)
	p.reach(w.trade(1))
	require.Equal(t, w.signingID.String(), must(p.GetChain(t.Context(), new(api.GetChainRequest))).SigningId)
}

// The node has no block past the cut, so it runs on. Its reader may have had lost blocks from another node.
func TestAFeedEndsAtARestoreThatItsVerifierOutlives(t *testing.T) {
	t.Parallel()
	w := newWorld(t, setup{})
	p := w.watcher().start()
	cut := p.reach(w.trade(1))
	feed := must(p.WatchOutcomes(t.Context(), &api.WatchOutcomesRequest{From: &cut.Transactions}))
	defer feed.Close()
	require.True(t, feed.Receive(), feed.Err())
	w.restore()
	w.trade(1)
	for feed.Receive() {
		require.Equal(t, cut.Transactions, feed.Msg().Next)
	}
	requireCode(t, "unavailable", feed.Err())
}

// backUp copies the ledger's disk, and returns a function that restores it with loss.
func (w *world) backUp() (loseAllSince func()) {
	t := w.t
	image := filepath.Join(t.TempDir(), "data")
	w.ledger.Stop(0)
	check(t, os.CopyFS(image, os.DirFS(w.ledger.Data(0))))
	w.ledger.Restart(0)
	return func() {
		w.ledger.Wipe(0)
		check(t, os.CopyFS(w.ledger.Data(0), os.DirFS(image)))
		w.restore()
		w.chunks, w.lastChunk = 0, merkle.Hash{}
	}
}

func TestAFeedIsNotResumedAtANumberThatARestoreDropped(t *testing.T) { // LV5
	t.Parallel()
	w := newWorld(t, setup{})
	loseAllSince := w.backUp()
	p := w.watcher().start()
	resume := func(from uint64, signingID string) (*api.WatchPaymentsResponse, error) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		feed := must(p.WatchPayments(ctx, &api.WatchPaymentsRequest{From: &from, SigningId: signingID}))
		feed.Receive()
		return feed.Msg(), feed.Err()
	}
	saved := must(resume(p.reach(w.trade(1)).Transactions, ""))
	p.stop()

	loseAllSince()
	p = w.watcher().start()
	current := must(resume(0, "")).SigningId
	require.Equal(t, current, must(resume(saved.Next, current)).SigningId)
	for signingID, code := range map[string]string{
		"": "failed_precondition", saved.SigningId: "failed_precondition", "junk": "invalid_argument",
		w.ledger.Genesis.ID().Restored(1<<47, merkle.Hash{}).String(): "unavailable",
	} {
		_, err := resume(saved.Next, signingID)
		requireCode(t, code, err)
		_, err = p.ListTrades(t.Context(), &api.ListTradesRequest{After: "0-0@" + signingID})
		requireCode(t, code, err)
		_, err = p.GetStatement(t.Context(), &api.GetStatementRequest{From: &saved.Next, SigningId: signingID})
		requireCode(t, code, err)
	}
	var first *api.ListTradesResponse
	w.until("trading has reopened", func() bool {
		p.reach(w.trade(1))
		first = must(p.ListTrades(t.Context(), &api.ListTradesRequest{FromTimeMs: new(int64(0)), Limit: 1}))
		return first.More
	})
	require.NotEmpty(t, must(p.ListTrades(t.Context(), &api.ListTradesRequest{After: first.Next})).Trades)
	require.Equal(t, current, must(p.GetStatement(t.Context(), &api.GetStatementRequest{From: new(uint64(1)), SigningId: current})).SigningId)
}

func TestALookUpRefusesANumberThatARestoreDropped(t *testing.T) { // LV114
	t.Parallel()
	w := newWorld(t, setup{})
	loseAllSince := w.backUp()
	w.trade(1)
	loseAllSince()
	p := w.watcher().start()
	p.reach(w.trade(1))
	for _, r := range []*api.GetTransactionRequest{byNumber(0), byNumber(1), {By: &api.GetTransactionRequest_Deposit{Deposit: 1}}} {
		requireCode(t, "failed_precondition", second(p.GetTransaction(t.Context(), r)))
	}
	requireCode(t, "failed_precondition", second(p.GetWithdrawal(t.Context(), &api.GetWithdrawalRequest{})))

	since := byNumber(1)
	since.SigningId = w.signingID.String()
	must(p.GetTransaction(t.Context(), byID(must(p.GetTransaction(t.Context(), since)).Transaction.Id)))
	requireCode(t, "not_found", second(p.GetWithdrawal(t.Context(), &api.GetWithdrawalRequest{Number: 1 << 40, SigningId: since.SigningId})))
}

// withdrawnSinceARestore returns a verifier, and the request for the transaction of withdrawal 0, whose number a lost one had too.
func withdrawnSinceARestore(t *testing.T) (*peer, *api.GetTransactionRequest) {
	w := newWorld(t, setup{})
	loseAllSince := w.backUp()
	w.trade(1)
	loseAllSince()
	p := w.watcher().start()
	ask := &api.GetTransactionRequest{By: &api.GetTransactionRequest_KeySequence{KeySequence: &api.KeySequence{Key: maker, Forced: true}}}
	ask.AtLeast = p.reach(w.force(frame.Op{Kind: frame.Withdraw, PublicKey: keyfile.Public(validatortest.Key("payee")), Amount: 1}))
	return p, ask
}

func TestAnEarlierClientFollowsItsDepositAndNoLostWithdrawalOnARestoredChain(t *testing.T) { // CL301, CL721
	t.Parallel()
	p, ask := withdrawnSinceARestore(t)
	ctx, at := t.Context(), ask.AtLeast
	requireCode(t, "not_found", second(p.GetTransaction(ctx, &api.GetTransactionRequest{By: &api.GetTransactionRequest_Deposit{Deposit: 9}, AfterHeight: at.Height})))

	// Being told of the new one does not show which of the two a connection means.
	made := must(p.GetTransaction(ctx, ask)).Transaction.Operations[0].Withdrawal
	for _, r := range []*api.GetWithdrawalRequest{{AtLeast: at}, {}, {AtLeast: at, SigningId: p.w.ledger.Genesis.ID().String()}} {
		requireCode(t, "failed_precondition", second(p.GetWithdrawal(ctx, r)))
	}
	require.Equal(t, made.To, must(p.GetWithdrawal(ctx, &api.GetWithdrawalRequest{AtLeast: at, SigningId: p.w.signingID.String()})).Withdrawal.To)
}

func TestAnEarlierClientFollowsItsWithdrawalOnARestoredChain(t *testing.T) {
	t.Parallel()
	const symptom = "a withdrawal from after the restore is refused"
	knownbug.Expect(t, knownbug.Bug{ID: "CL301", Symptom: symptom}, func(t *testing.T) {
		p, ask := withdrawnSinceARestore(t)
		must(p.GetTransaction(t.Context(), ask))
		require.NoError(t, second(p.GetWithdrawal(t.Context(), &api.GetWithdrawalRequest{AtLeast: ask.AtLeast})), symptom)
	})
}
