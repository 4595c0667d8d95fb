package comet

import (
	"log/slog"
	"math"
	"slices"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cometbft/cometbft/consensus"
	"github.com/cometbft/cometbft/p2p"
	sm "github.com/cometbft/cometbft/state"
	"github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/ledgerclient/signed"
	"github.com/tidewell/quayside/internal/sys/knownbug"
)

func TestAMinorityCannotSetTheDate(t *testing.T) {
	const past, now, year = -time.Hour, 0, 365 * 24 * time.Hour
	for name, c := range map[string]struct {
		validators int
		votes      []time.Duration // from the judge's own clock
		date       func(*types.Commit, *types.ValidatorSet) (time.Time, error)
		taken      bool
	}{
		"two of five are a year ahead":     {5, []time.Duration{now, now, year, year}, sm.MedianTime, false},
		"and the third right clock is in":  {5, []time.Duration{now, now, now, year, year}, sm.MedianTime, true},
		"two of seven pick the low median": {7, []time.Duration{past, past, now, now, now}, sm.MedianTimeLegacy, false},
		"an honest proposer has the same":  {7, []time.Duration{past, past, now, now, now}, sm.MedianTime, true},
		"three of seven are a year ahead":  {7, []time.Duration{now, now, year, year, year}, sm.MedianTime, false},
		"the judge's own clock is behind":  {5, []time.Duration{now, year, year, year}, sm.MedianTime, true},
	} {
		t.Run(name, func(t *testing.T) {
			g, _ := testGenesis(c.validators)
			voters, clock := signed.NewValidators(g).Set(), time.Now().UTC()
			block := &types.Block{Height: 2, LastCommit: new(types.Commit)}
			for i, offset := range c.votes {
				block.LastCommit.Signatures = append(block.LastCommit.Signatures,
					types.CommitSig{BlockIDFlag: types.BlockIDFlagCommit, ValidatorAddress: voters.Validators[i].Address, Timestamp: clock.Add(offset)})
			}
			block.Time = must(c.date(block.LastCommit, voters))
			err := checkDate(block, voters, clock)
			require.Equal(t, c.taken, err == nil, "%v", err)
		})
	}
}

func TestWrongDatesCannotSpeedUpTheSchedule(t *testing.T) {
	const blocks = 100
	pace, zero := NewTiming(2*time.Second), time.Unix(1e9, 0)
	own, now := floor{timing: pace}, zero
	for range blocks {
		now = now.Add(50 * time.Millisecond)
		now = now.Add(max(own.pause(now), 0))
	}
	require.InDelta(t, 0.98, now.Sub(zero).Seconds()/(blocks*pace.Block.Seconds()), 0.02)
}

func TestTheLedgerGoesOnThoughHalfOfTheClocksAreAhead(t *testing.T) { // PR3
	w := newCluster(t, 2)
	ahead := w.honest[:2]
	w.awaitEach(ahead, "the others' dates", func(m *member) bool { return len(m.engine.rollCall.heardPeers()) == 3 })
	for _, m := range ahead {
		m.lead.Store(int64(time.Hour))
	}
	w.liarAway.Store(true)
	require.Less(t, time.Until(w.decided(4).Block.Time), clockTolerance)
	require.Contains(t, ahead[0].logged(), "clock is ahead of most")
}

// Dates that stood still would jump when the fifth came back, and the two would refuse every block from then on.
func TestDatesRunOnThoughTwoClocksAreBehindAndAValidatorIsDown(t *testing.T) { // LE560
	w := newCluster(t, 2)
	for _, m := range w.honest[2:] {
		m.lead.Store(-int64(time.Hour))
	}
	right := w.honest[:2]
	w.awaitEach(right, "the others' dates", func(m *member) bool { return time.Since(m.engine.rollCall.dateOfMost(time.Now())) > clockTolerance })
	w.liarAway.Store(true)
	w.awaitHeight(3)
	advance := func() time.Duration { // dates that stand still gain 1 ms a block
		height := w.honest[0].Progress().Height + 3
		return w.decided(height + 5).Block.Time.Sub(w.decided(height).Block.Time)
	}
	require.Greater(t, advance(), 5*time.Millisecond)
	right[0].stop()
	w.grace.Store(0) // it may have proposed in the open round, and will not again
	right[0].start(nil)
	require.Greater(t, advance(), 5*time.Millisecond, "after a restart")
}

// datesVoted returns each validator's vote for a block that is dated last, when all hear each other's clocks.
func datesVoted(last time.Time, clocks []time.Time) (votes []time.Time) {
	for i, own := range clocks {
		e := &Engine{now: func() time.Time { return own }, consensus: new(consensus.State),
			rollCall: &rollCall{turns: len(clocks), quorum: 2*len(clocks)/3 + 1, links: map[p2p.ID]*link{}, log: slog.New(slog.DiscardHandler)}}
		e.consensus.LockedBlock = &types.Block{Time: last}
		for peer, clock := range slices.Delete(slices.Clone(clocks), i, i+1) {
			e.rollCall.links[p2p.ID(strconv.Itoa(peer))] = &link{heardAt: time.Now(), last: report{Clock: 1, Date: clock.UnixMilli()}}
		}
		votes = append(votes, e.voteDate())
	}
	return votes
}

func blockAfter(votes []time.Time, voters *types.ValidatorSet) *types.Block {
	block := &types.Block{Height: 2, LastCommit: new(types.Commit)}
	for i, date := range votes {
		block.LastCommit.Signatures = append(block.LastCommit.Signatures,
			types.CommitSig{BlockIDFlag: types.BlockIDFlagCommit, ValidatorAddress: voters.Validators[i].Address, Timestamp: date})
	}
	block.Time = must(sm.MedianTime(block.LastCommit, voters))
	return block
}

