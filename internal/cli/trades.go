package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/client"
)

type tradesCmd struct {
	clusterFlags
	Market  string  `arg:"" optional:"" help:"The market's name. With --account, by default all."`
	Account *uint64 `type:"account" help:"Only this account's."`
	Follow  bool    `help:"Print trades as they are posted, until Ctrl-C. With --json, one object a line."`
	Limit   uint32  `default:"20" help:"How many to list: the first with --since or --after, and otherwise the last."`
	After   string  `placeholder:"ID" help:"Only those after the trade with this id."`
	feedFlags
	spanFlags
}

func (tradesCmd) Help() string { return "Example:\n\n  quayside trades LAX-USD --follow" }

const tradesPage, maxTrades = 1000, 1_000_000

func (t tradesCmd) Run(unhurried context.Context, out *Output) error {
	follows, q := t.Follow || t.From != nil, client.TradeQuery{Span: t.span(), AfterID: t.After}
	switch {
	case t.Market == "" && t.Account == nil:
		return usage(errors.New("name a market, or give --account"))
	case follows && q != client.TradeQuery{}:
		return usage(errors.New("a feed starts at a transaction, with --from; it takes no date or id"))
	case !follows && t.SigningID != "":
		return usage(errors.New("--signing-id goes with --from; for a trade, give --after ID@SIGNING_ID"))
	case t.Limit < 1 || t.Limit > maxTrades:
		return usage(fmt.Errorf("--limit is from 1 to %d", maxTrades))
	}
	return t.with(unhurried, func(ctx context.Context, c *client.Client) error {
		q.Account, q.Limit = t.Account, min(t.Limit, tradesPage)
		if t.Market != "" {
			market, err := c.ListedMarket(t.Market)
			if err != nil {
				return usage(err)
			}
			q.Market = new(uint32(market))
		}
		if !follows {
			return t.list(ctx, out, c, q)
		}
		now, err := c.Position(ctx)
		if err != nil {
			return err
		}
		at := t.start(c, now)
		return followFeed(unhurried, out, c.Under(at.signingID).WatchTrades(unhurried, at.next, q.Filter), at,
			func(update *api.WatchTradesResponse) []string { return describeTrades(c, update.Trades) })
	})
}

func (t tradesCmd) list(ctx context.Context, out *Output, c *client.Client, q client.TradeQuery) error {
	first, wanted := q.AfterID != "" || !q.Since.IsZero(), int(t.Limit)
	list := new(api.ListTradesResponse)
	var pages [][]*api.Trade
	for page, err := range c.TradePages(ctx, q) {
		if err != nil {
			return err
		}
		extra := max(0, len(page.Trades)-wanted)
		list.Position, list.Freshness, list.Partial, list.More = page.Position, page.Freshness, list.Partial || page.Partial, page.More || extra > 0
		if first {
			pages = append(pages, page.Trades[:len(page.Trades)-extra])
		} else {
			pages = slices.Insert(pages, 0, page.Trades[extra:])
		}
		wanted -= len(page.Trades)
		if wanted <= 0 {
			break
		}
	}
	list.Trades = slices.Concat(pages...)
	warnIfStale(out, list.Freshness)
	if list.Partial {
		out.Progress(lacksTrades)
	}
	heading, lines := "The latest trades", describeTrades(c, list.Trades)
	if first {
		heading = "The first trades"
	}
	if first && list.More {
		list.Next = list.Trades[len(list.Trades)-1].Id
		if signingID := c.SeenSigningID(); signingID != c.Genesis().ID() {
			list.Next += "@" + signingID.String()
		}
		lines = append(lines, fmt.Sprintf("Go on with --after %s.", list.Next))
	}
	return out.Result(list, "%s", orNothing(slices.Insert(lines, 0, fmt.Sprintf("%s, as of block %d:", heading, list.Position.Height))))
}

func describeTrades(c *client.Client, trades []*api.Trade) (lines []string) {
	for _, t := range trades {
		verb, named := "bought", ""
		if t.Id != "" {
			named = fmt.Sprintf(" (trade %s, %s)", t.Id, formatTime(t.TimeMs))
		}
		if t.TakerSide == api.OrderSide_ORDER_SIDE_SELL {
			verb = "sold"
		}
		lines = append(lines, fmt.Sprintf("  block %d: account %s %s %s at %s, against account %s%s",
			t.Height, client.FormatAccount(t.Taker), verb, c.FormatLots(uint16(t.Market), t.Lots), c.FormatPrice(uint16(t.Market), t.Price), client.FormatAccount(t.Maker), named))
	}
	return lines
}
