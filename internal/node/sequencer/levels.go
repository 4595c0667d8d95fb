package sequencer

import (
	"cmp"
	"context"
	"errors"
	"time"

	"connectrpc.com/connect"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/node/sequencer/front"
	"github.com/tidewell/quayside/internal/node/sequencer/posted"
)

// booksPatience is how many heartbeats the books may be out of date before their feed ends.
const booksPatience = 2

// maxBookFeeds is enough for the relays, and few since each holds a copy of a market while it begins.
const maxBookFeeds = 32

// booksPulse lets a relay tell a quiet market from a frozen node within a second.
const booksPulse = 250 * time.Millisecond

var errLeads = errors.New("this node leads, and leaves the books to its followers; try another node")

// WatchLevels implements the relays' API. Recording changes slows the
// goroutine that runs the rules, which on the leader sets the limit of the whole chain.
func (s service) WatchLevels(ctx context.Context, _ *api.WatchLevelsRequest, stream *connect.ServerStream[api.WatchLevelsResponse]) error {
	if err := s.refusesBooks(); err != nil {
		return err
	}
	leave, err := s.bookFeeds.Take(ctx)
	if err != nil {
		return err
	}
	defer leave()
	books, unwatch := s.preview.OpenBooks()
	defer unwatch()
	stale, ran := 0, s.view.Ran()
	for check, pulse := time.Tick(front.Heartbeat), time.Tick(booksPulse); err == nil && ctx.Err() == nil; {
		moved, deposed := s.preview.Moved.Next(), s.roleChanged.Next()
		if err := s.refusesBooks(); err != nil {
			return err
		}
		for told := true; told; {
			told, err = front.Tell(ctx, s.FeedTime, stream, books.Next)
			if err := cmp.Or(err, s.refusesBooks()); err != nil {
				return err
			}
		}
		select {
		case <-moved:
		case <-deposed:
		case <-s.stopping.Done():
		case <-ctx.Done():
		case <-check:
			stale++
			if books.Whole() && s.keepsUp(ran) {
				stale = 0
			} else if stale >= booksPatience {
				return connect.NewError(connect.CodeUnavailable, errFeedStale)
			}
			ran = s.view.Ran()
		case <-pulse:
			if books.Whole() && s.preview.Feed.Current() {
				err = stream.Send(&api.WatchLevelsResponse{Ticket: books.Ticket()})
			}
		}
	}
	return cmp.Or(err, ctx.Err())
}

// keepsUp is given the last block that had been run a heartbeat ago. A follower whose log lacks that has older books than a verifier.
func (n *node) keepsUp(ran *posted.Head) bool {
	return n.preview.Feed.Current() && n.router.Connected() && !n.missesBlocks(ran) && (ran == nil || n.replica.Log().LastChunk() >= ran.Chunk.Number)
}

func (n *node) refusesBooks() error {
	switch {
	case n.stopping.Err() != nil:
		return connect.NewError(connect.CodeUnavailable, front.ErrStopping)
	case len(n.cfg.Peers) > 1 && n.member.Leader() == n.cfg.Name:
		return connect.NewError(connect.CodeUnavailable, errLeads)
	case n.overdue(n.preview.Feed.Checked()):
		return connect.NewError(connect.CodeUnavailable, errFeedStale)
	}
	return nil
}
