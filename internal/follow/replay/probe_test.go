package replay

import (
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/ledger"
)

func (e *Engine) hasProbe(t *testing.T) (held bool) {
	check(t, e.inquire(e.batch(1), func(a *archivist) error {
		held = a.probe.store != nil
		return nil
	}))
	return held
}

func TestTheProbeLivesOnlyDuringADispute(t *testing.T) {
	s := shared()
	synctest.Test(t, func(t *testing.T) {
		e := s.create(t, small(t.TempDir()))
		s.play(t, e, 1, 2, true)
		require.False(t, e.hasProbe(t))
		for range 3 {
			e.ExpectDuel()
			time.Sleep(probeLife - time.Second)
			require.True(t, e.hasProbe(t))
		}
		time.Sleep(2 * time.Second)
		require.False(t, e.hasProbe(t))

		check(t, s.dispute(e, 2))
		time.Sleep(probeLife + time.Second)
		require.False(t, e.hasProbe(t))
	})
}

func TestTheProbeGoesAnywhereFromAnywhere(t *testing.T) {
	const batches = 6
	s, rng := shared(), rand.New(rand.NewPCG(1, 0))
	e := s.create(t, small(t.TempDir()))
	s.play(t, e, 1, batches, true)
	for final := range uint64(batches) {
		e.Finalize(final)
		for range 25 {
			batch := final + 1 + rng.Uint64N(batches-final)
			roots := s.batches[batch].roots
			frames := make([]uint32, rng.IntN(4))
			for i := range frames {
				last := uint32(len(roots) - 2)
				frames[i] = []uint32{0, last, rng.Uint32N(last + 1)}[rng.IntN(3)]
			}
			for i, w := range must(e.Witnesses(batch, frames)) {
				require.Equal(t, roots[frames[i]], w.State.Root())
			}
		}
	}
}

// A duel's clock pays for two passes of the probe. Liars can hold more undecided than one window, but not much more.
func TestNoPassIsLongerThanTheDrillLeavesTimeFor(t *testing.T) {
	partsCrossed := func(undecided uint64) (parts int) {
		s := shared()
		e := s.create(t, small(t.TempDir()))
		s.play(t, e, 1, undecided, true)
		must(e.Witnesses(1, []uint32{0}))
		check(t, e.inquire(e.batch(undecided), func(a *archivist) error {
			last := position{undecided, e.batch(undecided).frames() - 1}
			a.shortcut(&a.probe.cursor, last)
			parts = len(a.spans(a.probe.at, last))
			return nil
		}))
		return parts
	}
	const window = 6 // batches of this story
	terms := genesis.Default().Terms()
	disputable := min(uint64(terms.Game.Open)*terms.Limits.BatchBlocks, ledger.MostBacklog(terms))
	// A drill that passes has used at most two thirds of the clock.
	require.LessOrEqual(t, partsCrossed(window*disputable/terms.Game.Window), partsCrossed(window)*3/2, "the longest pass does not fit the clock")
}
