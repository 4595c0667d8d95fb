package payrun

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/client"
	"github.com/tidewell/quayside/internal/sys/clock"
)

// A payment that goes past the sequencers gives them this long to answer, and then to post what they hold.
const (
	answerPatience  = 2 * time.Second
	postingPatience = 10 * time.Second
)

// ErrHeld means that the sequencers do not post what they say that they have accepted from an account.
var ErrHeld = errors.New("the sequencers hold transactions of this account that are not posted")

// payingKeys returns the keys that can pay from an account.
func payingKeys(ctx context.Context, c *client.Client, account uint64) ([]*api.Key, error) {
	found, err := c.AccountWithAllKeys(ctx, account)
	return slices.DeleteFunc(found.GetKeys(), func(key *api.Key) bool { return key.Revoked || key.TradeOnly }), err
}

func nextSequences(ctx context.Context, c *client.Client, keys []*api.Key) ([]uint64, error) {
	indexes := make([]uint64, len(keys))
	for i, key := range keys {
		indexes[i] = key.Index
	}
	return c.NextSequences(ctx, indexes...)
}

// awaitSequenced waits until reads include all that the sequencers have accepted from some keys.
func awaitSequenced(ctx context.Context, c *client.Client, keys []*api.Key) error {
	next, err := nextSequences(ctx, c, keys)
	if err != nil {
		return err
	}
	return awaitNumbers(ctx, c, keys, next)
}

// awaitSequencedBriefly is awaitSequenced for a payment that must not depend on the operator. Silent sequencers are passed over.
func awaitSequencedBriefly(ctx context.Context, c *client.Client, keys []*api.Key) error {
	brief, cancel := context.WithTimeout(ctx, answerPatience)
	defer cancel()
	next, err := nextSequences(brief, c, keys)
	if err != nil {
		return context.Cause(ctx)
	}
	brief, cancel = context.WithTimeout(ctx, postingPatience)
	defer cancel()
	if err = awaitNumbers(brief, c, keys, next); err != nil && brief.Err() != nil && ctx.Err() == nil {
		return ErrHeld
	}
	return err
}

func awaitNumbers(ctx context.Context, c *client.Client, keys []*api.Key, next []uint64) error {
	for i, key := range keys {
		if key.NextSequence < next[i] {
			if _, err := awaitKey(ctx, c, key.Index, next[i]); err != nil {
				return err
			}
		}
	}
	return nil
}

// awaitKey waits until reads include a key's transactions before next, or show that it can pay nobody. It returns its entry.
func awaitKey(ctx context.Context, c *client.Client, index, next uint64) (*api.Key, error) {
	for {
		found, err := c.Key(ctx, index)
		if err != nil || found.Key.TradeOnly || found.Key.Revoked || found.Key.NextSequence >= next {
			return found.GetKey(), err
		} else if !clock.Sleep(ctx, min(c.Genesis().BlockTime()/4, 100*time.Millisecond)) {
			return nil, context.Cause(ctx)
		}
	}
}

// awaitForced waits until reads include the keys' transactions in the ledger's inbox that have an operation which matters.
func awaitForced(ctx context.Context, c *client.Client, keys []*api.Key, matters func(client.Op) bool) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(lookups)
	for _, key := range keys {
		group.Go(func() error {
			for awaited := map[string]bool(nil); ; { // those of the first look, so that later ones cannot keep it waiting
				waiting, err := c.Forcing(ctx, key)
				left := map[string]bool{}
				for _, w := range waiting {
					if awaited[w.Sent.ID] || awaited == nil && slices.ContainsFunc(w.Ops, matters) {
						left[w.Sent.ID] = true
					}
				}
				if awaited = left; err != nil || len(left) == 0 {
					return err
				} else if !clock.Sleep(ctx, c.Genesis().BlockTime()) {
					return context.Cause(ctx)
				}
			}
		})
	}
	return group.Wait()
}