// The ledger has stood for an hour, or three clocks have jumped by as much. One of the three reports its clock, and does not vote.
func TestABlockIsTakenAfterALongStopThoughTwoClocksAreBehind(t *testing.T) { // LE761
	synctest.Test(t, func(t *testing.T) {
		g, _ := testGenesis(5)
		voters, last := signed.NewValidators(g).Set(), time.Now().UTC()
		now := last.Add(time.Hour)
		clocks := []time.Time{last, last, now, now, now}
		block := blockAfter(datesVoted(last, clocks)[:4], voters)
		for _, clock := range clocks {
			require.NoError(t, checkDate(block, voters, clock))
		}
		require.Equal(t, clockTolerance/2, block.Time.Sub(last), "dates catch up")
	})
}

// ascending returns every choice of count values, with repeats, in the order of the list.
func ascending(values []int, count int) (all [][]int) {
	if count == 0 {
		return [][]int{nil}
	}
	for i, first := range values {
		for _, rest := range ascending(values[i:], count-1) {
			all = append(all, append([]int{first}, rest...))
		}
	}
	return all
}

func TestAnyQuorumsDateIsTakenAfterAStopWhateverTheClocks(t *testing.T) { // LE770
	synctest.Test(t, func(t *testing.T) {
		now := time.Now().UTC()
		for _, validators := range []int{5, 7} {
			g, _ := testGenesis(validators)
			voters := signed.NewValidators(g).Set()
			for _, seconds := range ascending([]int{-600, -100, -35, -10, 0, 600}, validators) {
				var clocks []time.Time
				for _, s := range seconds {
					clocks = append(clocks, now.Add(time.Duration(s)*time.Second))
				}
				votes := datesVoted(now.Add(-5*time.Minute), clocks)
				for absent := range uint(1) << validators {
					var quorum []time.Time
					for i, vote := range votes {
						if absent>>i&1 == 0 {
							quorum = append(quorum, vote)
						}
					}
					if 3*len(quorum) > 2*validators {
						require.NoError(t, checkDate(blockAfter(quorum, voters), voters, clocks[0]), "clocks that are %d s off, and votes %v", seconds, quorum)
					}
				}
			}
		}
	})
}

func TestOneClockOfFiveOrSevenCannotHoldDatesBack(t *testing.T) {
	for _, validators := range []int{5, 7} {
		r := &rollCall{turns: validators, quorum: 2*validators/3 + 1, links: map[p2p.ID]*link{}}
		now := time.Now()
		for _, behind := range []p2p.ID{"one", "two"} {
			require.Equal(t, now, r.dateOfSlow(now))
			r.links[behind] = &link{heardAt: time.Now(), last: report{Clock: 1, Date: time.Now().Add(-time.Hour).UnixMilli()}}
		}
		require.Greater(t, now.Sub(r.dateOfSlow(now)), clockTolerance)
	}
}

func TestOnlyAMajorityOfAllValidatorsSetsANodesDateBack(t *testing.T) {
	const hour, none = time.Hour, time.Duration(math.MaxInt64)
	for name, c := range map[string]struct {
		validators int
		peers      []time.Duration
		want       time.Duration
	}{
		"one of five is behind, and one down": {5, []time.Duration{-hour, 0, 0}, 0},
		"two of seven are behind":             {7, []time.Duration{-hour, -hour, 0, 0, 0}, 0},
		"one other of five is as far ahead":   {5, []time.Duration{-hour, -hour, 0}, -hour},
		"two others of seven are":             {7, []time.Duration{-hour, -hour, 0, 0}, -hour},
		"the others are ahead":                {5, []time.Duration{hour, hour, hour}, 0},
		"the others tell no date":             {5, []time.Duration{none, none, -hour}, 0},
		"too few are heard":                   {5, []time.Duration{-hour}, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			r := &rollCall{turns: c.validators, links: map[p2p.ID]*link{}}
			for i, lead := range c.peers {
				l := &link{heardAt: time.Now(), last: report{Clock: 1}}
				if lead != none {
					l.last.Date = time.Now().Add(lead).UnixMilli()
				}
				r.links[p2p.ID(strconv.Itoa(i))] = l
			}
			require.Equal(t, c.want, time.Until(r.dateOfMost(time.Now())), name)
		})
	}
}

// The ledger has stood for an hour. One clock is that far behind, and a liar that reported a right one votes with it.
func TestABlockIsTakenThoughHalfOfItsVotesAreDatedAhead(t *testing.T) {
	const symptom = "no quorum takes the block"
	knownbug.Expect(t, knownbug.Bug{ID: "PR3", Symptom: symptom}, func(t *testing.T) {
		g, _ := testGenesis(5)
		voters, now := signed.NewValidators(g).Set(), time.Unix(1e9, 0).UTC()
		clocks := []time.Time{now, now, now.Add(time.Hour), now.Add(time.Hour)}
		block := &types.Block{Height: 2, LastCommit: new(types.Commit)}
		for i, clock := range clocks {
			block.LastCommit.Signatures = append(block.LastCommit.Signatures,
				types.CommitSig{BlockIDFlag: types.BlockIDFlagCommit, ValidatorAddress: voters.Validators[i].Address, Timestamp: clock})
		}
		block.Time = must(sm.MedianTime(block.LastCommit, voters))
		takers := 0
		for _, clock := range clocks {
			if checkDate(block, voters, clock) == nil {
				takers++
			}
		}
		require.GreaterOrEqual(t, takers, 4, symptom)
	})
}
