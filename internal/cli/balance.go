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
	var earmarked map[uint32]uint64
	if !out.JSON {
		earmarked, _ = sumEarmarks(ctx, c, account, func(*api.Earmark) bool { return true }) // the balances stand without it
	}
	for _, balance := range account.Balances {
		lines = append(lines, describeBalance(c.FormatAmount, balance, earmarked))
	}
	return out.Result(account, "%s", orNothing(lines))
}

// sumEarmarks returns what some of an account's earmarks hold, by asset.
func sumEarmarks(ctx context.Context, c *client.Client, account *api.GetAccountResponse, counts func(*api.Earmark) bool) (map[uint32]uint64, error) {
	held, err := c.HeldEarmarks(ctx, account)
	if err != nil {
		return nil, err
	}
	sums := map[uint32]uint64{}
	for _, e := range held {
		if counts(e) {
			sums[e.Asset] += e.Remaining
		}
	}
	return sums, nil
}

// describeBalance takes nil if it is not known what is earmarked.
func describeBalance(format func(asset uint16, units uint64) string, balance *api.Balance, earmarked map[uint32]uint64) string {
	asset, aside := uint16(balance.Asset), min(earmarked[balance.Asset], balance.Held)
	line, purpose := "  "+format(asset, balance.Available), "orders"
	if earmarked == nil {
		purpose += " or earmarks"
	}
	if balance.Held > aside {
		line += fmt.Sprintf(", and %s held for %s", format(asset, balance.Held-aside), purpose)
	}
	if aside > 0 {
		line += fmt.Sprintf(", and %s held for earmarks", format(asset, aside))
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
