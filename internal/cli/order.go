package cli

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/alecthomas/kong"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/client"
)

type orderCmd struct {
	Place     orderPlaceCmd     `cmd:"" help:"Place a limit order."`
	Cancel    orderCancelCmd    `cmd:"" help:"Cancel an order."`
	CancelAll orderCancelAllCmd `cmd:"" help:"Cancel all of an account's orders."`
	List      orderListCmd      `cmd:"" help:"List an account's open orders."`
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
			return usage(err)
		}
		ops := []client.Op{client.Place(order)}
		tx, err := o.doIf(ctx, out, c, func(key *heldKey) error { return o.takeWaitingID(ctx, c, key, &ops[0]) }, ops...)
		if err != nil {
			return err
		}
		lines, left := []string{fmt.Sprintf("Order %d is posted in block %d.", ops[0].OrderID, tx.Height)}, order.Lots
		for _, trade := range tx.Operations[0].Trades {
			left -= trade.Lots
			lines = append(lines, fmt.Sprintf("  traded %s at %s", c.FormatLots(order.Market, trade.Lots), c.FormatPrice(order.Market, trade.Price)))
		}
		if tx.Operations[0].Outcome == "cut_short" {
			lines = append(lines, fmt.Sprintf("  %s is dropped, since one order can meet only so many others", c.FormatLots(order.Market, left)))
		} else if left > 0 && order.TimeInForce != client.ImmediateOrCancel {
			lines = append(lines, fmt.Sprintf("  %s rests at %s", c.FormatLots(order.Market, left), c.FormatPrice(order.Market, order.Price)))
		}
		return out.Result(tx, "%s", strings.Join(lines, "\n"))
	})
}

// takeWaitingID gives a forced order with a random number that of an equal one in the inbox, so that it is seen to repeat that.
func (o orderPlaceCmd) takeWaitingID(ctx context.Context, c *client.Client, key *heldKey, order *client.Op) error {
	if !o.Force || o.ID != nil {
		return nil
	}
	waiting, err := c.Forcing(ctx, key.entry)
	if err != nil {
		return fmt.Errorf("%w: %w", client.ErrNotTaken, err)
	}
	for _, earlier := range waiting {
		if same := *order; len(earlier.Ops) == 1 {
			if same.OrderID = earlier.Ops[0].OrderID; same == earlier.Ops[0] {
				*order = same
			}
		}
	}
	return nil
}

// forcedCancelTimeout covers the life of an earlier forced order, and then a last cancel's wait in the inbox: 90 blocks.
const forcedCancelTimeout = 4 * time.Minute

type cancelFlags struct{ signerFlags }

// AfterApply is called by the parser.
func (f *cancelFlags) AfterApply(command *kong.Context) error {
	if f.Force && !slices.ContainsFunc(command.Path, func(step *kong.Path) bool { return step.Flag != nil && step.Flag.Name == "timeout" }) {
		f.Timeout = forcedCancelTimeout
	}
	return nil
}

type orderCancelCmd struct {
	cancelFlags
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
			return usage(err)
		}
		var done client.Cancelled
		if cancel := client.Cancel(market, o.ID); o.Force {
			done, err = o.forceCancel(ctx, out, c, cancel)
		} else {
			done.Transaction, err = o.do(ctx, out, c, cancel)
		}
		if err != nil {
			return err
		}
		return out.Result(done.Transaction, "Order %d is cancelled, in block %d.", o.ID, done.Transaction.Height)
	})
}

func (f signerFlags) forceCancel(ctx context.Context, out *Output, c *client.Client, cancel client.Op) (done client.Cancelled, _ error) {
	if err := f.offer(c); err != nil {
		return done, err
	}
	key, err := f.hold(ctx, out, c)
	if err != nil {
		return done, err
	}
	defer key.release()
	wait := c.Genesis().Limits.InboxBlocks
	err = out.moving(func() (err error) {
		done, err = c.ForceCancel(ctx, key.private, key.private, key.entry, cancel, func(sent *client.Sent) {
			key.release() // the wait is long, and a later cancel that loses its number is signed again
			out.Progress("The ledger has %s, and will post it within %d blocks, or about %v. This waits twice as long, to cancel any order that lands behind it meanwhile.", sent.ID, wait, blocksTime(c, wait))
		})
		if done.Transaction != nil {
			return failure(ctx, c, done.Transaction)
		}
		return err
	})
	return done, err
}

type orderCancelAllCmd struct {
	cancelFlags
	Market string `arg:"" optional:"" help:"Only in this market."`
}

func (orderCancelAllCmd) Help() string {
	return "Example:\n\n  quayside order cancel-all --key carrier.key"
}

func (o orderCancelAllCmd) Run(ctx context.Context, out *Output) error {
	return o.with(ctx, func(ctx context.Context, c *client.Client) (err error) {
		market := uint8(client.AllMarkets)
		if o.Market != "" {
			if market, err = c.Market(o.Market); err != nil {
				return usage(err)
			}
		}
		done, err := o.cancel(ctx, out, c, market)
		if err != nil {
			return err
		}
		return out.Result(done.Transaction, "All are cancelled, as of block %d.", done.AsOf)
	})
}

func (o orderCancelAllCmd) cancel(ctx context.Context, out *Output, c *client.Client, market uint8) (client.Cancelled, error) {
	if o.Force {
		return o.forceCancel(ctx, out, c, client.CancelAll(market))
	}
	key, err := o.hold(ctx, out, c)
	if err != nil {
		return client.Cancelled{}, err
	}
	defer key.release()
	for {
		signer, err := key.signer(ctx, out, c)
		if err != nil {
			return client.Cancelled{}, err
		}
		tx, err := signer.CancelEverything(ctx, market)
		if !errors.Is(err, client.ErrUnknown) || catchUp(ctx, c, whetherPosted) != nil || !key.renew(ctx, c) {
			return client.Cancelled{Transaction: tx, AsOf: tx.GetHeight()}, err
		}
	}
}

type orderListCmd struct{ accountFlags }

func (orderListCmd) Help() string { return "Example:\n\n  quayside order list --key carrier.key" }

func (o orderListCmd) Run(ctx context.Context, out *Output) error {
	return o.with(ctx, func(ctx context.Context, c *client.Client) error {
		account, err := o.account(ctx, c)
		if err != nil {
			return err
		}
		list, err := lookUp(ctx, c, whetherOpen, func() (*api.ListOrdersResponse, error) { return c.Orders(ctx, account) })
		if err != nil {
			return err
		}
		warnIfStale(out, list.Freshness)
		lines := []string{fmt.Sprintf("Account %d's open orders, as of block %d:", account, list.Position.Height)}
		for _, order := range list.Orders {
			lines = append(lines, fmt.Sprintf("  order %d: %s", order.Id, describeOrder(c, order.Market, order.Side, order.Lots, order.Price)))
		}
		if list.More {
			lines = append(lines, "  (there are more, which are left out)")
		}
		return out.Result(list, "%s", orNothing(lines))
	})
}

func describeOrder(c *client.Client, market uint32, side api.OrderSide, lots, price uint64) string {
	m := uint8(market)
	return fmt.Sprintf("%s %s at %s in %s", word(side, "ORDER_SIDE_"), c.FormatLots(m, lots), c.FormatPrice(m, price), c.Genesis().Markets[m].Name)
}
