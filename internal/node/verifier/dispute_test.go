package verifier

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/lab/liar"
	"github.com/tidewell/quayside/internal/lab/liar/cast"
	"github.com/tidewell/quayside/internal/sys/home"
)

type status = api.GetVerifierStatusResponse

// slower leaves a clock of 13 s, for tests that work out hundreds of moves or restart in mid-duel.
func slower(g *genesis.Genesis) { g.BlockMillis = 100 }

// requireWon checks a decided batch's story: every one of that many liars lost its stake, and the true root is final.
func requireWon(t *testing.T, d *api.GetDisputeResponse, liars uint32) {
	t.Helper()
	b := d.Batch
	if b.State != api.PostedState_POSTED_STATE_FINAL || b.FinalRoot != b.TrueRoot || b.InvalidRoots != liars || b.RemovedRoots != liars {
		t.Fatalf("want the true root final and %d removed: %v", liars, b)
	}
	if first := b.Roots[0]; first.Verdict != api.Verdict_VERDICT_VALID || first.Standing != api.Standing_STANDING_FINAL {
		t.Errorf("the first root is %v", first)
	}
	for _, rival := range d.Rivals {
		if lied := rival.Verdict == api.Verdict_VERDICT_INVALID; rival.Forfeited != lied {
			t.Errorf("rival %v", rival)
		}
	}
}

func hasAlert(s *status, words string) bool {
	return slices.ContainsFunc(s.Alerts, func(alert string) bool { return strings.Contains(alert, words) })
}

func TestFalseRootIsBisectedToOneInstruction(t *testing.T) {
	t.Parallel()
	w := newWorld(t, setup{})
	honest, watcher := w.challenger().start(), w.watcher().start()
	report := w.attack(liar.MovedCent, cast.Attack{Batch: 1})
	at := w.trade(3)
	claim := report().Claims[0]
	honest.settle(at)
	watcher.settle(at)

	for _, p := range []*peer{honest, watcher} {
		d := p.dispute(1)
		requireWon(t, d, 1)
		if len(d.Duels) != 1 || d.StepProofs != 1 || d.OutByProof != 1 || d.HonestMoves != 4 || d.Forfeited != w.g.Game.MinBond {
			t.Fatalf("the story is %v", d)
		}
		duel, steps := d.Duels[0], uint64(1)<<42
		for _, move := range duel.Moves {
			if move.Steps != steps || claim.Position-move.Start >= steps {
				t.Errorf("move %v does not hold position %d in %d steps", move, claim.Position, steps)
			}
			steps /= 64
		}
		step := duel.Step
		if step.Position != claim.Position || step.Instruction == "" || duel.Winner != d.Rivals[0].Stake || duel.End != api.Defeat_DEFEAT_PROOF {
			t.Errorf("the lie was at %d, and the duel is %v", claim.Position, duel)
		}
		if step.Transaction == nil {
			t.Fatalf("the step %v names no transaction", step)
		}
		tx := must(p.GetTransaction(t.Context(), &api.GetTransactionRequest{By: &api.GetTransactionRequest_Number{Number: *step.Transaction}}))
		if tx.Transaction.Batch != 1 || tx.State != api.PostedState_POSTED_STATE_FINAL {
			t.Errorf("the step's transaction is %v", tx)
		}
		disputed := must(p.ListBatches(t.Context(), &api.ListBatchesRequest{Disputed: true})).Batches
		if len(disputed) == 0 || disputed[0].Number != 1 {
			t.Errorf("the disputed batches are %v", disputed)
		}
	}
	if s := watcher.status(); s.Challenger != nil || s.InvalidRoots != 0 {
		t.Errorf("the watcher's status is %v", s)
	}
	if _, metrics := honest.get("/metrics"); !strings.Contains(metrics, "quayside_verifier_safety_blocks ") {
		t.Errorf("the metrics are:\n%s", metrics)
	}
}

