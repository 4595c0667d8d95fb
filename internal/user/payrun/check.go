package payrun

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sort"
	"time"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/client"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/user/sheet"
)

// ErrRefused means that the file did not pass its checks.
var ErrRefused = errors.New("the file is refused")

func refused(cause error) error {
	if cause == nil {
		return nil
	}
	return fmt.Errorf("%w:\n%w", ErrRefused, cause)
}

// check gives each row the result that it has so far, and returns the rows to pay unless anything speaks against that.
func (r *Run) check(ctx context.Context) ([]*Row, error) {
	f := r.File
	for payer, row := range f.payers {
		if payer != r.Signer.Account {
			return nil, refused(fmt.Errorf("%s, row %d: it is to be paid from account %d, and the key signs for %d", f.Path, row, payer, r.Signer.Account))
		}
	}
	if err := r.settle(ctx); err != nil {
		return nil, err
	}
	strays := r.journal.match(f.Rows)
	r.continues = r.journal.continues(f, time.Now())
	r.owed = r.Rest || r.continues
	var doubts []error // all are shown together, since one --rest answers them all
	note := func(err error) error {
		if errors.Is(err, ErrAmbiguous) {
			doubts, err = append(doubts, err), nil
		}
		return err
	}
	due, err := r.findDue(ctx)
	if err = note(err); err == nil {
		err = f.checkChanges(due, strays)
	}
	if err == nil && !r.owed {
		err = note(errors.Join(f.checkBare(), f.checkEdits(due, strays)))
	} else if err == nil && !r.continues {
		err = note(f.checkRenamed(due, strays))
	}
	if err == nil && len(due) > 0 {
		err = refused(checkSince(r.Since, r.rules))
	}
	if err == nil && len(due) > 0 {
		err = note(r.checkRecent(ctx, due))
	}
	if err == nil && len(due) > 0 && len(doubts) > 0 { // a --since that one of them advises would answer this too
		doubts = append(doubts, r.checkUnreferenced(ctx, due))
	}
	err = cmp.Or(err, errors.Join(doubts...))
	r.PaidBefore, r.Removed = f.Count(Paid), len(strays)
	for _, check := range []func(context.Context, []*Row) error{r.checkAccounts, r.checkUnreferenced, r.checkFunds} {
		if err == nil && len(due) > 0 {
			err = check(ctx, due)
		}
	}
	return due, err
}

// recheck returns the rows that are still to pay, after a round in which others may have paid some.
func (r *Run) recheck(ctx context.Context) ([]*Row, error) {
	if err := r.catchUp(ctx); err != nil {
		return nil, err
	}
	due, err := r.findDue(ctx)
	if err == nil && len(due) > 0 {
		err = r.checkUnreferenced(ctx, due)
	}
	return due, err
}

// findDue asks the chain's references about the rows that no known transaction has paid.
func (r *Run) findDue(ctx context.Context) (_ []*Row, err error) {
	f := r.File
	if r.rules, err = r.Client.References(ctx, r.Signer.Account, nil); err != nil || !r.hasReferences() {
		return f.rows((*Row).unpaid), err
	}
	open := f.rows(func(row *Row) bool { return row.unpaid() || row.Result == Unknown })
	used, err := r.findUses(ctx, open)
	if err == nil {
		err = f.place(open, used)
	}
	due := f.rows((*Row).unpaid)
	if err == nil && !r.owed {
		err = f.checkOwners(due, used)
	}
	return due, err
}

