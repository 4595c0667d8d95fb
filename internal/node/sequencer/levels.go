package sequencer

import (
	"context"
	"errors"
	"time"

	"connectrpc.com/connect"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/node/sequencer/front"
)

// booksPatience is how many heartbeats the books may be out of date before their feed ends.
const booksPatience = 2

var errLeads = errors.New("this node leads, and leaves the books to its followers; try another node")

// WatchLevels implements the relays' API. Recording changes slows the
// goroutine that runs the rules, which on the leader sets the limit of the whole chain.
func (s service) WatchLevels(ctx context.Context, _ *api.WatchLevelsRequest, stream *connect.ServerStream[api.WatchLevelsResponse]) error {
	if err := s.refusesBooks(); err != nil {
		return err
	}
	leave, err := s.Feeds.Take(ctx)
	if err != nil {
		return err
	}
	defer leave()
	books, unwatch := s.preview.OpenBooks()
	defer unwatch()
	stale, ran := 0, s.view.Ran()
	for tick := time.Tick(front.Heartbeat); ctx.Err() == nil; {
		moved, deposed := s.preview.Moved.Next(), s.roleChanged.Next()
		if err := s.refusesBooks(); err != nil {
			return err
		}
		for levels := books.Next(); levels != nil; levels = books.Next() {
			if err := errors.Join(s.refusesBooks(), stream.Send(levels)); err != nil {
				return err
			}
		}
		select {
		case <-moved:
		case <-deposed:
		case <-s.stopping.Done():
		case <-ctx.Done():
		case <-tick:
			// A follower whose log lacks what was posted a heartbeat ago has books that are older than a verifier's.
			current := books.Whole() && s.preview.Feed.Current() && s.router.Connected() && !s.missesBlocks(ran) &&
				(ran == nil || s.replica.Log().LastChunk() >= ran.Chunk.Number)
			stale, ran = stale+1, s.view.Ran()
			if current {
				stale, err = 0, stream.Send(&api.WatchLevelsResponse{Ticket: books.Ticket()})
			} else if stale >= booksPatience {
				err = connect.NewError(connect.CodeUnavailable, errFeedStale)
			}
			if err != nil {
				return err
			}
		}
	}
	return ctx.Err()
}

func (n *node) refusesBooks() error {
	switch {
	case n.stopping.Err() != nil:
		return connect.NewError(connect.CodeUnavailable, front.ErrStopping)
	case len(n.cfg.Peers) > 1 && n.member.Leader() == n.cfg.Name:
		return connect.NewError(connect.CodeUnavailable, errLeads)
	}
	return nil
}
