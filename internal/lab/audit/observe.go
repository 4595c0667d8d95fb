package audit

import (
	"context"
	"math/rand/v2"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/api/apiconnect"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/sys/clock"
	"github.com/tidewell/quayside/internal/sys/net/serve"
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
	searchEvery = 500 * time.Millisecond
	// readTimeout outlasts a pause, so that a node is caught answering just as it wakes.
	readTimeout = 20 * time.Second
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
	signingID   atomic.Pointer[string]          // of the first message of any feed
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
			repeat(ctx, readEvery, readTimeout, func(ctx context.Context) { o.read(ctx, random, address) })
		})
		all.Go(func() {
			random := rand.New(rand.NewPCG(^seed, uint64(i)))
			repeat(ctx, searchEvery, readTimeout, func(ctx context.Context) { o.search(ctx, random, address) })
		})
	}
	for _, follow := range o.feeds(seed) {
		all.Go(func() { o.roam(ctx, follow) })
	}
	all.Go(func() { o.preview(ctx, feedStay, &api.WatchProvisionalRequest{}) })
	all.Go(func() {
		o.preview(ctx, previewStay, &api.WatchProvisionalRequest{Accounts: []uint64{0, 1, 2, 3, 4, 5, 6, 7}})
	})
	all.Wait()
}

func repeat(ctx context.Context, every, timeout time.Duration, do func(context.Context)) {
	for ctx.Err() == nil {
		call, cancel := context.WithTimeout(ctx, timeout)
		do(call)
		cancel()
		clock.Sleep(ctx, every)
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
	account := o.account(random)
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
		answer, _ = Ask(ctx, o.Recorder, c, v.GetWithdrawal, &api.GetWithdrawalRequest{Number: random.Uint64N(o.withdrawals.Load() + 1), SigningId: o.history(), AtLeast: atLeast})
	case 6:
		by := &api.KeySequence{Key: signer.Key, Sequence: random.Uint64N(signer.Sequence + 2)}
		answer, _ = Ask(ctx, o.Recorder, c, v.GetTransaction, &api.GetTransactionRequest{By: &api.GetTransactionRequest_KeySequence{KeySequence: by}, AtLeast: atLeast})
	case 7:
		_, _ = Ask(ctx, o.Recorder, c, v.ListBatches, &api.ListBatchesRequest{Limit: 24, AtLeast: atLeast})
	case 8:
		if g.Setup().Edition >= frame.EarmarksEdition { // so no node is of a release that lacks the call
			answer, _ = Ask(ctx, o.Recorder, c, v.ListEarmarks, &api.ListEarmarksRequest{Account: account, Limit: 20, AtLeast: atLeast})
			break
		}
		fallthrough
	default:
		answer, _ = Ask(ctx, o.Recorder, c, v.GetAccount, &api.GetAccountRequest{Account: account, AtLeast: atLeast})
	}
	if answer != nil && answer.GetPosition().GetHeight() > o.position.Load().GetHeight() {
		o.position.Store(answer.GetPosition())
	}
}

// account draws a recent signer, any account, or a busy one.
func (o *observer) account(random *rand.Rand) uint64 {
	count := o.network.Genesis.Opening.Accounts
	return [...]uint64{o.signer.Load().Key, random.Uint64N(count), random.Uint64N(min(busyAccounts, count))}[random.IntN(3)]
}

// search makes one of each of the reads that cost a node more.
func (o *observer) search(ctx context.Context, random *rand.Rand, address string) {
	g, v, c := o.network.Genesis, o.verifier(address), Call{Node: address}
	_, _ = Ask(ctx, o.Recorder, c, v.GetChain, &api.GetChainRequest{}) // a node that is upgraded may name more outcomes
	_, _ = Ask(ctx, o.Recorder, c, v.ProveBalance, &api.ProveBalanceRequest{Account: o.account(random), Asset: random.Uint32N(2) * random.Uint32N(uint32(len(g.Assets)))})
	_, _ = Ask(ctx, o.Recorder, c, v.ListTrades, &api.ListTradesRequest{Market: random.Uint32N(uint32(max(len(g.Markets), 1)))})
	_, _ = Ask(ctx, o.Recorder, c, v.ListBlocks, &api.ListBlocksRequest{Limit: 8})
	if entry, err := Ask(ctx, o.Recorder, c, v.GetKey, &api.GetKeyRequest{Index: o.account(random)}); err == nil {
		_, _ = Ask(ctx, o.Recorder, c, v.FindKeys, &api.FindKeysRequest{PublicKey: entry.GetKey().GetPublicKey()})
	}
}
