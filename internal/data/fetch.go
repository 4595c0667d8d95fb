package data

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/sys/clock"
)

// Fetch gets a chunk from somewhere, and has checked it.
type Fetch func(context.Context, ledger.Summary) (*ledger.Data, error)

// Among fetches from a block that came with its data.
func Among(data []*ledger.Data) Fetch {
	return func(_ context.Context, of ledger.Summary) (*ledger.Data, error) {
		return data[slices.IndexFunc(data, func(d *ledger.Data) bool { return d.Summary == of })], nil
	}
}

// refused tells the store's refusals, and a peer's, from the disk's failures.
func refused(err error) bool { return err != nil && !errors.Is(err, ErrDisk) }

// FetchReported fetches, one at a time, the chunks that a peer has and nobody is sending.
// It runs until ctx ends or the disk fails.
func (s *Store) FetchReported(ctx context.Context, peer uint8, fetch Fetch) error {
	for ctx.Err() == nil {
		heard := s.Heard.Next()
		label, found, pending := s.NextFetch(peer, time.Now())
		switch {
		case found:
			if d, err := fetch(ctx, label.Summary); err == nil { // otherwise another peer is asked
				if err := s.Put(label, d); err != nil && !refused(err) {
					return err
				}
			}
		case pending:
			clock.Sleep(ctx, helpAfter(s.blockTime)/2)
		default:
			select {
			case <-heard:
			case <-ctx.Done():
			}
		}
	}
	return nil
}

// Secure returns once all the chunks that a decided block names are on the disk. It keeps asking
// fetch for those that are not, and meanwhile takes them from anyone who sends them.
func (s *Store) Secure(ctx context.Context, labels []ledger.Label, fetch Fetch) error {
	lacking := s.Need(labels)
	ctx, stop := context.WithCancelCause(ctx)
	var fetchers sync.WaitGroup
	for _, label := range lacking {
		fetchers.Go(func() {
			if err := s.fetchNeeded(ctx, label, fetch); err != nil {
				stop(err)
			}
		})
	}
	defer fetchers.Wait()
	defer stop(nil) // before the wait: a fetch may hang though its chunk has come another way
	for {
		held := s.Receipted.Next()
		if len(s.Need(lacking)) == 0 {
			return nil
		}
		select {
		case <-held:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

func (s *Store) fetchNeeded(ctx context.Context, label ledger.Label, fetch Fetch) error {
	for wait := backoff(s.blockTime); s.NeedsAny([]ledger.Label{label}); {
		d, err := fetch(ctx, label.Summary)
		if err == nil {
			err = s.Put(label, d)
		}
		if !refused(err) || !wait.Wait(ctx) {
			return err
		}
	}
	return nil
}
