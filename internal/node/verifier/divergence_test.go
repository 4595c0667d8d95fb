package verifier

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/core/merkle"
	"github.com/tidewell/quayside/internal/core/state"
	"github.com/tidewell/quayside/internal/follow/replay"
	"github.com/tidewell/quayside/internal/node/validator/validatortest"
	"github.com/tidewell/quayside/internal/sys/keyfile"
	"github.com/tidewell/quayside/internal/sys/knownbug"
)

// theft is a chain on which a false root of batch 1 has become final, and then the true root of batch 2.
type theft struct {
	*world
	witness  *peer
	snapshot string // serves the state after batch 2, as the thief would
}

func newTheft(t *testing.T, paid bool) *theft {
	w := newWorld(t, setup{genesis: shortWindow})
	return w.rob(w.watcher(), paid, 0)
}

// rob makes the theft after so many honest batches.
func (w *world) rob(witness *peer, paid bool, honest uint64) *theft {
	t := w.t
	var running atomic.Pointer[node]
	witness.adjust = running.Store
	witness.start()
	seal := func(batch uint64, op frame.Op) (root merkle.Hash) {
		w.post(w.script.Frame(frame.TxWork, w.script.Tx(1, op)).Bytes)
		witness.until("it has checked the batch", func(s *status) bool { return s.CheckedBatch >= batch })
		check(t, root.UnmarshalText([]byte(witness.dispute(batch).Batch.TrueRoot)))
		return root
	}
	final := func(entries ...game.Entry) {
		w.land(ledger.Sign(validatortest.Key("rich"), w.g.ID(), &ledger.Play{Tx: &game.Back{Amount: w.g.Game.MinBond, Entries: entries, Until: w.tip() + 1000}}))
		witness.until("the root is final", func(s *status) bool { return s.FinalBatch >= entries[len(entries)-1].Batch })
	}
	parent := w.g.Opening.Root
	for batch := range honest {
		root := seal(batch+1, frame.Op{Kind: frame.Transfer, Account: 2, Amount: 1})
		final(game.Entry{Batch: batch + 1, Parent: parent, Root: root})
		parent = root
	}
	w.until("a ledger that prunes has begun to", func() bool { return honest == 0 || w.up.Pruning(t.Context(), 1).ByAny })
	seal(honest+1, frame.Op{Kind: frame.Transfer, Account: 2, Amount: 1})
	next := seal(honest+2, frame.Op{Kind: frame.Withdraw, Amount: 5000, PublicKey: keyfile.Public(validatortest.Key("carrier"))})

	loot := frame.Withdrawal{To: keyfile.Public(validatortest.Key("thief")), Amount: w.g.Opening.Totals[0] / 2}
	forged, cell := state.New(), state.Cell(loot.Cell())
	forged.Set(state.Outbox, &cell)
	lie, cover := game.Entry{Batch: honest + 1, Parent: parent, Root: forged.Root()}, game.Entry{Batch: honest + 2, Parent: forged.Root(), Root: next}
	if paid {
		final(lie)
		w.land(ledger.Sign(validatortest.Key("thief"), w.g.ID(), &ledger.Payout{Root: forged.Root(), Cells: []state.Cell{cell}, Proof: forged.Prove(state.Outbox)}))
		final(cover)
	} else {
		final(lie, cover) // one block decides both
	}

	n := running.Load()
	w.until("its final state is at batch 2", func() (there bool) {
		check(t, n.Engine.ReadFinal(func(at replay.Checkpoint, _ *state.Store) { there = at.Batch == honest+2 }))
		return there
	})
	var snapshot bytes.Buffer
	check(t, json.NewEncoder(&snapshot).Encode(n.Ledger.Get().Vouchers))
	check(t, n.Engine.Export(&snapshot))
	return &theft{world: w, witness: witness, snapshot: w.serveSnapshot(snapshot.Bytes())}
}

// caughtUp returns a peer's status once it has recorded a block that comes after the call.
func (w *theft) caughtUp(p *peer) *status {
	w.t.Helper()
	tip := w.tip()
	return p.until("it has caught up", func(s *status) bool { return s.HistoryTo.GetHeight() > tip+1 })
}

func (w *theft) requireAlarm(p *peer) {
	w.t.Helper()
	s := w.caughtUp(p)
	require.True(w.t, s.Diverged && s.NotReady != "" && hasAlert(s, "did not compute") && s.SafetyBlocks <= 0, "%v", s)
	require.Zero(w.t, s.AgreedBatch)
}

