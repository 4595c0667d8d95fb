package cli

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/client"
)

type balanceCmd struct {
	clusterFlags
	Key     string  `env:"QUAYSIDE_KEY" type:"path" help:"Show the account that this key opened."`
	Account *uint64 `help:"Show this account."`
	Ledger  bool    `help:"Show the key's money on the base ledger instead."`
}

func (balanceCmd) Help() string { return "Example:\n\n  quayside balance --key carrier.key" }

func (b balanceCmd) Run(ctx context.Context, out *Output) error {
	return b.with(ctx, func(ctx context.Context, c *client.Client) error {
		if b.Account != nil && !b.Ledger {
			return showAccount(ctx, out, c, *b.Account)
		}
		if b.Key == "" {
			return exitError{errors.New("say whose balance to show, with --key or, in the exchange, --account"), exitUsage}
		}
		key, err := client.ReadKey(b.Key)
		if err != nil {
			return err
		}
		if b.Ledger {
			return showLedgerAccount(ctx, out, c, client.AddressOf(key))
		}
		entry, err := c.OwnKey(ctx, client.AddressOf(key))
		if err != nil {
			return err
		}
		return showAccount(ctx, out, c, entry.Account)
	})
}

func showAccount(ctx context.Context, out *Output, c *client.Client, number uint64) error {
	account, err := c.Account(ctx, number)
	if err != nil {
		return err
	}
	warnIfStale(out, account.Freshness)
	lines := []string{fmt.Sprintf("Account %d, as of block %d:", number, account.Position.Height)}
	for _, balance := range account.Balances {
		line := "  " + c.FormatAmount(uint8(balance.Asset), balance.Available)
		if balance.Held > 0 {
			line += fmt.Sprintf(", and %s held for orders", c.FormatAmount(uint8(balance.Asset), balance.Held))
		}
		lines = append(lines, line)
	}
	return out.Result(account, "%s", orNothing(lines))
}

func showLedgerAccount(ctx context.Context, out *Output, c *client.Client, address client.Address) error {
	account, err := c.LedgerAccount(ctx, address)
	if err != nil {
		return err
	}
	lines := []string{fmt.Sprintf("Ledger address %s, as of block %d:", address.Short(), account.Height)}
	for asset, units := range account.Balances {
		if units > 0 {
			lines = append(lines, "  "+c.FormatAmount(uint8(asset), units))
		}
	}
	return out.Result(account, "%s", orNothing(lines))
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
