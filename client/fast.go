package client

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/ledger/wallet"
	"github.com/tidewell/quayside/internal/sys/clock"
)

var (
	// ErrNoQuote means that no provider would buy a withdrawal for a fee within the limit.
	ErrNoQuote = errors.New("no provider will buy it")
	// ErrUnsold means that a withdrawal stands and was not sold. The ledger pays all of it to its payee as usual.
	ErrUnsold = errors.New("the withdrawal was not sold")
)

// FeeError is the [ErrNoQuote] for when every provider asks for more than the limit.
type FeeError struct {
	Lowest, Limit uint64
	text          string
}

func (e *FeeError) Error() string { return ErrNoQuote.Error() + " " + e.text }

func (*FeeError) Unwrap() error { return ErrNoQuote }

// A sale is offered at up to three prices in turn. Each gets this many blocks or this long, whichever is longer.
const (
	saleTurns      = 3
	saleTurnBlocks = 5
	saleTurnTime   = 3 * time.Second
)

// QuoteWithdrawal returns the quotes whose fee is at most maxFee, the lowest first, or an [ErrNoQuote]. It signs nothing.
func (c *Client) QuoteWithdrawal(ctx context.Context, asset uint16, amount, maxFee uint64) ([]*api.WithdrawalQuote, error) {
	told, err := read(ctx, c, quoteOfAnyRelease, &api.QuoteWithdrawalRequest{Asset: uint32(asset), Amount: amount, AtLeast: c.atLeastSeen()})
	if err != nil {
		return nil, err
	}
	if told.Freshness.GetStale() { // its quotes do not lapse
		return nil, fmt.Errorf("%w: no verifier is current: %s", ErrNoQuote, told.Freshness.Reason)
	}
	// The price is what gets signed, so the limit must not rest on a verifier's arithmetic.
	quotes := slices.DeleteFunc(told.Quotes, func(q *api.WithdrawalQuote) bool { return q.Price == 0 || q.Price > amount || q.Fee != amount-q.Price })
	if len(quotes) == 0 {
		return nil, fmt.Errorf("%w: %s", ErrNoQuote, told.Reason)
	}
	lowest := quotes[0].Fee
	quotes = slices.DeleteFunc(quotes, func(q *api.WithdrawalQuote) bool { return q.Fee > maxFee })
	if len(quotes) == 0 {
		text := fmt.Sprintf("within the limit of %s: the lowest fee is %s", c.FormatAmount(asset, maxFee), c.FormatAmount(asset, lowest))
		return nil, &FeeError{lowest, maxFee, text}
	}
	return quotes, nil
}

func quoteOfAnyRelease(v verifier, ctx context.Context, r *api.QuoteWithdrawalRequest) (*api.QuoteWithdrawalResponse, error) { //nolint:revive // it stands for a method
	told, err := v.QuoteWithdrawal(ctx, r)
	if connect.CodeOf(err) == connect.CodeUnimplemented {
		return &api.QuoteWithdrawalResponse{Partial: true, Reason: "the verifier is too old to list providers"}, nil
	}
	return told, err
}

// WithdrawFast withdraws to the ledger address of the signer's key, and sells the withdrawal as [Feeds.SellWithdrawal] does.
// It withdraws nothing unless there is a quote within maxFee. If it returns a withdrawal, that stands, whatever the error.
func (s *Signer) WithdrawFast(ctx context.Context, asset uint16, amount, maxFee uint64, approve func(*api.WithdrawalQuote) error) (*api.Payout, *api.Sale, error) {
	quotes, err := s.client.QuoteWithdrawal(ctx, asset, amount, maxFee)
	seller := seller{Client: s.client, payee: s.private, signingID: s.signingID, maxFee: maxFee, approve: approve}
	if err == nil {
		err = seller.agreeTo(quotes[0])
	}
	if err != nil {
		return nil, nil, notTaken(err)
	}
	tx, err := s.Do(ctx, Withdraw(AddressOf(s.private), asset, amount))
	if err != nil {
		return nil, nil, err
	}
	payout := tx.Operations[0].Withdrawal
	sale, err := seller.sell(ctx, wallet.Sale{Number: payout.GetNumber(), To: AddressOf(s.private), Asset: asset, Amount: amount})
	return payout, sale, err
}

// SellWithdrawal sells a posted withdrawal for a fee of at most maxFee, and returns once the price is on the ledger.
// The key is that of the address that the withdrawal pays. Approve, if not nil, sees each new price before it is signed, and may refuse it.
//
// It is safe to call again: a withdrawal that is sold already gives its sale. If nobody buys, the error is an [ErrUnsold].
func (f Feeds) SellWithdrawal(ctx context.Context, payee ed25519.PrivateKey, number, maxFee uint64, approve func(*api.WithdrawalQuote) error) (*api.Sale, error) {
	c := f.client
	c.saw(c.ledger.Tip(ctx)) // or a verifier that lags could hide a sale that another program has just made
	state, err := f.Withdrawal(ctx, number)
	if err != nil {
		return nil, err
	}
	w := state.Withdrawal
	switch {
	case w.GetTo() != "" && w.To != AddressOf(payee).String():
		return nil, fmt.Errorf("withdrawal %d pays address %.8s, and only that key can sell it; this one is %s", number, w.To, AddressOf(payee).Short())
	case state.Sale != nil || state.Paid:
		return saleOfPaid(state)
	}
	signingID, err := c.SigningID(ctx)
	if err != nil {
		return nil, err
	}
	seller := seller{Client: c, payee: payee, signingID: signingID, maxFee: maxFee, approve: approve, again: true}
	return seller.sell(ctx, wallet.Sale{Number: number, To: AddressOf(payee), Asset: uint16(w.GetAsset()), Amount: w.GetAmount()})
}

