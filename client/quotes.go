package client

import (
	"context"
	"fmt"
)

// MaxQuotes is the most orders that [Signer.ReplaceQuotes] places in one market.
const MaxQuotes = MaxOps - 1

// ReplaceQuotes cancels the account's orders in a market and places these instead,
// in one transaction, so nobody trades between the two. It is a [Signer.Send]:
// call it again without waiting. It sets each order's market and, from 1, its id.
// Each quote has its whole size again, whatever has just traded: to change an order, use [Replace].
func (s *Signer) ReplaceQuotes(ctx context.Context, market uint16, quotes ...Order) (*Sent, error) {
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
