package reads

import (
	"cmp"
	"context"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/frame"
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

// watchedStream keeps a feed to the history that its header names, and counts the readers that are dropped for taking no message.
type watchedStream[T any] struct {
	sender[T]
	service   *Service
	signingID frame.ChainID
}

func (w watchedStream[T]) Send(message *T) error {
	if id, current := w.service.Lookout.SigningID(); !current || id != w.signingID {
		return refuse(connect.CodeUnavailable, "the ledger was restored while this feed was open; compare the signing id of the next")
	}
	fields := any(message).(proto.Message).ProtoReflect()
	if field := fields.Descriptor().Fields().ByName("signing_id"); field != nil {
		fields.Set(field, protoreflect.ValueOfString(w.signingID.String()))
	}
	began := time.Now()
	err := w.sender.Send(message)
	if err != nil && time.Since(began) >= budget.ReaderPatience {
		w.service.droppedReaders.Inc()
	}
	return err
}

// start is where a reader resumes: a transaction's number, if any, and the signing id under which it was told.
type start struct {
	number    *uint64
	signingID string
}

// check refuses a place in another history. Every history starts at 0.
func (from start) check(chain, current frame.ChainID) error {
	return checkHistory(from.signingID, from.number != nil && *from.number > 0, chain, current)
}

// seated runs a feed in one of the node's seats, from a transaction number or else from the node's position.
func seated[T any](ctx context.Context, s *Service, stream sender[T], from start, run func(stream sender[T], from uint64) error) error {
	leave, err := s.feeds.Take(ctx)
	if err != nil {
		return err
	}
	defer leave()
	s.OpenFeeds.Add(1)
	defer s.OpenFeeds.Add(-1)
	view, err := s.awaitHistory(ctx, nil)
	if err != nil {
		return err
	}
	signingID, _ := s.Lookout.SigningID()
	if err := from.check(s.ID, signingID); err != nil {
		return err
	}
	return run(watchedStream[T]{stream, s, signingID}, *cmp.Or(from.number, new(view.End().Transactions)))
}

// feed streams the messages that step makes, each from where the last one ended.
// Step returns a message that lacks only its freshness, which finish adds.
func feed[T any, M interface {
	*T
	GetNext() uint64
	GetHeight() uint64
}](ctx context.Context, s *Service, stream sender[T], from start,
	step func(view history.View, from uint64) (M, error), finish func(M, *api.Freshness),
) error {
	return seated(ctx, s, stream, from, func(stream sender[T], next uint64) error {
		for {
			var message M
			view := s.Recorded.Get()
			err := s.withHistory(ctx, nil, func(v history.View) (err error) {
				message, err = step(v.AroundTransaction(next), next)
				return err
			})
			if err != nil {
				return err
			}
			finish(message, s.feedFreshness(message.GetHeight()))
			if err := stream.Send(message); err != nil {
				return err
			}
			next = message.GetNext()
			if next >= view.End().Transactions {
				s.Recorded.AwaitUntil(ctx, time.Now().Add(heartbeat), func(v *history.View) bool { return v != view })
			}
		}
	})
}

// WatchTransactions implements the API.
func (s *Service) WatchTransactions(ctx context.Context, r *api.WatchTransactionsRequest, stream *connect.ServerStream[api.WatchTransactionsResponse]) error {
	return feed(ctx, s, stream, start{r.From, r.SigningId},
		func(v history.View, from uint64) (*api.WatchTransactionsResponse, error) {
			return v.Transactions(from, r.Account)
		},
		func(m *api.WatchTransactionsResponse, f *api.Freshness) { m.Freshness = f })
}

// WatchOutcomes implements the API.
func (s *Service) WatchOutcomes(ctx context.Context, r *api.WatchOutcomesRequest, stream *connect.ServerStream[api.WatchOutcomesResponse]) error {
	return feed(ctx, s, stream, start{r.From, r.SigningId},
		func(v history.View, from uint64) (*api.WatchOutcomesResponse, error) { return v.Outcomes(from, r.Ids) },
		func(m *api.WatchOutcomesResponse, f *api.Freshness) { m.Freshness = f })
}

// WatchTrades implements the API.
func (s *Service) WatchTrades(ctx context.Context, r *api.WatchTradesRequest, stream *connect.ServerStream[api.WatchTradesResponse]) error {
	if r.Market != nil {
		if err := s.checkMarket(*r.Market, nil); err != nil {
			return err
		}
	}
	var covered uint64
	return feed(ctx, s, stream, start{r.From, r.SigningId},
		func(v history.View, from uint64) (out *api.WatchTradesResponse, err error) {
			if r.Market != nil && r.Account == nil && isLive(v, covered) {
				out, err = s.sharedTrades(v, from, uint16(*r.Market))
			} else {
				out, err = v.Trades(from, r.Market, r.Account)
			}
			covered = out.Height
			return out, err
		},
		func(m *api.WatchTradesResponse, f *api.Freshness) { m.Freshness = f })
}

func (s *Service) sharedTrades(v history.View, from uint64, market uint16) (*api.WatchTradesResponse, error) {
	const enough = 10_000
	out := &api.WatchTradesResponse{Next: from}
	for out.Next < v.End().Transactions && len(out.Trades) < enough {
		run, err := s.marketRun(v, out.Next)
		if err != nil {
			return out, err
		}
		out.Next, out.Height = run.Covered.Transactions, run.Covered.Height
		changes, changed := run.Markets[market]
		if changed {
			out.Trades = append(out.Trades, changes.Trades...)
		}
	}
	if out.Next >= v.End().Transactions {
		out.Height = max(out.Height, v.End().Height)
	}
	return out, nil
}

// WatchPayments implements the API.
func (s *Service) WatchPayments(ctx context.Context, r *api.WatchPaymentsRequest, stream *connect.ServerStream[api.WatchPaymentsResponse]) error {
	return feed(ctx, s, stream, start{r.From, r.SigningId},
		func(v history.View, from uint64) (*api.WatchPaymentsResponse, error) {
			return v.Payments(from, r.Account)
		},
		func(m *api.WatchPaymentsResponse, f *api.Freshness) { m.Freshness = f })
}

// feedFreshness goes by the node's own block if the reader is ahead of that.
func (s *Service) feedFreshness(height uint64) *api.Freshness {
	head := s.Head.Get().Height
	fresh := s.Contact.Freshness(min(height, head))
	fresh.ReaderBehind = fresh.Stale && !s.Contact.Freshness(min(head, s.Recorded.Get().End().Height)).Stale
	return fresh
}

// WatchOrders implements the API.
func (s *Service) WatchOrders(ctx context.Context, r *api.WatchOrdersRequest, stream *connect.ServerStream[api.WatchOrdersResponse]) error {
	return seated(ctx, s, stream, start{r.From, r.SigningId}, func(stream sender[api.WatchOrdersResponse], from uint64) error {
		at := history.Position{Height: r.Height, Transactions: from}
		return s.pursue(ctx, at, &orderFeed{service: s, stream: stream, account: r.Account, sent: at})
	})
}

// WatchBook implements the API.
func (s *Service) WatchBook(ctx context.Context, r *api.WatchBookRequest, stream *connect.ServerStream[api.WatchBookResponse]) error {
	if err := s.checkMarket(r.Market, nil); err != nil {
		return err
	}
	return seated(ctx, s, stream, start{r.From, r.SigningId}, func(stream sender[api.WatchBookResponse], from uint64) error {
		at := history.Position{Height: r.Height, Transactions: from}
		return s.pursue(ctx, at, &bookFeed{service: s, stream: stream, mayReset: r.AllowReset, changes: newBookChanges(uint16(r.Market)), sent: at})
	})
}
