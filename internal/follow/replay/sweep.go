package replay

import (
	"cmp"
	"errors"

	"github.com/tidewell/quayside/internal/sys/disk"
)

// Only a duel reads frames. A watcher keeps them all the same, so that it can be given a key and defend with no
// download. But it stops once those of its undecided batches take maxWatcherBytes: ten minutes at 250,000 transactions a second.
const maxWatcherBytes = 6 << 30

func (e *Engine) dropsFrames() bool {
	m := e.catalog.marks()
	decided, _ := e.catalog.batch(min(m.decided, m.sealed))
	sealed, _ := e.catalog.batch(m.sealed)
	return e.disk.Watcher && e.open.FrameBytes+sealed.frameBytes-decided.frameBytes > cmp.Or(e.disk.watcherBytes, maxWatcherBytes)
}

// sweeper deletes the files that neither a restart nor a dispute can need. It has
// a scribe of its own, since a period's files can take minutes to delete.
type sweeper struct {
	*Engine
	remover *scribe
	// Through these batches, the files for duels and a watcher's needless journals have gone.
	settled, thinned uint64
}

func (e *Engine) newSweeper() *sweeper {
	first := e.catalog.marks().first
	s := &sweeper{Engine: e, remover: newScribe(0), settled: first, thinned: first}
	e.employ(s.remover)
	s.remover.queue(func() error { return e.disk.removeBefore(first) }) // which a crash may have cut short
	return s
}

// sweep is given the batch that the final state has reached.
func (s *sweeper) sweep(final uint64) {
	m := s.catalog.marks()
	saved, _ := s.catalog.batch(m.saved)
	final = min(final, saved.Final) // as far as a restart would know
	s.settle(final)
	if s.disk.Watcher {
		s.thin(m.saved)
	}
	if oldest, ok := s.catalog.imageBy(final); ok && oldest.batch > m.first {
		s.catalog.startAt(oldest.batch)
		s.remover.queue(func() error {
			if err := s.disk.writeFirst(oldest.batch); err != nil {
				return err
			}
			return s.disk.removeBefore(oldest.batch)
		})
	}
}

// settle deletes what only a duel reads, through a final batch.
func (s *sweeper) settle(through uint64) {
	if through <= s.settled {
		return
	}
	s.answers.dropThrough(through)
	for ; s.settled < through; s.settled++ {
		s.removeParts(s.settled+1, s.disk.framesFile)
		s.remove(s.disk.surveyFile(s.settled + 1))
	}
}

// thin deletes what leads to the last image from the start of its period. No state between will be final.
func (s *sweeper) thin(saved uint64) {
	last, _ := s.catalog.imageBy(saved)
	first := last.batch
	for ; first > s.thinned; first-- {
		if before, _ := s.catalog.batch(first - 1); !before.inside {
			break
		}
	}
	if first == last.batch {
		return
	}
	for _, m := range s.catalog.dropImages(first, last.batch) {
		s.remove(s.disk.imageFile(m.batch))
	}
	for n := first; n <= last.batch; n++ {
		s.removeParts(n, s.disk.journalFile)
	}
	s.thinned = last.batch
}

func (s *sweeper) removeParts(number uint64, fileOf func(uint64, uint32) file) {
	b, _ := s.catalog.batch(number)
	s.remover.queue(func() (err error) {
		for part := range b.Parts {
			err = errors.Join(err, unlessMissing(disk.Remove(fileOf(number, part).path)))
		}
		return err
	})
}

func (s *sweeper) remove(f file) {
	s.remover.queue(func() error { return unlessMissing(disk.Remove(f.path)) })
}
