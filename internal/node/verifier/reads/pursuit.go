package reads

import (
	"cmp"
	"context"
	"time"

	"github.com/tidewell/quayside/internal/node/verifier/history"
	"github.com/tidewell/quayside/internal/node/verifier/replica"
	"github.com/tidewell/quayside/internal/sys/net/budget"
)

// History has what transactions did, but only a state tells which orders have ended. So a feed of
// books or orders is exact only at a head. It sights one, gathers history up to there, and tells of both at once.

// gatherer is what such a feed holds between two heads.
type gatherer interface {
	// gather reads some of history, from one transaction up to another at most. It returns how far it got.
	gather(v history.View, from, to uint64) (history.Position, error)
	// isFull reports whether it must send an interim message before it gathers more.
	isFull() bool
	// bytes is about how much memory it holds.
	bytes() int
	// interim sends a message that shows the feed to be alive.
	interim(gathered history.Position) error
	// arrive sends all that was gathered, and returns the reader's new position.
	arrive(ctx context.Context, goal sighting) (history.Position, error)
}

// pursue runs a feed for a reader that is at a position, and never takes it to an earlier block.
func (s *Service) pursue(ctx context.Context, at history.Position, g gatherer) error {
	floor := at.Height
	if floor == 0 { // its copy may be from a verifier that is ahead of this one
		floor = s.Up.Tip().Height
	}
	var goal *sighting
	holding := budget.NewHolding(ctx)
	defer holding.Release()
	for due := time.Now().Add(heartbeat); ctx.Err() == nil; {
		var err error
		switch {
		case goal != nil && at.Transactions >= goal.Transactions:
			at, err = g.arrive(ctx, *goal)
			goal, floor, due = nil, at.Height+1, time.Now().Add(heartbeat)
		case g.isFull() || !time.Now().Before(due):
			err = g.interim(at)
			due = time.Now().Add(heartbeat)
		case goal == nil:
			if s.Head.AwaitUntil(ctx, due, func(h *replica.Head) bool { return h.Height >= floor && h.Transactions >= at.Transactions }) != nil {
				err = s.heavy(ctx, func() error {
					goal = new(s.sight(nil))
					return nil
				})
			}
		default:
			if s.Recorded.AwaitUntil(ctx, due, func(v *history.View) bool { return v.End().Transactions > at.Transactions }) != nil {
				err = s.withHistory(ctx, nil, func(v history.View) (err error) {
					at, err = g.gather(v, at.Transactions, goal.Transactions)
					return err
				})
			}
		}
		bytes := g.bytes()
		if goal != nil {
			bytes += s.pinnedBytes(*goal)
		}
		if err := cmp.Or(err, holding.Set(bytes)); err != nil {
			return err
		}
	}
	return ctx.Err()
}
