package client

import (
	"context"
	"errors"
	"fmt"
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
// [AllMarkets], however many there are, and waits until that is posted.
func (s *Signer) CancelEverything(ctx context.Context, market uint8) error {
	// One transaction removes 1,023 orders and takes a block, so after the first they go many at a time.
	const mostAtOnce = 64
	for ahead := 0; ; ahead = min(8*(ahead+1), mostAtOnce) {
		for range ahead {
			if _, err := s.Send(ctx, CancelAll(market)); err != nil {
				return err
			}
		}
		if _, err := s.Do(ctx, CancelAll(market)); !Unfinished(err) {
			return err
		}
	}
}

// Unfinished reports whether err says that a transaction ran out of work, so that sending the rest again will help.
func Unfinished(err error) bool {
	failed, ok := errors.AsType[*OutcomeError](err)
	return ok && (failed.Outcome == "more" || failed.Outcome == "out_of_work")
}
