package client

import (
	"context"
	"encoding/hex"
	"errors"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/api/apiconnect"
	"github.com/tidewell/quayside/internal/core/frame"
)

// hoarder is a sequencer that keeps all that it is sent, and refuses it until it has posted
// something. It is also the verifier of what it has posted.
type hoarder struct {
	apiconnect.UnimplementedVerifierServiceHandler
	refusal api.Refusal_Code
	key     *api.Key
	offered chan []byte // each transaction, once

	mu     sync.Mutex
	seen   map[string]bool
	posted []byte
}

// hoarderIntake is called with no network, so that no attempt can time out and be in doubt.
type hoarderIntake struct {
	sequencer
	*hoarder
}

func hoarding(t *testing.T, refusal api.Refusal_Code, key *api.Key) (*hoarder, *Signer) {
	h := &hoarder{refusal: refusal, key: key, offered: make(chan []byte, 10), seen: map[string]bool{}}
	mux := http.NewServeMux()
	mux.Handle(apiconnect.NewSequencerServiceHandler(new(fakeSequencer)))
	mux.Handle(apiconnect.NewVerifierServiceHandler(h))
	c := among(t, mux)
	c.sequencers.nodes[0] = hoarderIntake{c.sequencers.nodes[0], h}
	return h, signerOf(t, c)
}

func (h hoarderIntake) Submit(_ context.Context, r *api.SubmitRequest) (*api.SubmitResponse, error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	out := new(api.SubmitResponse)
	for _, tx := range r.Transactions {
		if !h.seen[string(tx)] {
			h.seen[string(tx)] = true
			h.offered <- tx
		}
		receipt := refusal(h.refusal, 1)
		if h.posted != nil {
			receipt = &api.Receipt{Status: api.Receipt_POSTED}
		}
		out.Receipts = append(out.Receipts, receipt)
	}
	return out, nil
}

func (h *hoarder) post(tx []byte) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.posted = tx
}

func (h *hoarder) GetKey(context.Context, *api.GetKeyRequest) (*api.GetKeyResponse, error) {
	return &api.GetKeyResponse{Key: h.key}, nil
}

func (h *hoarder) GetTransaction(context.Context, *api.GetTransactionRequest) (*api.GetTransactionResponse, error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.posted == nil {
		return nil, connect.NewError(connect.CodeNotFound, errors.New("not posted"))
	}
	body := bodyOf(h.posted)
	return &api.GetTransactionResponse{Transaction: &api.Transaction{
		Id: frame.ID(frame.ChainID{}, frame.DomainSequenced, body).String(), SignatureTag: hex.EncodeToString(h.posted[len(body):][:api.SignatureTagBytes]),
	}}, nil
}

func wantUnknown(t *testing.T, err error) {
	t.Helper()
	require.ErrorIs(t, err, ErrUnknown)
	require.NotErrorIs(t, err, ErrNotTaken)
}

func TestWhatWasRefusedIsUnknownUntilTheChainShowsItsNumberUsed(t *testing.T) {
	for name, postsPayment := range map[string]bool{"the sequencer posts it all the same": true, "the empty transaction is posted": false} {
		t.Run(name, func(t *testing.T) {
			node, s := hoarding(t, api.Refusal_OVERLOADED, nil)
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			sent, err := s.Send(ctx, Transfer(1, 0, 5))
			require.NoError(t, err)
			payment := <-node.offered
			cancel()
			empty := <-node.offered
			tx, err := frame.ParseTx(empty)
			require.NoError(t, err)
			require.Equal(t, []Op{Nothing()}, tx.AppendOps(nil))
			require.Equal(t, sent.Sequence, tx.Sequence)
			wantUnknown(t, sent.Posted(ctx))
			require.ErrorContains(t, sent.Accepted(ctx), "OVERLOADED")

			if postsPayment {
				node.post(payment)
				require.NoError(t, sent.Posted(t.Context()))
				return
			}
			node.post(empty)
			require.ErrorIs(t, sent.Accepted(t.Context()), ErrNotTaken)
			require.NotErrorIs(t, sent.Posted(t.Context()), ErrOvertaken)
			require.NoError(t, post(t.Context(), s, Transfer(2, 0, 6)), "the signer goes on")
		})
	}
}

func TestClosingASignerDoesNotCallBackWhatWasRefused(t *testing.T) {
	node, s := hoarding(t, api.Refusal_OVERLOADED, nil)
	first, err := s.Send(t.Context(), Transfer(1, 0, 5))
	require.NoError(t, err)
	<-node.offered
	s.Close() // the refusal is on its way, and is read all the same
	wantUnknown(t, first.Posted(t.Context()))
	_, err = s.Send(t.Context(), Transfer(1, 0, 5))
	require.ErrorIs(t, err, ErrNotTaken)
}

func TestOnlyAVerifierCanShowThatAKeyWasRevokedFirst(t *testing.T) {
	for _, key := range []*api.Key{{}, {Revoked: true, NextSequence: 1}} {
		_, s := hoarding(t, api.Refusal_REVOKED_KEY, key)
		wantUnknown(t, post(t.Context(), s, Transfer(1, 0, 5)))
	}
	_, s := hoarding(t, api.Refusal_REVOKED_KEY, &api.Key{Revoked: true})
	require.ErrorIs(t, post(t.Context(), s, Transfer(1, 0, 5)), ErrNotTaken)
}

func TestALastBlockOfZeroIsNotTakenForNone(t *testing.T) {
	_, err := signerOf(t, among(t, newScripted().handler())).SendBy(t.Context(), 0, Transfer(1, 0, 5))
	require.ErrorContains(t, err, "last block")
}

// closing is a verifier at whose read of an account the signer is closed.
type closing struct {
	fakeVerifier
	signer *atomic.Pointer[Signer]
}

func (c closing) GetAccount(context.Context, *api.GetAccountRequest) (*api.GetAccountResponse, error) {
	c.signer.Load().Close()
	return new(api.GetAccountResponse), nil
}

func TestCancellingEverythingIsNotCalledNotTakenOnceItHasBegun(t *testing.T) {
	node, mux := closing{signer: new(atomic.Pointer[Signer])}, http.NewServeMux()
	mux.Handle(apiconnect.NewSequencerServiceHandler(&fakeSequencer{script: always(false)}))
	mux.Handle(apiconnect.NewVerifierServiceHandler(node))
	s := signerOf(t, among(t, mux))
	node.signer.Store(s)
	_, err := s.CancelEverything(t.Context(), AllMarkets)
	wantUnknown(t, err)
}

func TestAnUnknownFateNamesTheNumberAndRouteThatSettleIt(t *testing.T) {
	sent := &Sent{Key: 7, Sequence: 3}
	require.ErrorContains(t, sent.unknown(context.Canceled), "until key 7 has used sequence number 3 through the sequencers")
	sent.forced = true
	require.ErrorContains(t, sent.unknown(context.Canceled), "until key 7 has used sequence number 3 for a forced transaction")
}
