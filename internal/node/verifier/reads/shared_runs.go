package reads

import (
	"cmp"
	"slices"
	"sync"

	"github.com/tidewell/quayside/internal/node/verifier/history"
	"github.com/tidewell/quayside/internal/node/verifier/replica"
)

// sharedBytes of each kind of run are kept: several blocks at 40,000 operations a second.
const sharedBytes = 64 << 20

// itemBytes is about the memory of a trade or a level in a run.
const itemBytes = 200

// sharedRuns makes the run that starts at a transaction once, for all the feeds that come to it. It keeps the latest.
type sharedRuns[T any] struct {
	mu    sync.Mutex
	runs  []*sharedRun[T] // in the posted order
	bytes int
}

type sharedRun[T any] struct {
	from   uint64
	bytes  int // once it is made; the list's lock guards it
	making sync.Mutex
	made   *T
}

// get returns a run. Unless that is kept, it calls build, which also returns the run's size, or 0 if it must not be kept.
func (s *sharedRuns[T]) get(from uint64, build func() (*T, int, error)) (*T, error) {
	run := s.entry(from)
	run.making.Lock()
	defer run.making.Unlock()
	if run.made != nil {
		return run.made, nil
	}
	made, bytes, err := build()
	if err != nil || bytes == 0 {
		return made, err
	}
	run.made = made
	s.mu.Lock()
	defer s.mu.Unlock()
	if slices.Contains(s.runs, run) {
		run.bytes, s.bytes = bytes, s.bytes+bytes
	}
	return made, nil
}

func (s *sharedRuns[T]) entry(from uint64) *sharedRun[T] {
	const maxRuns = 1024
	s.mu.Lock()
	defer s.mu.Unlock()
	for s.bytes > sharedBytes || len(s.runs) > maxRuns {
		s.bytes -= s.runs[0].bytes
		s.runs = slices.Delete(s.runs, 0, 1)
	}
	at, found := slices.BinarySearchFunc(s.runs, from, func(run *sharedRun[T], from uint64) int { return cmp.Compare(run.from, from) })
	if !found {
		s.runs = slices.Insert(s.runs, at, &sharedRun[T]{from: from})
	}
	return s.runs[at]
}

// sizeOf returns 0 for a run that found nothing yet.
func sizeOf(run history.Run, bytes int) int {
	if run.Height == 0 {
		return 0
	}
	return bytes + itemBytes
}

func (s *Service) marketRun(v history.View, from uint64) (*history.MarketRun, error) {
	return s.marketRuns.get(from, func() (*history.MarketRun, int, error) {
		run, err := v.MarketRun(from)
		return run, sizeOf(run.Run, run.Items*itemBytes), err
	})
}

func (s *Service) eventRun(v history.View, from uint64) (*history.EventRun, error) {
	return s.eventRuns.get(from, func() (*history.EventRun, int, error) {
		run, err := v.EventRun(history.Filter{}, from)
		if err != nil {
			return nil, 0, err
		}
		return run, sizeOf(run.Run, len(run.Encoded)), nil
	})
}

// isLive reports whether a feed that has covered a block is near enough to history's end to share the others' runs.
func isLive(v history.View, height uint64) bool { return height+replica.StaleBlocks >= v.End().Height }
