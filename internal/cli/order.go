package cli

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/client"
	"github.com/tidewell/quayside/internal/core/frame"
)

type orderCmd struct {
	Place       orderPlaceCmd       `cmd:"" help:"Place a limit order or a market order."`
	Replace     orderReplaceCmd     `cmd:"" help:"Change an order's price or size."`
	Cancel      orderCancelCmd      `cmd:"" help:"Cancel an order."`
	CancelAll   orderCancelAllCmd   `cmd:"" help:"Cancel all of an account's orders."`
	CancelAfter orderCancelAfterCmd `cmd:"" help:"Set a dead man's switch, which ends all of an account's orders unless it is set again."`
	List        orderListCmd        `cmd:"" help:"List an account's open orders."`
	Show        orderShowCmd        `cmd:"" help:"Show what became of an order."`
	Watch       orderWatchCmd       `cmd:"" help:"Follow every change of an account's orders."`
}

type orderPlaceCmd struct {
	signerFlags
	Side     string  `arg:"" enum:"buy,sell" help:"buy or sell."`
	Size     string  `arg:"" help:"How much of the market's base asset."`
	Market   string  `arg:"" help:"The market's name."`
	Price    string  `help:"The worst price that you take, for one unit. With --slippage, by default that much worse than the book's best now."`
	Slippage string  `help:"Make it a market order, which trades only this near to the best price that it finds, such as 0.5%."`
	Expires  string  `help:"End it after a time, such as 90s or 8h, or with a block, such as block:500."`
	ID       *uint32 `help:"Your number for the order. By default, a random one."`
	Type     string  `enum:"gtc,ioc,fok,post-only," default:"" placeholder:"TYPE" help:"Good till cancelled (gtc), immediate or cancel (ioc), fill or kill (fok), or post-only. By default gtc, or ioc for a market order."`
}

func (orderPlaceCmd) Help() string {
	return "Examples:\n\n  quayside order place --key carrier.key sell 40 LAX-USD --price 25.50\n  quayside order place --key carrier.key buy 40 LAX-USD --slippage 0.5%"
}

func (o orderPlaceCmd) order(c *client.Client) (order client.Order, err error) {
	order.ID = rand.Uint32N(1_000_000_000)
	if o.ID != nil {
		order.ID = *o.ID
	}
	order.Side = map[string]client.Side{"buy": client.Buy, "sell": client.Sell}[o.Side]
	order.TimeInForce = map[string]client.TimeInForce{"ioc": client.ImmediateOrCancel, "fok": client.FillOrKill, "post-only": client.PostOnly}[o.Type]
	if o.Type == "" && o.Slippage != "" {
		order.TimeInForce = client.ImmediateOrCancel
	}
	if order.Market, err = c.ListedMarket(o.Market); err != nil {
		return order, err
	}
	if order.Lots, err = c.ParseLots(order.Market, o.Size); err != nil {
		return order, err
	}
	if o.Price != "" {
		order.Price, err = c.ParsePrice(order.Market, o.Price)
	} else if o.Slippage == "" {
		err = errors.New("give --price for a limit order, or --slippage for a market order")
	}
	return order, err
}

func (o orderPlaceCmd) Run(ctx context.Context, out *Output) error {
	return o.with(ctx, func(ctx context.Context, c *client.Client) error {
		op, err := o.op(ctx, c)
		if err != nil {
			return err
		}
		o.madeUp = madeUp{id: o.ID == nil, price: o.Price == ""}
		tx, err := o.do(ctx, out, c, op)
		return reportOrder(out, c, tx, err, "Order %d is posted in block %d.")
	})
}

type orderReplaceCmd struct {
	signerFlags
	Market  string `arg:"" help:"The market's name."`
	ID      uint32 `arg:"" help:"The order's number."`
	Side    string `arg:"" enum:"buy,sell" help:"buy or sell, as before."`
	Size    string `arg:"" help:"Its new size, with whatever has traded already."`
	Price   string `required:"" help:"Its new price, or the same."`
	Expires string `help:"End it after a time, such as 90s, or with a block, such as block:500. By default, as before."`
	Type    string `enum:"gtc,post-only" default:"gtc" help:"Good till cancelled (gtc), or post-only."`
}

