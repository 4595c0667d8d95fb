package payrun

import (
	"context"
	"errors"
	"fmt"
	"sort"

	"github.com/tidewell/quayside/client"
	"github.com/tidewell/quayside/internal/amount"
	"github.com/tidewell/quayside/internal/sheet"
)

// ErrRefused means that the file did not pass its checks, so this run sent no payment.
var ErrRefused = errors.New("no payment was sent")

func refused(cause error) error {
	if cause == nil {
		return nil
	}
	return fmt.Errorf("%w:\n%w", ErrRefused, cause)
}

// checkEdits refuses a row that would pay someone whom this run has paid under a
// row that is now gone. That is what correcting an amount after the fact looks like.
func (f *File) checkEdits(due []*Row, strays map[uint64]Payment) error {
	problems := &sheet.RowsError{Path: f.Path}
	for _, row := range due {
		if paid, ok := strays[row.Account]; ok {
			problems.Add(row.Number, fmt.Errorf("this run has paid account %d %s, for a row that has since been changed or removed; "+
				"put that row back, and add one for any difference (a new run needs a new --journal)", paid.Account, f.assets.Format(paid.Asset, paid.Amount)))
		}
	}
	return refused(problems.Err())
}

// checkAccounts refuses rows for accounts that do not exist. Numbers are dense, so it needs few reads.
func (r *Run) checkAccounts(ctx context.Context, due []*Row) (failed error) {
	var highest uint64
	for _, row := range due {
		highest = max(highest, row.Account)
	}
	missing := func(account uint64) bool {
		_, err := r.Client.Account(ctx, account)
		if err != nil && !client.IsNotFound(err) {
			failed = err
		}
		return err != nil
	}
	if !missing(highest) || failed != nil {
		return failed
	}
	const beyondAny = 1 << 30
	count := uint64(sort.Search(int(min(highest, beyondAny)), func(account int) bool { return missing(uint64(account)) }))
	if failed != nil {
		return failed
	}
	problems := &sheet.RowsError{Path: r.File.Path}
	for _, row := range due {
		if row.Account >= count {
			problems.Add(row.Number, fmt.Errorf("there is no account %d; the highest is %d", row.Account, count-1))
		}
	}
	return refused(problems.Err())
}

func (r *Run) checkFunds(ctx context.Context, due []*Row) error {
	account, err := r.Client.Account(ctx, r.Signer.Account)
	if err != nil {
		return err
	}
	need, have := make([]uint64, len(r.File.Totals)), make([]uint64, len(r.File.Totals))
	for _, row := range due {
		need[row.Asset] += row.Amount
	}
	for _, balance := range account.Balances {
		have[balance.Asset] = balance.Available
	}
	var short []error
	for i := range need {
		if asset := uint8(i); need[i] > have[i] {
			short = append(short, fmt.Errorf("the unpaid rows come to %s, and account %d has %s available",
				r.File.assets.Format(asset, need[i]), account.Account, r.File.assets.Format(asset, have[i])))
		}
	}
	return refused(errors.Join(short...))
}

// checkStatement looks for the due payments among those that the account made
// outside this run. That catches a file that was renamed, or lost its journal.
func (r *Run) checkStatement(ctx context.Context, due []*Row) error {
	if r.Again {
		return nil
	}
	statement, err := r.Client.LatestStatement(ctx, r.Signer.Account)
	if err != nil {
		return err
	}
	ours := map[string]bool{}
	for _, tx := range r.journal.Transactions {
		ours[tx.ID] = true
	}
	made := map[Payment]uint64{}
	for _, line := range statement.Lines {
		if line.Reason == "transfer" && line.Debit > 0 && !ours[line.TransactionId] {
			made[Payment{Account: line.GetCounterparty(), Asset: uint8(line.Asset), Amount: line.Debit}] = line.Height
		}
	}
	problems := &sheet.RowsError{Path: r.File.Path}
	for _, row := range due {
		if height, ok := made[Payment{Account: row.Account, Asset: row.Asset, Amount: row.Amount}]; ok {
			problems.Add(row.Number, fmt.Errorf("account %d was paid %s in block %d", row.Account, r.File.assets.Format(row.Asset, row.Amount), height))
		}
	}
	if problems.Count == 0 {
		return nil
	}
	return refused(fmt.Errorf("%w\nOf these payments, %s have been made lately, outside this run. To go on with an earlier run, name its --journal. To pay them once more, add --again",
		problems, amount.Count(problems.Count)))
}