func saleOfPaid(state *api.GetWithdrawalResponse) (*api.Sale, error) {
	switch {
	case state.Sale != nil:
		return state.Sale, nil
	case state.SaleUnknown:
		return nil, connect.NewError(connect.CodeOutOfRange, errors.New("the ledger has paid it, and no verifier's history says whether it was sold first"))
	}
	return nil, fmt.Errorf("%w: the ledger has paid it in full already", ErrUnsold)
}

type seller struct {
	*Client
	payee     ed25519.PrivateKey
	signingID ChainID
	maxFee    uint64
	approve   func(*api.WithdrawalQuote) error
	agreed    uint64 // the last price approved
	again     bool   // an earlier offer may still be open
}

func (s *seller) agreeTo(quote *api.WithdrawalQuote) error {
	if s.approve != nil && quote.Price != s.agreed {
		if err := s.approve(quote); err != nil {
			return err
		}
	}
	s.agreed = quote.Price
	return nil
}

// sell offers the best price, then a middling one and then the worst within the limit, since a quote binds nobody.
// All have one last block, and it waits for that, so that what it calls unsold stays unsold.
func (s *seller) sell(ctx context.Context, sale wallet.Sale) (*api.Sale, error) {
	turnBlocks := max(saleTurnBlocks, uint64(saleTurnTime/s.genesis.BlockTime()))
	err := s.reprice(ctx, &sale, 0)
	var now *api.Position
	if err == nil {
		now, err = s.Position(ctx) // after the approval, which may have taken long
	}
	switch {
	case errors.Is(err, ErrRestored): // which may have undone the withdrawal
		return nil, err
	case err != nil && s.again:
		return s.outwait(ctx, sale.Number, saleTurns*turnBlocks, err)
	case err != nil:
		return nil, fmt.Errorf("%w: %w", ErrUnsold, err)
	}
	sale.LastBlock = now.GetHeight() + saleTurns*turnBlocks
	for turn := range saleTurns {
		if turn > 0 {
			_ = s.reprice(ctx, &sale, turn) // otherwise the last price stands
		}
		sale.Sign(s.payee, s.signingID)
		told, err := s.offerUntil(ctx, &sale, now.GetHeight()+uint64(turn+1)*turnBlocks)
		switch {
		case errors.Is(err, ErrRestored):
			return nil, err
		case err != nil:
			return nil, fmt.Errorf("%w: withdrawal %d stands, and can be bought until block %d: %w", ErrUnknown, sale.Number, sale.LastBlock, err)
		case told.Sale != nil:
			return told.Sale, nil
		case told.Paid:
			return s.awaitSaleOfPaid(ctx, sale.Number)
		}
	}
	return nil, fmt.Errorf("%w: nobody had bought it when the offer ended, in block %d", ErrUnsold, sale.LastBlock)
}

// currentWithin is how many blocks a verifier may lag and still be current.
const currentWithin = 3

// outwait calls a withdrawal unsold only once any earlier offer, which lasts so many blocks, has ended.
func (s *seller) outwait(ctx context.Context, number, blocks uint64, why error) (*api.Sale, error) {
	for end := uint64(Forever); ; clock.Sleep(ctx, s.genesis.BlockTime()) {
		state, err := s.SinceRead().Withdrawal(ctx, number)
		switch {
		case errors.Is(err, ErrRestored):
			return nil, err
		case err != nil:
			return nil, fmt.Errorf("%w: withdrawal %d stands, and was not offered now (%s), but an earlier offer may be open: %w", ErrUnknown, number, why.Error(), err)
		case state.Sale != nil || state.Paid:
			return saleOfPaid(state)
		case state.Position.GetHeight() >= end:
			return nil, fmt.Errorf("%w: %w", ErrUnsold, why)
		case !state.Freshness.GetStale():
			end = min(end, state.Position.GetHeight()+max(state.Freshness.GetBlocksBehind(), currentWithin)+blocks)
		}
	}
}

func (s *seller) reprice(ctx context.Context, sale *wallet.Sale, turn int) error {
	quotes, err := s.QuoteWithdrawal(ctx, sale.Asset, sale.Amount, s.maxFee)
	if err == nil {
		err = s.agreeTo(quotes[(turn*(len(quotes)-1)+1)/2])
	}
	sale.Price = s.agreed
	return err
}

func (c *Client) offerUntil(ctx context.Context, sale *wallet.Sale, height uint64) (*api.OfferSaleResponse, error) {
	for {
		told, err := read(ctx, c, verifier.OfferSale, &api.OfferSaleRequest{Sale: sale.Append(nil), AtLeast: c.atLeastSeen()})
		if err != nil || told.Sale != nil || told.Paid || told.Position.GetHeight() >= height {
			return told, err
		}
		if told.Partial { // which comes without waiting for a block
			clock.Sleep(ctx, c.genesis.BlockTime()/2)
		}
	}
}

func (c *Client) awaitSaleOfPaid(ctx context.Context, number uint64) (*api.Sale, error) {
	if err := c.SinceRead().WaitPaid(ctx, number, nil); err != nil {
		return nil, err
	}
	state, err := c.SinceRead().Withdrawal(ctx, number)
	if err != nil {
		return nil, err
	}
	return saleOfPaid(state)
}
