package client

import (
	"context"
	"crypto/ed25519"
	"errors"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/api/apiconnect"
	"github.com/tidewell/quayside/internal/core/ledger/wallet"
)

// fakeBoard quotes for 1,000 units. A block passes with each offer.
type fakeBoard struct {
	apiconnect.UnimplementedVerifierServiceHandler
	fees   []uint64
	buysAt uint64 // or below

	mu      sync.Mutex
	offered []wallet.Sale
}

func (f *fakeBoard) GetEscrow(context.Context, *api.GetEscrowRequest) (*api.GetEscrowResponse, error) {
	return new(api.GetEscrowResponse), nil
}

func (f *fakeBoard) QuoteWithdrawal(context.Context, *api.QuoteWithdrawalRequest) (*api.QuoteWithdrawalResponse, error) {
	out := &api.QuoteWithdrawalResponse{Quotes: []*api.WithdrawalQuote{{Price: 1, Fee: 0}}} // which lies about its fee
	for _, fee := range f.fees {
		out.Quotes = append(out.Quotes, &api.WithdrawalQuote{Price: 1000 - fee, Fee: fee})
	}
	return out, nil
}

func (f *fakeBoard) OfferSale(_ context.Context, r *api.OfferSaleRequest) (*api.OfferSaleResponse, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	sale, err := wallet.ParseSale(r.Sale)
	f.offered = append(f.offered, sale)
	out := &api.OfferSaleResponse{Position: &api.Position{Height: uint64(len(f.offered))}}
	if sale.Price <= f.buysAt {
		out.Sale = &api.Sale{Price: sale.Price}
	}
	return out, err
}

// sell has a limit of 10, and a user who approves fees up to approves. It returns the prices shown and signed.
func (f *fakeBoard) sell(t *testing.T, approves uint64) (shown, signed []uint64, _ error) {
	s := seller{Client: among(t, handler(apiconnect.NewVerifierServiceHandler(f))), payee: ed25519.NewKeyFromSeed(make([]byte, 32)), maxFee: 10}
	s.genesis = &Genesis{BlockMillis: 2000, Assets: s.genesis.Assets}
	s.known.keep(s.genesis.Catalog())
	s.approve = func(q *api.WithdrawalQuote) error {
		shown = append(shown, q.Price)
		if q.Fee > approves {
			return errors.New("too dear")
		}
		return nil
	}
	_, err := s.sell(t.Context(), wallet.Sale{Amount: 1000})
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, sale := range f.offered {
		signed = append(signed, sale.Price)
	}
	return shown, slices.Compact(signed), err
}

func TestASaleGoesPastAProviderThatQuotesAndDoesNotBuy(t *testing.T) {
	shown, signed, err := (&fakeBoard{fees: []uint64{0, 2, 9}, buysAt: 998}).sell(t, 10)
	require.NoError(t, err)
	require.Equal(t, []uint64{1000, 998}, signed)
	require.Equal(t, signed, shown)
}

func TestUnsoldIsSaidOnlyOnceNoOfferCanBeBought(t *testing.T) {
	board := &fakeBoard{fees: []uint64{1, 2, 10, 11}, buysAt: 989}
	_, signed, err := board.sell(t, 99)
	require.ErrorIs(t, err, ErrUnsold)
	require.Equal(t, []uint64{999, 998, 990}, signed)
	for _, sale := range board.offered {
		require.EqualValues(t, len(board.offered), sale.LastBlock)
	}
}

func TestNoPriceIsSignedOverTheLimitOrWithoutApproval(t *testing.T) {
	_, signed, err := (&fakeBoard{fees: []uint64{11}, buysAt: 1000}).sell(t, 99)
	require.ErrorIs(t, err, ErrUnsold)
	require.ErrorIs(t, err, ErrNoQuote)
	require.Empty(t, signed)
	_, signed, err = (&fakeBoard{fees: []uint64{1, 5}, buysAt: 995}).sell(t, 4)
	require.ErrorIs(t, err, ErrUnsold)
	require.Equal(t, []uint64{999}, signed)
}

func TestAVerifierOfAnEarlierReleaseIsPassedOverForQuotes(t *testing.T) {
	old := handler(apiconnect.NewVerifierServiceHandler(fakeVerifier{}))
	_, err := among(t, old).QuoteWithdrawal(t.Context(), 0, 1000, 10)
	require.ErrorIs(t, err, ErrNoQuote)
	quotes, err := among(t, old, handler(apiconnect.NewVerifierServiceHandler(&fakeBoard{fees: []uint64{3}}))).QuoteWithdrawal(t.Context(), 0, 1000, 10)
	require.NoError(t, err)
	require.EqualValues(t, 997, quotes[0].Price)
}
