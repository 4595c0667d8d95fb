package history

import (
	"context"
	"errors"

	"github.com/tidewell/quayside/internal/node/verifier/history/segmentlog"
	"github.com/tidewell/quayside/internal/sys/disk"
)

// Gap is a run of blocks that history lacks.
type Gap = segmentlog.Span

// Gaps returns those that there is room to fill, oldest first. Any goroutine may call it.
func (s *Store) Gaps() []Gap { return s.log.Load().Gaps() }

// Reopen makes a gap that has the block, or history's last block if that is earlier. Any goroutine may call it.
func (s *Store) Reopen(ctx context.Context, height uint64) error {
	height = min(height, s.View().End().Height)
	block := Gap{From: Position{Height: height - 1}, To: Position{Height: height}}
	if err := s.beside(func(log *segmentlog.Log) error { return log.Reopen(block) }); err != nil || s.archiver == nil {
		return err
	}
	return s.archiver.library.Reopen(ctx, height)
}

// HasDispute reports whether a batch's story is anywhere in history, and will stay there. Any goroutine may call it.
func (s *Store) HasDispute(ctx context.Context, batch uint64) (bool, error) {
	if err := s.Failure(); err != nil {
		return false, err
	}
	_, err := View{s.log.Load().View().Lasting(), s.chain}.WithArchive(ctx, nil).Dispute(batch)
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

// Filler returns a filler.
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
