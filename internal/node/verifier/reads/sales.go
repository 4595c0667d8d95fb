package reads

import (
	"context"
	"encoding/hex"
	"errors"

	"connectrpc.com/connect"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/core/ledger/wallet"
	"github.com/tidewell/quayside/internal/follow"
	"github.com/tidewell/quayside/internal/node/saleboard"
	"github.com/tidewell/quayside/internal/node/verifier/history"
	"github.com/tidewell/quayside/internal/node/verifier/replica"
)

// maxProviderBytes holds the longest terms, or the numbers of a full purchase.
const maxProviderBytes = 64 << 10

// withLedger is [replica.Replica.ReadLedger] for a read.
func (s *Service) withLedger(read func(*ledger.State) error) (err error) {
	if !s.ReadLedger(func(base *ledger.State) { err = read(base) }) {
		return refuse(connect.CodeUnavailable, "this node is loading its state; retry, or ask another verifier")
	}
	return err
}

func describePayout(number uint64, w frame.Withdrawal) *api.Payout {
	return &api.Payout{Number: number, To: hex.EncodeToString(w.To[:]), Asset: uint32(w.Asset), Amount: w.Amount}
}

// saleAsOf returns nil unless the deed was made by that block.
func saleAsOf(height uint64, deed *ledger.Deed) *api.Sale {
	if deed == nil || deed.Height > height {
		return nil
	}
	return &api.Sale{Buyer: deed.Buyer.String(), Price: deed.Price, Height: deed.Height}
}

// deedOf asks the ledger's state, which has no deed of a withdrawal that it has paid.
func (s *Service) deedOf(number uint64, w frame.Withdrawal) (deed *ledger.Deed, paid bool, err error) {
	err = s.withLedger(func(base *ledger.State) error {
		deed, paid = base.DeedOf(number, w), number < base.Paid()
		return nil
	})
	return deed, paid, err
}

// tellWhoIsPaid completes an answer about a withdrawal. History must have reached the head.
func (s *Service) tellWhoIsPaid(out *api.GetWithdrawalResponse, h *replica.Head, view history.View) error {
	payout := out.Withdrawal
	payee, err := genesis.ParseAddress(payout.To)
	if err != nil { // the node has only its number
		out.SaleUnknown = true
		return nil
	}
	w := frame.Withdrawal{To: payee, Asset: uint16(payout.Asset), Amount: payout.Amount}
	deed, paid, err := s.deedOf(payout.Number, w)
	if err == nil && paid && h.SalesClosed == nil {
		deed, err = view.Deed(payout.Number, w)
	}
	if errors.Is(err, history.ErrDropped) {
		out.SaleUnknown = true
		return nil
	}
	out.Sale = saleAsOf(h.Height, deed)
	return err
}

// QuoteWithdrawal implements the API.
func (s *Service) QuoteWithdrawal(ctx context.Context, r *api.QuoteWithdrawalRequest) (*api.QuoteWithdrawalResponse, error) {
	h, err := s.awaitHead(ctx, r.AtLeast)
	if err != nil {
		return nil, err
	}
	if err := s.checkAsset(r.Asset, r.AtLeast); err != nil {
		return nil, err
	} else if r.Amount == 0 {
		return nil, malformed("the amount is 0")
	}
	quotes, providers := s.board.Quotes(s.Ledger.Get().Height, uint16(r.Asset), r.Amount)
	out := &api.QuoteWithdrawalResponse{Partial: len(quotes) == 0}
	out.Position, out.Freshness = s.stamp(h.Position)
	for _, q := range quotes {
		out.Quotes = append(out.Quotes, &api.WithdrawalQuote{Provider: q.Provider.String(), Price: q.Price, Fee: r.Amount - q.Price})
	}
	switch {
	case len(quotes) > 0:
	case h.SalesClosed != nil:
		out.Reason = h.SalesClosed.Error()
	case providers == 0:
		out.Reason = "no provider is running"
	default:
		out.Reason = "no provider buys this amount of this asset now: it is over their limits or funds, or under their fees"
	}
	return out, nil
}

// OfferSale implements the API.
func (s *Service) OfferSale(ctx context.Context, r *api.OfferSaleRequest) (*api.OfferSaleResponse, error) {
	sale, err := wallet.ParseSale(r.Sale)
	if err != nil {
		return nil, malformed("%w", err)
	}
	if _, err := s.awaitHead(ctx, r.AtLeast); err != nil {
		return nil, err
	}
	h, err := s.checkSale(ctx, &sale)
	if err != nil {
		return nil, err
	}
	out, err := s.fateOf(&sale, h)
	if err != nil || out.Sale != nil || out.Paid || h.Height >= sale.LastBlock {
		return out, err
	}
	if !s.board.Offer(s.Ledger.Get().Height, &sale) {
		out.Partial = true
		return out, nil
	}
	ctx, cancel := context.WithTimeout(ctx, 2*positionPatience)
	defer cancel()
	if next := s.Head.Await(ctx, func(next *replica.Head) bool { return next.Height > h.Height }); next != nil {
		h = next
	}
	return s.fateOf(&sale, h)
}

