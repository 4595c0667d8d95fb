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
	"github.com/tidewell/quayside/internal/amount"
	"github.com/tidewell/quayside/internal/payrun"
)

type payCmd struct {
	keyFlags
	File    string `arg:"" help:"A CSV file with the columns account, amount, asset and, if you like, reference."`
	Check   bool   `help:"Check the file, and pay nothing."`
	Results string `placeholder:"CSV" help:"Where to write each row's result. By default, NAME.results.csv beside the file."`
	Journal string `placeholder:"FILE" help:"The run's record of what it has sent. By default, NAME.journal beside the file. Keep it until the run is done."`
	Again   bool   `help:"Also make payments that equal ones which the account made lately, outside this run."`
	markFlag
}

func (payCmd) Help() string {
	return "The whole file is checked first. If the run is interrupted, give the same command again: nobody is paid twice.\n\n" +
		"Example:\n\n  quayside pay --key clearing.key march.csv"
}

func (p payCmd) Run(ctx context.Context, out *Output) error {
	name := strings.TrimSuffix(p.File, filepath.Ext(p.File))
	p.Journal, p.Results = cmp.Or(p.Journal, name+".journal"), cmp.Or(p.Results, name+".results.csv")
	if err := distinctFiles(p.File, p.Key, p.Journal, p.Results); err != nil {
		return err
	}
	return p.with(ctx, func(ctx context.Context, c *client.Client) error {
		file, err := payrun.Read(p.File, p.DecimalMark, c.Genesis().Assets)
		if err != nil {
			return exitError{fmt.Errorf("%w:\n%w", payrun.ErrRefused, err), exitUsage}
		}
		out.Progress("%s has %s payments, of %s in all.", p.File, amount.Count(len(file.Rows)), strings.Join(totals(c, file), " and "))
		if file.Repeats > 0 {
			out.Progress("%s rows are the same as an earlier one. Each is a payment of its own.", amount.Count(file.Repeats))
		}
		key, err := p.hold(ctx, out, c)
		if err != nil {
			return err
		}
		defer key.release()
		signer, err := key.signer(ctx, out, c)
		if err != nil {
			return err
		}
		run := &payrun.Run{Client: c, Signer: signer, File: file, Journal: p.Journal, Again: p.Again}
		stop := out.meter("payments", func() (done, due int64) { return run.Done.Load(), run.Due.Load() })
		err = run.Pay(ctx, p.Check)
		stop()
		switch {
		case errors.Is(err, payrun.ErrRefused):
			return exitError{err, exitUsage}
		case err != nil:
			err = fmt.Errorf("%w\nGive the same command again to go on; nobody will be paid twice", err)
		}
		if !run.Matched {
			return err
		}
		return p.report(out, c, run, err)
	})
}

func totals(c *client.Client, file *payrun.File) (amounts []string) {
	for asset, total := range file.Totals {
		if total > 0 {
			amounts = append(amounts, c.FormatAmount(uint8(asset), total))
		}
	}
	return amounts
}

func (p payCmd) report(out *Output, c *client.Client, run *payrun.Run, failure error) error {
	file := run.File
	rows, paid, failed, unknown := len(file.Rows), file.Count(payrun.Paid), file.Count(payrun.Failed), file.Count(payrun.Unknown)
	summary := map[string]any{
		"rows": rows, "totals": totals(c, file), "paid": paid, "paid_before": run.PaidBefore,
		"failed": failed, "unknown": unknown, "not_sent": file.Count(payrun.NotSent),
	}
	if run.Removed > 0 {
		out.Progress("This run has also paid %s accounts for rows that are no longer in the file.", amount.Count(run.Removed))
	}
	if p.Check {
		if failure != nil {
			return failure
		}
		return out.Result(summary, "The file is good: %s rows are to be paid.", amount.Count(rows-paid-unknown))
	}
	if err := file.WriteResults(p.Results); err != nil {
		return errors.Join(failure, err)
	}
	summary["results"] = p.Results
	text := fmt.Sprintf("%s of %s rows are paid", amount.Count(paid), amount.Count(rows))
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
	case failed > 0:
		failure = exitError{fmt.Errorf("%s payments failed; give the same command again to retry those", amount.Count(failed)), exitOutcome}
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
