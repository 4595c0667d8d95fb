package client

import (
	"context"
	"crypto/ed25519"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/api/apiconnect"
	"github.com/tidewell/quayside/internal/core/ledger/wallet"
)

// dated is a verifier that has a quote and an old fee if it is stale. It shows a sale from its second answer on.
type dated struct {
	apiconnect.UnimplementedVerifierServiceHandler
	stale bool
	reads atomic.Uint64
}

func (d *dated) QuoteWithdrawal(context.Context, *api.QuoteWithdrawalRequest) (*api.QuoteWithdrawalResponse, error) {
	if d.stale {
		return &api.QuoteWithdrawalResponse{Freshness: &api.Freshness{Stale: true}, Quotes: []*api.WithdrawalQuote{{Price: 99, Fee: 1}}}, nil
	}
	return &api.QuoteWithdrawalResponse{Partial: true, Reason: "no provider is running"}, nil
}

func (d *dated) GetWithdrawal(context.Context, *api.GetWithdrawalRequest) (*api.GetWithdrawalResponse, error) {
	state := &api.GetWithdrawalResponse{Position: &api.Position{Height: d.reads.Add(1)}}
	if state.Position.Height >= 2 {
		state.Sale = &api.Sale{Price: 99}
	}
	return state, nil
}

func (d *dated) GetKey(context.Context, *api.GetKeyRequest) (*api.GetKeyResponse, error) {
	return &api.GetKeyResponse{Freshness: &api.Freshness{Stale: d.stale}}, nil
}

func (d *dated) GetChain(context.Context, *api.GetChainRequest) (*api.GetChainResponse, error) {
	return &api.GetChainResponse{WithdrawalFee: map[bool]uint64{true: 1, false: 2}[d.stale]}, nil
}

func staleAndCurrent(t *testing.T) *Client {
	return among(t, handler(apiconnect.NewVerifierServiceHandler(&dated{stale: true})), handler(apiconnect.NewVerifierServiceHandler(new(dated))))
}

func TestAStaleVerifiersQuoteIsNotBelieved(t *testing.T) {
	_, err := staleAndCurrent(t).QuoteWithdrawal(t.Context(), 0, 100, 100)
	require.ErrorContains(t, err, "no provider is running")
}

func TestFeesComeFromACurrentVerifier(t *testing.T) {
	fees, err := staleAndCurrent(t).Fees(t.Context())
	require.NoError(t, err)
	require.EqualValues(t, 2, fees.Withdrawal)
}

func TestNoQuoteDoesNotMeanThatAnEarlierOfferIsUnsold(t *testing.T) {
	c := among(t, handler(apiconnect.NewVerifierServiceHandler(new(dated))))
	c.genesis = &Genesis{BlockMillis: 10}
	s := seller{Client: c, payee: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), again: true}
	sale, err := s.sell(t.Context(), wallet.Sale{Amount: 100})
	require.NoError(t, err)
	require.EqualValues(t, 99, sale.Price)
}

func TestAfterARestoreNothingIsCalledPosted(t *testing.T) {
	c := among(t, handler(apiconnect.NewSequencerServiceHandler(&fakeSequencer{script: always(false)})))
	sent, err := signerOf(t, c).Send(t.Context(), Transfer(1, 0, 5))
	require.NoError(t, err)
	require.NoError(t, sent.Posted(t.Context()))
	_, err = c.readPin.Take(nil)
	require.NoError(t, err)
	restored := ChainID{9: 1, 19: 7}
	_, err = c.readPin.Take(restored[:])
	require.ErrorIs(t, err, ErrRestored)
	require.ErrorIs(t, sent.Posted(t.Context()), ErrRestored)
	require.ErrorIs(t, sent.Accepted(t.Context()), ErrRestored)
}

func TestASequencerThatTellsOfARestoreTakesBackItsWord(t *testing.T) { // CL252
	node := newRestorable(t, goods.ID())
	s := signerOf(t, clientOf(t, node, node, node))
	sent, err := s.Send(t.Context(), Transfer(1, 0, 5))
	require.NoError(t, err)
	require.NoError(t, sent.Posted(t.Context()))
	node.restore(restoredID(1))
	require.ErrorIs(t, post(t.Context(), s, Transfer(1, 0, 6)), ErrRestored)
	require.ErrorIs(t, sent.Posted(t.Context()), ErrRestored)
	require.ErrorIs(t, sent.Accepted(t.Context()), ErrUnknown)
}
