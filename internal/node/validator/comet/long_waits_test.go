package comet

import (
	"testing"
	"testing/synctest"
	"time"

	cstypes "github.com/cometbft/cometbft/consensus/types"
	"github.com/cometbft/cometbft/p2p"
	"github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/sys/knownbug"
)

// The wait for a validator that is late must end. It is too short for a thin enough link, and a liar can use all of it.

func TestAProposerKeepsItsTurnHoweverSlowlyItsChunksCome(t *testing.T) {
	knownbug.Expect(t, knownbug.Bug{ID: "K8", Symptom: "the honest proposer lost its turn"}, func(t *testing.T) {
		w := newCluster(t, 2)
		rest, release := w.leaveBehind()
		w.grace.Store(0)
		fetched := time.Now().Add(patience / 2)
		w.awaitEach(rest, "the chunks", func(m *member) bool {
			state := m.engine.consensus.GetRoundState()
			return time.Now().After(fetched) || state.Round > 0 || state.Step >= cstypes.RoundStepPrecommit
		})
		release()
		require.Zero(t, w.decided(3).Commit.Round, "the honest proposer lost its turn")
	})
}

// pauseFor returns how long the others wait after block 1 for the next proposer, which lacks that block for good.
func pauseFor(t *testing.T, receiving, urgent bool) (pause time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		pace, heard := NewTiming(2*time.Second), new(link)
		late := &rollCall{timing: pace, store: new(blockStore), receiving: func() bool { return receiving }}
		r := &rollCall{timing: pace, signer: newSigner(t), store: new(blockStore), quorum: 2, turns: 5, started: time.Now()}
		r.links = map[p2p.ID]*link{"late": heard}
		e := &Engine{timing: pace, rollCall: r, relay: new(lateRelay)}
		e.schedule = &schedule{timing: pace, proposers: []p2p.ID{"late"}, grace: noGrace, onItsWay: e.onItsWay, urgent: func() bool { return urgent }}
		e.schedule.away = func(proposer p2p.ID, height int64) bool { return r.away(proposer, height, 0) }
		hear := func(ours int64) {
			time.Sleep(pace.beat)
			heard.heardAt, heard.last = time.Now(), report{SignsFrom: 1, Echo: time.Since(r.started), Stuck: late.stuck()}
			r.track(heard, ours)
		}
		hear(0)
		time.Sleep(time.Minute) // a long wait for block 1 is no sign of being stuck
		hear(0)
		late.raiseTip(&types.Commit{Height: 1})
		decided, due := time.Now(), time.Now().Add(pace.Block)
		e.schedule.start.Store(&due)
		for time.Now().Before(e.schedule.deadline(timeout{Duration: pace.Propose, Height: 2, Step: cstypes.RoundStepPropose}, due)) {
			hear(1)
		}
		pause = time.Since(decided)
	})
	return pause
}

func TestAValidatorThatIsStuckIsWaitedForOnlyThreeBlockTimes(t *testing.T) { // promise NODE-2
	require.Equal(t, 6500*time.Millisecond, pauseFor(t, false, true))
}

func TestAValidatorThatPosesAsLatePausesTheLedgerForUnderEightSeconds(t *testing.T) { // promise NODE-2
	require.Equal(t, 6*time.Second, pauseFor(t, true, false))
}

func TestAValidatorThatPosesAsLateInADisputePausesTheLedgerForUnderEightSeconds(t *testing.T) { // promise NODE-2
	knownbug.Expect(t, knownbug.Bug{ID: "CN11", Symptom: "its turn held up the ledger"}, func(t *testing.T) {
		require.Less(t, pauseFor(t, true, true), 8*time.Second, "its turn held up the ledger")
	})
}

func TestALateProposerIsWaitedForOnlyUntilNothingIsUrgent(t *testing.T) {
	w := newClusterWith(t, 2, time.Hour)
	rest, _ := w.leaveBehind()
	w.grace.Store(0)
	w.calm.Store(true)
	w.awaitEach(rest, "the end of the late proposer's round", func(m *member) bool { return m.engine.consensus.GetRoundState().Round > 0 })
}

func TestAValidatorSaysThatItIsStuckOnlyWhileNoDataComes(t *testing.T) {
	w := newClusterWith(t, 2, time.Hour)
	next := w.honest[0]
	rest, release := w.leaveBehind()
	stuck := func(m *member) bool {
		m.engine.rollCall.mu.Lock()
		defer m.engine.rollCall.mu.Unlock()
		l := m.engine.rollCall.links[next.id()]
		return l != nil && l.last.Stuck
	}
	next.starved.Store(true)
	w.awaitEach(rest, "word that it is stuck", stuck)
	next.starved.Store(false)
	w.awaitEach(rest, "word that it is not", func(m *member) bool { return !stuck(m) })
	release()
	require.Zero(t, w.decided(3).Commit.Round)
}

// Two peers that stall keep a fetch from an honest one for three quarters of a block time.
func TestPeersThatStallCannotMakeAValidatorSeemStuck(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, block := range []time.Duration{200 * time.Millisecond, 2 * time.Second, time.Minute} {
			last := time.Now()
			e := &Engine{LastData: func() time.Time { return last }, timing: NewTiming(block), relay: new(lateRelay)}
			time.Sleep(block)
			require.True(t, e.receiving(), "with blocks of %v", block)
			time.Sleep(e.timing.Overdue)
			require.False(t, e.receiving(), "with blocks of %v", block)
		}
	})
}
