package cases

import (
	"context"
	"net/http"
	"time"

	"connectrpc.com/connect"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/api/apiconnect"
	"github.com/tidewell/quayside/internal/sys/clock"
)

const (
	gatheringBeats, beat = 8, 200 * time.Millisecond
	backlogMessages      = 1000
)

func feed[Request, Response any](s *standIn, procedure string, with func(context.Context, *Request, *connect.ServerStream[Response]) error) http.Handler {
	mux := s.mostlyHonest()
	mux.Handle(procedure, stamped(s.chain, connect.NewServerStreamHandlerSimple(procedure, with)))
	return mux
}

func (s *standIn) gathers() http.Handler {
	return feed(s, apiconnect.VerifierServiceWatchBookProcedure,
		func(ctx context.Context, r *api.WatchBookRequest, stream *connect.ServerStream[api.WatchBookResponse]) error {
			for range gatheringBeats {
				err := stream.Send(&api.WatchBookResponse{Next: r.GetFrom(), Height: r.Height, Freshness: &api.Freshness{Stale: true, ReaderBehind: true}})
				if err != nil || !clock.Sleep(ctx, beat) {
					return err
				}
			}
			ask := &api.LevelChange{Side: api.OrderSide_ORDER_SIDE_SELL, Price: 7, Lots: 1}
			return stream.Send(&api.WatchBookResponse{Next: r.GetFrom(), Height: r.Height, Changes: []*api.LevelChange{ask}})
		})
}

func (s *standIn) backlog() http.Handler {
	return feed(s, apiconnect.VerifierServiceWatchTradesProcedure,
		func(_ context.Context, r *api.WatchTradesRequest, stream *connect.ServerStream[api.WatchTradesResponse]) error {
			for next := r.GetFrom() + 1; next < backlogMessages; next++ {
				if err := stream.Send(&api.WatchTradesResponse{Next: next, Freshness: &api.Freshness{Stale: true}}); err != nil {
					return err
				}
			}
			return stream.Send(&api.WatchTradesResponse{Next: backlogMessages, Trades: []*api.Trade{{Lots: 1}}})
		})
}

func (s *standIn) freezes() http.Handler {
	mux := http.NewServeMux()
	mux.Handle(apiconnect.VerifierServiceGetChainProcedure, s.honest)
	mux.HandleFunc("/", func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() })
	return mux
}
