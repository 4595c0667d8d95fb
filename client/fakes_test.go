package client

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/api/apiconnect"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/sys/clock"
	"github.com/tidewell/quayside/internal/sys/net/call"
)

// fakeSequencer takes one key's transactions in order, and answers as its script says.
type fakeSequencer struct {
	apiconnect.UnimplementedSequencerServiceHandler
	mu     sync.Mutex
	log    []frame.Op // the first operation of each transaction taken
	script func(call int) (refuse, loseAnswer bool)
	calls  int
}

func (f *fakeSequencer) NextSequence(context.Context, *api.NextSequenceRequest) (*api.NextSequenceResponse, error) {
	return &api.NextSequenceResponse{Sequences: []uint64{0}}, nil
}

func (f *fakeSequencer) Submit(_ context.Context, r *api.SubmitRequest) (*api.SubmitResponse, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	refuse, loseAnswer := f.script(f.calls)
	f.calls++
	out := new(api.SubmitResponse)
	for _, bytes := range r.Transactions {
		tx, _ := frame.ParseTx(bytes)
		receipt := &api.Receipt{Status: api.Receipt_POSTED}
		if refuse {
			receipt = &api.Receipt{Status: api.Receipt_REFUSED, Refusal: &api.Refusal{Code: api.Refusal_OVERLOADED, RetryAfterMs: 5}}
		} else if tx.Sequence == uint64(len(f.log)) {
			f.log = append(f.log, tx.AppendOps(nil)[0])
		}
		out.Receipts = append(out.Receipts, receipt)
	}
	if loseAnswer {
		return nil, connect.NewError(connect.CodeUnavailable, errors.New("lost"))
	}
	return out, nil
}

func (f *fakeSequencer) want(t *testing.T, ops ...Op) {
	t.Helper()
	f.mu.Lock()
	defer f.mu.Unlock()
	if fmt.Sprint(f.log) != fmt.Sprint(ops) {
		t.Errorf("the log has %v, want %v", f.log, ops)
	}
}

// fakeVerifier has posted transactions numbered below height, one to a block.
type fakeVerifier struct {
	apiconnect.UnimplementedVerifierServiceHandler
	height uint64
	stale  bool
	// history, if set, is the only signing id under which a feed starts.
	history string
}

func (f fakeVerifier) GetTransaction(_ context.Context, r *api.GetTransactionRequest) (*api.GetTransactionResponse, error) {
	if r.GetNumber() >= f.height {
		missing := connect.NewError(connect.CodeNotFound, errors.New("not posted"))
		detail, _ := connect.NewErrorDetail(&api.Freshness{Stale: f.stale})
		missing.AddDetail(detail)
		return nil, missing
	}
	return &api.GetTransactionResponse{Freshness: &api.Freshness{Stale: f.stale}}, nil
}

func (fakeVerifier) FindReferences(context.Context, *api.FindReferencesRequest) (*api.FindReferencesResponse, error) {
	return new(api.FindReferencesResponse), nil
}

func (f fakeVerifier) WatchTrades(ctx context.Context, r *api.WatchTradesRequest, stream *connect.ServerStream[api.WatchTradesResponse]) error {
	if f.history != "" && r.SigningId != f.history {
		return connect.NewError(connect.CodeFailedPrecondition, errors.New("it is of another history"))
	}
	for next := r.GetFrom(); ; {
		m := &api.WatchTradesResponse{Freshness: &api.Freshness{Stale: f.stale}}
		if next < f.height {
			m.Trades = []*api.Trade{{Transaction: next}}
			next++
		}
		m.Next, m.Height = next, min(next, f.height)
		if err := stream.Send(m); err != nil || !clock.Sleep(ctx, 10*time.Millisecond) {
			return err
		}
	}
}

var frozen = http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() })

func handler(_ string, h http.Handler) http.Handler { return h }

// among returns a client whose nodes of both roles are these, and that starts with the first.
func among(t *testing.T, nodes ...http.Handler) *Client {
	var addresses []string
	for _, node := range nodes {
		server := httptest.NewUnstartedServer(node)
		server.Config.Protocols = new(http.Protocols)
		server.Config.Protocols.SetUnencryptedHTTP2(true)
		server.Start()
		t.Cleanup(server.Close)
		t.Cleanup(server.CloseClientConnections)
		addresses = append(addresses, server.URL)
	}
	c := &Client{genesis: goods, http: call.NewClient()}
	c.Feeds = c.Under("")
	c.life, c.close = context.WithCancelCause(t.Context())
	c.sequencers.fill("sequencer", c.http, addresses, maxAnswerBytes, apiconnect.NewSequencerServiceClient)
	c.witnesses.fill("verifier", c.http, addresses, maxAnswerBytes, apiconnect.NewVerifierServiceClient)
	c.verifiers.fill("verifier", c.http, addresses, maxAnswerBytes, apiconnect.NewVerifierServiceClient)
	c.sequencers.turn.Store(0)
	c.verifiers.turn.Store(0)
	return c
}

