// Package payrun pays every row of a file once, however often it is interrupted.
//
// Rows go 256 to a transaction. A transaction is written to a journal, on disk,
// before it leaves the process, and only one transaction can ever be posted
// under a key's sequence number. So a run that finds number 7 in its journal
// with no verdict can always force one: it offers an empty transaction as
// number 7, and asks a verifier which of the two was posted. If it was the
// journal's, those rows have their outcomes. If not, they can never be paid by
// it, and are sent afresh from the file as it now stands.
package payrun

import (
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

// lookups is how many transactions' outcomes are asked for at once.
const lookups = 16

// Run is one attempt to pay a file.
type Run struct {
	Client  *client.Client
	Signer  *client.Signer
	File    *File
	Journal string // its path
	// Again allows payments that equal ones which the account made outside this run.
	Again bool
	// Due and Done count the payments that this run sends, and those with an outcome. Read them at any time.
	Due, Done atomic.Int64

	// Set by Pay.
	PaidBefore int  // rows that earlier attempts paid
	Removed    int  // accounts that earlier attempts paid for rows no longer in the file
	Matched    bool // the rows have their results, even if Pay failed

	journal *journal
}

// Pay checks the file against the journal and the exchange, and pays what is due.
// With checkOnly it pays nothing.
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
	if err := r.settle(ctx); err != nil {
		return err
	}
	strays := r.journal.match(r.File.Rows)
	r.Matched, r.PaidBefore, r.Removed = true, r.File.Count(Paid), len(strays)
	due := r.rows(func(row *Row) bool { return row.Result == NotSent || row.Result == Failed })
	if len(due) == 0 {
		return nil
	}
	if err := r.File.checkEdits(due, strays); err != nil {
		return err
	}
	for _, check := range []func(context.Context, []*Row) error{r.checkAccounts, r.checkStatement, r.checkFunds} {
		if err := check(ctx, due); err != nil {
			return err
		}
	}
	for !checkOnly && len(due) > 0 && err == nil {
		r.Due.Store(r.Done.Load() + int64(len(due)))
		err = errors.Join(r.send(ctx, due), r.journal.save())
		r.journal.match(r.File.Rows)
		due = r.rows(func(row *Row) bool { return row.Result == NotSent || row.outcome == "out_of_work" })
	}
	return err
}

func (r *Run) rows(wanted func(*Row) bool) (rows []*Row) {
	for i := range r.File.Rows {
		if wanted(&r.File.Rows[i]) {
			rows = append(rows, &r.File.Rows[i])
		}
	}
	return rows
}

// settle learns the fate of all that earlier attempts signed.
func (r *Run) settle(ctx context.Context) error {
	pending := slices.DeleteFunc(slices.Clone(r.journal.Transactions), func(t *transaction) bool { return !t.pending() })
	for _, tx := range pending {
		for tx.Key == r.Signer.Key && r.Signer.Next() <= tx.Sequence {
			if _, err := r.Signer.Send(ctx, client.Nothing()); err != nil {
				return err
			}
		}
	}
	// The checks, too, must see all that the key has had accepted.
	for next := r.Signer.Next(); ; {
		key, err := r.Client.Key(ctx, r.Signer.Key)
		if err != nil {
			return err
		} else if key.Key.TradeOnly {
			return refused(errors.New("the key can only trade"))
		}
		if key.Key.NextSequence >= next {
			break
		}
		time.Sleep(min(r.Client.Genesis().BlockTime()/4, 100*time.Millisecond))
	}
	if len(pending) == 0 {
		return nil
	}
	var group errgroup.Group
	group.SetLimit(lookups)
	for _, tx := range pending {
		group.Go(func() error { return r.lookUp(ctx, tx) })
	}
	return errors.Join(group.Wait(), r.journal.save())
}

func (r *Run) lookUp(ctx context.Context, tx *transaction) error {
	revoked := false
	if tx.Key != r.Signer.Key {
		key, err := r.Client.Key(ctx, tx.Key)
		if err != nil {
			return err
		}
		revoked = key.Key.Revoked
	}
	found, err := r.Client.TransactionAt(ctx, &api.KeySequence{Key: tx.Key, Sequence: tx.Sequence})
	switch {
	case err == nil:
		return tx.learn(found.Transaction)
	case client.IsDropped(err): // its rows stay unknown, and are never sent again
		return nil
	case client.IsNotFound(err) && revoked:
		tx.void = true
		return nil
	case client.IsNotFound(err) && tx.Key != r.Signer.Key:
		return refused(fmt.Errorf("key %d signed payments of this run that could still be posted; go on with that key, or revoke it", tx.Key))
	}
	return err
}

// send journals and sends the rows, and waits for their outcomes.
func (r *Run) send(ctx context.Context, due []*Row) error {
	for wave := range slices.Chunk(due, client.MaxOps*client.MaxRecorded) {
		var txs []*transaction
		var transfers [][]client.Op
		for rows := range slices.Chunk(wave, client.MaxOps) {
			tx, ops := &transaction{Payments: make([]Payment, len(rows))}, make([]client.Op, len(rows))
			for i, row := range rows {
				tx.Payments[i], ops[i] = row.Payment, client.Transfer(row.Account, row.Asset, row.Amount)
			}
			txs, transfers = append(txs, tx), append(transfers, ops)
		}
		sent, err := r.Signer.SendRecorded(ctx, transfers, func(sent []*client.Sent) error {
			for i, tx := range txs {
				tx.ID, tx.Key, tx.Sequence = sent[i].ID, sent[i].Key, sent[i].Sequence
			}
			r.journal.Transactions = append(r.journal.Transactions, txs...)
			return r.journal.save()
		})
		if err != nil {
			return err
		}
		var group errgroup.Group
		group.SetLimit(lookups)
		for i, tx := range txs {
			group.Go(func() error { return r.await(ctx, tx, sent[i]) })
		}
		if err := group.Wait(); err != nil {
			return err
		}
	}
	return nil
}

func (r *Run) await(ctx context.Context, tx *transaction, sent *client.Sent) error {
	posted, err := sent.Outcome(ctx)
	switch overtaken := errors.Is(err, client.ErrOvertaken); {
	case overtaken && r.Again:
		tx.void = true
		return nil
	case overtaken: // if by a twin, a copy of the file has paid these very rows
		return r.lookUp(ctx, tx)
	case err != nil:
		return err
	}
	r.Done.Add(int64(len(tx.Payments)))
	return tx.learn(posted)
}
