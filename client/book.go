package client

import (
	"context"
	"fmt"
	"iter"
	"math"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/sys/ladder"
)

// deepest is the most levels of one side that a verifier gives.
const deepest = 100_000

// Level is the Lots that are open at one Price.
type Level = ladder.Level

// Book is a market's price levels, best first.
type Book struct {
	Bids, Asks []Level
	Height     uint64 // the last ledger block that it covers in full
	Next       uint64 // it is the book before the transaction with this number
	Stale      bool   // no source is current
}

// FollowBook keeps a whole copy of a market's book, and yields it after each
// message of its feed. The copy is good until the next turn of the loop.
func (c *Client) FollowBook(ctx context.Context, market uint16) iter.Seq2[*Book, error] {
	return func(yield func(*Book, error) bool) {
		first, err := c.Book(ctx, market, deepest)
		if err == nil && first.More {
			err = fmt.Errorf("the book has over %d levels on a side, so it cannot be copied whole", deepest)
		}
		if err != nil {
			yield(nil, err)
			return
		}
		book := &Book{Bids: levels(first.Bids), Asks: levels(first.Asks)}
		for update, err := range c.SinceRead().watchBook(ctx, first.Position, market, true) {
			if err != nil {
				yield(nil, err)
				return
			}
			if update.Reset_ {
				book.Bids, book.Asks = nil, nil
			}
			book.apply(update.Changes)
			book.Height, book.Next, book.Stale = max(update.Height, first.Position.Height), update.Next, update.Freshness.GetStale()
			if !yield(book, nil) {
				return
			}
		}
	}
}

// WorstPrice returns the price that is so many basis points worse, for an order on one side, than the best in the posted book.
func (c *Client) WorstPrice(ctx context.Context, market uint16, side Side, slippage uint16) (uint64, error) {
	book, err := c.Book(ctx, market, 1)
	if err != nil {
		return 0, notTaken(err)
	}
	offers := book.Asks
	if side == Sell {
		offers = book.Bids
	}
	if len(offers) == 0 {
		return 0, fmt.Errorf("%w: nobody offers to %s, so the market has no price", ErrNotTaken, side.Opposite())
	}
	best := offers[0].Price
	slip := best * uint64(slippage) / frame.SlippageScale
	if side == Sell {
		return best - min(slip, best-1), nil
	}
	return min(best+slip, math.MaxUint32), nil
}

func levels(told []*api.Level) (side []Level) {
	for _, level := range told {
		side = append(side, Level{Price: level.Price, Lots: level.Lots})
	}
	return side
}

func (b *Book) apply(told []*api.LevelChange) {
	var changes ladder.Book
	for _, change := range told {
		changes.Add(change.Side == api.OrderSide_ORDER_SIDE_BUY, Level{Price: change.Price, Lots: change.Lots})
	}
	book := ladder.Book{Bids: b.Bids, Asks: b.Asks}
	book.Apply(changes)
	b.Bids, b.Asks = book.Bids, book.Asks
}
