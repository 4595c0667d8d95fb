package replay

import (
	"context"
	"slices"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/tidewell/quayside/internal/sys/stage"
)

// maxUnwrittenBytes of frames and journals may wait for the disk before Publish does: over five minutes at 40,000 transactions a second.
const maxUnwrittenBytes = 1 << 30

// scribe changes files, in order, behind those who ask for that. A file can be read from
// memory until it is written. So a frozen disk holds up no move, and replay only once the room is used.
type scribe struct {
	room      *semaphore.Weighted
	roomBytes int64
	unwritten sync.Map // each file's *[][]byte, by its path
	more      chan struct{}

	mu    sync.Mutex
	tasks []func() error // a few for each batch, besides those that take room
}

func newScribe(roomBytes int64) *scribe {
	return &scribe{room: semaphore.NewWeighted(roomBytes), roomBytes: roomBytes, more: make(chan struct{}, 1)}
}

// queue never waits.
func (s *scribe) queue(task func() error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.tasks = append(s.tasks, task)
	signal(s.more)
}

func sizeOf(pieces [][]byte) (bytes int64) {
	for _, piece := range pieces {
		bytes += int64(len(piece))
	}
	return bytes
}

// write queues a file. It waits for room, until ctx ends.
func (s *scribe) write(ctx context.Context, f file, pieces ...[]byte) error {
	bytes := min(sizeOf(pieces), s.roomBytes)
	if s.room.Acquire(ctx, bytes) != nil {
		return context.Cause(ctx)
	}
	s.hold(f, pieces, bytes, func() error { return f.write(pieces...) })
	return nil
}

// hold keeps a file, for which the caller has taken that much room, until write has had its turn.
func (s *scribe) hold(f file, pieces [][]byte, bytes int64, write func() error) {
	s.unwritten.Store(f.path, &pieces)
	s.queue(func() error {
		if err := write(); err != nil {
			return err
		}
		s.unwritten.CompareAndDelete(f.path, &pieces)
		s.room.Release(bytes)
		return nil
	})
}

// read is [file.read], for a file that may not be written yet.
func (s *scribe) read(f file, buffer *[]byte, decode func([]byte) bool) error {
	if pieces, waits := s.unwritten.Load(f.path); waits {
		return f.decode(slices.Concat(*pieces.(*[][]byte)...), decode)
	}
	return f.read(buffer, decode)
}

// holds reports whether a file has yet to be written.
func (s *scribe) holds(f file) bool {
	_, waits := s.unwritten.Load(f.path)
	return waits
}

// work does the tasks that wait, until one fails or ctx ends.
func (s *scribe) work(ctx context.Context) error {
	defer stage.Start("files").Wait(stage.Disk).Stop()
	s.mu.Lock()
	tasks := s.tasks
	s.tasks = nil
	s.mu.Unlock()
	for i := 0; i < len(tasks) && ctx.Err() == nil; i++ {
		if err := tasks[i](); err != nil {
			return err
		}
		tasks[i] = nil // and with it the file
	}
	return nil
}

// employ runs a scribe until the engine stops.
func (e *Engine) employ(s *scribe) {
	serve(e, s.more, func(struct{}) error { return s.work(e.stopped) })
}
