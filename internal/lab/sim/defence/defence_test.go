package defence

import (
	"flag"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/parallel"
	"github.com/tidewell/quayside/internal/lab/liar/cast"
)

var (
	firstSeed = flag.Uint64("first", 1, "the first seed")
	seeds     = flag.Int("seeds", 2000, "how many seeds; replay a failure with -first SEED -seeds 1")
)

func TestSeeds(t *testing.T) {
	reports, failures := make([]Report, *seeds), make([]error, *seeds)
	parallel.For(*seeds, func(i int) { reports[i], failures[i] = Run(Random(*firstSeed + uint64(i))) })
	var sum Report
	for i, r := range reports {
		require.NoError(t, failures[i], "%+v", Random(*firstSeed+uint64(i)))
		sum.Blocks, sum.HonestMoves, sum.Forfeits = sum.Blocks+r.Blocks, sum.HonestMoves+r.HonestMoves, sum.Forfeits+r.Forfeits
		sum.Rounds, sum.CrashesInDuels = sum.Rounds+r.Rounds, sum.CrashesInDuels+r.CrashesInDuels
	}
	t.Logf("%d blocks, %d honest splits, %d forfeits, %d rounds, %d crashes in mid-duel",
		sum.Blocks, sum.HonestMoves, sum.Forfeits, sum.Rounds, sum.CrashesInDuels)
	if *seeds >= 100 {
		require.Greater(t, min(sum.HonestMoves, sum.Forfeits, sum.Rounds, 5*sum.CrashesInDuels), *seeds, "the runs were too idle to prove much")
	}
}

func TestASeedReplays(t *testing.T) {
	for seed := range uint64(10) {
		first, err := Run(Random(seed))
		require.NoError(t, err)
		again, _ := Run(Random(seed))
		require.Equal(t, first, again)
	}
}

func attacked(keys ...[]Machine) Scenario {
	attack := cast.Attack{Count: 3, Styles: []cast.Style{cast.Slow}, Arrival: cast.Challenge}
	return Scenario{Batches: 2, Attack: attack, Keys: keys}
}

// The checks can fail: one machine that is away for a whole clock loses, and so does one that is never there.
func TestALongOutageLosesUnlessAStandbyPlays(t *testing.T) {
	away, never := Machine{CrashesAt: 20, Outage: maxBlocks}, Machine{CrashesAt: 1, Outage: maxBlocks}
	_, err := Run(attacked([]Machine{away}))
	require.ErrorIs(t, err, ErrHonestLoss)
	unguarded := attacked([]Machine{never})
	unguarded.Attack.Arrival, unguarded.Attack.Count = cast.First, 1
	_, err = Run(unguarded)
	require.ErrorIs(t, err, ErrFalseRoot)

	// Here neither machine sees the dispute through.
	report, err := Run(attacked([]Machine{away, {CrashesAt: 1, Outage: 19, EmptyDisk: true}}))
	require.NoError(t, err)
	require.Equal(t, []int{1}, report.Locks)
	require.Equal(t, 3, report.Forfeits)
}

func TestAHundredHonestKeysLoseNothing(t *testing.T) {
	s := attacked()
	for range 100 {
		s.Keys = append(s.Keys, []Machine{{}})
	}
	report, err := Run(s)
	require.NoError(t, err)
	require.Equal(t, 3, report.Forfeits)
	for key := range s.Keys {
		require.Equal(t, [2]int{1, s.Batches}, [2]int{report.Locks[key], report.Backed[key]})
	}
}

func TestADamagedNodeLosesOneBondAndDefendsOnceRebuilt(t *testing.T) {
	for rebuiltAt := range uint64(45) {
		s := attacked([]Machine{{Damaged: true, CrashesAt: rebuiltAt, EmptyDisk: true}}, []Machine{{}})
		s.Seed, s.Attack.Count = rebuiltAt, 0
		report, err := Run(s)
		require.NoError(t, err)
		require.LessOrEqual(t, report.Forfeits, 1, "rebuilt at block %d", rebuiltAt)
		if rebuiltAt == 0 { // never
			require.Equal(t, [2]int{1, 0}, [2]int{report.Locks[0], report.Backed[0]})
		} else {
			require.Equal(t, s.Batches, report.Backed[0], "rebuilt at block %d", rebuiltAt)
		}
	}
}

// It cannot tell whether a twin has a longer backing waiting, so it is tested with none.
func TestAMachineThatIsFarBehindSignsNoBackingInACrowd(t *testing.T) {
	for lag := range uint64(window) {
		s := attacked([]Machine{{Lag: lag}})
		s.Seed, s.Batches = lag, 3
		s.Attack = cast.Attack{Count: 24, Styles: []cast.Style{cast.Crowd}, Batches: 3}
		_, err := Run(s)
		require.NoError(t, err)
	}
}
