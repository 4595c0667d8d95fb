package oldblocks

import (
	"context"
	"fmt"
	"slices"

	"github.com/tidewell/quayside/internal/ledgerclient/signed"
)

// Tail returns the part of the archive that has the blocks which no volume has yet, each in a file of its own.
// It is only for a restore. Its files have the form of volumes, and the catalog lists none.
func (s *Store) Tail() *Store {
	return &Store{Options: s.Options, Introduce: s.Introduce, prefix: fmt.Sprintf("%s/tail", s.Genesis.ID()), dirBlocks: s.Span, indexes: s.indexes}
}

// Newest returns the highest block from one height through another that the store has just as own gives it, or 0.
func (s *Store) Newest(ctx context.Context, from, through uint64, own func(height uint64) (*signed.Record, error)) (uint64, error) {
	for dir := through/s.dirBlocks + 1; dir > from/s.dirBlocks; dir-- {
		volumes, err := s.list(ctx, s.dirOf((dir-1)*s.dirBlocks))
		if err != nil {
			return 0, err
		}
		for _, v := range slices.Backward(volumes) {
			if v.Last < from || v.Last > through {
				continue
			}
			if r, err := own(v.Last); err == nil && linkTo(r) == v.Tip {
				return v.Last, nil
			}
		}
	}
	return 0, nil
}

// Trim removes the tail's files for the whole spans that the catalog lists, from the highest down to one that is gone already
// and ends by the block trimmed. A tail that was behind has skipped some. It returns the block through which it has looked.
// In an archive that nodes share, one node's volume stands for all their files.
func (s *Store) Trim(ctx context.Context, trimmed uint64) (through uint64, _ error) {
	tail, top := s.Tail(), (s.Top()+1)/s.Span*s.Span
	for end := top; end > 0; end -= s.Span {
		files, err := s.Archive.ListAll(ctx, tail.dirOf(end-1))
		if err != nil {
			return trimmed, err
		}
		if len(files) == 0 && end-1 <= trimmed {
			break
		}
		if from, err := s.RunBelow(end); err != nil || from > s.SpanStart(end-1) {
			return trimmed, err
		}
		for _, f := range files {
			if _, ours := tail.parse(f); !ours {
				continue
			}
			if err := s.Archive.Remove(ctx, f); err != nil {
				return trimmed, err
			}
		}
	}
	return max(top, 1) - 1, nil
}
