package client

import (
	"context"
	"errors"
	"iter"
	"time"

	"github.com/tidewell/quayside/api"
)

// Span is the time from Since up to Before, by the times of ledger blocks. A zero end is open.
type Span struct{ Since, Before time.Time }

func milliseconds(t time.Time) int64 {
	if t.IsZero() {
		return 0
	}
	return t.UnixMilli()
}

// errOldVerifier is for a request whose new fields an earlier release has passed over.
var errOldVerifier = errors.New("a verifier is too old for this read, and needs an upgrade")

// unlessOld makes a method fail on an answer that shows its verifier to be too old, so that another is asked.
func unlessOld[Request, Response any](method func(verifier, context.Context, Request) (Response, error), isOld func(Response) bool,
) func(verifier, context.Context, Request) (Response, error) {
	return func(v verifier, ctx context.Context, request Request) (none Response, _ error) {
		response, err := method(v, ctx, request)
		if err == nil && isOld(response) {
			return none, errOldVerifier
		}
		return response, err
	}
}

// mostOrderEvents is the most that a verifier lists.
const mostOrderEvents = 10_000

// Order returns what became of an account's latest order with an id, and its last 10,000 events.
func (c *Client) Order(ctx context.Context, account uint64, market uint16, id uint32) (*api.GetOrderResponse, error) {
	return c.OrderBefore(ctx, account, market, id, nil)
}

// OrderBefore is [Client.Order] as it was before a transaction, which gives earlier events or an earlier order with that id.
func (c *Client) OrderBefore(ctx context.Context, account uint64, market uint16, id uint32, transaction *uint64) (*api.GetOrderResponse, error) {
	request := &api.GetOrderRequest{Account: account, Market: uint32(market), Id: id, Before: transaction, Limit: mostOrderEvents, AtLeast: c.atLeast()}
	return read(ctx, c, verifier.GetOrder, request)
}

// Tickers returns every market's best prices, last price and last 24 hours. Partial is set if no verifier keeps all of those.
func (c *Client) Tickers(ctx context.Context) (*api.ListTickersResponse, error) {
	return read(ctx, c, verifier.ListTickers, &api.ListTickersRequest{Partial: true, AtLeast: c.atLeast()})
}

// Ticker is [Client.Tickers] for one market.
func (c *Client) Ticker(ctx context.Context, market uint16) (*api.ListTickersResponse, error) {
	return read(ctx, c, verifier.ListTickers, &api.ListTickersRequest{Market: new(uint32(market)), Partial: true, AtLeast: c.atLeast()})
}

// Candles returns a market's for up to limit intervals, such as "1m", "1h" or "1d": the first of a span that has a start, and otherwise the last.
// An interval with no trade has none. Partial is set if no verifier keeps them all.
func (c *Client) Candles(ctx context.Context, market uint16, interval string, span Span, limit uint32) (*api.ListCandlesResponse, error) {
	request := &api.ListCandlesRequest{Market: uint32(market), Interval: interval, Limit: limit, ToTimeMs: milliseconds(span.Before), Partial: true, AtLeast: c.atLeast()}
	if !span.Since.IsZero() {
		request.FromTimeMs = new(span.Since.UnixMilli())
	}
	return read(ctx, c, verifier.ListCandles, request)
}

// TradeQuery picks the trades of a market, of an account, or of both.
type TradeQuery struct {
	Filter
	Span
	AfterID string // only trades after this one
	Limit   uint32 // trades on a page: 50 by default, 1,000 at most
}

// TradePages returns all the trades that match, each page oldest first. With Since or AfterID the pages go
// forwards, and otherwise back from the latest. A page is Partial if no verifier keeps the trades before it.
func (c *Client) TradePages(ctx context.Context, q TradeQuery) iter.Seq2[*api.ListTradesResponse, error] {
	return func(yield func(*api.ListTradesResponse, error) bool) {
		for next := q.AfterID; ; {
			request := &api.ListTradesRequest{
				Account: q.Account, AllMarkets: q.Market == nil, Limit: q.Limit, ToTimeMs: milliseconds(q.Before), Partial: true, AtLeast: c.atLeast(),
			}
			if q.Market != nil {
				request.Market = *q.Market
			}
			if q.AfterID != "" || !q.Since.IsZero() {
				request.After, request.FromTimeMs = next, new(milliseconds(q.Since))
			} else {
				request.Before = next
			}
			page, err := read(ctx, c, unlessOld(verifier.ListTrades, func(page *api.ListTradesResponse) bool {
				return len(page.Trades) > 0 && page.Trades[0].Id == ""
			}), request)
			if !yield(page, err) || !page.GetMore() {
				return
			}
			next = page.Next
		}
	}
}

// StatementIn is [Client.Statement] for a span of time. If no verifier keeps its start, it fails: see [IsDropped].
// Unless the last page's TimeMs has reached the span's end, more lines may yet come.
func (c *Client) StatementIn(ctx context.Context, account uint64, span Span) iter.Seq2[*api.GetStatementResponse, error] {
	return c.statement(ctx, account, new(uint64(0)), span)
}

// WatchPayments follows an account's transfers, deposits, withdrawals and fees: see [Feeds.WatchTransactions].
func (f Feeds) WatchPayments(ctx context.Context, from, account uint64) iter.Seq2[*api.WatchPaymentsResponse, error] {
	return posted(ctx, f, from, 0, verifier.WatchPayments, func(from *uint64, _ uint64, signingID string) *api.WatchPaymentsRequest {
		return &api.WatchPaymentsRequest{From: from, SigningId: signingID, Account: account}
	})
}
