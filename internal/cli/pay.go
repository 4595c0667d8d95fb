package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/tidewell/quayside/client"
	"github.com/tidewell/quayside/internal/user/amount"
	"github.com/tidewell/quayside/internal/user/outfile"
	"github.com/tidewell/quayside/internal/user/payrun"
)

type payCmd struct {
	keyFlags
	File    string `arg:"" help:"A CSV file with the columns account, amount, asset and, if you like, reference and answer."`
	Check   bool   `help:"Check the file, and pay nothing."`
	Results string `placeholder:"CSV" help:"Where to write each row's result. By default, NAME.results.csv beside the file."`
	Journal string `placeholder:"FILE" help:"The record of what has been sent from this file. By default, NAME.journal beside it."`
	markFlag
	proposeFlag
}

func (payCmd) Help() string {
	return "The whole file is checked first. If the run is interrupted, give the same command again: nobody is paid twice. " +
		"Rows that may have been paid are listed in NAME.doubts.csv, and nothing is sent until each has an answer.\n\n" +
		"Example:\n\n  quayside pay --key clearing.key march.csv"
}

func (p payCmd) Run(ctx context.Context, out *Output) error {
	name := withoutCSV(p.File)
	p.Journal, p.Results = cmp.Or(p.Journal, name+".journal"), cmp.Or(p.Results, name+".results.csv")
	doubts := filepath.Join(filepath.Dir(p.Results), filepath.Base(name)+".doubts.csv")
	if err := distinctFiles(p.File, p.Key, p.Journal, p.Results, doubts, p.Propose); err != nil {
		return err
	} else if err := cmp.Or(outfile.Check(p.Journal), outfile.Check(p.Results), outfile.Check(doubts)); err != nil {
		return usage(err)
	}
	return p.with(ctx, func(ctx context.Context, c *client.Client) error {
		listed, err := c.Catalog(ctx)
		if err != nil {
			return fmt.Errorf("no payment was sent: %w", err)
		}
		file, err := payrun.Read(p.File, p.DecimalMark, listed.Assets)
		if err != nil {
			return exitError{fmt.Errorf("no payment was sent, because %w:\n%w", payrun.ErrRefused, err), exitUsage}
		}
		describeFile(out, c, file)
		if err := tellReferenceFee(ctx, out, c); err != nil {
			return err
		}
		key, err := p.hold(ctx, out, c)
		if err != nil {
			return err
		}
		defer key.release()
		if key.entry.Owner && p.Propose == "" && !p.Check {
			return errNeedsPlan
		}
		var signer *client.Signer
		for signer == nil || key.renew(ctx, c) {
			if signer, err = key.signer(ctx, out, c); err != nil {
				return err
			}
			if err := catchUp(ctx, c, "which rows are paid"); err != nil {
				return fmt.Errorf("no payment was sent: %w", err)
			}
		}
		run := &payrun.Run{Client: c, Signer: signer, File: file, Journal: p.Journal, Tell: out.Progress}
		proposed := false
		if p.Propose != "" {
			run.Propose = func(ops []client.Op) error {
				proposed = true
				return p.writePlan(ctx, out, c, key.private, key.entry, ops)
			}
		}
		stop := out.meter("payments", func() (done, due int64) { return run.Done.Load(), run.Due.Load() })
		out.mayMove()
		err = run.Pay(ctx, p.Check)
		out.sent.Store(run.Due.Load() > 0)
		stop()
		inDoubt := errors.Is(err, payrun.ErrDoubts)
		if inDoubt {
			err = listDoubts(file, doubts, err)
		} else if run.Accepted {
			_ = os.Remove(doubts) // it is out of date, if there is one
		}
		switch {
		case proposed:
			return err
		case (inDoubt || errors.Is(err, payrun.ErrRefused)) && run.Due.Load() == 0:
			return exitError{fmt.Errorf("no payment was sent, because %w", err), exitUsage}
		case err != nil && !inDoubt && !errors.Is(err, client.ErrOldRules):
			err = fmt.Errorf("%w\nGive the same command again to go on; nobody will be paid twice", err)
		}
		if !run.Accepted {
			return err
		}
		return p.report(out, c, run, err)
	})
}

// withoutCSV drops that ending. Any other may be all that tells two files apart.
func withoutCSV(path string) string {
	if ending := filepath.Ext(path); strings.EqualFold(ending, ".csv") {
		return strings.TrimSuffix(path, ending)
	}
	return path
}

// listDoubts writes the rows that are in doubt to path, and adds to their error how to answer.
func listDoubts(file *payrun.File, path string, doubts error) error {
	listed := fmt.Sprintf("All %s are in %s.", amount.Count(file.Doubts()), path)
	if err := file.WriteDoubts(path); err != nil {
		listed = fmt.Sprintf("They could not all be listed: %v.", err)
	}
	return fmt.Errorf("%w\n%s Give %s a column \"answer\". Copy one of the two answers into each of those rows, "+
		"and give the same command again. A month's new invoices raise fewest doubts with a reference each", doubts, listed, file.Path)
}

