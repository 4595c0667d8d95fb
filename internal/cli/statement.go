package cli

import (
	"context"
	"errors"
	"io"

	"github.com/tidewell/quayside/client"
	"github.com/tidewell/quayside/internal/amount"
	"github.com/tidewell/quayside/internal/durable"
	"github.com/tidewell/quayside/internal/statement"
)

type statementCmd struct {
	accountFlags
	Out  string  `short:"o" placeholder:"CSV" help:"Where to save it. By default, it goes to standard output."`
	From *uint64 `help:"Start at the transaction with this number, such as the last statement's next. By default, at the oldest that is kept."`
}

func (statementCmd) Help() string {
	return "For each asset, the opening balance plus the credits, less the debits, is the closing balance.\n\n" +
		"Example:\n\n  quayside statement --account 42 --out statement.csv"
}

func (s statementCmd) Run(ctx context.Context, out *Output) error {
	if s.Out == "" && out.JSON {
		return usage(errors.New("with --json, name the CSV file with --out"))
	} else if s.Out != "" {
		if err := distinctFiles(s.Key, s.Out); err != nil {
			return err
		}
	}
	return s.with(ctx, func(ctx context.Context, c *client.Client) error {
		account, err := s.account(ctx, c)
		if err != nil {
			return err
		}
		var summary statement.Summary
		export := func(w io.Writer) (err error) {
			summary, err = statement.Write(w, c.Genesis().Assets, c.Statement(ctx, account, s.From))
			return err
		}
		if s.Out == "" {
			err = export(out.stdout)
		} else {
			err = durable.Replace(s.Out, 0o644, export)
		}
		if err != nil {
			return err
		}
		warnIfStale(out, summary.Freshness)
		if s.From == nil && summary.From > 0 {
			out.Progress("The verifier keeps nothing before transaction %d, so the statement opens there.", summary.From)
		}
		if s.Out == "" {
			return nil
		}
		return out.Result(summary, "%s has account %d's %s entries up to block %d, and adds up. The next statement starts with --from %d.",
			s.Out, account, amount.Count(summary.Lines), summary.Height, summary.Next)
	})
}
