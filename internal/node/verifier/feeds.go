package verifier

import (
	"context"
	"time"

	"connectrpc.com/connect"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/node/verifier/history"
	"github.com/tidewell/quayside/internal/sys/net/budget"
)

const (
	// maxFeeds may be open at once. Each holds at most one message.
	maxFeeds = 1024
	// heartbeat is the longest that a feed is silent, so a reader can tell a quiet market from a stuck node.
	heartbeat = time.Second
)

type sender[T any] interface{ Send(*T) error }

// feed streams the messages that step makes, each from where the last one ended.
// Step returns a message that lacks only its freshness, which finish adds.
func feed[T any, M interface {
	*T
	GetNext() uint64
	GetHeight() uint64
}](ctx context.Context, s *service, stream sender[T], from *uint64,
	step func(view history.View, from uint64) (M, error), finish func(M, *api.Freshness),
) error {
	leave, err := s.feeds.Take(ctx)
	if err != nil {
		return err
	}
	defer leave()
	s.metrics.feeds.Add(1)
	defer s.metrics.feeds.Add(-1)
	view, err := s.awaitHistory(ctx, nil)
	if err != nil {
		return err
	}
	next := view.End().Transactions
	if from != nil {
		next = *from
	}
	for {
		var message M
		err := s.heavy(ctx, func() (err error) {
			view = s.recorded.get()
			message, err = step(*view, next)
			return err
		})
		if err != nil {
			return err
		}
		finish(message, s.contact.freshness(message.GetHeight()))
		began := time.Now()
		if err := stream.Send(message); err != nil {
			if time.Since(began) >= budget.ReaderPatience {
				s.metrics.droppedReaders.Inc()
			}
			return err
		}
		next = message.GetNext()
		if next >= view.End().Transactions {
			quiet, cancel := context.WithTimeout(ctx, heartbeat)
			s.recorded.await(quiet, func(v *history.View) bool { return v != view })
			cancel()
		}
	}
}

// WatchTransactions implements the API.
func (s *service) WatchTransactions(ctx context.Context, r *api.WatchTransactionsRequest, stream *connect.ServerStream[api.WatchTransactionsResponse]) error {
	return feed(ctx, s, stream, r.From,
		func(v history.View, from uint64) (*api.WatchTransactionsResponse, error) {
			return v.Transactions(from, r.Account)
		},
		func(m *api.WatchTransactionsResponse, f *api.Freshness) { m.Freshness = f })
}

// WatchOutcomes implements the API.
func (s *service) WatchOutcomes(ctx context.Context, r *api.WatchOutcomesRequest, stream *connect.ServerStream[api.WatchOutcomesResponse]) error {
	return feed(ctx, s, stream, r.From,
		func(v history.View, from uint64) (*api.WatchOutcomesResponse, error) { return v.Outcomes(from, r.Ids) },
		func(m *api.WatchOutcomesResponse, f *api.Freshness) { m.Freshness = f })
}

// WatchTrades implements the API.
func (s *service) WatchTrades(ctx context.Context, r *api.WatchTradesRequest, stream *connect.ServerStream[api.WatchTradesResponse]) error {
	if r.Market != nil {
		if err := s.checkMarket(*r.Market, nil); err != nil {
			return err
		}
	}
	return feed(ctx, s, stream, r.From,
		func(v history.View, from uint64) (*api.WatchTradesResponse, error) {
			return v.Trades(from, r.Market, r.Account)
		},
		func(m *api.WatchTradesResponse, f *api.Freshness) { m.Freshness = f })
}

// WatchOrders implements the API.
func (s *service) WatchOrders(ctx context.Context, r *api.WatchOrdersRequest, stream *connect.ServerStream[api.WatchOrdersResponse]) error {
	return feed(ctx, s, stream, r.From, s.orderFeed(r.Account),
		func(m *api.WatchOrdersResponse, f *api.Freshness) { m.Freshness = f })
}

// WatchBook implements the API.
func (s *service) WatchBook(ctx context.Context, r *api.WatchBookRequest, stream *connect.ServerStream[api.WatchBookResponse]) error {
	if err := s.checkMarket(r.Market, nil); err != nil {
		return err
	}
	book := &bookFeed{service: s, market: uint16(r.Market), stream: stream, held: map[level]uint64{}, told: map[level]uint64{}}
	return feed(ctx, s, book, r.From, book.step,
		func(m *api.WatchBookResponse, f *api.Freshness) { m.Freshness = f })
}
