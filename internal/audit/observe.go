package audit

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/api/apiconnect"
	"github.com/tidewell/quayside/internal/serve"
	"github.com/tidewell/quayside/internal/wake"
)

// The error codes that say something about a promise.
const (
	codeInvalid     = "invalid_argument"
	codeOtherChain  = "failed_precondition"
	codeNotFound    = "not_found"
	codeUnavailable = "unavailable"
	codeNoAnswer    = "no_answer" // the failure was the connection's, not the node's
)

const (
	readEvery   = 40 * time.Millisecond
	statusEvery = 200 * time.Millisecond
	// readTimeout outlasts a pause, so that a node is caught answering just as it wakes.
	readTimeout = 20 * time.Second
	// feedStay is how long a reader stays with one node.
	feedStay = 3 * time.Second
	// feedStayTxs is the most whole transactions read in one stay, before skipping ahead.
	// It keeps the record of a long, heavy run small.
	feedStayTxs = 4000
	// busyAccounts are read more often than the rest.
	busyAccounts = 32
)

// Ask makes a call and records it. The call gives its Node, and Forged if it is.
func Ask[Request, Response proto.Message](ctx context.Context, r *Recorder, c Call, method func(context.Context, Request) (Response, error), request Request) (Response, error) {
	c.Began, c.Request = r.Now(), request
	response, err := method(ctx, request)
	switch {
	case err == nil:
		c.Response = response
	case connect.IsWireError(err):
		c.Code = connect.CodeOf(err).String()
	default:
		c.Code = codeNoAnswer
	}
	r.Add(c)
	return response, err
}

// observer reads from every node, as many kinds of client would.
type observer struct {
	*Recorder
	http *http.Client
	// The highest that any answer has given.
	position    atomic.Pointer[api.Position]
	withdrawals atomic.Uint64
	signer      atomic.Pointer[api.KeySequence] // of a recent transaction
}

// Observe reads and follows every node until ctx ends, and records it all.
func (r *Recorder) Observe(ctx context.Context, seed uint64) {
	o := &observer{Recorder: r, http: serve.NewClient()}
	defer o.http.CloseIdleConnections()
	o.signer.Store(&api.KeySequence{})
	var all sync.WaitGroup
	for _, address := range r.network.Ledger {
		ledger := apiconnect.NewLedgerServiceClient(o.http, serve.URL(address))
		all.Go(func() {
			repeat(ctx, statusEvery, readTimeout, func(ctx context.Context) {
				_, _ = Ask(ctx, r, Call{Node: address}, ledger.GetStatus, &api.LedgerGetStatusRequest{})
			})
		})
	}
	for i, address := range r.network.Verifiers {
		random := rand.New(rand.NewPCG(seed, uint64(i)))
		all.Go(func() {
			_, _ = Ask(ctx, r, Call{Node: address}, o.verifier(address).GetChain, &api.GetChainRequest{})
			repeat(ctx, readEvery, readTimeout, func(ctx context.Context) { o.read(ctx, random, address) })
		})
	}
	all.Go(func() { o.roam(ctx, o.followTransactions) })
	all.Go(func() { o.roam(ctx, o.followTrades) })
	all.Wait()
}

func repeat(ctx context.Context, every, timeout time.Duration, do func(context.Context)) {
	for ctx.Err() == nil {
		call, cancel := context.WithTimeout(ctx, timeout)
		do(call)
		cancel()
		wake.Sleep(ctx, every)
	}
}

func (o *observer) verifier(address string) apiconnect.VerifierServiceClient {
	return apiconnect.NewVerifierServiceClient(o.http, serve.URL(address))
}

