// Package payrun pays every row of a file once, from however many machines and however often it is interrupted.
//
// Each row's transfer carries a reference, and the chain refuses a second transfer
// of one account under it. So the chain says what is paid: a run asks it about every
// row, and sends the rest, 256 to a transaction. A row with no reference gets one made
// from its own contents, which next month's equal row would get too, so there the run asks the user.
//
// A journal beside the file keeps what its runs have signed. That tells which
// transaction paid a row, which paid rows have since left the file, and which sequence
// numbers a dead run may still have on a wire. Those are spent on empty transactions
// first, so that a row which the user has removed cannot be paid late.
//
// Rules of edition 0 have no references. There the account's statement stands in for
// them, and a run refuses whatever that cannot settle. It does so for 90 days after an upgrade too.
package payrun

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/gofrs/flock"
	"golang.org/x/sync/errgroup"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/client"
)

// lookups is how many reads are open at once.
const lookups = 16

// Run is one attempt to pay a file.
type Run struct {
	Client  *client.Client
	Signer  *client.Signer
	File    *File
	Journal string // its path
	// Rest answers [ErrAmbiguous]: the rows that look paid are paid, and the others are to be.
	Rest bool
	// Since is the user's word that no row was paid before this transaction number, nor is being paid
	// with another key. Nothing else lets a row be paid beside a payment that may be its own: unlike Rest or a name, it cannot come to cover a later one.
	Since *uint64
	// Tell, if set, is told of fees.
	Tell func(format string, args ...any)
	// Due and Done count the payments that this run sends, and those with an outcome. Read them at any time.
	Due, Done atomic.Int64

	// Set by Pay.
	PaidBefore int  // rows that were paid when it began
	Removed    int  // payments that earlier attempts made for rows no longer in the file
	Accepted   bool // the file passed its checks, so the rows have their results even if Pay failed

	journal   *journal
	rules     *api.FindReferencesResponse
	checked   uint64 // the checks have seen all of the key's transactions below this number
	continues bool   // it is the last run again, on an untouched file
	owed      bool   // the user has said, in this run or the one that it continues, that unpaid rows are owed
}

// Pay checks the file against the chain, and pays what is due. With checkOnly it pays nothing.
func (r *Run) Pay(ctx context.Context, checkOnly bool) (err error) {
	lock := flock.New(r.Journal + ".lock")
	if held, err := lock.TryLock(); err != nil {
		return err
	} else if !held {
		return refused(fmt.Errorf("another process is running %s", r.Journal))
	}
	defer lock.Close()
	if r.journal, err = openJournal(r.Journal, r.Client.Genesis().ID().String(), r.Signer.Account); err != nil {
		return refused(err)
	}
	due, err := r.check(ctx)
	r.Accepted = err == nil
	if err != nil {
		return err
	}
	fees := r.announceFees(len(due))
	if checkOnly {
		return nil
	}
	defer r.reviewFees(ctx, fees)
	r.journal.accept(r.File)
	r.journal.NextReference, r.journal.NextTransaction = r.rules.NextNumber, r.rules.Position.GetTransactions()
	err = r.pay(ctx, due)
	if r.journal.Finished.IsZero() && r.File.Count(Paid)+r.File.Count(Zero) == len(r.File.Rows) {
		r.journal.Finished = time.Now()
	}
	return errors.Join(err, r.journal.save())
}

func (r *Run) hasReferences() bool { return r.rules.RulesEdition > 0 }

// pay sends the rows in rounds, until each is paid or one has failed for a cause that sending again would not mend.
func (r *Run) pay(ctx context.Context, due []*Row) error {
	for len(due) > 0 {
		r.Due.Store(r.Done.Load() + int64(len(due)))
		ready := due
		if r.hasReferences() {
			ready = slices.DeleteFunc(slices.Clone(due), func(row *Row) bool { return row.onChain == "" })
		}
		overtaken, err := r.send(ctx, ready)
		if err != nil {
			return err
		}
		stuck := slices.ContainsFunc(ready, func(row *Row) bool { return row.Result == Failed && !slices.Contains(passing, row.outcome) })
		due = r.File.rows((*Row).unpaid)
		if len(due) > 0 && (r.hasReferences() || overtaken) {
			if due, err = r.recheck(ctx); err != nil {
				return err
			}
		}
		if stuck {
			break
		}
	}
	return nil
}

// passing are the outcomes after which a row is looked up, and sent again if it is still unpaid.
var passing = []string{"out_of_work", "duplicate_reference", "reference_conflict"}

// send journals and sends the rows, and gives them their results. It reports whether another program was using the key.
func (r *Run) send(ctx context.Context, due []*Row) (bool, error) {
	var overtaken atomic.Bool
	for wave := range slices.Chunk(due, client.MaxOps*client.MaxRecorded) {
		parts := slices.Collect(slices.Chunk(wave, client.MaxOps))
		txs, transfers := make([]*transaction, len(parts)), make([][]client.Op, len(parts))
		for i, rows := range parts {
			txs[i], transfers[i] = r.transfers(rows)
		}
		submit := r.sendTogether
		if unguarded(r.Client, r.rules) {
			submit = r.sendInTurn
		}
		sent, err := submit(ctx, txs, transfers)
		overtaken.Store(len(sent) < len(txs))
		var group errgroup.Group
		group.SetLimit(lookups)
		for i, tx := range txs[:len(sent)] {
			group.Go(func() error {
				posted, err := sent[i].Outcome(ctx)
				if errors.Is(err, client.ErrOvertaken) { // if by a twin, a copy of the file has paid these very rows
					overtaken.Store(true)
					err = r.lookUp(ctx, tx)
				} else if err == nil {
					err = tx.learn(posted)
				}
				for at, row := range parts[i] {
					row.take(tx, at)
					if row.Result == Paid {
						r.Done.Add(1)
					}
				}
				return err
			})
		}
		if err = cmp.Or(group.Wait(), err); err != nil || overtaken.Load() {
			return overtaken.Load(), err
		}
	}
	return false, nil
}

func (r *Run) sendTogether(ctx context.Context, txs []*transaction, transfers [][]client.Op) ([]*client.Sent, error) {
	return r.Signer.SendRecorded(ctx, transfers, func(sent []*client.Sent) error {
		for i, tx := range txs {
			tx.ID, tx.Key, tx.Sequence = sent[i].ID, sent[i].Key, sent[i].Sequence
		}
		r.journal.Transactions = append(r.journal.Transactions, txs...)
		return r.journal.save()
	})
}

func (r *Run) transfers(rows []*Row) (*transaction, []client.Op) {
	tx, ops := &transaction{Payments: make([]Payment, len(rows)), Referenced: r.hasReferences()}, make([]client.Op, len(rows))
	for i, row := range rows {
		tx.Payments[i], ops[i] = row.Payment, client.Transfer(row.Account, row.Asset, row.Amount)
		tx.Looks = append(tx.Looks, gistOf(row.reference))
		if tx.Referenced {
			ops[i] = client.Pay(row.Account, row.Asset, row.Amount, row.onChain)
		}
	}
	return tx, ops
}
