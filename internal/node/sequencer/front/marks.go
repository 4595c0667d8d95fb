package front

import (
	"context"
	"errors"
	"time"

	"connectrpc.com/connect"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/node/sequencer/backlog"
)

// Heartbeat is how often a feed speaks when it has nothing new.
const Heartbeat = time.Second

// ErrStopping ends the feeds of a node that is.
var ErrStopping = errors.New("this node is stopping; try another node")

var errLeaderless = errors.New("this node has no leader or is behind it, so it learns nothing new; try another node")

// PostedMark returns a mark of the log as clients see it.
func PostedMark(log *backlog.Log, mark backlog.Mark) *api.PostedMark {
	return &api.PostedMark{Ticket: mark.Ticket, Height: mark.Height, LogId: log.ID}
}

// WatchPosted implements the service.
func (d *Desk) WatchPosted(ctx context.Context, request *api.WatchPostedRequest, stream *connect.ServerStream[api.PostedMark]) error {
	leave, err := d.streams.Take(ctx)
	if err != nil {
		return err
	}
	defer leave()
	after, opening := request.AfterTicket, request.AfterTicket == 0
	for tick := time.Tick(Heartbeat); ; {
		if d.node.Leaderless() {
			return connect.NewError(connect.CodeUnavailable, errLeaderless)
		}
		marked := d.node.Marked()
		log, sure := d.node.Log()
		marks := log.MarksFrom(after + 1)
		if opening || len(marks) == 0 {
			marks = []backlog.Mark{log.Posted()}
		}
		if sure {
			for _, mark := range marks {
				if _, err := Tell(ctx, d.markTime, stream, func() *api.PostedMark { return PostedMark(log, mark) }); err != nil {
					return err
				}
			}
			after, opening = max(after, log.Posted().Ticket), false
		}
		select {
		case <-marked:
		case <-tick:
		case <-d.stopping.Done():
			return connect.NewError(connect.CodeUnavailable, ErrStopping)
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
