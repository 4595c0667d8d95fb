package reads

import (
	"cmp"
	"context"
	"math"
	"strings"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/node/verifier/history"
)

// ListTrades implements the API.
func (s *Service) ListTrades(ctx context.Context, r *api.ListTradesRequest) (*api.ListTradesResponse, error) {
	q, err := s.tradeQuery(r)
	if err != nil {
		return nil, err
	}
	view, err := s.awaitHistory(ctx, r.AtLeast)
	if err == nil && r.Account != nil {
		err = s.checkAccount(*r.Account)
	}
	signingID, _ := s.Lookout.SigningID()
	if _, named, _ := strings.Cut(r.After, "@"); err == nil && r.After != "" {
		err = start{new(q.From.Transaction + 1), named}.check(s.ID, signingID)
	}
	if err != nil {
		return nil, err
	}
	var out *api.ListTradesResponse
	err = s.withHistory(ctx, view, func(view history.View) (err error) {
		out, err = orOlder(view, func(v history.View, older bool) (*api.ListTradesResponse, error) {
			return trades(v, older && v.End().Transactions < view.End().Transactions, r, q)
		})
		return cmp.Or(err, allowPartial(out.GetPartial(), r.Partial))
	})
	if err != nil {
		return nil, err
	}
	if out.More && q.First && signingID != s.ID {
		out.Next += "@" + signingID.String()
	}
	out.Position, out.Freshness = s.stamp(view.End())
	return out, nil
}

// trades returns a page. If there are transactions after the view, it must end before those.
func trades(view history.View, hasLater bool, r *api.ListTradesRequest, q history.TradeQuery) (*api.ListTradesResponse, error) {
	from, to, short, err := transactionsBetween(view, q.From.Transaction, r.GetFromTimeMs(), r.ToTimeMs)
	whole := !hasLater || q.To.Transaction < view.End().Transactions
	if err == nil && !whole {
		whole, err = reaches(view, r.ToTimeMs)
	}
	if err != nil || !whole && !q.First {
		return nil, cmp.Or(err, history.ErrDropped)
	}
	if from > q.From.Transaction {
		q.From = history.TradeID{Transaction: from}
	}
	if to <= q.To.Transaction {
		q.To = history.TradeID{Transaction: to}
	}
	out := new(api.ListTradesResponse)
	var reached *history.TradeID
	out.Trades, reached, err = view.ListTrades(q)
	if err != nil || !whole && reached == nil {
		return nil, cmp.Or(err, history.ErrDropped)
	} else if reached != nil {
		out.More, out.Next = true, reached.String()
	}
	out.Partial = short && (q.First || !out.More && len(out.Trades) < q.Limit)
	if short && !out.Partial && !out.More { // the page is full, and the next cannot be told
		out.More, out.Next = true, out.Trades[0].Id
	}
	return out, nil
}

func (s *Service) tradeQuery(r *api.ListTradesRequest) (q history.TradeQuery, err error) {
	q.Account, q.To.Transaction, q.First = r.Account, math.MaxInt64, r.After != "" || r.FromTimeMs != nil
	for id, text := range map[*history.TradeID]string{&q.From: r.After, &q.To: r.Before} {
		bare, _, _ := strings.Cut(text, "@")
		parsed, ok := history.ParseTradeID(bare)
		if ok {
			*id = parsed
		} else if text != "" {
			return q, malformed("%.40q is no trade's id, which is two numbers, as in 8214-2", text)
		}
	}
	if r.After != "" {
		q.From.Place++
	}
	switch {
	case !r.AllMarkets:
		q.Market, err = &r.Market, s.checkMarket(r.Market, r.AtLeast)
	case r.Account == nil:
		err = malformed("all_markets needs an account")
	}
	if err == nil {
		q.Limit, err = limitOf(r.Limit, 50, 1000)
	}
	return q, cmp.Or(err, checkTimes(r.GetFromTimeMs(), r.ToTimeMs))
}

func (s *Service) checkAccount(account uint64) error {
	var exists bool
	h := s.ReadHead(func(v exchange.View) { exists = v.HasAccount(account) })
	if !exists {
		return s.noAccount(account, h.Position)
	}
	return nil
}