// Faults V1 and V3: being behind is not a verdict, and is reported.
func TestPausedReplayGivesNoVerdictAndThenWins(t *testing.T) {
	t.Parallel()
	w := newWorld(t, setup{})
	honest := w.challenger()
	replay := honest.gateAt("replay")
	honest.start()
	replay.shut(t)
	report := w.attack(liar.Scattered, cast.Attack{Batch: 1, Count: 2, Styles: []cast.Style{cast.Throw, cast.Prompt}})
	at := w.trade(20)

	half := int64(w.g.Game.Window / 2)
	s := honest.until("half the window is gone", func(s *status) bool { return s.SafetyBlocks <= half && s.UncheckedRoots > 0 })
	if !s.Freshness.Stale || !hasAlert(s, "blocks behind") || s.InvalidRoots != 0 || s.Challenger.Staked != 0 {
		t.Errorf("the status is %v", s)
	}
	if code, _ := honest.get("/readyz"); code == 200 {
		t.Error("it is ready while it is behind")
	}
	roots := honest.dispute(1).Batch.Roots
	for _, root := range roots {
		if root.Verdict != api.Verdict_VERDICT_NOT_YET_CHECKED {
			t.Errorf("before replay: %v", root)
		}
	}
	if len(roots) != 2 {
		t.Errorf("want a true root and a false one: %v", roots)
	}

	replay.open()
	report()
	honest.settle(at)
	requireWon(t, honest.dispute(1), 1)
}

// Fault C5: a burst of roots arrives while the verifier's connection is cut.
func TestTwoHundredRootsPostedWhileCutOff(t *testing.T) {
	t.Parallel()
	w := newWorld(t, setup{genesis: slower})
	honest, watcher, link := w.challenger(), w.watcher().start(), w.link(w.ledger.Addresses[0])
	honest.config.Ledger = []string{link.address}
	honest.start()
	link.shut(t)
	report := w.attack(liar.Mixed, cast.Attack{Batch: 1, Count: 200, Styles: []cast.Style{cast.Slow}})
	at := w.trade(5)
	watcher.until("all the roots are posted", func(s *status) bool { return s.InvalidRoots == 200 })

	before := honest.until("it knows that it is cut off", func(s *status) bool { return hasAlert(s, "cut off") })
	account := must(honest.GetAccount(t.Context(), &api.GetAccountRequest{Account: 5}))
	if !account.Freshness.Stale || account.Position.Transactions != 0 || before.SafetyBlocks >= int64(w.g.Game.Window) {
		t.Errorf("while cut off it answers %v, with status %v", account, before)
	}
	if _, err := honest.GetTransaction(t.Context(), byNumber(0)); err == nil || !strings.Contains(err.Error(), "stale") {
		t.Errorf("of a transaction that it has not heard of it says %v", err)
	}
	link.sever()
	link.open()

	report()
	honest.settle(at)
	d := honest.dispute(1)
	requireWon(t, d, 200)
	if d.OutByRank != 0 || d.Rivals[0].Out != api.Defeat_DEFEAT_NONE {
		t.Errorf("%d liars were not met in a duel, and the honest stake is %v", d.OutByRank, d.Rivals[0])
	}
}

func TestRestartsInMidDispute(t *testing.T) {
	t.Parallel()
	w := newWorld(t, setup{genesis: slower})
	honest := w.challenger().start()
	report := w.attack(liar.Scattered, cast.Attack{Batch: 1, Count: 3, Styles: []cast.Style{cast.Slow}})
	at := w.trade(20)
	for moves := uint32(1); moves <= 4; moves += 3 {
		honest.until("it has moved", func(s *status) bool { return s.SealedBatch > 0 && honest.dispute(1).HonestMoves >= moves })
		answered := honest.status().Position
		honest.stop()
		honest.launch()
		w.until("it answers again", func() bool {
			account, err := honest.GetAccount(t.Context(), &api.GetAccountRequest{Account: 5})
			if err == nil && account.Position.Height < answered.Height {
				t.Errorf("it went back from %v to %v", answered, account.Position)
			}
			return err == nil
		})
	}
	report()
	honest.settle(at)
	d := honest.dispute(1)
	if requireWon(t, d, 3); d.Rivals[0].Out != api.Defeat_DEFEAT_NONE || d.RivalCount != 4 {
		t.Errorf("the rivals are %v", d.Rivals)
	}
}

