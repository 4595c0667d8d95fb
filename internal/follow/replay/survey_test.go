package replay

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/state"
)

// One move now and then must not leave a window of batches unsurveyed.
func TestSurveysGoOnBetweenMovesAndNotDuringThem(t *testing.T) {
	s := shared()
	e := s.create(t, small(t.TempDir()))
	e.Hold(true)
	s.play(t, e, 1, 6, true)
	check(t, s.dispute(e, 1))
	check(t, s.dispute(e, 4))
	for batch := uint64(1); batch <= 7; batch++ {
		if want := batch != 1 && batch != 4 && batch != 7; e.NeedsSurvey(batch) != want {
			t.Errorf("NeedsSurvey(%d) is not %v", batch, want)
		}
	}
	e.Hold(false)
	eventually(t, "the surveys", func() bool {
		check(t, s.dispute(e, 1))
		return !e.NeedsSurvey(6)
	})
	for batch := uint64(1); batch <= 6; batch++ {
		check(t, s.dispute(e, batch))
	}
}

func TestTheFinalStateWaitsForMoves(t *testing.T) {
	s := shared()
	e := s.create(t, small(t.TempDir()))
	e.Hold(true)
	s.play(t, e, 1, 6, true)
	e.Finalize(3)
	check(t, s.dispute(e, 5))
	check(t, s.dispute(e, 4))
	check(t, e.ReadFinal(func(at Checkpoint, _ *state.Store) {
		if at.Batch != 0 {
			t.Errorf("the final state went on to batch %d", at.Batch)
		}
	}))
	e.Hold(false)
	s.finalize(t, e, 3)
	check(t, s.dispute(e, 4))
}

// Going back over a window of batches takes one core half a minute.
func TestARestartAnswersBeforeItRebuildsTheFinalState(t *testing.T) {
	s, dir := shared(), t.TempDir()
	e := s.create(t, small(dir))
	s.play(t, e, 1, 8, true)
	s.finalize(t, e, 5)
	e.Hold(true) // so that some batches have no survey
	s.play(t, e, 9, 20, true)
	check(t, e.Close())

	cfg := small(dir)
	cfg.held = true
	e = must(Open(cfg))
	defer e.Close()
	e.ExpectDuel()
	for _, batch := range []uint64{7, 20, 6, 12, 8, 19, 9} {
		check(t, s.dispute(e, batch))
	}
	select {
	case <-e.final.ready:
		t.Error("the final state went ahead of the moves")
	default:
	}
	e.Finalize(11) // beyond where the cursor was left
	e.Hold(false)
	s.finalize(t, e, 11)
	check(t, s.dispute(e, 12))
}

func TestBatchesThatAreDefendedElsewhereCostOnlyTheirJournals(t *testing.T) {
	s, cfg := shared(), small(t.TempDir())
	cfg.Elsewhere = func(batch uint64) bool { return batch%2 == 0 }
	e := s.create(t, cfg)
	s.play(t, e, 1, 6, true)
	eventually(t, "the surveys", func() bool { return !e.NeedsSurvey(5) })
	check(t, e.Close())
	e = must(Open(cfg))
	for _, batch := range []uint64{5, 1, 3} {
		check(t, s.dispute(e, batch))
		require.ErrorIs(t, s.dispute(e, batch+1), ErrLean)
		require.True(t, e.NeedsSurvey(batch+1))
	}
	check(t, e.Close())
	cfg.Elsewhere = nil
	_, err := Open(cfg)
	require.ErrorIs(t, err, ErrLean)
}