func (orderReplaceCmd) Help() string {
	return "Nothing is placed if the order has been filled or cancelled. It keeps its place in the queue if only its size falls.\n\n" +
		"Example:\n\n  quayside order replace --key carrier.key LAX-USD 7 sell 40 --price 25.40"
}

func (o orderReplaceCmd) Run(ctx context.Context, out *Output) error {
	return o.with(ctx, func(ctx context.Context, c *client.Client) error {
		op, err := orderPlaceCmd{Side: o.Side, Size: o.Size, Market: o.Market, Price: o.Price, Expires: o.Expires, ID: &o.ID, Type: o.Type}.op(ctx, c)
		if err != nil {
			return err
		}
		op.Kind = frame.Replace
		tx, err := o.do(ctx, out, c, op)
		return reportOrder(out, c, tx, err, "Order %d is replaced, in block %d.")
	})
}

// reportOrder tells what an order did. One that failed may still have cancelled others of its account.
func reportOrder(out *Output, c *client.Client, tx *api.Transaction, failed error, heading string) error {
	events := ownEvents(tx)
	if failed != nil {
		return fmt.Errorf("%w%s", failed, withEvents(c, "", events))
	}
	text := withEvents(c, fmt.Sprintf(heading, tx.Operations[0].OrderId, tx.Height), events)
	if tx.Operations[0].Outcome == "cut_short" {
		text += ", since one order can meet only so many others"
	}
	return out.Result(tx, "%s", text)
}

type orderWatchCmd struct {
	accountFlags
	feedFlags
}

func (orderWatchCmd) Help() string {
	return "It runs until Ctrl-C. With --json, it prints one object a line.\n\nExample:\n\n  quayside order watch --key carrier.key"
}

func (o orderWatchCmd) Run(unhurried context.Context, out *Output) error {
	return o.with(unhurried, func(ctx context.Context, c *client.Client) error {
		account, err := o.account(ctx, c)
		if err != nil {
			return err
		}
		now, err := findAccount(ctx, c, account)
		if err != nil {
			return err
		}
		at := o.start(c, now.Position)
		return followFeed(unhurried, out, c.Under(at.signingID).WatchOrders(unhurried, at.next, account), at, func(update *api.WatchOrdersResponse) (lines []string) {
			for _, e := range update.Events {
				lines = append(lines, fmt.Sprintf("  block %d, %s, %s", e.Height, c.MarketName(uint16(e.Market)), describeEvent(c, e)))
			}
			return lines
		})
	})
}

type orderListCmd struct{ accountFlags }

func (orderListCmd) Help() string { return "Example:\n\n  quayside order list --key carrier.key" }

func (o orderListCmd) Run(ctx context.Context, out *Output) error {
	return o.with(ctx, func(ctx context.Context, c *client.Client) error {
		c.NamesFromVerifiers = true
		account, err := o.account(ctx, c)
		if err != nil {
			return err
		}
		list, err := lookUp(ctx, c, whetherOpen, func() (*api.ListOrdersResponse, error) { return c.Orders(ctx, account) })
		if err != nil {
			return err
		}
		warnIfStale(out, list.Freshness)
		lines := []string{fmt.Sprintf("Account %s's open orders, as of block %d:", client.FormatAccount(account), list.Position.Height)}
		for _, order := range list.Orders {
			line := fmt.Sprintf("  order %d: %s", order.Id, describeOrder(c, order.Market, order.Side, order.Lots, order.Price))
			if order.Filled > 0 {
				line += fmt.Sprintf(", after %s has traded", c.FormatLots(uint16(order.Market), order.Filled))
			}
			if order.LastBlock != 0 {
				line += fmt.Sprintf(", until block %d", order.LastBlock)
			}
			lines = append(lines, line)
		}
		if list.More {
			lines = append(lines, "  (there are more, which are left out)")
		}
		return out.Result(list, "%s", orNothing(lines))
	})
}

func describeOrder(c *client.Client, market uint32, side api.OrderSide, lots, price uint64) string {
	m := uint16(market)
	return fmt.Sprintf("%s %s at %s in %s", word(side, "ORDER_SIDE_"), c.FormatLots(m, lots), c.FormatPrice(m, price), c.MarketName(m))
}