func TestAnEmptyDiskInMidDispute(t *testing.T) {
	t.Parallel()
	w := newWorld(t, setup{genesis: slower})
	honest := w.challenger().start()
	report := w.attack(liar.Scattered, cast.Attack{Batch: 1, Count: 6, Styles: []cast.Style{cast.Slow}})
	at := w.trade(20)
	honest.until("it has moved", func(s *status) bool { return s.SealedBatch > 0 && honest.dispute(1).HonestMoves >= 6 })
	honest.stop()
	check(t, os.RemoveAll(filepath.Join(honest.home, home.DataDir)))
	honest.start()
	report()
	honest.settle(at)
	d := honest.dispute(1)
	if requireWon(t, d, 6); d.Rivals[0].Out != api.Defeat_DEFEAT_NONE || d.RivalCount != 7 {
		t.Errorf("the rivals are %v", d.Rivals)
	}
}

func TestStalledHistoryDoesNotStallTheDuel(t *testing.T) {
	t.Parallel()
	w := newWorld(t, setup{genesis: func(g *genesis.Genesis) { g.Limits.BatchBlocks = 16 }}) // time for several trades
	honest := w.challenger()
	disk := honest.gateAt("record")
	refill := honest.gateAt("refill")
	gated := honest.adjust
	honest.adjust = func(n *node) {
		gated(n)
		n.historian.QueueBytes = 1
	}
	honest.start()
	disk.shut(t)
	refill.shut(t)
	report := w.attack(liar.WrongHalt, cast.Attack{Batch: 1})
	var trades []*api.Position
	for range 5 {
		trades = append(trades, w.trade(1))
	}
	at := trades[len(trades)-1]
	if r := report(); r.Removed != 1 || r.Final != 0 {
		t.Fatalf("%+v", r)
	}
	// On a slow machine the last trades come long after the disputed batch, and replay has had no need to reach them.
	replayed := honest.status().Position.Height
	passed := slices.DeleteFunc(trades, func(trade *api.Position) bool { return trade.Height >= replayed })
	require.Greater(t, len(passed), 1, "the first has the queue's room")
	leftOut := passed[len(passed)-1].Height
	disk.open()
	honest.reach(w.trade(1))
	if s := honest.status(); s.HistoryFrom.Height < leftOut {
		t.Errorf("history claims to start at %v, before blocks that it left out", s.HistoryFrom)
	}
	reference := w.watcher().start()
	reference.reach(at)
	lost := must(reference.ListBlocks(t.Context(), &api.ListBlocksRequest{From: leftOut, Limit: 1})).Blocks[0].FirstTransaction
	requireCode(t, "out_of_range", second(honest.GetTransaction(t.Context(), byNumber(lost))))
	refill.open()
	requireWhole(t, reference, honest, honest.settle(at))
}

// With nobody to challenge it a false root becomes final. A watcher must never call that valid.
func TestWatcherRaisesTheAlarm(t *testing.T) {
	t.Parallel()
	w := newWorld(t, setup{genesis: shortWindow})
	watcher := w.watcher().start()
	report := w.attack(liar.WrongFirstStep, cast.Attack{Batch: 1})
	w.trade(1)
	if r := report(); r.Final != 1 {
		t.Fatalf("%+v", r)
	}
	s := watcher.until("it has diverged", func(s *status) bool { return s.Diverged && hasAlert(s, "did not compute") })
	b := watcher.dispute(1).Batch
	if s.SafetyBlocks > 0 || s.NotReady == "" || b.State != api.PostedState_POSTED_STATE_POSTED || b.Roots[0].Verdict != api.Verdict_VERDICT_INVALID {
		t.Errorf("status %v, batch %v", s, b)
	}
	if tx := must(watcher.GetTransaction(t.Context(), byNumber(0))); tx.State != api.PostedState_POSTED_STATE_POSTED {
		t.Errorf("a transaction under the false root is %v", tx.State)
	}
	requireCode(t, "unavailable", second(watcher.ProveBalance(t.Context(), &api.ProveBalanceRequest{Account: 1})))
}
