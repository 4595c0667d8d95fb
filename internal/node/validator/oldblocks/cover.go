package oldblocks

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tidewell/quayside/internal/sys/archive"
)

// Want is a run of blocks that the catalog should list.
type Want struct {
	From, Through uint64
	End           Link // the block at Through
	// Source has what the archive lacks. It may be nil.
	Source Source
	// Thorough has each volume read in full. Otherwise one whose name fits is taken at its word.
	Thorough bool
	// Listed is told of each new lowest block, and Refused of each volume that failed a check. Either may be nil.
	Listed  func(from uint64)
	Refused func(error)
}

// LackError means that neither the archive nor the source has some blocks.
type LackError struct {
	From, Through uint64
	Cause         error
}

func (e *LackError) Error() string {
	return fmt.Sprintf("blocks %d to %d are not in the archive, and %v", e.From, e.Through, e.Cause)
}

// Cover lists volumes for a run of blocks, newest first, so that each is tied by its hash to the one after it.
func (s *Store) Cover(ctx context.Context, w Want) error {
	var offered []Volume
	for dir := ""; w.Through >= w.From; {
		var err error
		if next := s.dirOf(w.Through); next != dir {
			dir = next
			if offered, err = s.list(ctx, dir); err != nil {
				return err
			}
		}
		entries, err := s.choose(ctx, offered, w)
		if err == nil && len(entries) == 0 {
			entries, err = s.fetch(ctx, s.lackedFrom(offered, w), w)
		}
		if err := errors.Join(err, s.Enter(entries...)); err != nil {
			return err
		}
		lowest := entries[len(entries)-1]
		w.Through, w.End = lowest.From-1, lowest.Parent
		if w.Listed != nil {
			w.Listed(lowest.From)
		}
	}
	return nil
}

func (s *Store) list(ctx context.Context, dir string) (volumes []Volume, _ error) {
	files, err := s.Archive.List(ctx, dir)
	for _, f := range files {
		if v, ok := s.parse(f); ok {
			volumes = append(volumes, v)
		}
	}
	return volumes, err
}

// lackedFrom returns where the blocks that must be fetched next begin.
func (s *Store) lackedFrom(offered []Volume, w Want) uint64 {
	from := max(w.From, s.SpanStart(w.Through))
	for _, v := range offered {
		if v.Last < w.Through {
			from = max(from, v.Last+1)
		}
	}
	return from
}

// choose goes back through the offered volumes for as long as one fits.
func (s *Store) choose(ctx context.Context, offered []Volume, w Want) (entries []Entry, _ error) {
	for _, v := range slices.Backward(offered) { // by their first blocks
		if w.Through < max(w.From, v.First) || w.Through > v.Last {
			continue
		}
		fits, err := s.fits(ctx, v, w)
		switch {
		case archive.Lost(err) && w.Refused != nil:
			w.Refused(err)
		case archive.Lost(err):
		case err != nil:
			return entries, err
		case fits:
			entries = append(entries, Entry{From: max(w.From, v.First), Through: w.Through, End: w.End, Volume: v})
			w.Through, w.End = v.First-1, v.Parent
		}
	}
	return entries, nil
}

// fits reports whether a volume has the very block that is wanted last.
func (s *Store) fits(ctx context.Context, v Volume, w Want) (bool, error) {
	end := v.Tip
	if v.Last != w.Through || w.End == unknown {
		b, err := s.Read(ctx, v, w.Through, false)
		if err != nil {
			return false, err
		}
		end = linkTo(b.Record)
	}
	if !w.End.admits(end) || !w.Thorough {
		return w.End.admits(end), nil
	}
	return true, s.Check(ctx, Entry{Through: w.Through, Volume: v})
}

// Missing returns the entries whose volumes the archive does not list.
func (s *Store) Missing(ctx context.Context) (missing []Entry, _ error) {
	for start := uint64(0); start <= s.Top(); start += dirBlocks {
		p, err := s.page(start / pageBlocks) // first, so that the listing has whatever it names
		if err != nil {
			return nil, err
		}
		files, err := s.Archive.List(ctx, s.dirOf(start))
		if err != nil {
			return nil, err
		}
		listed := make(map[archive.File]bool, len(files))
		for _, f := range files {
			listed[f] = true
		}
		for i, end := p.search(start), p.search(start+dirBlocks); i < end; i++ {
			if e := p.at(i); !listed[s.File(e.Volume)] {
				missing = append(missing, e)
			}
		}
	}
	return missing, nil
}
