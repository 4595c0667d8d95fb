package oldblocks

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/tidewell/quayside/internal/core/parallel"
	"github.com/tidewell/quayside/internal/sys/archive"
)

var errUnlisted = errors.New("the node lists no file for them")

// Fault is a run of blocks that a store cannot give.
type Fault struct {
	Entry
	Cause error
}

// Audit checks every listed volume, from the block at through back to block 1, and that each leads to the next.
// It uses half of the cores, since a node may be running beside it.
func (s *Store) Audit(ctx context.Context, through uint64, end Link, progress func(height uint64)) (faults []Fault, _ error) {
	var mu sync.Mutex
	checks, ctx := errgroup.WithContext(ctx)
	checks.SetLimit(max(parallel.Cores()/2, 1))
	for through > 0 && ctx.Err() == nil {
		progress(through)
		e, listed, err := s.Find(through)
		if !listed && err == nil {
			e.From, err = s.Below(through)
			e.From++
		}
		if err != nil {
			return nil, errors.Join(err, checks.Wait())
		}
		e.Through, e.End = through, cmp.Or(end, e.End)
		checks.Go(func() error {
			err := errUnlisted
			if listed {
				if err = s.Check(ctx, e); !archive.Lost(err) {
					return err
				}
			}
			mu.Lock()
			defer mu.Unlock()
			faults = append(faults, Fault{e, err})
			return nil
		})
		through, end = e.From-1, s.before(ctx, e)
	}
	stopped := context.Cause(ctx)
	err := cmp.Or(checks.Wait(), stopped)
	slices.SortFunc(faults, func(a, b Fault) int { return cmp.Compare(a.From, b.From) })
	return faults, err
}

// before returns the block before an entry's first. If that cannot be read, the entry's own check fails.
func (s *Store) before(ctx context.Context, e Entry) Link {
	if e.From == e.First || e.First == 0 {
		return e.Parent
	}
	if b, err := s.Read(ctx, e.Volume, e.From, false); err == nil {
		return ParentOf(b.Record)
	}
	return unknown
}

// Mend replaces an entry by a volume that passes a check: the same, another in the archive, or one made from the source.
func (s *Store) Mend(ctx context.Context, e Entry, source Source) error {
	return s.Cover(ctx, Want{From: e.From, Through: e.Through, End: e.End, Source: source, Thorough: true})
}