// read makes one read of a random kind. A third of them ask for the highest position seen on any node.
func (o *observer) read(ctx context.Context, random *rand.Rand, address string) {
	var atLeast *api.Position
	if random.IntN(3) == 0 {
		atLeast = o.position.Load()
	}
	g, v, c, signer := o.network.Genesis, o.verifier(address), Call{Node: address}, o.signer.Load()
	account := [...]uint64{signer.Key, random.Uint64N(g.Opening.Accounts), random.Uint64N(min(busyAccounts, g.Opening.Accounts))}[random.IntN(3)]
	var answer positioned
	switch random.IntN(10) {
	case 0:
		answer, _ = Ask(ctx, o.Recorder, c, v.GetKey, &api.GetKeyRequest{Index: account, AtLeast: atLeast})
	case 1:
		answer, _ = Ask(ctx, o.Recorder, c, v.ListOrders, &api.ListOrdersRequest{Account: account, Limit: 100, AtLeast: atLeast})
	case 2:
		answer, _ = Ask(ctx, o.Recorder, c, v.GetBook, &api.GetBookRequest{Market: random.Uint32N(uint32(max(len(g.Markets), 1))), AtLeast: atLeast})
	case 3:
		answer, _ = Ask(ctx, o.Recorder, c, v.GetStatement, &api.GetStatementRequest{Account: account, Latest: true, Limit: 20, AtLeast: atLeast})
	case 4:
		escrow, _ := Ask(ctx, o.Recorder, c, v.GetEscrow, &api.GetEscrowRequest{AtLeast: atLeast})
		o.withdrawals.Store(max(o.withdrawals.Load(), escrow.GetWithdrawals()))
	case 5:
		answer, _ = Ask(ctx, o.Recorder, c, v.GetWithdrawal, &api.GetWithdrawalRequest{Number: random.Uint64N(o.withdrawals.Load() + 1), AtLeast: atLeast})
	case 6:
		by := &api.KeySequence{Key: signer.Key, Sequence: random.Uint64N(signer.Sequence + 2)}
		answer, _ = Ask(ctx, o.Recorder, c, v.GetTransaction, &api.GetTransactionRequest{By: &api.GetTransactionRequest_KeySequence{KeySequence: by}, AtLeast: atLeast})
	case 7:
		_, _ = Ask(ctx, o.Recorder, c, v.ListBatches, &api.ListBatchesRequest{Limit: 24, AtLeast: atLeast})
	default:
		answer, _ = Ask(ctx, o.Recorder, c, v.GetAccount, &api.GetAccountRequest{Account: account, AtLeast: atLeast})
	}
	if answer != nil && answer.GetPosition().GetHeight() > o.position.Load().GetHeight() {
		o.position.Store(answer.GetPosition())
	}
}

// roam follows a feed, and resumes it on the next node every few seconds.
func (o *observer) roam(ctx context.Context, follow func(ctx context.Context, address string, next *uint64) error) {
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

var errEnough = errors.New("that is enough")

func (o *observer) followTransactions(ctx context.Context, address string, next *uint64) error {
	stream, err := o.verifier(address).WatchTransactions(ctx, &api.WatchTransactionsRequest{From: new(*next)})
	if err != nil {
		return err
	}
	defer stream.Close()
	for first := *next; stream.Receive(); {
		m := stream.Msg()
		o.Add(Call{Node: address, Began: o.Now(), Request: &api.WatchTransactionsRequest{From: new(*next)}, Response: m})
		if txs := m.GetTransactions(); len(txs) > 0 && txs[0].GetRoute() == api.Route_ROUTE_SEQUENCED {
			o.signer.Store(&api.KeySequence{Key: txs[0].GetKey(), Sequence: txs[0].GetSequence()})
		}
		if *next = m.GetNext(); *next > first+feedStayTxs {
			return errEnough
		}
	}
	return stream.Err()
}

func (o *observer) followTrades(ctx context.Context, address string, next *uint64) error {
	stream, err := o.verifier(address).WatchTrades(ctx, &api.WatchTradesRequest{From: new(*next)})
	if err != nil {
		return err
	}
	defer stream.Close()
	for stream.Receive() {
		o.Add(Call{Node: address, Began: o.Now(), Request: &api.WatchTradesRequest{From: new(*next)}, Response: stream.Msg()})
		*next = stream.Msg().GetNext()
	}
	return stream.Err()
}
