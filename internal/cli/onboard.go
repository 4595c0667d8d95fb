package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tidewell/quayside/client"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/user/amount"
	"github.com/tidewell/quayside/internal/user/onboard"
	"github.com/tidewell/quayside/internal/user/outfile"
)

type onboardCmd struct {
	keyFlags
	File    string `arg:"" help:"A CSV file with the column public key and, if you like, name."`
	Check   bool   `help:"Check the file, and open nothing."`
	Results string `placeholder:"CSV" help:"Where to write each row's account. By default, NAME.accounts.csv beside the file."`
}

func (onboardCmd) Help() string {
	return "The whole file is checked first. Your account pays the fee for each key that has never opened an account. " +
		"It is always safe to give the command again: nothing is opened twice.\n\n" +
		"Example:\n\n  quayside onboard --key office.key carriers.csv"
}

func (o onboardCmd) Run(ctx context.Context, out *Output) error {
	o.Results = cmp.Or(o.Results, withoutCSV(o.File)+".accounts.csv")
	if err := cmp.Or(distinctFiles(o.File, o.Key, o.Results), usage(outfile.Check(o.Results))); err != nil {
		return err
	}
	file, err := onboard.Read(o.File)
	if err != nil {
		return usage(fmt.Errorf("no account was opened:\n%w", err))
	}
	tellUnread(out, o.File, file.Unread)
	tellTotals(out, file.TotalRows)
	return o.with(ctx, func(ctx context.Context, c *client.Client) error {
		key, err := o.hold(ctx, out, c)
		if err != nil {
			return err
		}
		defer key.release()
		if key.entry.Owner && !o.Check {
			return usage(errors.New("no account was opened: your account is guarded, so use a key of another, which will pay the fees"))
		}
		err = o.open(ctx, out, c, key, file)
		for errors.Is(err, client.ErrOvertaken) {
			out.Progress("Another program took the key's next number; signing again.")
			err = o.open(ctx, out, c, key, file)
		}
		if err != nil && out.sent.Load() {
			return fmt.Errorf("%w\nGive the same command again to go on; nothing will be opened twice", err)
		} else if err != nil {
			return err
		}
		return o.report(out, file, c.SeenSigningID() != c.Genesis().ID())
	})
}

func (o onboardCmd) open(ctx context.Context, out *Output, c *client.Client, key *heldKey, file *onboard.File) error {
	if err := catchUp(ctx, c, "which keys have accounts"); err != nil {
		return err
	} else if err := onboard.Find(ctx, c, file.Rows); err != nil {
		return err
	}
	key.renew(ctx, c)
	due := file.With(onboard.NotSent)
	if len(due) == 0 {
		return nil
	} else if err := checkOpeningFees(ctx, out, c, key.entry.Account, uint64(len(due))); err != nil || o.Check {
		return err
	}
	signer, err := key.signer(ctx, out, c)
	if err != nil {
		return err
	}
	defer signer.Close()
	var posted atomic.Int64
	defer out.meter("new accounts", func() (_, _ int64) { return posted.Load(), int64(len(due)) })()
	out.mayMove()
	err = onboard.Open(ctx, c, signer, due, &posted)
	out.sent.Store(!errors.Is(err, client.ErrOldRules))
	return err
}

func checkOpeningFees(ctx context.Context, out *Output, c *client.Client, payer, count uint64) error {
	fees, err := c.Fees(ctx)
	if err != nil {
		return err
	}
	account, err := c.Account(ctx, payer)
	if err != nil {
		return err
	}
	var available uint64
	for _, balance := range account.Balances {
		if balance.Asset == genesis.BondAsset {
			available = balance.Available
		}
	}
	cost := fmt.Sprintf("%s new accounts cost %s each", amount.Count(count), c.FormatAmount(genesis.BondAsset, fees.OpenAccount))
	if available/count < fees.OpenAccount {
		return usage(fmt.Errorf("no account was opened: %s, and account %s has %s available", cost, client.FormatAccount(payer), c.FormatAmount(genesis.BondAsset, available)))
	}
	out.Progress("%s, or %s in all.", cost, c.FormatAmount(genesis.BondAsset, count*fees.OpenAccount))
	return nil
}

func (o onboardCmd) report(out *Output, file *onboard.File, restored bool) error {
	opened, before := len(file.With(onboard.Opened)), len(file.With(onboard.AlreadyOpen))
	left := len(file.Rows) - opened - before
	summary := map[string]any{"rows": len(file.Rows), "opened": opened, "already_open": before, "not_open": left}
	if o.Check {
		return out.Result(summary, "The file is good: %s of its %s keys need an account.", amount.Count(left), amount.Count(len(file.Rows)))
	}
	if err := file.WriteResults(o.Results); err != nil {
		return err
	}
	summary["results"] = o.Results
	err := out.Result(summary, "%s accounts were opened, and %s keys had one. Each row's account is in %s.", amount.Count(opened), amount.Count(before), o.Results)
	if left == 0 {
		return err
	}
	out.sent.Store(false) // every row's fate is known
	first := file.Rows[slices.IndexFunc(file.Rows, func(row *onboard.Row) bool { return !row.HasAccount() })]
	remedy := ""
	if first.Result == onboard.NoRoom {
		remedy = ": " + whyNoAccount(restored, left)
	}
	return exitError{fmt.Errorf("%s rows have no account; the first, row %d, answered %s%s", amount.Count(left), first.Number, first.Result, remedy), exitOutcome}
}

// whyNoAccount explains so many openings that answered state_full.
func whyNoAccount(restored bool, count int) string {
	const full = "the chain's room for keys is full, until `quayside decree room` raises it"
	if !restored {
		return full
	}
	return fmt.Sprintf("this chain has been restored, and opens only one account in this way for each second since. "+
		"Unused seconds are kept, and those rows cost nothing, so give the same command again in %v. If it then opens none, %s", time.Duration(count)*time.Second, full)
}