func describeFile(out *Output, c *client.Client, file *payrun.File) {
	zero := file.Count(payrun.Zero)
	sum := cmp.Or(strings.Join(totals(c, file), " and "), "nothing")
	out.Progress("%s has %s payments, of %s in all.", file.Path, amount.Count(len(file.Rows)-zero), sum)
	tellUnread(out, file.Path, file.Unread)
	tellTotals(out, file.TotalRows)
	if zero > 0 {
		out.Progress("%s more rows have an amount of 0, and are passed over.", amount.Count(zero))
	}
	if file.Repeats > 0 {
		out.Progress("%s rows are the same as an earlier one. Each is a payment of its own.", amount.Count(file.Repeats))
	}
}

func tellTotals(out *Output, rows []int) {
	if len(rows) > 0 {
		out.Progress("These rows are read as totals, and passed over: %s.", strings.ReplaceAll(strings.Trim(fmt.Sprint(rows), "[]"), " ", ", "))
	}
}

func totals(c *client.Client, file *payrun.File) (amounts []string) {
	for asset, total := range file.Totals {
		if total > 0 {
			amounts = append(amounts, c.FormatAmount(uint16(asset), total))
		}
	}
	return amounts
}

func (p payCmd) report(out *Output, c *client.Client, run *payrun.Run, failure error) error {
	file := run.File
	answered := file.Count(payrun.AnsweredPaid)
	rows := len(file.Rows) - file.Count(payrun.Zero) - answered
	paid, failed, unknown := file.Count(payrun.Paid), file.Count(payrun.Failed), file.Count(payrun.Unknown)
	summary := map[string]any{
		"rows": rows, "totals": totals(c, file), "paid": paid, "paid_before": run.PaidBefore,
		"failed": failed, "unknown": unknown, "not_sent": file.Count(payrun.NotSent), "nothing_due": file.Count(payrun.Zero), "answered_paid": answered,
	}
	if answered > 0 {
		out.Progress("%s rows have the answer \"paid\", and are passed over.", amount.Count(answered))
	}
	if run.Removed > 0 {
		out.Progress("This file has also made %s payments for rows that are no longer in it.", amount.Count(run.Removed))
	}
	if p.Check {
		return out.Result(summary, "The file is good: %s rows are to be paid.", amount.Count(rows-paid-unknown))
	}
	if err := file.WriteResults(p.Results); err != nil {
		return errors.Join(failure, err)
	}
	summary["results"] = p.Results
	state := "paid"
	if failure != nil {
		state = "known to be paid"
	}
	text := fmt.Sprintf("%s of %s rows are %s", amount.Count(paid), amount.Count(rows), state)
	if run.PaidBefore > 0 {
		text += fmt.Sprintf(", %s of them before this attempt", amount.Count(run.PaidBefore))
	}
	if unknown > 0 {
		text += fmt.Sprintf("; %s more were sent and may be", amount.Count(unknown))
	}
	switch {
	case failure != nil:
	case unknown > 0:
		failure = exitError{fmt.Errorf("%s rows were sent so long ago that no verifier keeps their outcome; they will not be sent again", amount.Count(unknown)), exitUnknown}
	case paid < rows:
		out.sent.Store(false) // every row's fate is known
		failure = exitError{fmt.Errorf("%s payments failed or were not sent; give the same command again to retry those", amount.Count(rows-paid)), exitOutcome}
	}
	return errors.Join(out.Result(summary, "%s. Each row's result is in %s.", text, p.Results), failure)
}

// distinctFiles keeps an output from replacing an input, or another output.
func distinctFiles(paths ...string) error {
	for i, path := range paths {
		for _, other := range paths[:i] {
			a, _ := os.Stat(path)
			b, _ := os.Stat(other)
			if filepath.Clean(path) == filepath.Clean(other) || a != nil && b != nil && os.SameFile(a, b) {
				return exitError{fmt.Errorf("%s is named for two purposes, and would be overwritten", path), exitUsage}
			}
		}
	}
	return nil
}

// meter reports a long job's progress and time left each second, until it is stopped.
func (o *Output) meter(things string, read func() (done, due int64)) (stop func()) {
	ctx, stop := context.WithCancel(context.Background())
	go func() {
		began := time.Now()
		for tick := time.Tick(time.Second); ; {
			select {
			case <-ctx.Done():
				return
			case <-tick:
			}
			switch done, due := read(); {
			case due == 0:
				began = time.Now()
			case done == 0:
				o.Progress("Sending %s %s ...", amount.Count(uint64(due)), things)
			default:
				left := time.Duration(float64(time.Since(began)) * float64(due-done) / float64(done))
				o.Progress("%s of %s %s are posted; about %v left.", amount.Count(uint64(done)), amount.Count(uint64(due)), things, left.Round(time.Second))
			}
		}
	}()
	return stop
}
