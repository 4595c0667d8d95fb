package disputetext

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/dispute/game"
)

// contest is one honest stake and one liar, a move into their duel.
func contest() Teller {
	return Teller{
		Game:  game.DefaultParams(),
		Money: func(units uint64) string { return fmt.Sprintf("$%d", units) },
		GetDisputeResponse: &api.GetDisputeResponse{
			Batch:      &api.Batch{Number: 3, TrueRoot: "aa", RootCount: 2, InvalidRoots: 1, BlocksToFinal: 45},
			RivalCount: 2, DuelCount: 1,
			Rivals: []*api.Rival{
				{Stake: 1, Amount: 50, Root: "aa", Verdict: api.Verdict_VERDICT_VALID},
				{Stake: 2, Amount: 10, Root: "bb", Verdict: api.Verdict_VERDICT_INVALID},
			},
			Duels: []*api.Duel{{
				Number: 9, Higher: 1, Lower: 2, ToMove: 2, TurnBegan: 20, HigherClock: 129, LowerClock: 100,
				Moves: []*api.Narrowing{{Height: 20, Stake: 1, Steps: 1 << 42}},
			}},
		},
	}
}

func prove(t Teller) {
	t.OutByProof, t.Forfeited = 1, 10
	liar, duel := t.Rivals[1], t.Duels[0]
	liar.Out, liar.OutHeight, liar.Forfeited, liar.PaidTo = api.Defeat_DEFEAT_PROOF, 30, true, "cc"
	duel.End, duel.EndedHeight, duel.Winner, duel.Loser = api.Defeat_DEFEAT_PROOF, 30, 1, 2
	duel.Step = &api.DecidingStep{Instruction: "add a0, a1, a2", Function: "rules.pay", Transaction: new(uint64(77))}
}

func TestReportSaysHowItStands(t *testing.T) {
	for _, tc := range []struct {
		change func(Teller)
		want   []string
	}{
		{func(Teller) {}, []string{"1 false root against the valid one, with 1 stake still in", "1m30s", "cuts the 4,398,046,511,104 steps", "It is stake 2's move", "stake 2 has 100"}},
		{prove, []string{"1 false root beaten", "`add a0, a1, a2`", "stake 2 loses, and forfeits $10", "in rules.pay, for transaction 77", "half to cc"}},
		{func(t Teller) { t.Duels[0].End, t.Duels[0].Loser = api.Defeat_DEFEAT_CLOCK, 2 }, []string{"stake 2 runs out of time"}},
		{func(t Teller) { t.Batch.State, t.Batch.VoidedHeight = api.PostedState_POSTED_STATE_FINAL, 21 }, []string{"voided its backings in block 21"}},
		{func(t Teller) { t.Batch.TrueRoot = "" }, []string{"cannot say which root is valid"}},
		{func(t Teller) { t.Rivals[0].Out, t.OutByClock = api.Defeat_DEFEAT_CLOCK, 1 }, []string{"No stake stands behind the valid root"}},
		{func(t Teller) { t.Batch.FinalHeight = 300 }, []string{"did not compute is final"}},
		{func(t Teller) { t.Batch.FinalHeight, t.Batch.FinalRoot = 300, "aa" }, []string{"valid root won in block 300, but after a false root"}},
		{func(t Teller) {
			t.Batch.FinalHeight, t.Batch.State, t.Batch.RemovedRoots = 300, api.PostedState_POSTED_STATE_FINAL, 1
		}, []string{"final since block 300. The ledger threw out 1 false root."}},
		{func(t Teller) { t.RivalCount = 20_002 }, []string{"with 20,001 stakes still in", "and 20,000 more"}},
		{func(t Teller) { t.Batch.Transactions = 1 }, []string{": 1 transaction, sealed"}},
		{func(t Teller) {
			prove(t)
			t.Rivals[1].OutInBatch = 2
		}, []string{"lost to a step proof over batch 2, in block 30; forfeited"}},
		{func(t Teller) {
			passing := &api.Rival{Verdict: api.Verdict_VERDICT_VALID, Out: api.Defeat_DEFEAT_PROOF, OutHeight: 30, OutInBatch: 4, Forfeited: true}
			t.Rivals = slices.Insert(t.Rivals, 1, slices.Repeat([]*api.Rival{passing}, 20)...)
			t.RivalCount, t.OutByProof = 22, 20
		}, []string{"right about this batch, but out over batch 4", "In all, 0 lost to a step proof", "20 stakes on the valid root went out"}},
	} {
		teller := contest()
		tc.change(teller)
		got := strings.Join(teller.Report(2*time.Second, 10), "\n")
		for _, want := range tc.want {
			if !strings.Contains(got, want) {
				t.Errorf("%q is missing from:\n%s", want, got)
			}
		}
	}
}

// The demo prints each line once, as it appears.
func TestADuelsLinesOnlyGrow(t *testing.T) {
	teller := contest()
	before := teller.Duel(teller.Duels[0])
	prove(teller)
	if after := teller.Duel(teller.Duels[0]); len(after) <= len(before) || !slices.Equal(before, after[:len(before)]) {
		t.Errorf("%q became %q", before, after)
	}
}

func TestTheValidRootsDuelIsPreferred(t *testing.T) {
	teller := contest()
	teller.Duels = slices.Insert(teller.Duels, 0,
		&api.Duel{Number: 1, Higher: 1, Lower: 5, End: api.Defeat_DEFEAT_DROPPED},
		&api.Duel{Number: 2, Higher: 4, Lower: 5, End: api.Defeat_DEFEAT_PROOF, Step: &api.DecidingStep{}})
	if best := teller.BestDuel(); best.Number != 9 {
		t.Errorf("picked duel %d", best.Number)
	}
}

func TestADuelIsNotToldByTheTermsOfGenesis(t *testing.T) {
	amended := contest()
	amended.Duels[0].Moves[0].Steps = 1 << 36
	told := strings.Join(amended.Duel(amended.Duels[0]), "\n")
	if strings.Contains(told, "4,398,046,511,104") || strings.Contains(told, "64 parts") || !strings.Contains(told, "68,719,476,736 steps") {
		t.Error(told)
	}
}
