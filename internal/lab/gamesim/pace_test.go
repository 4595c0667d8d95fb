package gamesim

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/lab/liar/cast"
)

func TestPaced(t *testing.T) {
	t.Parallel()
	for seed := range uint64(60) {
		_, err := Run(RandomPaced(seed))
		require.NoError(t, err)
	}
}

// paced is an hour of full blocks, with 20 stalling liars and two censors.
func paced(pace Pace, downAt, downFor uint64) Scenario {
	sc := Standard(20)
	sc.Batches, sc.Faulty, sc.Pace, sc.Attack.Styles, sc.Attack.Batch = 120, 2, &pace, []cast.Style{cast.Stall}, 10
	sc.Verifiers[0].DownAt, sc.Verifiers[0].DownFor = downAt, downFor
	return sc
}

// The table in docs/watchers/brake.md.
func TestTheBrakeBoundsTheLag(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		name string
		Pace
		downFor, mostLag uint64
		brakes           bool
	}{
		{"it keeps pace", Pace{High: 0.9, Floor: 0.4}, 0, 0, false},
		{"500,000 a second, down for 30 s", Pace{Weight: 1.2, High: 0.6, Floor: 0.5}, 20, 35, false},
		{"700,000 a second, down for 30 s", Pace{Weight: 1.7, High: 0.8, Floor: 0.5}, 20, 35, false},
		{"a million a second, down for 15 s", Pace{Weight: 2.4, High: 0.95, Floor: 0.4}, 12, 27, false},
		{"it is back, and cannot catch up", Pace{Weight: 1.7, High: 1.1, Floor: 0.65}, 20, 60, true},
		{"hostile", Pace{High: 2.1, Floor: 0.7}, 0, 40, true},
		{"hostile, with griefers", Pace{High: 2.1, Floor: 0.7, Griefers: 3}, 0, 40, true},
		{"hostile, and never enough to brake", Pace{High: 2.85, Floor: 0.95, Sly: true}, 0, 50, false},
		{"hostile, at a floor with no margin", Pace{High: 2.85, Floor: 0.95}, 0, 50, true},
		{"hostile once it is back", Pace{Honest: 0.7, High: 2.1, Floor: 0.7}, 10, 70, true},
		{"the same, with no margin", Pace{Honest: 0.7, High: 2.85, Floor: 0.95}, 10, 100, true},
		{"hostile, and it restarts", Pace{High: 2.1, Floor: 0.7}, 5, 100, true},
		{"twice as hostile as we know", Pace{High: 4.2, Floor: 0.7}, 0, 100, true},
		{"hostile, and it is down", Pace{High: 2.1, Floor: 0.7}, 70, 230, true},
		{"with no margin, and it is down", Pace{High: 2.85, Floor: 0.95}, 60, 280, true},
		{"caps of eight floors", Pace{Weight: 8, High: 5.6, Floor: 0.7}, 0, 60, true},
		{"caps of eight floors, and it restarts", Pace{Weight: 8, High: 5.6, Floor: 0.7}, 5, 100, true},
		{"eight times", Pace{High: 8, Floor: 0.7}, 0, 130, true},
		{"four times, and never enough to brake", Pace{High: 4, Floor: 0.95, Sly: true}, 0, 60, false},
		{"four times, and it is down", Pace{High: 4, Floor: 0.7}, 45, 250, true},
		{"twice as hostile, and it is down", Pace{High: 4.2, Floor: 0.7}, 30, 280, true},
	} {
		var worst Result
		var braked uint64
		for downAt := uint64(1); downAt < 200 && (downAt == 1 || c.downFor > 0); downAt += 23 {
			result, err := Run(paced(c.Pace, downAt, c.downFor))
			require.NoError(t, err, c.name)
			braked += result.Pace.Braked
			if result.Pace.Lag >= worst.Pace.Lag {
				worst = result
			}
		}
		t.Logf("%s: %+v, clock %d", c.name, worst.Pace, worst.HonestClock)
		assert.LessOrEqual(t, worst.Pace.Lag, c.mostLag+1, c.name)
		assert.Equal(t, c.brakes, braked > 0, c.name)
	}
}

func TestWithoutTheBrakeOrASafeFloorAVerifierLoses(t *testing.T) {
	t.Parallel()
	for _, pace := range []Pace{{High: 2, Floor: 0.7, Unbraked: true}, {High: 2, Floor: 1.5}} {
		sc := paced(pace, 0, 0)
		sc.Attack.Batch, sc.Attack.Count = 60, 1 // it backs the true roots before that one, which opens their windows
		_, err := Run(sc)
		require.ErrorContains(t, err, "is final without the honest backing", "%+v", pace)
	}
}
