package cli

import (
	"context"
	"fmt"
	"strings"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/client"
)

const lacksTrades = "No verifier keeps the whole history, so trades may be missing, before these or among them."

type tickersCmd struct {
	clusterFlags
	Market string `arg:"" optional:"" help:"Only this market's."`
}

func (tickersCmd) Help() string { return "Example:\n\n  quayside tickers" }

func (t tickersCmd) Run(ctx context.Context, out *Output) error {
	return t.with(ctx, func(ctx context.Context, c *client.Client) error {
		list, err := t.read(ctx, c)
		if err != nil {
			return err
		}
		warnIfStale(out, list.Freshness)
		if list.Partial {
			out.Progress(lacksTrades)
		}
		lines := []string{fmt.Sprintf("As of block %d:", list.Position.Height)}
		for _, ticker := range list.Tickers {
			lines = append(lines, describeTicker(c, ticker))
		}
		return out.Result(list, "%s", orNothing(lines))
	})
}

func (t tickersCmd) read(ctx context.Context, c *client.Client) (*api.ListTickersResponse, error) {
	if t.Market == "" {
		return c.Tickers(ctx)
	}
	market, err := c.ListedMarket(t.Market)
	if err != nil {
		return nil, usage(err)
	}
	return c.Ticker(ctx, market)
}

func describeTicker(c *client.Client, t *api.Ticker) string {
	market := uint16(t.Market)
	price := func(ticks uint64) string {
		if ticks == 0 {
			return "none"
		}
		return c.FormatPrice(market, ticks)
	}
	line := fmt.Sprintf("  %-12s last %s, bid %s, ask %s", c.MarketName(market), price(t.LastPrice), price(t.Bid.GetPrice()), price(t.Ask.GetPrice()))
	if t.Day != nil {
		line += "; in 24 hours: " + describeCandle(c, market, t.Day)
	}
	if t.Status != api.MarketStatus_MARKET_STATUS_OPEN {
		line += "; " + word(t.Status, "MARKET_STATUS_")
	}
	return line
}

func describeCandle(c *client.Client, market uint16, candle *api.Candle) string {
	return fmt.Sprintf("open %s, high %s, low %s, close %s, volume %s", c.FormatPrice(market, candle.Open),
		c.FormatPrice(market, candle.High), c.FormatPrice(market, candle.Low), c.FormatPrice(market, candle.Close), c.FormatLots(market, candle.Lots))
}

type candlesCmd struct {
	clusterFlags
	Market   string `arg:"" help:"The market's name."`
	Interval string `default:"1h" enum:"1m,5m,15m,30m,1h,4h,1d" help:"One of ${enum}."`
	Limit    uint32 `placeholder:"N" help:"Intervals to cover: 300 by default, 1,000 at most."`
	spanFlags
}

func (candlesCmd) Help() string {
	return "Example:\n\n  quayside candles LAX-USD --interval 1d --since 2027-03"
}

func (f candlesCmd) Run(ctx context.Context, out *Output) error {
	return f.with(ctx, func(ctx context.Context, c *client.Client) error {
		market, err := c.ListedMarket(f.Market)
		if err != nil {
			return usage(err)
		}
		list, err := c.Candles(ctx, market, f.Interval, f.span(), f.Limit)
		if err != nil {
			return err
		}
		warnIfStale(out, list.Freshness)
		if list.Partial {
			out.Progress(lacksTrades)
		}
		lines := []string{fmt.Sprintf("%s from %s, as of block %d:", c.MarketName(market), formatTime(list.FromTimeMs), list.Position.Height)}
		for _, candle := range list.Candles {
			lines = append(lines, fmt.Sprintf("  %s  %s", formatTime(candle.TimeMs), describeCandle(c, market, candle)))
		}
		if list.More {
			lines = append(lines, fmt.Sprintf("Go on with --since %s.", formatTime(list.ToTimeMs)))
		}
		return out.Result(list, "%s", orNothing(lines))
	})
}

type orderShowCmd struct {
	accountFlags
	Market string `arg:"" help:"The market's name."`
	ID     uint32 `arg:"" help:"The order's number."`
}

func (orderShowCmd) Help() string {
	return "Example:\n\n  quayside order show --key carrier.key LAX-USD 7"
}

func (o orderShowCmd) Run(ctx context.Context, out *Output) error {
	return o.with(ctx, func(ctx context.Context, c *client.Client) error {
		market, err := c.ListedMarket(o.Market)
		if err != nil {
			return usage(err)
		}
		account, err := o.account(ctx, c)
		if err != nil {
			return err
		}
		found, err := lookUp(ctx, c, whetherPosted, func() (*api.GetOrderResponse, error) { return c.Order(ctx, account, market, o.ID) })
		if err != nil {
			return err
		}
		warnIfStale(out, found.Freshness)
		status, order := found.Status+whyCancelled[found.Reason], found.Order
		if found.Status == "refused" {
			status = "refused with " + found.Reason
		}
		lines := []string{fmt.Sprintf("As of block %d, order %d, to %s, is %s. %s has traded, and %s is open.", found.Position.Height, o.ID,
			describeOrder(c, order.Market, order.Side, found.Size, order.Price), status, c.FormatLots(market, order.Filled), c.FormatLots(market, order.Lots))}
		if found.More {
			lines = append(lines, "  (earlier events are left out)")
		}
		for _, e := range found.Events {
			lines = append(lines, fmt.Sprintf("  %s  %s", formatTime(e.TimeMs), describeEvent(c, e)))
		}
		return out.Result(found, "%s", strings.Join(lines, "\n"))
	})
}

type paymentsCmd struct {
	accountFlags
	feedFlags
}

func (paymentsCmd) Help() string {
	return "It runs until Ctrl-C. With --json, it prints one object a line.\n\nExample:\n\n  quayside payments --account 42"
}

func (p paymentsCmd) Run(unhurried context.Context, out *Output) error {
	return p.with(unhurried, func(ctx context.Context, c *client.Client) error {
		account, err := p.account(ctx, c)
		if err != nil {
			return err
		}
		now, err := findAccount(ctx, c, account)
		if err != nil {
			return err
		}
		at := p.start(c, now.Position)
		return followFeed(unhurried, out, c.Under(at.signingID).WatchPayments(unhurried, at.next, account), at, func(update *api.WatchPaymentsResponse) (lines []string) {
			for _, line := range update.Lines {
				lines = append(lines, describeLine(c, line))
			}
			return lines
		})
	})
}

func describeLine(c *client.Client, line *api.StatementLine) string {
	if e := line.Earmark; e != nil && line.Credit+line.Debit == 0 {
		return fmt.Sprintf("  %s  note: %s of %s, %s", formatTime(line.TimeMs), line.Reason, c.FormatAmount(uint16(line.Asset), line.EarmarkStep), nameEarmark(e))
	}
	way, party := "in", "from"
	if line.Debit > 0 {
		way, party = "out", "to"
	}
	text := fmt.Sprintf("  %s  %s, %s %s", formatTime(line.TimeMs), line.Reason, c.FormatAmount(uint16(line.Asset), line.Credit+line.Debit), way)
	if line.Counterparty != nil {
		text += fmt.Sprintf(" %s account %s", party, client.FormatAccount(*line.Counterparty))
	}
	if line.Reference != "" {
		text += fmt.Sprintf(", for %q", line.Reference)
	}
	if e := line.Earmark; e != nil {
		text += fmt.Sprintf(", from an earmark of which %s remains", c.FormatAmount(uint16(line.Asset), e.Remaining))
	}
	return text
}