// checkRecent asks about a row that equals a recent payment, unless both have references that can be seen to differ.
// A file looks like that when it has lost its column of references, or they have been typed or saved again.
func (r *Run) checkRecent(ctx context.Context, due []*Row) error {
	if !r.hasReferences() {
		return nil
	}
	asked := due
	if r.Rest && !r.continues { // it answers for a retyped reference or a further equal row, and not for a row that has lost its reference
		asked = slices.DeleteFunc(slices.Clone(due), func(row *Row) bool { return row.Reference != 0 || row.Repeat > 0 })
	}
	wanted, from := map[Payment]bool{}, uint64(0)
	for _, row := range due {
		wanted[row.money()] = true
	}
	if r.continues { // earlier payments were asked about before
		from = r.journal.NextReference
	}
	equal, err := findEqual(ctx, r.Client, r.Signer.Account, wanted, from)
	if err != nil {
		return err
	}
	equal.dropOwn(r.File)
	if r.continues && len(equal) == 0 && !slices.ContainsFunc(asked, func(row *Row) bool { return row.reference == "" }) {
		return nil
	}
	statement, err := r.Client.LatestStatement(ctx, r.Signer.Account)
	if err != nil {
		return err
	}
	vouched, height := *cmp.Or(r.Since, new(uint64)), r.rules.Position.GetHeight() // a later line may be a copy's, of these rows
	shown := r.rules.Position.GetTransactions()                                    // so the advice must not cover it
	var lookalikes error
	why := "--new and --rest do not cover those payments, since a row may have been paid after you first gave one."
	if r.continues {
		why = "Those payments were made after this run began."
	} else {
		lookalikes = r.File.checkLookalikes(asked, statement.Lines, height)
	}
	lines := slices.DeleteFunc(equal.lines(statement), func(line *api.StatementLine) bool { return line.Transaction < vouched })
	if r.continues {
		vouched = max(vouched, r.journal.NextTransaction)
	}
	unseen := statement.Partial && vouched < statement.From
	if r.continues || r.Rest || r.File.name != "" {
		plain, err := r.plainSince(ctx, statement, vouched, due)
		if unseen = client.IsDropped(err) || unseen; err != nil && !client.IsDropped(err) {
			return err
		}
		lookalikes = errors.Join(lookalikes, r.File.checkMeanwhile(due, append(lines, plain...), height, shown, why))
	}
	if unseen {
		err = r.File.checkUnseen(due, statement.From, shown)
	}
	return errors.Join(err, lookalikes, r.File.checkUnread(due, equal.unread(statement, r.Since), shown))
}

// plainSince returns the payments with no reference, from a transaction on, that equal a row with none and did not come from this file.
// It reads further back than the latest statement if it must.
func (r *Run) plainSince(ctx context.Context, latest *api.GetStatementResponse, from uint64, due []*Row) (lines []*api.StatementLine, _ error) {
	bare, ours := map[Payment]bool{}, r.journal.sent()
	for _, row := range due {
		if row.reference == "" {
			bare[row.money()] = true
		}
	}
	take := func(page *api.GetStatementResponse) {
		for _, line := range page.Lines {
			if payment, ok := paymentIn(line); ok && bare[payment] && line.Reference == "" && line.Transaction >= from && !ours[line.TransactionId] {
				lines = append(lines, line)
			}
		}
	}
	var failed error
	if len(bare) > 0 && from < latest.From {
		for page, err := range r.Client.Statement(ctx, r.Signer.Account, &from) {
			if failed = err; err != nil || page.From >= latest.From {
				break
			}
			take(page)
		}
	}
	take(latest)
	return lines, failed
}

// checkSince refuses a number that is not posted yet, such as a date. It would vouch for payments still to come.
func checkSince(since *uint64, rules *api.FindReferencesResponse) error {
	if now := rules.Position.GetTransactions(); since != nil && *since > now {
		return fmt.Errorf("--since is %d, and only %d transactions are posted", *since, now)
	}
	return nil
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
	fees, _ := r.fees(r.rules.Remembered, uint64(len(due)))
	withFees := map[uint8]string{}
	if fees > 0 {
		need[genesis.BondAsset] += min(fees, ^need[genesis.BondAsset])
		withFees[genesis.BondAsset] = ", with the fee for their references"
	}
	for _, balance := range account.Balances {
		have[balance.Asset] = balance.Available
	}
	var short []error
	for i := range need {
		if asset := uint8(i); need[i] > have[i] {
			short = append(short, fmt.Errorf("the unpaid rows come to %s%s, and account %d has %s available",
				r.File.assets.Format(asset, need[i]), withFees[asset], account.Account, r.File.assets.Format(asset, have[i])))
		}
	}
	return refused(errors.Join(short...))
}
