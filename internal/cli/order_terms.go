package cli

import (
	"context"
	"errors"
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"

	"github.com/tidewell/quayside/client"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/user/amount"
)

// parseLastBlock reads a time from now, such as 90s, or a block, such as block:500.
func parseLastBlock(ctx context.Context, c *client.Client, text string) (uint64, error) {
	if number, isBlock := strings.CutPrefix(text, "block:"); isBlock {
		block, err := strconv.ParseUint(number, 10, 32)
		if err != nil || block == 0 {
			return 0, usage(fmt.Errorf("%q does not name a block from 1 to %d", text, uint32(math.MaxUint32)))
		}
		return block, nil
	}
	life, err := time.ParseDuration(text)
	if err != nil {
		return 0, usage(fmt.Errorf("%q is neither a time, such as 90s or 8h, nor a block, such as block:500", text))
	}
	if _, err := c.BlocksIn(life); err != nil {
		return 0, usage(err)
	}
	return c.BlockIn(ctx, life)
}

// basisPoint is in percent.
var basisPoint = amount.Unit(2)

// parseSlippage returns basis points. It wants the sign, since a bare 0.01 could mean 1%.
func parseSlippage(text string) (uint16, error) {
	number, isPercent := strings.CutSuffix(strings.TrimSpace(text), "%")
	points, err := basisPoint.Parse(strings.TrimSpace(number))
	if !isPercent || err != nil || points > frame.SlippageScale {
		return 0, fmt.Errorf("--slippage must be from 0%% to 100%%, in steps of 0.01%% and with the sign, not %q", text)
	}
	return uint16(points), nil
}

// op returns the operation that places the order.
func (o orderPlaceCmd) op(ctx context.Context, c *client.Client) (client.Op, error) {
	order, err := o.order(c)
	switch {
	case err != nil:
		return client.Op{}, usage(err)
	case o.Expires != "" && !order.TimeInForce.Rests():
		return client.Op{}, usage(errors.New("--expires is for an order that may rest: gtc or post-only"))
	case o.Slippage != "":
		return o.atMarket(ctx, c, order)
	case o.Expires != "":
		order.LastBlock, err = parseLastBlock(ctx, c, o.Expires)
	}
	return client.Place(order), err
}

func (o orderPlaceCmd) atMarket(ctx context.Context, c *client.Client, order client.Order) (client.Op, error) {
	slippage, err := parseSlippage(o.Slippage)
	switch {
	case err != nil:
		return client.Op{}, usage(err)
	case order.TimeInForce.Rests():
		return client.Op{}, usage(errors.New("--slippage makes a market order, which cannot rest: its --type is ioc or fok"))
	case o.Price == "":
		order.Price, err = c.WorstPrice(ctx, order.Market, order.Side, slippage)
	}
	return client.PlaceAtMarket(order, slippage), err
}

type orderCancelAfterCmd struct {
	signerFlags
	When string `arg:"" help:"A time from now, such as 90s; a block, such as block:500; or never."`
}

func (orderCancelAfterCmd) Help() string {
	return "None of the account's orders trades after that, even if the sequencers are gone. Give the command again to put it off.\n" +
		"Once it has tripped, no order of the account's can rest until you set it again, or to never.\n\n" +
		"Example:\n\n  quayside order cancel-after --key carrier.key 60s"
}

func (o orderCancelAfterCmd) Run(ctx context.Context, out *Output) error {
	return o.with(ctx, func(ctx context.Context, c *client.Client) (err error) {
		var last uint64
		text := "The dead man's switch is off"
		if o.When != "never" {
			last, err = parseLastBlock(ctx, c, o.When)
			if err != nil {
				return err
			}
			text = fmt.Sprintf("The account's orders end with block %d", last)
		}
		for {
			tx, err := o.do(ctx, out, c, client.CancelAfter(last))
			if failed, ok := errors.AsType[*client.OutcomeError](err); ok && failed.Outcome == "more" {
				out.Progress("The switch had tripped; removing more of the orders that it ended.")
				continue
			} else if err != nil {
				return err
			}
			return out.Result(tx, "%s", withEvents(c, fmt.Sprintf("%s, as of block %d.", text, tx.Height), ownEvents(tx)))
		}
	})
}
