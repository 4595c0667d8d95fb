package payrun

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sort"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidewell/quayside/client"
	"github.com/tidewell/quayside/internal/core/exchange"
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
			return nil, refused(fmt.Errorf("%s, row %d: it is to be paid from account %s, and the key signs for %s",
				f.Path, row, client.FormatAccount(payer), client.FormatAccount(r.Signer.Account)))
		}
	}
	signingID, err := r.Client.SigningID(ctx)
	if err != nil {
		return nil, err
	}
	f.run = r.journal.runOf(f, time.Now())
	f.takeAnswers(signingID, r.Signer.Account)
	if err := r.settle(ctx); err != nil {
		return nil, err
	}
	strays := r.journal.match(f.Rows)
	r.continues = r.journal.continues(f, time.Now())
	due, err := r.findDue(ctx)
	if err != nil {
		return nil, err
	}
	if !r.continues {
		f.reopenBare()
		due = f.rows((*Row).unpaid)
	}
	r.PaidBefore, r.Removed = f.Count(Paid), len(strays)
	if len(due) == 0 {
		return nil, nil
	}
	if err := f.checkChanges(due, strays); err != nil {
		return nil, err
	}
	f.suspectEdits(due, strays)
	for _, check := range []func(context.Context, []*Row) error{r.checkAccounts, r.checkDoubts, r.checkFunds} {
		if err := check(ctx, due); err != nil {
			return nil, err
		}
	}
	return due, nil
}

// recheck returns the rows that are still to pay, after a round in which others may have paid some.
func (r *Run) recheck(ctx context.Context) ([]*Row, error) {
	if err := r.catchUp(ctx); err != nil {
		return nil, err
	}
	due, err := r.findDue(ctx)
	if err == nil && len(due) > 0 {
		err = r.checkDoubts(ctx, due)
	}
	return due, err
}

// findDue asks the chain's references about the rows that no known transaction has paid.
func (r *Run) findDue(ctx context.Context) (_ []*Row, err error) {
	f := r.File
	if r.rules, err = r.Client.References(ctx, r.Signer.Account, nil); err != nil {
		return nil, err
	}
	open := f.rows(func(row *Row) bool { return row.unpaid() || row.Result == Unknown })
	used, err := r.findUses(ctx, open)
	if err == nil {
		err = f.checkEarmarks(open, used, r.earmarks)
	}
	if err == nil {
		err = f.place(open, used)
	}
	if err == nil && (r.continues || r.Accepted) { // a new run asks about them all
		err = r.reopenOthers(ctx, open)
	}
	return f.rows((*Row).unpaid), err
}

// reopenOthers asks about the rows with no reference that look paid, unless the payment came from this file or a copy.
func (r *Run) reopenOthers(ctx context.Context, rows []*Row) error {
	unproved, payees := map[string]*Row{}, map[uint64]bool{}
	for _, row := range rows {
		switch {
		case row.Result != Paid || row.tx != nil:
		case row.spoilt():
			row.reopen("another file")
		case row.reference == "":
			unproved[nameOf(row.onChain)], payees[row.Account] = row, true
			row.Result = NotSent
		}
	}
	if len(unproved) == 0 {
		return nil
	}
	for used, err := range r.Client.Remembered(ctx, r.Signer.Account, payees) {
		if err != nil {
			return err
		}
		if row := unproved[used.Name]; row != nil && slices.Contains(used.Aliases, row.origin) {
			row.Result = Paid
			delete(unproved, used.Name)
		}
	}
	for _, row := range unproved {
		row.reopen("another file")
	}
	return nil
}

// checkDoubts compares the rows with each other and with the chain's payments, and reports all that are in doubt.
func (r *Run) checkDoubts(ctx context.Context, due []*Row) error {
	wanted := reading{client: r.Client, payer: r.Signer.Account, rules: r.rules, due: due, ours: r.journal.sent()}
	wanted.paid = r.File.rows(func(row *Row) bool { return row.Result == Paid && row.tx == nil })
	if r.continues || r.Accepted {
		wanted.begun = &r.journal.NextTransaction
	}
	past, err := wanted.read(ctx)
	if err != nil {
		return err
	}
	r.File.suspectTwins(due)
	r.File.suspectPast(due, past, wanted.begun)
	return r.File.doubtsError()
}

// checkAccounts refuses rows for accounts that do not exist.
func (r *Run) checkAccounts(ctx context.Context, due []*Row) error {
	payees := map[uint64]bool{}
	for _, row := range due {
		payees[row.Account] = true
	}
	missing, err := missingAccounts(slices.Sorted(maps.Keys(payees)), func(account uint64) error {
		_, err := r.Client.Account(ctx, account)
		return err
	})
	if err != nil {
		return err
	}
	problems := &sheet.RowsError{Path: r.File.Path}
	for _, row := range due {
		if missing[row.Account] {
			problems.Add(row.Number, fmt.Errorf("there is no account %s", client.FormatAccount(row.Account)))
		}
	}
	return refused(problems.Err())
}

// accountsAtOnce are looked up together, so that they share requests.
const accountsAtOnce = 256

// missingAccounts takes accounts in order. Below [exchange.MaxAccounts] numbers have no gaps, so those need few reads.
// Each restore skips to a number above that.
func missingAccounts(accounts []uint64, read func(uint64) error) (map[uint64]bool, error) {
	errs := make([]error, len(accounts))
	dense, _ := slices.BinarySearch(accounts, exchange.MaxAccounts)
	opened := sort.Search(dense, func(i int) bool {
		errs[i] = read(accounts[i])
		return errs[i] != nil
	})
	var group errgroup.Group
	group.SetLimit(accountsAtOnce)
	for i := dense; i < len(accounts); i++ {
		group.Go(func() error {
			errs[i] = read(accounts[i])
			return nil
		})
	}
	_ = group.Wait() // errs has them
	missing := map[uint64]bool{}
	for i, err := range errs {
		if err != nil && !client.IsNotFound(err) {
			return nil, err
		} else if err != nil || opened <= i && i < dense {
			missing[accounts[i]] = true
		}
	}
	return missing, nil
}

func (r *Run) checkFunds(ctx context.Context, due []*Row) error {
	account, err := r.Client.Account(ctx, r.Signer.Account)
	if err != nil {
		return err
	}
	need, have := make([]uint64, len(r.File.Totals)), map[int]uint64{}
	for _, row := range due {
		need[row.Asset] += row.Amount
	}
	fees, _ := r.fees(r.rules.Remembered, r.rules.Aliases, due)
	withFees := map[uint16]string{}
	if fees > 0 {
		need[genesis.BondAsset] += min(fees, ^need[genesis.BondAsset])
		withFees[genesis.BondAsset] = ", with the fee for their references"
	}
	for _, balance := range account.Balances {
		have[int(balance.Asset)] = balance.Available
	}
	var short []error
	for i := range need {
		if asset := uint16(i); need[i] > have[i] {
			short = append(short, fmt.Errorf("the unpaid rows come to %s%s, and account %s has %s available",
				r.File.assets.Format(asset, need[i]), withFees[asset], client.FormatAccount(account.Account), r.File.assets.Format(asset, have[i])))
		}
	}
	if len(short) > 0 {
		return refused(errors.Join(short...))
	}
	return r.checkAllowance(ctx, need, fees)
}
