package replay

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"maps"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/state"
	"github.com/tidewell/quayside/internal/sys/disk"
)

type lockedLog struct {
	mu   sync.Mutex
	text []byte
}

func (l *lockedLog) Write(line []byte) (int, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.text = append(l.text, line...)
	return len(line), nil
}

// logTo returns what gives the warnings so far.
func logTo(cfg *Config) func() string {
	l := new(lockedLog)
	cfg.Log = slog.New(slog.NewTextHandler(l, &slog.HandlerOptions{Level: slog.LevelWarn}))
	return func() string {
		l.mu.Lock()
		defer l.mu.Unlock()
		return string(l.text)
	}
}

// refetch is the story as a ledger.
func (s *story) refetch(_ context.Context, after Checkpoint, through uint64, run func(frame.ChainID, []frame.Placed) error) ([]byte, error) {
	if !bytes.Equal(after.Blob, blobOf(after.Batch)) {
		return nil, fmt.Errorf("the blob of batch %d is wrong", after.Batch)
	}
	for _, block := range s.blocks[after.Height:through] {
		if err := run(testChain, block); err != nil {
			return nil, err
		}
	}
	return blobOf(through / batchBlocks), nil
}

// eachDamage calls test with a folder of seven batches, for each way of damaging each of its files.
func eachDamage(t *testing.T, test func(t *testing.T, cfg Config, name string)) {
	s, dir := shared(), t.TempDir()
	e := s.create(t, small(dir))
	s.playSlowly(t, e, 1, 7)
	check(t, e.Close())
	sound := readDirectory(dir)
	names := slices.Sorted(maps.Keys(sound))
	for i, name := range names {
		content := sound[name]
		flipped := slices.Clone(content)
		flipped[len(flipped)/2] ^= 1
		other := slices.IndexFunc(names, func(n string) bool { return n != name && filepath.Ext(n) == filepath.Ext(name) })
		for how, damaged := range [][]byte{flipped, content[:len(content)-9], sound[names[other]], nil} {
			isPart := filepath.Ext(name) == ".frames" || filepath.Ext(name) == ".journal"
			if isPart && how != i/2%4 || damaged == nil && (name == "first" || name == lastCheckpoint) {
				continue // parts are many, and the others are an empty directory and an older one
			}
			files := maps.Clone(sound)
			files[name] = damaged
			if damaged == nil {
				delete(files, name)
			}
			t.Run(fmt.Sprint(name, " ", how), func(t *testing.T) {
				t.Parallel()
				test(t, small(files.write(t)), name)
			})
		}
	}
}

const lastCheckpoint = "0000000004/0000000007.batch"

// openOrName returns nil for the two files that an engine cannot start without.
func openOrName(t *testing.T, cfg Config, name string) *Engine {
	e, err := Open(cfg)
	if name == "first" || name == lastCheckpoint {
		require.ErrorIs(t, err, disk.ErrDamaged)
		require.ErrorContains(t, err, name)
		return nil
	}
	require.NoError(t, err)
	t.Cleanup(func() { _ = e.Close() })
	return e
}

func TestADuelMendsWhatItMeetsAndNeedsTheLedgerOnlyForFrames(t *testing.T) {
	t.Parallel()
	s := shared()
	eachDamage(t, func(t *testing.T, cfg Config, name string) {
		cfg.Held = true
		e := openOrName(t, cfg, name)
		if e == nil {
			return
		}
		var err error
		for _, batch := range []uint64{5, 2, 7, 1, 4, 6, 3} {
			if err == nil {
				_, err = e.Witnesses(batch, []uint32{13})
			}
		}
		for batch := uint64(1); err == nil && batch <= 7; batch++ {
			err = s.dispute(e, batch)
		}
		if filepath.Ext(name) == ".frames" {
			require.ErrorIs(t, err, disk.ErrDamaged)
			require.ErrorContains(t, e.Close(), name)
			return
		}
		require.NoError(t, err)
		for batch := range uint64(8) {
			e.Finalize(batch)
			eventually(t, "the final state", func() (reached bool) {
				check(t, e.ReadFinal(func(_ Checkpoint, store *state.Store) { reached = store.Root() == s.root(batch) }))
				return reached
			})
		}
	})
}

func TestDamageIsFoundAndMendedWithNoDuel(t *testing.T) {
	t.Parallel()
	s := shared()
	eachDamage(t, func(t *testing.T, cfg Config, name string) {
		if filepath.Base(name) == "index" || name == "0000000000/0000000000.batch" || name == "images/0000000006.image" {
			return // later batches replace these
		}
		synctest.Test(t, func(t *testing.T) {
			cfg.Refetch = s.refetch
			log := logTo(&cfg)
			e := openOrName(t, cfg, name)
			if e == nil {
				return
			}
			time.Sleep(time.Minute)
			check(t, e.Close())
			require.FileExists(t, filepath.Join(cfg.Dir, name))
			if filepath.Ext(name) != ".image" {
				require.Contains(t, log(), name)
			}

			cfg.Refetch, log = nil, logTo(&cfg)
			e = openOrName(t, cfg, name)
			time.Sleep(time.Minute)
			batch, _ := batchOf(name)
			check(t, s.dispute(e, max(batch, 1)))
			s.finalize(t, e, batch)
			require.Empty(t, log())
		})
	})
}

func TestADamagedBaseIsMended(t *testing.T) {
	s := shared()
	large := func(batch uint64) []byte { return append(blobOf(batch), make([]byte, 2*inlineBlobBytes)...) }
	synctest.Test(t, func(t *testing.T) {
		cfg := small(t.TempDir())
		cfg.Refetch = func(ctx context.Context, after Checkpoint, through uint64, run func(frame.ChainID, []frame.Placed) error) ([]byte, error) {
			after.Blob = bytes.TrimRight(after.Blob, "\x00")
			return large(through / batchBlocks), second(s.refetch(ctx, after, through, run))
		}
		e := s.create(t, cfg)
		for batch := uint64(1); batch <= 9; batch++ {
			s.play(t, e, batch, batch, false)
			check(t, e.Checkpoint(batch, large(batch)))
		}
		check(t, disk.Remove(e.disk.baseFile(4).path))
		require.ErrorIs(t, second(e.disk.readCheckpoint(6)), disk.ErrDamaged)
		time.Sleep(scrubInterval + time.Minute)
		require.Equal(t, large(6), must(e.disk.readCheckpoint(6)).Blob)
	})
}

func TestAFolderOfAnotherChainIsRefused(t *testing.T) {
	dir := t.TempDir()
	check(t, shared().create(t, small(dir)).Close())
	require.ErrorContains(t, second(Open(Config{Dir: dir})), "belongs to chain")
}
