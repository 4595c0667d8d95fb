package client

import (
	"context"
	"errors"
	"fmt"

	"github.com/tidewell/quayside/api"
)

// MaxQuotes is the most orders that [Signer.ReplaceQuotes] places in one market.
const MaxQuotes = MaxOps - 1

// ReplaceQuotes cancels the account's orders in a market and places these instead,
// in one transaction, so nobody trades between the two. It is a [Signer.Send]:
// call it again without waiting. It sets each order's market and, from 1, its id.
func (s *Signer) ReplaceQuotes(ctx context.Context, market uint8, quotes ...Order) (*Sent, error) {
	if len(quotes) > MaxQuotes {
		return nil, fmt.Errorf("%d quotes for one market, and the limit is %d", len(quotes), MaxQuotes)
	}
	ops := append(make([]Op, 0, 1+len(quotes)), CancelAll(market))
	for i, quote := range quotes {
		quote.Market, quote.ID = market, uint32(i+1)
		ops = append(ops, Place(quote))
	}
	return s.Send(ctx, ops...)
}

// CancelEverything cancels all of the account's orders in a market, or in
// [AllMarkets], however many there are. It waits until that is posted, and returns the last transaction.
func (s *Signer) CancelEverything(ctx context.Context, market uint8) (*api.Transaction, error) {
	const perTransaction = 1023 // orders that its work covers
	// The first need not wait for the count. The rest follow in the same block.
	if _, err := s.Send(ctx, CancelAll(market)); err != nil {
		return nil, err
	}
	for {
		account, err := s.client.Account(ctx, s.Account)
		if err != nil {
			return nil, ordersMayRemain(err)
		}
		for range account.OpenOrders / perTransaction {
			if _, err := s.Send(ctx, CancelAll(market)); err != nil {
				return nil, ordersMayRemain(err)
			}
		}
		tx, err := s.Do(ctx, CancelAll(market))
		if errors.Is(err, ErrNotTaken) { // but the first may have been
			return nil, ordersMayRemain(err)
		} else if !Unfinished(err) {
			return tx, err
		}
	}
}

// Unfinished reports whether err says that a transaction ran out of work, so that sending the rest again will help.
func Unfinished(err error) bool {
	failed, ok := errors.AsType[*OutcomeError](err)
	return ok && (failed.Outcome == "more" || failed.Outcome == "out_of_work")
}
