package history

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"

	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/node/verifier/history/segmentlog"
	"github.com/tidewell/quayside/internal/sys/disk"
)

// Dir is the name of history's folder, in a node's data.
const Dir = "history"

// retryBlocks pass before a store that has failed opens its files again.
const retryBlocks = 15

// Store is the writing end of history, for one goroutine. Any may call View, Sync and Failure.
//
// No duel needs history, so no failure of its files ends a store. It goes out of service:
// its views hold no block, and so deny nothing, and the blocks that it misses leave a gap.
type Store struct {
	dir      string
	chain    frame.ChainID
	budget   int64
	room     atomic.Pointer[Room]
	encoder  blockEncoder
	late     lateStories
	archiver *archiver // nil if old history is dropped
	chores   []*chore
	// telling orders what the log is told of the archive.
	telling sync.Mutex

	log     atomic.Pointer[segmentlog.Log]
	failure atomic.Pointer[error]
	retryAt uint64 // while it is out of service, the block at which to open its files again
}

// Open recovers the history in dir, which may take budget bytes. It ends
// at start or later: if it did not reach so far, there is a gap. It fails only on files of a later release.
func Open(dir string, chain frame.ChainID, budget int64, start Position) (*Store, error) {
	return OpenWith(dir, chain, budget, start, nil)
}

// OpenWith is [Open] for a store that, unless archiving is nil, keeps all history: [Store.Run] moves it to the archive.
func OpenWith(dir string, chain frame.ChainID, budget int64, start Position, archiving *Archiving) (*Store, error) {
	s := &Store{dir: dir, chain: chain, budget: budget}
	s.room.Store(new(Room))
	s.log.Store(segmentlog.Absent(start))
	if archiving != nil {
		library, err := OpenLibrary(dir, chain, *archiving, start, s.tellArchived)
		if err != nil {
			return nil, err
		}
		library.DiscardScratch()
		s.archiver = &archiver{Archiving: *archiving, store: s, library: library, surveyed: rand.Uint64N(start.Height + 1)} // so that restarts starve no part
	}
	s.chores = s.newChores()
	if err := s.open(start); errors.Is(err, disk.ErrVersion) {
		return nil, err
	} else if err != nil {
		s.suspend(err, start)
	}
	return s, nil
}

// Room is how much of its disk history leaves to others.
type Room = segmentlog.Room

// LeaveFree sets the store's room. Any goroutine may call it.
func (s *Store) LeaveFree(room Room) {
	s.room.Store(&room)
	_ = s.beside(func(log *segmentlog.Log) error { return log.LeaveFree(room) }) // Failure has it
}

// Room returns what LeaveFree set.
func (s *Store) Room() Room { return *s.room.Load() }

// OutOfRoom reports whether new blocks are left out, to keep older ones that the archive lacks.
func (s *Store) OutOfRoom() bool { return s.log.Load().OutOfRoom() }

func (s *Store) open(start Position) error {
	log, err := segmentlog.Open(s.dir, s.budget, start, termsOf(s.chain), s.archived())
	if err != nil {
		return err
	}
	if err := log.LeaveFree(s.Room()); err != nil {
		return errors.Join(err, log.Close())
	}
	s.log.Store(log)
	s.tellArchived()
	s.failure.Store(nil)
	s.retryAt = 0
	return nil
}

func (s *Store) archived() segmentlog.Archived {
	if s.archiver == nil {
		return segmentlog.Archived{}
	}
	return s.archiver.library.Archived()
}

func (s *Store) tellArchived() {
	s.telling.Lock()
	defer s.telling.Unlock()
	s.log.Load().SetArchived(s.archived())
}

func (s *Store) suspend(cause error, at Position) {
	s.failure.Store(&cause)
	s.retryAt = at.Height + retryBlocks
	_ = s.log.Swap(segmentlog.Absent(at)).Close() // it has failed already
}

// Failure returns why the store is out of service, or nil.
func (s *Store) Failure() error {
	if failure := s.failure.Load(); failure != nil {
		return *failure
	}
	return nil
}

// Append adds a block, unless it is already there. Blocks that were left out before it become a gap, as does one that there is no room for.
// The store may still be used after an error.
func (s *Store) Append(b *Block) error {
	return s.advance(b.before(), positionAfter(b.Summary), func(log *segmentlog.Log) error {
		if end := log.View().End(); end.Height < b.before().Height {
			if err := log.Skip(b.before()); err != nil {
				return err
			}
		} else if end != b.before() {
			return fmt.Errorf("history ends at %+v, and cannot go on from %+v", end, b.before())
		}
		return s.late.storeWith(*b, func(b *Block) error {
			records, err := s.encoder.encode(b)
			if err != nil {
				return err
			}
			return log.Append(records)
		})
	})
}

// Skip passes over the blocks up to a position, unless they are already there.
// Views then start there, until a [Filler] has closed the gap.
func (s *Store) Skip(to Position) error {
	s.encoder.runs = nil // their memory may be why
	return s.advance(to, to, func(log *segmentlog.Log) error { return log.Skip(to) })
}

// advance makes the store end at after or later, by a write that goes on from before, or else by holding nothing.
func (s *Store) advance(before, after Position, write func(*segmentlog.Log) error) error {
	if after.Height < s.retryAt {
		s.log.Store(segmentlog.Absent(after))
		return s.Failure()
	}
	err := s.Failure() // another goroutine's
	if s.retryAt != 0 {
		err = s.open(before)
	}
	if log := s.log.Load(); err == nil && log.View().End().Height < after.Height {
		err = write(log)
		if errors.Is(err, segmentlog.ErrNoRoom) {
			err = log.Skip(after)
		}
	}
	if err != nil {
		s.suspend(err, after)
	}
	return err
}

// beside runs a change for a goroutine other than the writer, which suspends the store at its next block if that fails.
func (s *Store) beside(change func(*segmentlog.Log) error) error {
	log := s.log.Load()
	err := change(log)
	if err != nil && log == s.log.Load() {
		s.failure.CompareAndSwap(nil, &err)
	}
	return err
}

// Mend repairs what a read found damaged, or cuts it out and leaves a gap. Any goroutine may call it.
func (s *Store) Mend(found error) error {
	return s.beside(func(log *segmentlog.Log) error { return log.Mend(found) })
}

// Sync makes every block appended so far survive a power loss.
func (s *Store) Sync() error { return s.beside((*segmentlog.Log).Sync) }

// Close closes the store and all its views.
func (s *Store) Close() error { return s.log.Load().Close() }

// View returns history as it is now.
func (s *Store) View() View { return View{s.log.Load().View(), s.chain} }
