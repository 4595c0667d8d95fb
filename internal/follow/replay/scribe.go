package replay

import (
	"context"
	"slices"
	"sync"

	"golang.org/x/sync/semaphore"
)

// maxUnwrittenBytes of parts may wait for the disk before Publish does: over five minutes at 40,000 transactions a second.
const maxUnwrittenBytes = 1 << 30

// scribe makes the engine's small writes, in order, behind those who ask for them. A part can be read
// from memory until it is written. So a frozen disk holds up no move, and replay only once the room is used.
type scribe struct {
	room  *semaphore.Weighted
	parts sync.Map // each unwritten *part, by its partKey
	more  chan struct{}

	mu     sync.Mutex
	writes []func() error // a few for each batch, besides the parts
}

type partKey struct {
	batch  uint64
	number int
}

func newScribe() *scribe {
	return &scribe{room: semaphore.NewWeighted(maxUnwrittenBytes), more: make(chan struct{}, 1)}
}

// queue never waits.
func (s *scribe) queue(write func() error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.writes = append(s.writes, write)
	signal(s.more)
}

// queuePart waits for room, until ctx ends.
func (s *scribe) queuePart(ctx context.Context, key partKey, p *part, write func() error) {
	bytes := min(int64(p.info.Bytes), maxUnwrittenBytes)
	if s.room.Acquire(ctx, bytes) != nil {
		return
	}
	s.parts.Store(key, p)
	s.queue(func() error {
		if err := write(); err != nil {
			return err
		}
		s.parts.Delete(key)
		s.room.Release(bytes)
		return nil
	})
}

// unwritten returns a copy of a part that is not on disk yet, or nil. A reader takes the journals of its part, and uses its memory again.
func (s *scribe) unwritten(key partKey) *part {
	waiting, found := s.parts.Load(key)
	if !found {
		return nil
	}
	copied := new(part)
	for _, w := range waiting.(*part).waves {
		copied.add(&wave{frames: slices.Clone(w.frames), authentic: slices.Clone(w.authentic), journal: slices.Clone(w.journal)})
	}
	return copied
}

// work makes the writes that wait, until one fails or ctx ends.
func (s *scribe) work(ctx context.Context) error {
	s.mu.Lock()
	writes := s.writes
	s.writes = nil
	s.mu.Unlock()
	for i := 0; i < len(writes) && ctx.Err() == nil; i++ {
		if err := writes[i](); err != nil {
			return err
		}
		writes[i] = nil // and with it the part
	}
	return nil
}
