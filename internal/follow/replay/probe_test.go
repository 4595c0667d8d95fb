package replay

import (
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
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
