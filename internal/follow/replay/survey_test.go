package replay

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/state"
	"github.com/tidewell/quayside/internal/sys/disk/disktest"
)

func TestEveryStretchHasItsRootWithNoProbeAlsoAfterARestart(t *testing.T) {
	s, cfg := shared(), small(t.TempDir())
	e := s.create(t, cfg)
	s.play(t, e, 1, 5, true)
	for range 2 {
		for batch := uint64(1); batch <= 5; batch++ {
			for f := 0; f < len(s.batches[batch].roots); f += int(cfg.stretchFrames) {
				root, _ := e.KnownRoot(batch, uint32(f))
				require.Equal(t, s.batches[batch].roots[f], root)
			}
		}
		require.Nil(t, e.probe.cursor.Load())
		check(t, e.Close())
		e = must(Open(cfg))
	}
	check(t, e.Close())
}

// One move now and then must not leave a window of batches unsurveyed.
func TestAWatcherThatIsGivenAKeySurveysBetweenMovesAndNotDuringThem(t *testing.T) {
	s, cfg := shared(), small(t.TempDir())
	cfg.Watcher = true
	e := s.create(t, cfg)
	s.play(t, e, 1, 6, true)
	check(t, e.Close())
	cfg.Watcher, cfg.Held = false, true
	e = must(Open(cfg))
	defer e.Close()
	check(t, s.dispute(e, 1))
	check(t, s.dispute(e, 4))
	eventually(t, "the duels' surveys", func() bool { return e.Unsurveyed(0) <= 4 })
	require.Equal(t, 4, e.Unsurveyed(0))
	e.Hold(false)
	eventually(t, "the surveys", func() bool {
		check(t, s.dispute(e, 1))
		return e.Unsurveyed(0) == 0
	})
	for batch := uint64(1); batch <= 6; batch++ {
		check(t, s.dispute(e, batch))
	}
}

func TestTheFinalStateWaitsForMoves(t *testing.T) {
	s, cfg := shared(), small(t.TempDir())
	cfg.finalRest = time.Hour
	e := s.create(t, cfg)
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

func TestARestartAnswersBeforeItLoadsTheFinalState(t *testing.T) {
	s, dir := shared(), t.TempDir()
	e := s.create(t, small(dir))
	s.play(t, e, 1, 8, true)
	s.finalize(t, e, 5)
	e.Hold(true)
	e.SkipSurveysThrough(20)
	s.play(t, e, 9, 20, true)
	check(t, e.Close())

	cfg := small(dir)
	cfg.Held, cfg.finalRest = true, time.Hour
	e = must(Open(cfg))
	defer e.Close()
	e.ExpectDuel()
	for _, batch := range []uint64{7, 20, 6, 12, 8, 19, 9} {
		check(t, s.dispute(e, batch))
	}
	require.True(t, e.final.away.Load(), "the final state went ahead of the moves")
	e.Finalize(11)
	e.Hold(false)
	s.finalize(t, e, 11)
	check(t, s.dispute(e, 12))
}

// A liar can keep some move being worked out for as long as it has stakes.
func TestTheFinalStateAdvancesThoughMovesNeverCease(t *testing.T) {
	s, cfg := shared(), small(t.TempDir())
	cfg.Held = true
	e := s.create(t, cfg)
	reaches := func(batch uint64) {
		eventually(t, "the final state", func() (reached bool) {
			check(t, s.dispute(e, 9))
			if !e.final.away.Load() {
				check(t, e.ReadFinal(func(at Checkpoint, store *state.Store) { reached = at.Batch == batch && store.Root() == s.root(batch) }))
			}
			return reached
		})
	}
	s.play(t, e, 1, 10, true)
	e.Finalize(3)
	reaches(3)

	check(t, e.Close())
	e = must(Open(cfg))
	defer e.Close()
	e.Finalize(5)
	reaches(5)
}

// Work that was put off would be paid for from a duel's clock, and no lag would show it.
func TestAnEngineThatIsBehindOrDuellingPutsOffNoSurvey(t *testing.T) {
	for _, duelling := range []bool{false, true} {
		s := shared()
		e := s.create(t, small(t.TempDir()))
		e.Hold(duelling)
		e.SkipSurveysThrough(1)
		next := e.Prepare(1, s.blocks[0])
		for height := uint64(1); height <= 6*batchBlocks; height++ {
			b := next
			next = e.Prepare(height+1, s.blocks[height])
			if check(t, e.Apply(b, nil, nil)); height%batchBlocks == 0 {
				must(e.Seal(height / batchBlocks))
			}
		}
		require.Equal(t, 1, e.Unsurveyed(0))
		require.Zero(t, e.Unsurveyed(1))
	}
}

func TestASurveyIsOwedUntilItIsOnDisk(t *testing.T) { // GM104
	s, cfg := shared(), small(t.TempDir())
	freezer := disktest.Freezable(t, cfg.Dir)
	cfg.Watcher = true
	e := s.create(t, cfg)
	s.play(t, e, 1, 2, true)
	check(t, e.Close())
	cfg.Watcher, cfg.Held = false, true
	e = must(Open(cfg))
	defer e.Close()
	thaw := freezer.Freeze()
	defer thaw()
	check(t, s.dispute(e, 1))
	require.Equal(t, 2, e.Unsurveyed(0))
	thaw()
	eventually(t, "the survey", func() bool { return e.Unsurveyed(0) == 1 })
}
