package cli

import (
	"context"
	"errors"
	"fmt"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/client"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/user/payrun"
)

// payFlags make a paying key.
type payFlags struct {
	Pay     string `placeholder:"AMOUNT" help:"Let it only pay, up to this in a day, such as \"5000 USD\". It needs edition 4 of the rules."`
	PayFees string `placeholder:"AMOUNT" help:"With --pay in another asset than the fees': the most that it may pay in fees in a day. They are due only when room is short."`
}

func (f payFlags) allowance(c *client.Client) (a client.Allowance, err error) {
	if a.Asset, a.Amount, err = c.ParseAmount(f.Pay); err != nil {
		return a, fmt.Errorf("--pay: %w", err)
	} else if a.Amount == 0 {
		return a, errors.New("--pay: the amount is 0")
	} else if a.Asset == genesis.BondAsset && f.PayFees != "" {
		return a, fmt.Errorf("fees are in %s too, so they count as part of --pay; leave out --pay-fees", c.Symbol(a.Asset))
	}
	a.Fees, err = amountOf(c, "--pay-fees", f.PayFees, genesis.BondAsset, 0)
	return a, err
}

// addPaying refuses a key that works in the account already, since a second entry would have a limit of its own.
func (k keyAddCmd) addPaying(ctx context.Context, out *Output, c *client.Client, public client.Address) error {
	if k.given() || k.FullRights || k.NoLimit {
		return usage(errors.New("a key with --pay can do nothing else; give another key the right to trade"))
	}
	a, err := k.allowance(c)
	if err != nil {
		return usage(err)
	}
	maxFee, err := k.agreeFee(ctx, out, c)
	if err != nil {
		return err
	}
	var account uint64
	isNew := func(key *heldKey) error {
		account = key.entry.Account
		if err := catchUp(ctx, c, whereKeyWorks(public)); err != nil {
			return err
		} else if err := payrun.AwaitPending(ctx, c, account, addsKey(public)); err != nil {
			return err
		}
		other, err := c.FindKey(ctx, public, client.Signs(&account))
		if other != nil {
			return errHasRights(public, other)
		}
		return err
	}
	op := client.AddPayingKey(public, a, maxFee)
	if k.Propose != "" {
		return k.proposeIf(ctx, out, c, k.keyFlags, isNew, op)
	}
	tx, err := k.doIf(ctx, out, c, isNew, op)
	if err != nil {
		return err
	}
	return out.Result(tx, "Key %s may pay %s. Use it with --account %s.", public.Short(), describeAllowance(c, a.Asset, a.Amount, a.Fees), client.FormatAccount(account))
}

// describeSpending returns a paying key's limit, and what it has used of that.
func describeSpending(c *client.Client, key *api.GetKeyResponse) string {
	a, fees := key.Allowance, ""
	if a.FeesSpent > 0 {
		fees = fmt.Sprintf(" and %s in fees", c.FormatAmount(genesis.BondAsset, a.FeesSpent))
	}
	return fmt.Sprintf("%s: has spent %s%s today, which ends with block %d, in about %v", describeAllowance(c, uint16(a.Asset), a.Amount, a.Fees),
		c.FormatAmount(uint16(a.Asset), a.Spent), fees, a.NextDay-1, blocksTime(c, a.NextDay-min(a.NextDay, key.Position.GetHeight())))
}