func signerOf(t *testing.T, c *Client) *Signer {
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	s, err := c.SignerFor(t.Context(), key, &api.Key{PublicKey: AddressOf(key).String()})
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func post(ctx context.Context, s *Signer, op Op) error {
	sent, err := s.Send(ctx, op)
	if err != nil {
		return err
	}
	return sent.Posted(ctx)
}

func always(refuse bool) func(int) (bool, bool) {
	return func(int) (bool, bool) { return refuse, false }
}

func TestLostAnswersAndAFrozenNodePayOnce(t *testing.T) {
	node := &fakeSequencer{script: func(call int) (bool, bool) { return call == 1, call == 0 }}
	c := among(t, frozen, handler(apiconnect.NewSequencerServiceHandler(node)))
	s := signerOf(t, c)
	c.sequencers.turn.Store(0)
	if err := post(t.Context(), s, Transfer(1, 0, 5)); err != nil {
		t.Fatal(err)
	}
	node.want(t, Transfer(1, 0, 5))
}

func TestWhatMayHaveBeenTakenIsNeverGivenUp(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	node := &fakeSequencer{script: func(call int) (bool, bool) {
		if call == 2 {
			cancel()
		}
		return call > 0, call == 0
	}}
	s := signerOf(t, among(t, handler(apiconnect.NewSequencerServiceHandler(node))))
	if err := post(ctx, s, Transfer(1, 0, 5)); !errors.Is(err, ErrUnknown) || errors.Is(err, ErrNotTaken) {
		t.Fatalf("a lost answer and then refusals gave %v", err)
	}
}

func TestNothingLeavesBeforeItIsRecorded(t *testing.T) {
	node := &fakeSequencer{script: always(false)}
	s := signerOf(t, among(t, handler(apiconnect.NewSequencerServiceHandler(node))))
	full := errors.New("the disk is full")
	if _, err := s.SendRecorded(t.Context(), [][]Op{{Transfer(1, 0, 5)}}, func([]*Sent) error { return full }); !errors.Is(err, full) {
		t.Fatal(err)
	}
	// A caller may also be done with its context as soon as Send returns.
	ctx, cancel := context.WithCancel(t.Context())
	sent, err := s.Send(ctx, Transfer(2, 0, 6))
	if cancel(); err != nil || sent.Posted(t.Context()) != nil {
		t.Fatal("the next transaction was not posted", err)
	}
	node.want(t, Transfer(2, 0, 6))
}

func verifiers(t *testing.T, nodes ...fakeVerifier) *Client {
	handlers := []http.Handler{frozen}
	for _, node := range nodes {
		handlers = append(handlers, handler(apiconnect.NewVerifierServiceHandler(node)))
	}
	return among(t, handlers...)
}

func TestReadsPassOverFrozenAndCutOffVerifiers(t *testing.T) {
	c := verifiers(t, fakeVerifier{height: 2, stale: true}, fakeVerifier{height: 9})
	if found, err := c.TransactionNumbered(t.Context(), 5); err != nil || found.Freshness.Stale {
		t.Errorf("got %v, %v", found, err)
	}
	c = verifiers(t, fakeVerifier{height: 2, stale: true})
	if found, err := c.TransactionNumbered(t.Context(), 1); err != nil || !found.Freshness.Stale {
		t.Errorf("with no current node, got %v, %v", found, err)
	}
}

func TestAFeedHasNoGapOrRepeatAcrossNodes(t *testing.T) {
	c := verifiers(t, fakeVerifier{height: 4, stale: true}, fakeVerifier{height: 2, stale: true}, fakeVerifier{height: 7})
	var got []uint64
	var height uint64
	for update, err := range c.WatchTrades(t.Context(), 1, Filter{}) {
		if err != nil || update.Height < height {
			t.Fatalf("after block %d came %v, %v", height, update, err)
		}
		for _, trade := range update.Trades {
			got = append(got, trade.Transaction)
		}
		if height = update.Height; update.Next == 7 {
			break
		}
	}
	if fmt.Sprint(got) != "[1 2 3 4 5 6]" {
		t.Error(got)
	}
}
