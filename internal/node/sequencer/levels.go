package sequencer

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/node/sequencer/front"
	"github.com/tidewell/quayside/internal/node/sequencer/posted"
	"github.com/tidewell/quayside/internal/sys/clock"
)

// booksPatience is how many heartbeats the books may be out of date before their feed ends.
const booksPatience = 2

// maxBookFeeds is enough for the relays, and few since each holds a copy of a market while it begins.
const maxBookFeeds = 32

// maxAccountFeeds is more, since a relay keeps one open at every follower.
const maxAccountFeeds = 2 * maxBookFeeds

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
	return serveTap(ctx, s, stream, books, new(clock.Signal))
}

// WatchAccounts implements the relays' API.
func (s service) WatchAccounts(ctx context.Context, stream *connect.BidiStream[api.WatchAccountsRequest, api.WatchAccountsResponse]) error {
	if err := s.refusesBooks(); err != nil {
		return err
	}
	leave, err := s.accountFeeds.Take(ctx)
	if err != nil {
		return err
	}
	defer leave()
	var telling sync.WaitGroup
	defer telling.Wait()
	ctx, end := context.WithCancelCause(ctx)
	defer end(nil)
	accounts, unwatch := s.preview.OpenAccounts(end)
	telling.Go(func() {
		why := serveTap(ctx, s, stream, accounts, &accounts.Asked)
		unwatch()
		_ = stream.Send(&api.WatchAccountsResponse{Ended: why.Error()}) // only its caller can end the wait for a request
	})
	for {
		request, err := stream.Receive()
		if err != nil {
			return err
		} else if err := accounts.Ask(request); err != nil {
			return connect.NewError(connect.CodeInvalidArgument, err)
		}
	}
}

// tap is what one relay is told of the preview.
type tap[M any] interface {
	Next() *M
	Whole() bool
	Pulse() *M
}

// serveTap sends a tap's messages while this node is a follower that is current.
func serveTap[M any](ctx context.Context, s service, stream front.Stream, from tap[M], asked *clock.Signal) (err error) {
	stale, ran := 0, s.view.Ran()
	for check, pulse := time.Tick(front.Heartbeat), time.Tick(booksPulse); err == nil && ctx.Err() == nil; {
		moved, deposed, wanted := s.preview.Moved.Next(), s.roleChanged.Next(), asked.Next()
		if err := s.refusesBooks(); err != nil {
			return err
		}
		for told := true; told; {
			told, err = front.Tell(ctx, s.FeedTime, stream, from.Next)
			if err := cmp.Or(context.Cause(ctx), err, s.refusesBooks()); err != nil {
				return err
			}
		}
		select {
		case <-moved:
		case <-wanted:
		case <-deposed:
		case <-s.stopping.Done():
		case <-ctx.Done():
		case <-check:
			stale++
			if from.Whole() && s.keepsUp(ran) {
				stale = 0
			} else if stale >= booksPatience {
				return connect.NewError(connect.CodeUnavailable, errFeedStale)
			}
			ran = s.view.Ran()
		case <-pulse:
			if from.Whole() && s.preview.Feed.Current() {
				err = stream.Conn().Send(from.Pulse())
			}
		}
	}
	return cmp.Or(err, context.Cause(ctx))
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
