package client

import (
	"context"
	"iter"

	"github.com/tidewell/quayside/api"
)

// OrderName names one of an account's orders.
type OrderName struct {
	Market uint16
	ID     uint32
}

// OpenOrder is what is left of an order.
type OpenOrder struct {
	Side        Side
	Price, Lots uint64
	Filled      uint64 // add it to the lots that you want open, for the size of a [Replace]
}

// OpenOrders is an account's resting orders. It is not safe for concurrent use.
type OpenOrders struct {
	Account uint64
	Orders  map[OrderName]OpenOrder
	Events  []*api.OrderEvent // that [Client.FollowOrders] has just applied
	Height  uint64            // the last ledger block that it covers in full
	Next    uint64            // it holds before the transaction with this number
	Stale   bool              // no verifier is current
}

// Apply takes in the next events, from any feed. It passes over those of other accounts.
func (o *OpenOrders) Apply(events []*api.OrderEvent) {
	if o.Orders == nil {
		o.Orders = map[OrderName]OpenOrder{}
	}
	for _, e := range events {
		if e.Account == o.Account {
			o.apply(e)
		}
	}
}

func (o *OpenOrders) apply(e *api.OrderEvent) {
	name := OrderName{uint16(e.Market), e.OrderId}
	switch {
	case e.Kind == "rested":
		o.Orders[name] = OpenOrder{Side: sideOf(e.Side), Price: e.Price, Lots: e.Lots, Filled: e.Filled}
	case !e.Incoming:
		order := o.Orders[name]
		order.Lots -= min(order.Lots, e.Lots)
		if e.Kind == "filled" {
			order.Filled += e.Lots
		}
		o.Orders[name] = order
		if order.Lots == 0 {
			delete(o.Orders, name)
		}
	}
}

func byName(orders []*api.Order) map[OrderName]OpenOrder {
	named := map[OrderName]OpenOrder{}
	for _, o := range orders {
		named[OrderName{uint16(o.Market), o.Id}] = OpenOrder{Side: sideOf(o.Side), Price: o.Price, Lots: o.Lots, Filled: o.Filled}
	}
	return named
}

func sideOf(side api.OrderSide) Side {
	if side == api.OrderSide_ORDER_SIDE_SELL {
		return Sell
	}
	return Buy
}

// WatchOrders follows every change of an account's orders: see [Feeds.WatchTransactions].
// [Client.FollowOrders] applies them for you.
func (f Feeds) WatchOrders(ctx context.Context, from, account uint64) iter.Seq2[*api.WatchOrdersResponse, error] {
	return f.watchOrders(ctx, &api.Position{Transactions: from}, account)
}

func (f Feeds) watchOrders(ctx context.Context, at *api.Position, account uint64) iter.Seq2[*api.WatchOrdersResponse, error] {
	return posted(ctx, f, at.Transactions, at.Height, verifier.WatchOrders, func(from *uint64, height uint64, signingID string) *api.WatchOrdersRequest {
		return &api.WatchOrdersRequest{From: from, SigningId: signingID, Height: height, Account: account}
	})
}

// FollowOrders keeps a copy of an account's posted orders, and yields it after each
// message of its feed. The copy is good until the next turn of the loop.
func (c *Client) FollowOrders(ctx context.Context, account uint64) iter.Seq2[*OpenOrders, error] {
	return func(yield func(*OpenOrders, error) bool) {
		first, err := c.Orders(ctx, account)
		if err != nil {
			yield(nil, err)
			return
		}
		open := &OpenOrders{Account: account, Orders: byName(first.Orders), Height: first.Position.Height, Next: first.Position.Transactions}
		var held []*api.OrderEvent // until the feed has said which orders have ended
		for update, err := range c.SinceRead().watchOrders(ctx, first.Position, account) {
			if err != nil {
				yield(nil, err)
				return
			}
			held = append(held, update.Events...)
			open.Events, open.Stale = nil, update.Freshness.GetStale()
			if !update.CatchingUp {
				open.Apply(held)
				open.Events, open.Height, open.Next, held = held, update.Height, update.Next, nil
			}
			if !yield(open, nil) {
				return
			}
		}
	}
}
