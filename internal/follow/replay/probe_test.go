package replay

import (
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/merkle"
	"github.com/tidewell/quayside/internal/lab/workload"
	"github.com/tidewell/quayside/internal/sys/disk/disktest"
)

func (e *Engine) hasProbe() bool {
	synctest.Wait()
	return e.probe.cursor.Load() != nil
}

func TestTheProbeLivesOnlyDuringADispute(t *testing.T) {
	s := shared()
	synctest.Test(t, func(t *testing.T) {
		e := s.create(t, small(t.TempDir()))
		s.play(t, e, 1, 2, true)
		require.False(t, e.hasProbe())
		for range 3 {
			e.ExpectDuel()
			time.Sleep(probeLife - time.Second)
			require.True(t, e.hasProbe())
		}
		time.Sleep(2 * time.Second)
		require.False(t, e.hasProbe())

		check(t, s.dispute(e, 2))
		time.Sleep(probeLife + time.Second)
		require.False(t, e.hasProbe())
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

// batchOf returns the batch in a file's name, or false.
func batchOf(name string) (uint64, bool) {
	base := filepath.Base(name)
	batch, err := strconv.ParseUint(base[:min(len(base), numberDigits)], 10, 64)
	return batch, err == nil
}

func TestARestartAndAMoveReadOnlyTheFilesBetweenTwoImages(t *testing.T) {
	const last, final = 23, 4
	s, dir := shared(), t.TempDir()
	e := s.create(t, small(dir))
	e.Finalize(final)
	s.playSlowly(t, e, 1, last)
	check(t, e.Close())
	for disputed := uint64(final + 1); disputed <= last; disputed++ {
		files := readDirectory(dir)
		maps.DeleteFunc(files, func(name string, _ []byte) bool {
			batch, numbered := batchOf(name)
			near := func(to uint64) bool { return batch-(to-1)/3*3 <= 3 }
			return numbered && !near(disputed) && !near(final) && !near(last)
		})
		cfg := small(files.write(t))
		cfg.Held = true // so that it does not look for what is missing
		log := logTo(&cfg)
		e := must(Open(cfg))
		check(t, s.dispute(e, last))
		check(t, s.dispute(e, disputed))
		s.finalize(t, e, final)
		check(t, e.Close())
		require.Empty(t, log())
	}
}

func TestARestartLosesNoAnswerAndTheyGoWithTheirBatch(t *testing.T) {
	s, cfg := shared(), small(t.TempDir())
	e := s.create(t, cfg)
	s.play(t, e, 1, 3, true)
	check(t, s.dispute(e, 2))
	settle(t, e)
	check(t, e.Close())
	e = must(Open(cfg))
	defer e.Close()
	check(t, s.dispute(e, 2))
	require.Nil(t, e.probe.cursor.Load())

	for _, saved := range must(list(e.disk.answersDir())) {
		check(t, os.Truncate(saved.path, 30))
	}
	check(t, s.dispute(e, 2))
	e.Finalize(2)
	s.play(t, e, 4, 4, true)
	eventually(t, "the answers to go", func() bool { return len(must(list(e.disk.answersDir()))) == 0 })
}

func TestDuelsGoOnWhileTheDiskIsFrozen(t *testing.T) {
	s, cfg := shared(), small(t.TempDir())
	freezer := disktest.Freezable(t, cfg.Dir)
	e := s.create(t, cfg)
	s.play(t, e, 1, 2, true)
	defer freezer.Freeze()()
	s.play(t, e, 3, 10, false)
	for _, batch := range []uint64{10, 1, 6} {
		check(t, s.dispute(e, batch))
	}
}

func TestDuelsGoOnThoughNoAnswerCanBeSaved(t *testing.T) {
	s := shared()
	e := s.create(t, small(t.TempDir()))
	check(t, os.WriteFile(e.disk.answersDir(), nil, 0o600))
	s.play(t, e, 1, 1, true)
	for range 2 {
		check(t, s.dispute(e, 1))
		settle(t, e)
	}
}

func TestWithNoMemoryToSpareImagesAreStillWrittenAndExportsAreRefused(t *testing.T) {
	s, cfg := shared(), small(t.TempDir())
	cfg.Spare = func() (uint64, error) { return 0, nil }
	e := s.create(t, cfg)
	s.play(t, e, 1, 6, false)
	require.Equal(t, []uint64{0, 3, 6}, batchesWith(cfg.Dir, ".image"))
	check(t, s.dispute(e, 4))
	require.ErrorIs(t, second(e.CopyFinal()), ErrNoMemory)
}

// Frames run on one core, so 1,215 duels could not afford to run 64 heavy ones each.
func TestADuelRunsNoHeavyWaveAgainAndALightOneOnce(t *testing.T) {
	s := shared()
	for work, reruns := range map[uint32]int{frame.MaxFrameWork: 0, 100: 1} {
		e := s.create(t, Config{Dir: t.TempDir(), Chain: testChain})
		script := workload.Script{Population: workload.NewPopulation(1, testAccounts), Chain: testChain}
		host, roots := exchange.NewHost(s.opening.Clone()), []merkle.Hash{s.root(0)}
		frames := make([]frame.Placed, StretchFrames)
		for i := range frames {
			frames[i] = script.Frame(work, script.Tx(uint64(i+2), frame.Op{Kind: frame.Transfer, Account: 1, Amount: 1}))
			frames[i].First = i == 0
			host.Apply(frames[i], true)
			roots = append(roots, host.State.Root())
		}
		check(t, e.Apply(e.Prepare(1, frames), nil, nil))
		must(e.Seal(1))
		mustRun := func() bool {
			v := &visit{Engine: e, batch: must(e.undecided(1)), probe: e.newCursor(), journalBuffer: new([]byte)}
			v.survey = must(e.surveyOf(v.batch))
			v.part = must(v.readPart(0))
			check(t, v.addJournal(v.part))
			return v.stretchAt(position{batch: 1}).mustRun(0)
		}
		require.Equal(t, reruns > 0, mustRun())
		require.Equal(t, roots, must(e.allRoots(1)))
		require.False(t, mustRun())
	}
}

func TestWithNoMemoryToSpareDuelsBorrowTheFinalStateAndReadersSeeOnlyFinalRoots(t *testing.T) {
	const final, last = 6, 12
	s, cfg := shared(), small(t.TempDir())
	cfg.Held, cfg.Spare = true, func() (uint64, error) { return 0, nil }
	e := s.create(t, cfg)
	s.play(t, e, 1, last, true)
	e.ExpectDuel()
	var duels sync.WaitGroup
	for batch := uint64(final + 1); batch <= last; batch++ {
		duels.Go(func() {
			if err := s.dispute(e, batch); err != nil {
				t.Error(err)
			}
		})
	}
	for batch := range uint64(final + 1) {
		s.finalize(t, e, batch)
	}
	duels.Wait()
	s.finalize(t, e, final)
	require.Nil(t, e.probe.cursor.Load())
}

func TestNoProbeIsMadeThatWouldLeaveADuelTooLittleMemory(t *testing.T) {
	var spare atomic.Uint64
	s, cfg := shared(), small(t.TempDir())
	cfg.Spare = func() (uint64, error) { return spare.Load(), nil }
	e := s.create(t, cfg)
	s.play(t, e, 1, 2, true)
	require.NoError(t, s.dispute(e, 2))
	spare.Store(uint64(e.CopyBytes()) * 7 / 4)
	require.NoError(t, s.dispute(e, 1))
	require.Nil(t, e.probe.cursor.Load())
}

func TestASweepHasReadItsNextJournalsBeforeItNeedsThem(t *testing.T) {
	s, cfg := shared(), small(t.TempDir())
	cfg.Held = true // so that it does not look for what is missing
	log := logTo(&cfg)
	e := s.create(t, cfg)
	s.play(t, e, 1, 2, true)
	settle(t, e)
	must(e.FrameRoots(1, []uint32{1}))
	probe := e.probe.cursor.Load()
	require.Greater(t, len(probe.ahead), 1)
	for f, reading := range maps.Clone(probe.ahead) {
		probe.keep(f, <-reading, e.stride().files)
		check(t, os.Remove(f.path))
	}
	require.Equal(t, s.batches[1].roots, must(e.allRoots(1)))
	require.Empty(t, log())
}
