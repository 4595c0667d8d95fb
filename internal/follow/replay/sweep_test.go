package replay

import (
	"maps"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

// batchesWith lists the batches that have a file of some kind.
func batchesWith(dir, kind string) []uint64 {
	batches := map[uint64]bool{}
	for name := range readDirectory(dir) {
		if batch, ok := batchOf(name); ok && filepath.Ext(name) == kind {
			batches[batch] = true
		}
	}
	return slices.Sorted(maps.Keys(batches))
}

func TestOnlyWhatLeadsFromTheFinalImageIsKept(t *testing.T) {
	s, dir := shared(), t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		e := s.create(t, small(dir))
		for batch := uint64(1); batch <= 24; batch++ {
			s.finalize(t, e, max(batch, 2)-2)
			s.playSlowly(t, e, batch, batch)
		}
		synctest.Wait()
		require.Equal(t, marks{first: 21, decided: 22, saved: 24, sealed: 24}, e.catalog.marks())
		for kind, want := range map[string][]uint64{
			".image": {21, 24}, ".batch": {21, 22, 23, 24}, ".journal": {22, 23, 24}, ".frames": {23, 24}, ".survey": {23, 24},
		} {
			require.Equal(t, want, batchesWith(dir, kind), kind)
		}
		require.Len(t, must(listKind(dir, "")), 2, "shelves")
	})
}

func TestAWatcherKeepsAnImageForEachPeriodAndAChallengerGetsTheRestAgain(t *testing.T) {
	const period = 8
	s, cfg := shared(), small(t.TempDir())
	cfg.Watcher, cfg.watcherBytes = true, -1
	synctest.Test(t, func(t *testing.T) {
		log := logTo(&cfg)
		e := s.create(t, cfg)
		for batch := uint64(1); batch <= 20; batch++ {
			for height := (batch-1)*batchBlocks + 1; height <= batch*batchBlocks; height++ {
				check(t, e.Apply(e.Prepare(height, s.blocks[height-1]), nil, nil))
			}
			must(e.seal(batch, batch%period != 0))
			check(t, e.Checkpoint(batch, blobOf(batch)))
			synctest.Wait()
		}
		require.Equal(t, []uint64{0, 8, 16, 19}, batchesWith(cfg.Dir, ".image"))
		require.Equal(t, []uint64{20}, batchesWith(cfg.Dir, ".journal"))
		require.Zero(t, readDirectory(cfg.Dir).bytes(".frames", ".survey"))
		check(t, e.Close())
		e = must(Open(cfg))
		s.finalize(t, e, period)
		s.play(t, e, 21, 21, true)
		check(t, e.Close())

		cfg.Watcher, cfg.Refetch = false, s.refetch
		e = must(Open(cfg))
		defer e.Close()
		check(t, s.dispute(e, 15))
		eventually(t, "the surveys", func() bool { return e.Unsurveyed(period) == 0 })
		check(t, s.dispute(e, 18))
		require.Contains(t, batchesWith(cfg.Dir, ".image"), uint64(11))
		require.Empty(t, log())
	})
}
