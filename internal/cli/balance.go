package cli

import (
	"cmp"
	"context"
	"fmt"
	"strings"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/client"
)

type balanceCmd struct {
	accountFlags
	Ledger  bool   `help:"Show the key's money on the base ledger instead."`
	Address string `help:"Show this address's money on the base ledger."`
}

func (balanceCmd) Help() string { return "Example:\n\n  quayside balance --key carrier.key" }

func (b balanceCmd) Run(ctx context.Context, out *Output) error {
	return b.with(ctx, func(ctx context.Context, c *client.Client) error {
		if !b.Ledger && b.Address == "" {
			account, err := b.account(ctx, c)
			if err != nil {
				return err
			}
			return showAccount(ctx, out, c, account)
		}
		address, err := addressOr(b.Address, b.Key)
		if err != nil {
			return err
		}
		return showLedgerAccount(ctx, out, c, address, cmp.Or(b.Address, address.Checksummed()))
	})
}

func showAccount(ctx context.Context, out *Output, c *client.Client, number uint64) error {
	account, err := findAccount(ctx, c, number)
	if err != nil {
		return err
	}
	warnIfStale(out, account.Freshness)
	lines := []string{fmt.Sprintf("Account %s, as of block %d:", client.FormatAccount(number), account.Position.Height)}
	for _, balance := range account.Balances {
		lines = append(lines, describeBalance(c.FormatAmount, balance))
	}
	return out.Result(account, "%s", orNothing(lines))
}

func describeBalance(format func(asset uint16, units uint64) string, balance *api.Balance) string {
	line := "  " + format(uint16(balance.Asset), balance.Available)
	if balance.Held > 0 {
		line += fmt.Sprintf(", and %s held for orders", format(uint16(balance.Asset), balance.Held))
	}
	return line
}

// showLedgerAccount names the address as shown. One that was typed stays as it was, or a mistake in it would gain a checksum.
func showLedgerAccount(ctx context.Context, out *Output, c *client.Client, address client.Address, shown string) error {
	c.SeeLedger(ctx) // this is how a user learns whether a payment there was made
	account, err := c.LedgerAccount(ctx, address)
	if err != nil {
		return err
	}
	lines := []string{fmt.Sprintf("Ledger address %s, as of block %d:", shown, account.Height)}
	for asset, units := range account.Balances {
		if units > 0 {
			lines = append(lines, "  "+c.FormatAmount(uint16(asset), units))
		}
	}
	return out.Result(account, "%s", orNothing(append(lines, describeStakes(c, account)...)))
}

// orNothing joins a heading and its lines, and says so if there are none.
func orNothing(lines []string) string {
	if len(lines) == 1 {
		return lines[0] + " nothing"
	}
	return strings.Join(lines, "\n")
}

func warnIfStale(out *Output, freshness *api.Freshness) {
	if freshness.GetStale() {
		out.Progress("This may be out of date: %s", freshness.Reason)
	}
}
