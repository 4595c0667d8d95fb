package audit

import (
	"cmp"
	"context"
	"errors"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/api/apiconnect"
	"github.com/tidewell/quayside/internal/sys/net/serve"
)

const (
	// feedStay is how long a reader stays with one node.
	feedStay = 3 * time.Second
	// previewStay is long enough to see a provisional outcome go unwithdrawn.
	previewStay = 40 * time.Second
	// feedStayTxs is the most whole transactions read in one stay, before skipping ahead.
	// It keeps the record of a long, heavy run small.
	feedStayTxs = 4000
)

var errEnough = errors.New("that is enough")

// feed follows one node from next, and moves next on.
type feed func(ctx context.Context, address string, next *uint64) error

// feeds lists the posted feeds to follow. The first accounts are those of a chaos run's users.
func (o *observer) feeds(seed uint64) []feed {
	markets := uint32(max(len(o.network.Genesis.Markets), 1))
	user, market := 1+seed%7, uint32(seed)%markets
	return []feed{
		o.transactions(nil), o.transactions(new(uint64(0))), o.transactions(&user),
		o.trades(nil, nil), o.trades(&market, nil), o.trades(nil, &user), o.trades(new(uint32(0)), &user),
		o.book(0), o.book(market),
	}
}

// roam follows a feed, and resumes it on the next node every few seconds.
func (o *observer) roam(ctx context.Context, follow feed) {
	var next uint64
	turn := 0
	repeat(ctx, statusEvery, feedStay, func(ctx context.Context) {
		turn++
		if seen := o.position.Load().GetTransactions(); errors.Is(follow(ctx, o.network.Verifiers[turn%len(o.network.Verifiers)], &next), errEnough) {
			<-ctx.Done()
			next = max(next, seen)
		}
	})
}

func (o *observer) history() string { return *cmp.Or(o.signingID.Load(), new("")) }

// receive records each message of a stream, under the request that would resume there, and passes it to took.
func receive[Request proto.Message, M any](ctx context.Context, o *observer, address string,
	watch func(context.Context, Request) (*connect.ServerStreamForClient[M], error), request func() Request, took func(*M) error,
) error {
	stream, err := watch(ctx, request())
	if err != nil {
		return err
	}
	defer stream.Close()
	for err == nil && stream.Receive() {
		o.Add(Call{Node: address, Began: o.Now(), Request: request(), Response: any(stream.Msg()).(proto.Message)})
		if m, ok := any(stream.Msg()).(interface{ GetSigningId() string }); ok {
			o.signingID.CompareAndSwap(nil, new(m.GetSigningId()))
		}
		err = took(stream.Msg())
	}
	return errors.Join(err, stream.Err())
}

func (o *observer) transactions(account *uint64) feed {
	return func(ctx context.Context, address string, next *uint64) error {
		count := 0
		return receive(ctx, o, address, o.verifier(address).WatchTransactions,
			func() *api.WatchTransactionsRequest {
				return &api.WatchTransactionsRequest{From: new(*next), SigningId: o.history(), Account: account}
			},
			func(m *api.WatchTransactionsResponse) error {
				txs := m.GetTransactions()
				if account == nil && len(txs) > 0 && txs[0].GetRoute() == api.Route_ROUTE_SEQUENCED {
					o.signer.Store(&api.KeySequence{Key: txs[0].GetKey(), Sequence: txs[0].GetSequence()})
				}
				if *next, count = m.GetNext(), count+len(txs); count > feedStayTxs {
					return errEnough
				}
				return nil
			})
	}
}

func (o *observer) trades(market *uint32, account *uint64) feed {
	return func(ctx context.Context, address string, next *uint64) error {
		return receive(ctx, o, address, o.verifier(address).WatchTrades,
			func() *api.WatchTradesRequest {
				return &api.WatchTradesRequest{From: new(*next), SigningId: o.history(), Market: market, Account: account}
			},
			func(m *api.WatchTradesResponse) error { *next = m.GetNext(); return nil })
	}
}

func (o *observer) book(market uint32) feed {
	return func(ctx context.Context, address string, next *uint64) error {
		return receive(ctx, o, address, o.verifier(address).WatchBook,
			func() *api.WatchBookRequest {
				return &api.WatchBookRequest{From: new(*next), SigningId: o.history(), Market: market}
			},
			func(m *api.WatchBookResponse) error { *next = m.GetNext(); return nil })
	}
}

// preview follows the provisional feed of each sequencer and gateway in turn.
func (o *observer) preview(ctx context.Context, stay time.Duration, request *api.WatchProvisionalRequest) {
	turn := 0
	repeat(ctx, statusEvery, stay, func(ctx context.Context) {
		turn++
		address, count := o.network.Takers()[turn%len(o.network.Takers())], 0
		err := receive(ctx, o, address, apiconnect.NewSequencerServiceClient(o.http, serve.URL(address)).WatchProvisional,
			func() *api.WatchProvisionalRequest { return request },
			func(m *api.ProvisionalUpdate) error {
				if count += len(m.GetTransactions()); count > feedStayTxs && len(request.GetAccounts()) == 0 {
					return errEnough
				}
				return nil
			})
		if errors.Is(err, errEnough) {
			<-ctx.Done()
		}
	})
}
