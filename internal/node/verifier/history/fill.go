package history

import (
	"context"
	"errors"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/node/verifier/history/segmentlog"
	"github.com/tidewell/quayside/internal/sys/disk"
)

// Gap is a run of blocks that history lacks.
type Gap = segmentlog.Span

// Gaps returns those that there is room to fill, oldest first. Any goroutine may call it.
func (s *Store) Gaps() []Gap { return s.log.Load().Gaps() }

// HasDispute reports whether a batch's story is anywhere in history, and will stay there. Any goroutine may call it.
func (s *Store) HasDispute(ctx context.Context, batch uint64) (bool, error) {
	story, err := s.storyOf(ctx, batch, 0, segmentlog.Everything.Through)
	return story != nil, err
}

// storyOf returns nil unless a batch's is among some blocks, and will stay there.
func (s *Store) storyOf(ctx context.Context, batch, after, through uint64) (*api.GetDisputeResponse, error) {
	if err := s.Failure(); err != nil {
		return nil, err
	}
	story, err := View{s.log.Load().View().Lasting(), s.chain}.Between(after, through).WithArchive(ctx, nil).Dispute(batch)
	if errors.Is(err, ErrNotFound) {
		return nil, nil
	} else if errors.Is(err, disk.ErrDamaged) {
		return nil, errors.Join(err, s.Mend(err))
	}
	return story, err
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
