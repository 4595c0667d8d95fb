package comet

import (
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cometbft/cometbft/consensus"
	cstypes "github.com/cometbft/cometbft/consensus/types"
	"github.com/cometbft/cometbft/p2p"
	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/ledgerclient/signed"
)

// firstProposal plays height 1 through the real ticker. It is due after a block time, an exchange of votes takes
// 40 ms, and each validator is away from the time given. It returns when the first that is there may propose.
func firstProposal(t *testing.T, awayFrom map[p2p.ID]time.Duration) (at time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		const exchange = 40 * time.Millisecond
		zero, pace := time.Now(), NewTiming(2*time.Second)
		s := &schedule{timing: pace, proposers: []p2p.ID{"a", "b", "c", "d", "e", "f", "g"}, away: func(proposer p2p.ID, _ int64) bool {
			from, goes := awayFrom[proposer]
			return goes && time.Since(zero) >= from
		}}
		s.grace = noGrace
		s.start.Store(new(zero.Add(pace.Block)))
		stock, cfg := consensus.NewTimeoutTicker(), pace.consensusConfig("")
		wait := waiter(t, newTicker(stock, s.deadline))
		wait(timeout{Height: 1, Step: cstypes.RoundStepNewHeight})
		for round := int32(0); ; round++ {
			if _, goes := awayFrom[s.proposer(1, round)]; !goes {
				at = time.Since(zero)
				wait(timeout{Duration: cfg.Propose(round), Height: 1, Round: round, Step: cstypes.RoundStepPropose})
				require.GreaterOrEqual(t, time.Since(zero)-at, pace.Propose, "one that is there gets its whole time")
				return
			}
			wait(timeout{Duration: cfg.Propose(round), Height: 1, Round: round, Step: cstypes.RoundStepPropose})
			time.Sleep(2 * exchange)
			wait(timeout{Duration: cfg.Precommit(round), Height: 1, Round: round, Step: cstypes.RoundStepPrecommitWait})
		}
	})
	return at
}

func waiter[T ~timeout](t *testing.T, ticker *ticker[T]) func(timeout) {
	require.NoError(t, ticker.Start())
	t.Cleanup(func() { require.NoError(t, ticker.Stop()) })
	return func(wait timeout) {
		ticker.ScheduleTimeout(T(wait))
		ticker.ScheduleTimeout(T(timeout{Height: wait.Height, Round: wait.Round - 1, Step: wait.Step})) // which comes too late
		require.Equal(t, wait, timeout(<-ticker.Chan()))
	}
}

func TestAStoppedTickerAsksForNoDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var answered atomic.Bool
		ticker := newTicker(consensus.NewTimeoutTicker(), func(timeout, time.Time) time.Time {
			time.Sleep(time.Second)
			answered.Store(true)
			return time.Now().Add(time.Hour)
		})
		ticker.pending = true
		require.NoError(t, ticker.Start())
		synctest.Wait()
		require.NoError(t, ticker.Stop())
		require.True(t, answered.Load(), "it outlives its stop")
	})
}

func TestProposersThatAreAwayAreHardlyWaitedFor(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		awayFrom map[p2p.ID]time.Duration
		want     time.Duration
	}{
		"all are there":                 {nil, 2000 * ms},
		"one is long gone":              {map[p2p.ID]time.Duration{"a": 0}, 2000 * ms},
		"two are long gone":             {map[p2p.ID]time.Duration{"a": 0, "b": 0}, 2000 * ms},
		"a later one is gone":           {map[p2p.ID]time.Duration{"b": 0}, 2000 * ms},
		"two die during the pause":      {map[p2p.ID]time.Duration{"a": 1500 * ms, "b": 1500 * ms}, 2000 * ms},
		"two are cut off at their turn": {map[p2p.ID]time.Duration{"a": 3000 * ms, "b": 3000 * ms}, 3180 * ms},
	} {
		require.Equal(t, c.want, firstProposal(t, c.awayFrom), name)
	}
}

func TestProposersOnBusyMachinesPauseAFastLedgerForUnderEightSeconds(t *testing.T) { // promise NODE-2, LE440
	const delay = 2 * time.Second // from a round's start until its proposal has arrived
	for _, block := range []time.Duration{20 * time.Millisecond, 200 * time.Millisecond, time.Second, 2 * time.Second} {
		cfg, pause := NewTiming(block).consensusConfig(""), block+delay
		for round := int32(0); cfg.Propose(round) <= delay; round++ {
			pause += cfg.Propose(round) + cfg.Prevote(round) + cfg.Precommit(round)
		}
		require.Less(t, pause, 8*time.Second, "with blocks of %v", block)
	}
}

