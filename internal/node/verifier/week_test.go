package verifier

import (
	"context"
	"flag"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/core/machine"
	"github.com/tidewell/quayside/internal/core/machine/retired"
	"github.com/tidewell/quayside/internal/lab/liar"
	"github.com/tidewell/quayside/internal/node/verifier/replica"
)

var wholeWeek = flag.Bool("week", false, "play the long window's tests at the real terms, with 200 liars; that takes half an hour")

// shortDay is the blocks in a day without that flag.
const shortDay = 420

// A gang is beaten on the first day and another on the tenth. Between them a thief duels a verifier that is away for three days, in two slices.
func TestTenDaysOfALongWindow(t *testing.T) {
	t.Parallel()
	w := newWeek(t, shortDay)
	w.sells = true
	p := w.challenger("honest").start()
	first := w.attack("first gang", liar.Mixed, w.liars, 1)
	thief := w.attack("thief", liar.InventedWithdrawal, 1, 2)
	last := w.attack("last gang", liar.Mixed, w.liars, 10)

	w.awaitRoots(p, first)
	w.restart(p) // in the middle of its duels
	w.awaitBeaten(p, first)
	w.runTo(1.5)
	early := w.ledgerBytes()

	period := w.awaitRoots(p, thief)
	require.Equal(t, 3*w.day, p.status().Challenger.AllowanceBlocks)
	w.cutOffInDuel(p, 3*w.day, 2)
	w.awaitBeaten(p, thief)
	status := p.until("it warns", func(s *api.GetVerifierStatusResponse) bool {
		return slices.ContainsFunc(s.Alerts, regexp.MustCompile("can be cut off for only").MatchString)
	})
	require.Equal(t, period.Number, status.Challenger.AllowanceBatch)
	t.Logf("after 3 days away, %d blocks of its allowance are left", status.Challenger.AllowanceBlocks)

	w.runTo(7.9)
	withdrawal := must(p.GetWithdrawal(t.Context(), &api.GetWithdrawalRequest{}))
	require.Equal(t, api.PostedState_POSTED_STATE_CLAIMED, withdrawal.State)
	require.Zero(t, w.balance("carrier"), "nothing is paid before a window has passed")
	require.Equal(t, w.forced-1, w.balance("seller"))
	require.Equal(t, w.forced-1, w.deeds())

	w.runTo(9.4)
	p.until("two periods are final", func(s *api.GetVerifierStatusResponse) bool { return s.AgreedBatch == period.Number })
	w.until("their withdrawals are paid", func() bool {
		escrow := must(p.GetEscrow(t.Context(), &api.GetEscrowRequest{}))
		return escrow.WithdrawalsFinal == 2*period.Number && w.balance("carrier") == period.Number && w.deeds() == w.forced-1-period.Number
	})
	require.Equal(t, w.forced-1, w.balance("seller"))
	require.Equal(t, weekBond+2*period.Number-(w.forced-1)*(1+ledger.PurchaseFee(w.g.Fees.Ledger, 1)), w.balance("provider"))
	joiner := w.challenger("joiner")
	joiner.config.Snapshot = []string{p.config.Listen}
	w.catchUp(joiner.launch())
	status = joiner.until("it backs", func(s *api.GetVerifierStatusResponse) bool { return s.Challenger.GetStaked() > 0 })
	require.Zero(t, status.Challenger.AllowanceBlocks, "it came late for the oldest period")
	require.Equal(t, 3*w.day, p.status().Challenger.AllowanceBlocks, "the period of its outage is decided")
	w.stop(joiner)

	w.awaitRoots(p, last)
	w.restart(p)
	w.awaitBeaten(p, last)
	w.runTo(10.5)
	w.restart(p)
	require.Less(t, w.ledgerBytes(), 2*early+10*(w.liars+3)*100, "a stake's entries are all that the ledger has for each period")
	checkPeriodsAreTold(t, p, thief.batch)
	require.Zero(t, w.balance("thief")%weekBond, "the invented withdrawal")
	require.False(t, p.status().Diverged)
}