// checkSale lets only a payee's offer of a real withdrawal onto the board. It returns the head that it went by.
func (s *Service) checkSale(ctx context.Context, sale *ledger.Sale) (*replica.Head, error) {
	var count uint64
	var differs bool
	h := s.ReadHead(func(v exchange.View) {
		_, count = v.Outbox()
		if sale.Number < count {
			w, kept := v.Withdrawal(sale.Number)
			differs = kept && w.Withdrawal != sale.Withdrawal
		}
	})
	switch {
	case h.SalesClosed != nil:
		return nil, connect.NewError(connect.CodeFailedPrecondition, h.SalesClosed)
	case sale.Number >= count:
		return nil, s.noWithdrawal(sale.Number, count, h)
	case differs:
		return nil, refuse(connect.CodeInvalidArgument, "withdrawal %d has another payee, asset or amount", sale.Number)
	}
	return h, s.heavy(ctx, func() error {
		if !sale.SignedUnder(h.NextSigningID) {
			return refuse(connect.CodeInvalidArgument, "the payee did not sign this sale under signing id %s", h.NextSigningID)
		}
		return nil
	})
}

func (s *Service) noWithdrawal(number, count uint64, h *replica.Head) error {
	return s.notFound(h.Height, "there is no withdrawal %d: as of block %d there are %d, numbered from 0", number, h.Height, count)
}

func (s *Service) fateOf(sale *ledger.Sale, h *replica.Head) (*api.OfferSaleResponse, error) {
	deed, paid, err := s.deedOf(sale.Number, sale.Withdrawal)
	out := &api.OfferSaleResponse{Sale: saleAsOf(h.Height, deed), Paid: paid}
	out.Position, out.Freshness = s.stamp(h.Position)
	return out, err
}

// PostTerms implements the API.
func (s *Service) PostTerms(ctx context.Context, r *api.PostTermsRequest) (*api.PostTermsResponse, error) {
	h, err := s.awaitHead(ctx, nil)
	if err != nil {
		return nil, err
	} else if h.SalesClosed != nil {
		return nil, connect.NewError(connect.CodeFailedPrecondition, h.SalesClosed)
	}
	out := new(api.PostTermsResponse)
	return out, s.heavy(ctx, func() error {
		provider, terms, err := saleboard.ReadTerms(r, h.NextSigningID)
		if err != nil {
			return connect.NewError(connect.CodeInvalidArgument, err)
		}
		sales, err := s.post(provider, terms)
		for _, sale := range sales {
			out.Sales = append(out.Sales, sale.Append(nil))
		}
		return err
	})
}

// post quotes no price that the provider could not pay.
func (s *Service) post(provider ledger.Address, terms saleboard.Terms) (waiting []*ledger.Sale, err error) {
	err = s.withLedger(func(base *ledger.State) error {
		forFees := base.Balance(provider, genesis.BondAsset)
		if need := ledger.PurchaseFee(base.Fees().Ledger, 1); forFees < need {
			return refuse(connect.CodeFailedPrecondition, "%s has %d units of asset 0 on the ledger, and a purchase costs %d", provider.Short(), forFees, need)
		}
		for asset, a := range terms.Assets {
			a.Most = min(a.Most, base.Balance(provider, asset))
			terms.Assets[asset] = a
		}
		if err := s.board.Post(base.Height(), provider, terms, forFees); err != nil {
			return connect.NewError(connect.CodeFailedPrecondition, err)
		}
		waiting = s.board.Waiting(base.Height(), provider, func(sale *ledger.Sale) bool { return !base.ForSale(sale.Number, sale.Withdrawal) })
		return nil
	})
	return waiting, err
}

// CheckPurchase implements the API. Money is spent on its word, so it gives none while the node has any doubt.
func (s *Service) CheckPurchase(ctx context.Context, r *api.CheckPurchaseRequest) (*api.CheckPurchaseResponse, error) {
	if len(r.Buyer) != len(ledger.Address{}) || len(r.Numbers) > ledger.MaxSales || len(r.Assets) > saleboard.MaxAssets+1 {
		return nil, malformed("give a buyer of 32 bytes, at most %d numbers and at most %d assets", ledger.MaxSales, saleboard.MaxAssets+1)
	}
	if err := s.Ready(); err != nil {
		return nil, refuse(connect.CodeUnavailable, "this node cannot vouch for withdrawals: %w", err)
	}
	out := new(api.CheckPurchaseResponse)
	return out, s.heavy(ctx, func() error {
		posted := map[uint64]frame.Withdrawal{}
		h := s.ReadHead(func(v exchange.View) {
			_, count := v.Outbox()
			for _, number := range r.Numbers {
				if number >= count {
					continue
				}
				if w, ok := v.Withdrawal(number); ok {
					posted[number] = w.Withdrawal
				}
			}
		})
		if h.SalesClosed != nil {
			return connect.NewError(connect.CodeFailedPrecondition, h.SalesClosed)
		} else if h.IsEarly() { // its withdrawals are only a lender's word
			return connect.NewError(connect.CodeUnavailable, follow.ErrEarly)
		}
		out.Height, out.Basis, out.SigningId, out.LedgerFee = h.Height, h.StateHash[:], h.NextSigningID[:], h.Fees.Ledger
		return s.withLedger(func(base *ledger.State) error {
			for number, w := range posted {
				if base.ForSale(number, w) {
					out.Withdrawals = append(out.Withdrawals, describePayout(number, w))
				}
			}
			buyer := ledger.Address(r.Buyer)
			out.NextSequence, out.Pledge = base.Sequence(buyer), base.Pledge()
			for _, asset := range r.Assets {
				if int(asset) >= len(h.Escrows) {
					return refuse(connect.CodeInvalidArgument, "there is no asset %d", asset)
				}
				out.Funds = append(out.Funds, &api.ProviderFunds{Balance: base.Balance(buyer, uint16(asset)), Advanced: base.Advanced(buyer, uint16(asset))})
			}
			return nil
		})
	})
}
