// Package payrun pays every row of a file once, from however many machines and however often it is interrupted.
//
// Each row's transfer carries a reference, and the chain refuses a second transfer
// of one account under it. So the chain says what is paid: a run asks it about every row, and sends the rest.
// A row with no reference gets one made from its own contents, and an alias made from its file's.
//
// A row that may have been paid in another spelling, or whose contents next month's row would share, is a doubt.
// Nothing is sent until the user has answered each in the row itself: "paid", or "after" a place in the chain's order, with the row's code.
// The check sees all payments up to some place, and each transfer names that place beside its aliases.
// So the rules refuse one that a later payment has overtaken, and the run checks it again.
//
// A journal beside the file keeps what its runs have signed. That tells which
// transaction paid a row, which paid rows have since left the file, and which sequence
// numbers a dead run may still have on a wire. Those are spent on empty transactions
// first, so that a row which the user has removed cannot be paid late.
package payrun

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"github.com/gofrs/flock"
	"golang.org/x/sync/errgroup"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/client"
	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
)

// lookups is how many reads are open at once.
const lookups = 16

// Run is one attempt to pay a file.
type Run struct {
	Client  *client.Client
	Signer  *client.Signer
	File    *File
	Journal string // its path
	// Tell, if set, is told of fees.
	Tell func(format string, args ...any)
	// Propose, if set, gets the transfers that are due, and none is sent.
	Propose func([]client.Op) error
	// Due and Done count the payments that this run sends, and those with an outcome. Read them at any time.
	Due, Done atomic.Int64

	// Set by Pay.
	PaidBefore int  // rows that were paid when it began
	Removed    int  // payments that earlier attempts made for rows no longer in the file
	Accepted   bool // the file passed its checks, so the rows have their results even if Pay failed

	journal   *journal
	rules     *api.FindReferencesResponse
	earmarks  map[string]*api.Earmark // those among the last uses that are [unreleased]
	continues bool                    // it is the last run again, on an untouched file
	maxFee    uint64                  // that was announced for one reference
}

// Pay checks the file against the chain, and pays what is due. With checkOnly it pays nothing.
func (r *Run) Pay(ctx context.Context, checkOnly bool) (err error) {
	if target, err := filepath.EvalSymlinks(r.Journal); err == nil { // so that all its names share a lock
		r.Journal = target
	}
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
	if err := r.File.checkGroupTotals(r.journal); err != nil {
		return refused(err)
	}
	if rules, err := r.Client.Rules(ctx); err != nil {
		return err
	} else if !rules.References {
		return client.ErrOldRules
	}
	due, err := r.check(ctx)
	r.Accepted = err == nil
	if err != nil {
		return err
	}
	fees := r.announceFees(due)
	if err := r.announceCrowdFees(ctx, due); err != nil || checkOnly {
		return err
	}
	defer r.reviewFees(ctx, fees, due)
	r.journal.accept(r.File)
	r.journal.NextTransaction = r.rules.Position.GetTransactions()
	if r.Propose != nil && len(due) > 0 {
		if err := r.journal.save(); err != nil {
			return err
		}
		return r.propose(due)
	}
	err = r.pay(ctx, due)
	if r.journal.Finished.IsZero() && r.File.Count(Paid)+r.File.Count(Zero)+r.File.Count(AnsweredPaid) == len(r.File.Rows) {
		r.journal.Finished = time.Now()
	}
	return errors.Join(err, r.journal.save())
}

func hasAliases(rules *api.FindReferencesResponse) bool { return rules.RulesEdition >= 2 }

// maxOutrun is how many rounds on end may pay nothing because an equal payment came first. A program may never stop making those.
const maxOutrun = 5