func checkPeriodsAreTold(t *testing.T, p *peer, lied uint64) {
	t.Helper()
	periods := must(p.ListBatches(t.Context(), &api.ListBatchesRequest{From: 1, Periods: true})).Batches
	latest := must(p.ListBatches(t.Context(), &api.ListBatchesRequest{Periods: true})).Batches
	require.GreaterOrEqual(t, len(periods), 11)
	next, transactions := uint64(1), uint64(0)
	for i, period := range periods[:10] {
		require.Equal(t, [3]uint64{next, period.Number, period.Number}, [3]uint64{period.PeriodFirst, period.PeriodLast, latest[i].Number})
		state := api.PostedState_POSTED_STATE_CLAIMED
		if i < 2 {
			state = api.PostedState_POSTED_STATE_FINAL
		}
		for next <= period.Number {
			for _, b := range must(p.ListBatches(t.Context(), &api.ListBatchesRequest{From: next, Limit: uint32(min(period.Number+1-next, 1000))})).Batches {
				require.Equal(t, [3]uint64{next, transactions, period.Number}, [3]uint64{b.Number, b.FirstTransaction, b.PeriodLast})
				require.Equal(t, state, b.State, "batch %d", b.Number)
				require.NotEmpty(t, b.TrueRoot, "batch %d", b.Number)
				require.Equal(t, b.Number == period.Number, len(b.Roots) > 0, "batch %d", b.Number)
				next, transactions = next+1, transactions+b.Transactions
			}
		}
	}
	var disputed []uint64
	for _, b := range must(p.ListBatches(t.Context(), &api.ListBatchesRequest{Disputed: true})).Batches {
		disputed = append(disputed, b.Number)
	}
	require.Equal(t, []uint64{periods[0].Number, periods[1].Number, periods[9].Number}, disputed)
	story := p.dispute(lied)
	at := slices.IndexFunc(story.Duels, func(d *api.Duel) bool { return d.Step != nil })
	require.Equal(t, [2]uint64{periods[1].Number, lied}, [2]uint64{story.Batch.Number, story.Duels[at].Step.Batch}, "the lie is found in its own batch")
}

func TestAnOutagePastTheAllowanceLoses(t *testing.T) {
	t.Parallel()
	w := newWeek(t, shortDay)
	p := w.challenger("honest").start()
	w.awaitRoots(p, w.attack("thief", liar.InventedWithdrawal, 1, 1))
	w.cutOff(p, 4*w.day) // each round also has a clock that is free
	w.runTo(8.3)
	status := p.until("a false root is final", func(s *api.GetVerifierStatusResponse) bool { return s.Diverged })
	require.Zero(t, status.AgreedBatch, "no batch of that period may be called final")
}

// awaitRoots runs to the end of the period that a gang attacks, and returns that once they and p all back it.
func (w *week) awaitRoots(p *peer, gang *attacker) (period *api.Batch) {
	w.runTo(float64(gang.day))
	w.until("the roots are in", func() bool {
		story := p.dispute(gang.batch)
		period = story.Batch
		return int(story.RivalCount) > gang.count && story.DuelCount > 0
	})
	return period
}

func (w *week) awaitBeaten(p *peer, gang *attacker) {
	w.hurryWhile(func(ctx context.Context) bool {
		s, err := p.GetVerifierStatus(ctx, &api.GetVerifierStatusRequest{})
		return err != nil || s.InvalidRoots > 0
	})
	gang.stop()
	story := p.dispute(gang.batch)
	require.EqualValues(w.t, gang.count, story.OutByProof+story.OutByClock)
	require.NotZero(w.t, story.StepProofs)
	require.Equal(w.t, api.Defeat_DEFEAT_NONE, story.Rivals[0].Out)
}

func TestMovesDoNotWaitForTheReplayOfAnOutage(t *testing.T) {
	t.Parallel()
	t.Run("of many blocks", func(t *testing.T) { moveBeforeReplay(t, replica.FrameQueueBytes) })
	t.Run("of many bytes", func(t *testing.T) { moveBeforeReplay(t, 16<<10) })
}

func moveBeforeReplay(t *testing.T, frameRoom int64) {
	t.Parallel()
	w := newWeek(t, 2160) // so that two days are more than the queue for replay holds
	p := w.challenger("honest")
	note := p.adjust
	p.adjust = func(n *node) {
		n.FrameRoomBytes = frameRoom
		note(n)
	}
	replay := p.gateAt("replay")
	thief := w.attack("thief", liar.WrongFirstStep, 1, 1)
	w.awaitRoots(p.start(), thief)
	w.stop(p)
	w.runTo(3.2)
	replay.shut(t)
	w.stalled = true
	p.launch()
	w.hurryWhile(w.duelsRun)
	replay.open()
	w.stalled = false
	w.catchUp(p)
	w.awaitBeaten(p, thief)
}

