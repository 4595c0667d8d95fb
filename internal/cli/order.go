package cli

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"

	"github.com/tidewell/quayside/client"
)

type orderCmd struct {
	Place  orderPlaceCmd  `cmd:"" help:"Place a limit order."`
	Cancel orderCancelCmd `cmd:"" help:"Cancel an order."`
}

type orderPlaceCmd struct {
	signerFlags
	Side   string  `arg:"" enum:"buy,sell" help:"buy or sell."`
	Size   string  `arg:"" help:"How much of the market's base asset."`
	Market string  `arg:"" help:"The market's name."`
	Price  string  `required:"" help:"The worst price that you take, for one unit."`
	ID     *uint32 `help:"Your number for the order. By default, a random one."`
	Type   string  `enum:"gtc,ioc,post-only" default:"gtc" help:"Good till cancelled (gtc), immediate or cancel (ioc), or post-only."`
}

func (orderPlaceCmd) Help() string {
	return "Example:\n\n  quayside order place --key carrier.key sell 40 LAX-USD --price 25.50"
}

func (o orderPlaceCmd) order(c *client.Client) (order client.Order, err error) {
	order.ID = rand.Uint32N(1_000_000_000)
	if o.ID != nil {
		order.ID = *o.ID
	}
	order.Side = map[string]client.Side{"buy": client.Buy, "sell": client.Sell}[o.Side]
	order.TimeInForce = map[string]client.TimeInForce{"gtc": client.GoodTillCancelled, "ioc": client.ImmediateOrCancel, "post-only": client.PostOnly}[o.Type]
	if order.Market, err = c.Market(o.Market); err != nil {
		return order, err
	}
	if order.Lots, err = c.ParseLots(order.Market, o.Size); err != nil {
		return order, err
	}
	order.Price, err = c.ParsePrice(order.Market, o.Price)
	return order, err
}

func (o orderPlaceCmd) Run(ctx context.Context, out *Output) error {
	return o.with(ctx, func(ctx context.Context, c *client.Client) error {
		order, err := o.order(c)
		if err != nil {
			return exitError{err, exitUsage}
		}
		tx, err := o.do(ctx, out, c, client.Place(order))
		if err != nil {
			return err
		}
		lines, left := []string{fmt.Sprintf("Order %d is posted in block %d.", order.ID, tx.Height)}, order.Lots
		for _, trade := range tx.Operations[0].Trades {
			left -= trade.Lots
			lines = append(lines, fmt.Sprintf("  traded %s at %s", c.FormatLots(order.Market, trade.Lots), c.FormatPrice(order.Market, trade.Price)))
		}
		if left > 0 && order.TimeInForce != client.ImmediateOrCancel {
			lines = append(lines, fmt.Sprintf("  %s rests at %s", c.FormatLots(order.Market, left), c.FormatPrice(order.Market, order.Price)))
		}
		return out.Result(tx, "%s", strings.Join(lines, "\n"))
	})
}

type orderCancelCmd struct {
	signerFlags
	Market string `arg:"" help:"The market's name."`
	ID     uint32 `arg:"" help:"The order's number."`
}

func (orderCancelCmd) Help() string {
	return "Example:\n\n  quayside order cancel --key carrier.key LAX-USD 7"
}

func (o orderCancelCmd) Run(ctx context.Context, out *Output) error {
	return o.with(ctx, func(ctx context.Context, c *client.Client) error {
		market, err := c.Market(o.Market)
		if err != nil {
			return exitError{err, exitUsage}
		}
		tx, err := o.do(ctx, out, c, client.Cancel(market, o.ID))
		if err != nil {
			return err
		}
		return out.Result(tx, "Order %d is cancelled, in block %d.", o.ID, tx.Height)
	})
}