// pay sends the rows in rounds, until each is paid or one has failed for a cause that sending again would not mend.
func (r *Run) pay(ctx context.Context, due []*Row) error {
	for outrun := 0; len(due) > 0; {
		done := r.Done.Load()
		r.Due.Store(done + int64(len(due)))
		ready := slices.DeleteFunc(slices.Clone(due), func(row *Row) bool { return row.onChain == "" })
		err := r.send(ctx, ready)
		if err != nil {
			return err
		}
		stuck := slices.ContainsFunc(ready, func(row *Row) bool { return row.Result == Failed && !slices.Contains(passing, row.outcome) })
		if r.Done.Load() > done {
			outrun = 0
		} else if slices.ContainsFunc(ready, func(row *Row) bool { return row.outcome == "similar_reference" }) {
			outrun++
		}
		if outrun == maxOutrun && r.Tell != nil {
			r.Tell("Another program keeps making equal payments from this account. Pause it while the rest are paid.")
		}
		due = r.File.rows((*Row).unpaid)
		if len(due) > 0 {
			if due, err = r.recheck(ctx); err != nil {
				return err
			}
		}
		if stuck || outrun == maxOutrun {
			break
		}
	}
	return nil
}

// passing are the outcomes after which a row is looked up, and sent again if it is still unpaid.
var passing = []string{"out_of_work", "duplicate_reference", "reference_conflict", "similar_reference", "earmarked"}

// part is one transaction of a run.
type part struct {
	rows []*Row
	ops  []client.Op
}

// divide fills each transaction as far as its work allows. Its bytes then fit too.
func (r *Run) divide(due []*Row) (parts []part) {
	work, racing := uint32(frame.TxWork), map[Payment]bool{}
	for _, row := range due {
		op := row.transfer(r.rules, r.maxFee)
		if hasAliases(r.rules) && !racing[row.money()] && row.wantsRaceAlias() { // equal rows would refuse each other
			op.Aliases.Names[op.Aliases.Count], racing[row.money()] = raceAlias, true
			op.Aliases.Count++
		}
		if work += exchange.WorkOf(&op); work > frame.TxWork {
			parts, work = append(parts, part{}), exchange.WorkOf(&op)
		}
		last := &parts[len(parts)-1]
		last.rows, last.ops = append(last.rows, row), append(last.ops, op)
	}
	return parts
}

// transfer returns the payment of a row that has been compared with all that was posted when the rules were read.
func (r *Row) transfer(rules *api.FindReferencesResponse, maxFee uint64) client.Op {
	op := client.Pay(r.Account, r.Asset, r.Amount, r.onChain)
	if hasAliases(rules) {
		op.Aliases.Count, op.Aliases.After = uint8(copy(op.Aliases.Names[:], r.carried())), rules.NextNumber
	}
	if rules.RulesEdition >= frame.CapsEdition {
		op.Aliases.Checked, op.Hint = true, client.HintOf(r.text(), r.Account, true)
		return client.CapFee(op, maxFee)
	}
	return op
}

// send journals and sends the rows, and gives them their results. It stops early if another program is using the key.
func (r *Run) send(ctx context.Context, due []*Row) error {
	var overtaken atomic.Bool
	for parts := range slices.Chunk(r.divide(due), client.MaxRecorded) {
		txs, sent, err := r.submit(ctx, parts)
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
				for at, row := range parts[i].rows {
					row.take(tx, at)
					if row.Result == Paid {
						r.Done.Add(1)
					}
				}
				return err
			})
		}
		if err = cmp.Or(group.Wait(), err); err != nil || overtaken.Load() {
			return err
		}
	}
	return nil
}

// submit sends transactions once the journal has them.
func (r *Run) submit(ctx context.Context, parts []part) ([]*transaction, []*client.Sent, error) {
	txs, transfers := make([]*transaction, len(parts)), make([][]client.Op, len(parts))
	for i, p := range parts {
		txs[i], transfers[i] = &transaction{SigningID: r.File.signingID.String(), Referenced: true, By: After{References: r.rules.NextNumber + 1}}, p.ops
		for _, row := range p.rows {
			txs[i].add(row)
		}
	}
	sent, err := r.Signer.SendRecorded(ctx, transfers, func(sent []*client.Sent) error {
		for i, tx := range txs {
			tx.ID, tx.Key, tx.Sequence = sent[i].ID, sent[i].Key, sent[i].Sequence
		}
		r.journal.Transactions = append(r.journal.Transactions, txs...)
		return r.journal.save()
	})
	return txs, sent, err
}
