package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"time"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/client"
	"github.com/tidewell/quayside/internal/user/amount"
	"github.com/tidewell/quayside/internal/user/outfile"
	"github.com/tidewell/quayside/internal/user/statement"
)

type statementCmd struct {
	accountFlags
	Out       string          `short:"o" placeholder:"CSV" help:"Where to save it. By default, it goes to standard output."`
	From      *uint64         `help:"Start at the transaction with this number, such as the last statement's next. By default, at the first."`
	SigningID *client.ChainID `name:"signing-id" placeholder:"HEX" help:"The signing id under which that number was told. A chain that has been restored needs it."`
	spanFlags
}

func (statementCmd) Help() string {
	return "For each asset, the opening balance plus the credits, less the debits, is the closing balance.\n\n" +
		"Example:\n\n  quayside statement --account 42 --since 2027-03 --before 2027-04 --out march.csv"
}

func (s statementCmd) Run(ctx context.Context, out *Output) error {
	span := s.span()
	if s.From != nil && span != (client.Span{}) {
		return usage(errors.New("give --from or dates, and not both"))
	}
	if s.From == nil && s.SigningID != nil {
		return usage(errors.New("--signing-id goes with --from"))
	}
	if s.Out == "" && out.JSON {
		return usage(errors.New("with --json, name the CSV file with --out"))
	} else if s.Out != "" {
		if err := usage(outfile.Check(s.Out)); err != nil {
			return err
		}
	}
	return s.with(ctx, func(ctx context.Context, c *client.Client) error {
		account, err := s.account(ctx, c)
		if err == nil {
			_, err = findAccount(ctx, c, account)
		}
		if err == nil {
			err = s.checkHistory(c)
		}
		if err != nil {
			return err
		}
		pages := c.SinceRead().Statement(ctx, account, s.From)
		if span != (client.Span{}) {
			pages = c.StatementIn(ctx, account, span)
		}
		var summary statement.Summary
		export := func(w io.Writer) (err error) {
			summary, err = statement.Write(w, account, c, span.Before, whole(c, pages, span))
			return err
		}
		if s.Out == "" {
			err = export(out.stdout)
		} else {
			err = outfile.Write(s.Out, export)
		}
		if err != nil {
			return err
		}
		warnIfStale(out, summary.Freshness)
		if s.Out == "" {
			return nil
		}
		end := fmt.Sprint("up to block ", summary.Height)
		if !span.Before.IsZero() {
			end = "before " + span.Before.Format(time.RFC3339)
		}
		next := placeRead(c, summary.Next)
		summary.SigningID = next.signingID
		return out.Result(summary, "%s has account %s's %s entries %s, and adds up. The next statement starts with %s.",
			s.Out, client.FormatAccount(account), amount.Count(summary.Lines), end, next.flags())
	})
}

// checkHistory refuses a number from before a restore, as feeds do. The client must have read, which keeps it to one history.
func (s statementCmd) checkHistory(c *client.Client) error {
	told, now := c.Genesis().ID(), c.SeenSigningID()
	if s.SigningID != nil {
		told = *s.SigningID
	}
	if s.From == nil || *s.From == 0 || told == now {
		return nil
	}
	return fmt.Errorf("%w: its signing id is %s, and not %s, so earlier statements may hold entries that no longer count. "+
		"Export them again, and give --from the --signing-id that the last one names", client.ErrRestored, now, told)
}

// whole refuses a statement that may lack its first or last lines, which would add up all the same.
func whole(c *client.Client, pages iter.Seq2[*api.GetStatementResponse, error], span client.Span) iter.Seq2[*api.GetStatementResponse, error] {
	return func(yield func(*api.GetStatementResponse, error) bool) {
		for page, err := range pages {
			switch {
			case err != nil:
			case page.Partial:
				err = exitError{fmt.Errorf("no verifier keeps history before transaction %d, so earlier entries may be missing; "+
					"for a statement that opens there, add %s", page.From, placeRead(c, page.From).flags()), exitShortHistory}
			case !span.Since.IsZero() && page.TimeMs < span.Since.UnixMilli():
				err = fmt.Errorf("the verifier's last block is of %s, so the opening balances are not known yet; wait, or give an earlier --since", formatTime(page.TimeMs))
			case !span.Before.IsZero() && page.TimeMs < span.Before.UnixMilli():
				err = fmt.Errorf("the verifier's last block is of %s, so later entries could be missing; wait, or leave out --before", formatTime(page.TimeMs))
			}
			if !yield(page, err) {
				return
			}
		}
	}
}