func TestWrongOpinionsOfWhoIsAwayCannotHaltTheLedger(t *testing.T) {
	s := &schedule{timing: NewTiming(2 * time.Second), proposers: make([]p2p.ID, 7), away: func(p2p.ID, int64) bool { return true }}
	s.grace = noGrace
	now := time.Now()
	require.Equal(t, now.Add(time.Minute), s.deadline(timeout{Duration: time.Minute, Height: 3, Round: 7, Step: cstypes.RoundStepPropose}, now))
}

func noGrace() time.Duration { return 0 }

// A round that is lost gives the turn to the next proposer, who may be a censor.
func TestAProposerWithALargeBlockToSendIsWaitedFor(t *testing.T) { // assumption A2
	synctest.Test(t, func(t *testing.T) {
		const grace = 5 * time.Second
		pace := NewTiming(2 * time.Second)
		r := &rollCall{timing: pace, signer: newSigner(t), quorum: 3, started: time.Now(), links: map[p2p.ID]*link{}}
		s := &schedule{timing: pace, proposers: []p2p.ID{"a", "b", "c"}, grace: func() time.Duration { return grace }}
		s.away = func(proposer p2p.ID, height int64) bool { return r.away(proposer, height, grace) }
		time.Sleep(time.Minute)
		for _, id := range s.proposers {
			r.links[id] = &link{heardAt: time.Now(), last: report{SignsFrom: 1, Echo: time.Minute}}
		}
		r.links["a"].heardAt, r.links["a"].last.Echo = time.Now().Add(-4*time.Second), time.Minute-4*time.Second
		now, wait := time.Now(), timeout{Duration: pace.Propose, Height: 1, Step: cstypes.RoundStepPropose}
		require.Equal(t, now.Add(pace.Propose+grace), s.deadline(wait, now))
		delete(r.links, "a")
		require.Less(t, s.deadline(wait, now).Sub(now), pace.vote, "one whose link has closed is not")
	})
}

func TestWhoCountsAsAway(t *testing.T) {
	const height = 10
	for name, c := range map[string]struct {
		change func(proposer *link, links map[p2p.ID]*link)
		away   bool
	}{
		"in step":                    {func(*link, map[p2p.ID]*link) {}, false},
		"its link has closed":        {func(_ *link, links map[p2p.ID]*link) { delete(links, "a") }, true},
		"silent for a second":        {func(l *link, _ map[p2p.ID]*link) { l.heardAt = l.heardAt.Add(-time.Second) }, true},
		"it does not hear us":        {func(l *link, _ map[p2p.ID]*link) { l.last.Echo -= 3 * time.Second }, true},
		"it sits this height out":    {func(l *link, _ map[p2p.ID]*link) { l.last.SignsFrom = height + 1 }, true},
		"it fetches the last data":   {func(l *link, _ map[p2p.ID]*link) { l.last.Height = height - 2 }, false},
		"it is catching up":          {func(l *link, _ map[p2p.ID]*link) { l.last.Height = height - 3 }, true},
		"it has only just caught up": {func(l *link, _ map[p2p.ID]*link) { l.settled = time.Now().Add(time.Second) }, true},
		"we are the one cut off":     {func(_ *link, links map[p2p.ID]*link) { clear(links) }, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			r := &rollCall{timing: NewTiming(2 * time.Second), signer: newSigner(t), quorum: 3, started: time.Now(), links: map[p2p.ID]*link{}}
			time.Sleep(time.Minute)
			for _, id := range []p2p.ID{"a", "b", "c"} {
				r.links[id] = &link{heardAt: time.Now(), last: report{Height: height - 1, SignsFrom: 1, Echo: time.Minute}}
			}
			c.change(r.links["a"], r.links)
			require.Equal(t, c.away, r.away("a", height, 0), name)
		})
	}
}

func TestProposersTakeTurnsInOneOrder(t *testing.T) {
	for count := 1; count <= 8; count++ {
		g, _ := testGenesis(count)
		v := signed.NewValidators(g)
		s := &schedule{proposers: proposersInTurn(v)}
		require.Len(t, slices.Compact(slices.Sorted(slices.Values(s.proposers))), count)
		for height := int64(1); height <= int64(2*count); height++ {
			for round := int32(1); round <= int32(2*count); round++ {
				want := validatorsAt(v, height).CopyIncrementProposerPriority(round).GetProposer()
				require.Equal(t, p2p.PubKeyToID(want.PubKey), s.proposer(height, round))
			}
		}
	}
}
