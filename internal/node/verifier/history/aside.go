package history

import (
	"context"
	"errors"
	"iter"
	"math"
	"os"
	"slices"
	"sort"
	"sync"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/node/verifier/history/segmentlog"
	"github.com/tidewell/quayside/internal/node/verifier/history/volumes"
	"github.com/tidewell/quayside/internal/sys/archive"
)

// Aside is the history that a restore made a node set aside, as a [Lender] of the blocks before the cut.
// On a pruned ledger it is the only copy of those that were not archived yet.
type Aside struct {
	Dir              string
	Chain, SigningID frame.ChainID // the latter of that history
	Node             Node

	mu   sync.Mutex
	kept *segmentlog.Spans // nil until they are known
}

func (a *Aside) String() string { return a.Dir }

// read holds the files only meanwhile, since their owner is asked to move them. The view ends at the cut.
func (a *Aside) read(ctx context.Context, use func(View) error) error {
	a.mu.Lock()
	defer a.mu.Unlock()
	if _, err := os.Stat(a.Dir); err != nil {
		return err
	}
	log, err := segmentlog.Open(a.Dir, math.MaxInt64, Position{}, termsOf(a.Chain), segmentlog.Archived{})
	if err != nil {
		return err
	}
	all := View{log.View().WithOlder(), a.Chain}
	if a.kept == nil {
		err = a.findKept(ctx, all)
	}
	if err == nil && len(*a.kept) > 0 {
		err = use(all.Between(0, (*a.kept)[len(*a.kept)-1].To.Height))
	} else if err == nil {
		err = ErrNotFound
	}
	return errors.Join(err, log.Close())
}

func (a *Aside) findKept(ctx context.Context, all View) (failure error) {
	var kept segmentlog.Spans
	for _, held := range all.Held() {
		span := Gap{From: held.From, To: held.From}
		sort.Search(int(held.To.Height-held.From.Height), func(i int) bool {
			height, onChain := held.From.Height+1+uint64(i), false
			found, err := all.Blocks(height, height)
			if len(found) > 0 {
				onChain, err = a.Node.OnChain(ctx, found[0], a.SigningID)
			}
			if failure = errors.Join(failure, err); onChain {
				span.To = positionAfter(found[0])
			}
			return !onChain
		})
		kept = kept.With(span)
	}
	if failure == nil {
		a.kept = &kept
	}
	return failure
}

// Catalog implements [Lender].
func (a *Aside) Catalog(ctx context.Context) (c Catalog, err error) {
	a.mu.Lock()
	kept := a.kept
	a.mu.Unlock()
	if _, err := os.Stat(a.Dir); errors.Is(err, os.ErrNotExist) {
		return c, nil
	} else if kept != nil {
		return Catalog{Held: *kept}, nil
	}
	if err = a.read(ctx, func(View) error { c.Held = *a.kept; return nil }); errors.Is(err, ErrNotFound) {
		return c, nil
	}
	return c, err
}

// Blocks implements [Lender].
func (a *Aside) Blocks(ctx context.Context, span Gap) iter.Seq2[segmentlog.Record, error] {
	return func(yield func(segmentlog.Record, error) bool) {
		wanted := true
		err := a.read(ctx, func(v View) error {
			for r, err := range v.Records(span) {
				if err := errors.Join(err, a.Node.GiveWay(ctx)); err != nil {
					return err
				}
				own := *r
				own.Payload = slices.Clone(r.Payload)
				if wanted = yield(own, nil); !wanted {
					break
				}
			}
			return nil
		})
		if err != nil && wanted {
			yield(segmentlog.Record{}, err)
		}
	}
}

// LowestStory implements [Lender].
func (a *Aside) LowestStory(ctx context.Context, after, below uint64) (lowest uint64, err error) {
	err = a.read(ctx, func(v View) error {
		lowest, err = v.LowestStory(after, below)
		return err
	})
	return lowest, err
}

// Story implements [Lender].
func (a *Aside) Story(ctx context.Context, batch uint64) (story *api.GetDisputeResponse, err error) {
	err = a.read(ctx, func(v View) error {
		story, err = v.Dispute(batch)
		return err
	})
	return story, err
}

// ReadFile implements [Lender]. What that history archived is in the node's own archive still.
func (*Aside) ReadFile(context.Context, archive.File, int64, int64) ([]byte, error) {
	return nil, volumes.ErrForeign
}