func (w *week) duelsRun(context.Context) (duels bool) {
	w.solo.Read(func(s *ledger.State) { duels = s.Game().Counts().Duels > 0 })
	return duels
}

func TestMovesDoNotWaitForTheBlocksOfAnOutage(t *testing.T) {
	t.Parallel()
	w := newWeek(t, shortDay)
	p := w.challenger("honest").start()
	thief := w.attack("thief", liar.InventedWithdrawal, 1, 1)
	w.awaitRoots(p, thief)
	w.stop(p)
	w.runTo(3.2)
	require.True(t, w.duelsRun(t.Context()))
	w.solo.Withheld.Store(w.height - w.day/10) // the thief has those
	w.stalled = true
	p.launch()
	w.hurryWhile(w.duelsRun)
	w.solo.Withheld.Store(0)
	w.stalled = false
	w.catchUp(p)
	w.awaitBeaten(p, thief)
}

func TestDamageTakesAVerifierBackOnlyToAWaypoint(t *testing.T) {
	t.Parallel()
	w := newWeek(t, shortDay)
	p := w.challenger("honest").start()
	thief := w.attack("thief", liar.WrongFirstStep, 1, 4)
	w.runTo(3.8)
	for _, damage := range []struct{ files, resumes string }{{"checkpoint-*", "batch=256"}, {"waypoint-256", "batch=128"}} {
		p.until("it has saved a waypoint", func(*api.GetVerifierStatusResponse) bool {
			return len(must(filepath.Glob(filepath.Join(p.home, "data", "checkpoint-2[6-9]?")))) > 0
		})
		w.stop(p)
		for _, path := range must(filepath.Glob(filepath.Join(p.home, "data", damage.files))) {
			check(t, os.Truncate(path, 100))
		}
		w.catchUp(p.launch())
		require.Contains(t, p.log(), `going back to an earlier checkpoint" `+damage.resumes)
	}
	require.NotContains(t, p.log(), "the last final state")
	w.awaitRoots(p, thief)
	w.awaitBeaten(p, thief)
}

// Every batch's withdrawal goes through the inbox, so the test fails if that closes for longer than the decree's own blocks.
func TestAnUpgradeInMidDisputeStopsNoData(t *testing.T) {
	t.Parallel()
	w := newWeek(t, shortDay, func(g *genesis.Genesis) { g.Image = retired.Images()[1].Hash })
	at, terms := 14*w.day+w.day/2+w.g.Limits.BatchBlocks-1, w.g.Terms()
	terms.Game.Clock++
	w.decree(ledger.Decree{Action: ledger.ScheduleUpgrade, Upgrade: ledger.Upgrade{Image: machine.Editions()[2].Hash(), Height: at}})
	w.decree(ledger.Decree{Action: ledger.ScheduleAmendment, Amendment: ledger.Amendment{Height: at, Terms: terms}})
	p := w.challenger("honest").start()
	before, after := w.attack("first gang", liar.InHeaviest, 2, 14), w.attack("last gang", liar.InHeaviest, 2, 16)

	w.awaitRoots(p, before)
	w.cutOff(p, w.day)
	require.EqualValues(t, 2, must(p.GetChain(t.Context(), &api.GetChainRequest{})).RulesEdition)
	w.awaitBeaten(p, before)

	w.runTo(17)
	held := p.dispute(after.batch)
	require.Zero(t, held.RivalCount)
	require.InDelta(t, 29*w.day, held.Position.Height+held.Batch.BlocksToFinal, float64(w.day), "the old periods' window, and then its own")
	w.runTo(22)
	w.hurryWhile(func(context.Context) bool { return p.status().BackingFrom != 0 })
	w.awaitRoots(p, after)
	w.restart(p)
	w.awaitBeaten(p, after)
	require.Equal(t, terms.Game.Clock, p.dispute(after.batch).ClockBlocks)

	w.runTo(29)
	w.hurryWhile(func(context.Context) bool { return p.status().AgreedBatch < after.batch })
}
