package volumes

import (
	"context"
	"encoding/binary"
	"io"
	"iter"
	"slices"

	"github.com/tidewell/quayside/internal/node/verifier/history/segmentlog"
)

// sortEntries are sorted in memory at once, in 32 MiB. A volume has about 25 such runs.
const sortEntries = 2 << 20

// batches is a sorted sequence of entries, some at a time.
type batches = iter.Seq2[[]uint64, error]

// sorter sorts more entries than should be in memory. They must come in the order of their places.
type sorter struct {
	library *Library
	entries []uint64
	spilled *scratch
	size    int64
	runs    []batches
}

func (s *sorter) add(ctx context.Context, entries []uint64) error {
	s.entries = append(s.entries, entries...)
	if len(s.entries) < s.library.sortEntries {
		return nil
	}
	if s.spilled == nil {
		file, err := s.library.newScratch(ctx)
		if err != nil {
			return err
		}
		s.spilled = file
	}
	for _, entry := range segmentlog.SortAbove(placeBits, s.entries) {
		_, _ = s.spilled.Write(binary.LittleEndian.AppendUint64(s.spilled.AvailableBuffer(), entry)) // the flush reports a failure
	}
	size := int64(len(s.entries)) * 8
	s.runs = append(s.runs, readRun(io.NewSectionReader(s.spilled.file, s.size, size)))
	s.entries, s.size = s.entries[:0], s.size+size
	return s.spilled.Flush()
}

func readRun(run *io.SectionReader) batches {
	return func(yield func([]uint64, error) bool) {
		entries := make([]uint64, 8<<10)
		for left := int(run.Size() / 8); left > 0; left -= len(entries) {
			entries = entries[:min(left, len(entries))]
			if err := binary.Read(run, binary.LittleEndian, entries); !yield(entries, err) || err != nil {
				return
			}
		}
	}
}

func (s *sorter) finish(take func(uint64) error) error {
	return merge(append(s.runs, listed([][]uint64{segmentlog.SortAbove(placeBits, s.entries)}, nil)), take)
}

func (s *sorter) close() {
	if s.spilled != nil {
		s.spilled.discard()
	}
}

// merge passes take the entries of all the runs, in order. In each round it sorts all that cannot come after any run's
// next batch, which is several times faster than a heap, whose branches no processor can guess. Runs must be in the order of their places.
func merge(runs []batches, take func(uint64) error) error {
	type source struct {
		next func() ([]uint64, error, bool)
		rest []uint64
	}
	sources := make([]*source, len(runs))
	for i, run := range runs {
		next, stop := iter.Pull2(run)
		defer stop()
		sources[i] = &source{next: next}
	}
	for round := []uint64(nil); len(sources) > 0; round = round[:0] {
		limit := ^uint64(0)
		for _, s := range sources {
			for more := true; more && len(s.rest) == 0; {
				var err error
				if s.rest, err, more = s.next(); err != nil {
					return err
				}
			}
			if len(s.rest) > 0 {
				limit = min(limit, s.rest[len(s.rest)-1])
			}
		}
		sources = slices.DeleteFunc(sources, func(s *source) bool { return len(s.rest) == 0 })
		for _, s := range sources {
			for ; len(s.rest) > 0 && s.rest[0] <= limit; s.rest = s.rest[1:] {
				round = append(round, s.rest[0])
			}
		}
		for _, entry := range segmentlog.SortAbove(placeBits, round) {
			if err := take(entry); err != nil {
				return err
			}
		}
	}
	return nil
}
