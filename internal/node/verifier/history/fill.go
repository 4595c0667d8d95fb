package history

import (
	"errors"

	"github.com/tidewell/quayside/internal/node/verifier/history/segmentlog"
	"github.com/tidewell/quayside/internal/sys/disk"
)

// Gap is a run of blocks that history lacks.
type Gap = segmentlog.Gap

// Gaps returns those that there is room to fill, oldest first. Any goroutine may call it.
func (s *Store) Gaps() []Gap { return s.log.Load().Gaps() }

// Reopen makes a gap that has the block, or history's last block if that is earlier. Any goroutine may call it.
func (s *Store) Reopen(height uint64) error {
	return s.beside(func(log *segmentlog.Log) error { return log.Reopen(height) })
}

// HasDispute reports whether a batch's story is anywhere in history. Any goroutine may call it.
func (s *Store) HasDispute(batch uint64) (bool, error) {
	if err := s.Failure(); err != nil {
		return false, err
	}
	_, err := View{s.log.Load().View().WithOlder(), s.chain}.Dispute(batch)
	if errors.Is(err, ErrNotFound) {
		return false, nil
	} else if errors.Is(err, disk.ErrDamaged) {
		return false, errors.Join(err, s.Mend(err))
	}
	return err == nil, err
}

// Filler writes the blocks of gaps, from a goroutine of its own.
type Filler struct {
	log     *segmentlog.Filler
	encoder blockEncoder
}

// Filler returns a filler. A store may have one at a time.
func (s *Store) Filler() *Filler {
	return &Filler{log: s.log.Load().Filler()}
}

// Append adds a block of a gap.
func (f *Filler) Append(b *Block) error {
	records, err := f.encoder.encode(b)
	if err != nil {
		return err
	}
	return f.log.Append(b.before(), records)
}

// Flush makes the blocks appended so far survive a power loss. It must be called last.
func (f *Filler) Flush() error { return f.log.Flush() }