func TestATrueRootDoesNotHideAnEarlierFalseOne(t *testing.T) {
	t.Parallel()
	w := newTheft(t, true)
	p := w.witness
	w.requireAlarm(p)
	require.Equal(t, api.PostedState_POSTED_STATE_POSTED, must(p.GetTransaction(t.Context(), byNumber(0))).State)
	require.Equal(t, api.PostedState_POSTED_STATE_POSTED, p.dispute(2).Batch.State)
	require.Error(t, second(p.GetWithdrawal(t.Context(), &api.GetWithdrawalRequest{})), "the thief was paid in its place")

	// An honest source gives no snapshot, so this one replays from genesis.
	late := w.challenger()
	late.config.Snapshot = []string{p.config.Listen}
	w.requireAlarm(late.launch())
	require.NotContains(t, late.log(), "started from a snapshot")

	p.stop()
	w.requireAlarm(p.launch())
}

// Once the last final root is its own again, a challenger can win. If it stood aside, the rest of escrow would be anybody's.
func TestTheAlarmDoesNotEndTheDefenceOfLaterBatches(t *testing.T) {
	t.Parallel()
	w := newTheft(t, true)
	p := w.challenger().launch()
	w.requireAlarm(p)
	w.post(w.traffic.Frame(1))
	p.until("it has checked the next batch", func(s *status) bool { return s.CheckedBatch >= 3 })
	require.False(t, hasAlert(w.caughtUp(p), "cannot back"))
	p.until("its backing has decided the batch", func(s *status) bool { return s.FinalBatch >= 3 })
	told := p.dispute(3).Batch
	require.Equal(t, told.TrueRoot, told.FinalRoot)
	require.NotEqual(t, api.PostedState_POSTED_STATE_FINAL, told.State)
	w.requireAlarm(p)
}

func TestStoriesThatWereStoredBeforeTheAlarmNoLongerSayFinal(t *testing.T) {
	t.Parallel()
	w := newTheft(t, false)
	p := w.challenger()
	p.config.Snapshot = []string{w.snapshot}
	var running atomic.Pointer[node]
	p.adjust = running.Store
	refill := p.gateAt("refill")
	refill.shut(t)
	w.caughtUp(p.launch())
	w.post(w.traffic.Frame(1))
	p.until("the next batch is final", func(s *status) bool { return s.AgreedBatch >= 3 })
	w.until("only history has its story", func() bool { return running.Load().Ledger.Get().Floor >= 3 })
	refill.open()
	p.until("it has diverged", func(s *status) bool { return s.Diverged })
	require.NotEqual(t, api.PostedState_POSTED_STATE_FINAL, p.dispute(3).Batch.State)
	listed := must(p.ListBatches(t.Context(), &api.ListBatchesRequest{From: 3})).Batches
	require.NotEqual(t, api.PostedState_POSTED_STATE_FINAL, listed[0].State)
}

func TestTheAlarmOutlivesARebuild(t *testing.T) {
	t.Parallel()
	w := newTheft(t, false)
	p := w.witness
	w.requireAlarm(p)
	p.stop()
	check(t, os.RemoveAll(filepath.Join(p.home, "data", "replay")))
	p.config.Snapshot = []string{w.snapshot}
	p.gateAt("refill").shut(t)
	w.requireAlarm(p.launch())
	require.Contains(t, p.log(), "started from a snapshot")
}

func TestANodeThatStartsFromASnapshotSeesThatEscrowIsShort(t *testing.T) {
	t.Parallel()
	w := newTheft(t, true)
	p := w.watcher()
	p.config.Snapshot = []string{w.snapshot}
	p.gateAt("refill").shut(t)
	w.requireAlarm(p.launch())
	require.Contains(t, p.log(), "escrow holds less")
}

func TestARefillChecksTheRootsBeforeASnapshot(t *testing.T) {
	t.Parallel()
	w := newTheft(t, false)
	p := w.watcher()
	p.config.Snapshot = []string{w.snapshot}
	p.launch().until("it has diverged", func(s *status) bool { return s.Diverged })
	w.requireAlarm(p)
	require.Contains(t, p.log(), "started from a snapshot")
}

// Nothing but the pruned blocks tells this chain from an honest one.
func TestANewNodeSeesATheftThatWasPruned(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, knownbug.Bug{ID: "V2", Symptom: "it is ready on a chain with a false final root"}, func(t *testing.T) {
		w := newTheft(t, false)
		p := w.watcher()
		p.config.Snapshot = []string{w.snapshot}
		p.gateAt("refill").shut(t) // as if no ledger node had those blocks
		require.True(t, w.caughtUp(p.launch()).Diverged, "it is ready on a chain with a false final root")
	})
}
