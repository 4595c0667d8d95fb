package payrun

import (
	"bufio"
	"bytes"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/client"
	"github.com/tidewell/quayside/internal/sys/disk"
	"github.com/tidewell/quayside/internal/user/outfile"
)

// Version 1 did not number equal payments, and knew neither references nor the file's version.
var journalFormat = disk.Format{Name: "pay journal", Version: 2}

// retryTime is how long after a run has ended the same command, on an untouched file, still means that run.
const retryTime = time.Hour

// journal is what runs of one file have signed. Nothing in it counts until the chain has confirmed it again.
type journal struct {
	Chain        string
	Account      uint64
	Transactions []*transaction
	File         version   // as the last run accepted it
	Finished     time.Time // when that run had paid every row
	// NextTransaction is the first that the last run's checks may not have seen.
	NextTransaction uint64
	// Run numbers the last run. One that takes up an unfinished run has its number.
	Run uint64

	path string
}

// transaction is a signed run of payments.
type transaction struct {
	ID            string
	Key, Sequence uint64
	SigningID     string // earlier releases kept none
	Payments      []Payment
	Serials       []serial // of the payments' references; earlier releases kept none
	Referenced    bool     // its transfers carry references, as all do but those of edition 0
	By            After    // no answer that was given before it was signed covers this; earlier releases kept none

	Height    uint64         // where it was last seen posted, or 0
	Failures  map[int]string // outcomes other than "ok", by payment
	confirmed bool           // a verifier has shown it to this process
	void      bool           // it has paid nobody, or the chain's references tell whom
}

func (t *transaction) add(row *Row) {
	t.Payments, t.Serials = append(t.Payments, row.Payment), append(t.Serials, serialOf(row.text()))
}

// learn takes in the record of whichever transaction used up t's number.
func (t *transaction) learn(posted *api.Transaction) error {
	if posted.Id != t.ID {
		t.void = true
		return nil
	}
	if len(posted.Operations) != len(t.Payments) {
		return fmt.Errorf("a verifier gives %d outcomes for the %d payments of transaction %s", len(posted.Operations), len(t.Payments), t.ID)
	}
	t.Height, t.Failures, t.confirmed = posted.Height, map[int]string{}, true
	for i, op := range posted.Operations {
		if op.Outcome != "ok" {
			t.Failures[i] = op.Outcome
		}
	}
	return nil
}

func (t *transaction) result(at int) Result {
	if _, failed := t.Failures[at]; failed {
		return Failed
	} else if !t.confirmed {
		return Unknown
	}
	return Paid
}

func openJournal(path, chain string, account uint64) (*journal, error) {
	j := &journal{path: path}
	decode := func(r *bufio.Reader) error { return gob.NewDecoder(r).Decode(j) }
	err := journalFormat.Read(path, decode)
	if errors.Is(err, disk.ErrVersion) && (disk.Format{Name: journalFormat.Name, Version: 1}).Read(path, decode) == nil {
		err = nil
		j.numberRepeats()
	}
	switch {
	case errors.Is(err, os.ErrNotExist):
		j.Chain, j.Account = chain, account
	case err != nil:
		return nil, fmt.Errorf("%w; move it away to go on, since the chain knows what is paid", err)
	case j.Chain != chain || j.Account != account:
		return nil, fmt.Errorf("%s is the journal of account %s on chain %s; to pay from another, name a new one with --journal", path, client.FormatAccount(j.Account), j.Chain)
	}
	return j, nil
}

// numberRepeats brings a journal of version 1 up to date.
func (j *journal) numberRepeats() {
	equal := map[Payment]int{}
	for _, tx := range j.Transactions {
		for at, payment := range tx.Payments {
			tx.Payments[at].Repeat = equal[payment]
			if tx.result(at) != Failed {
				equal[payment]++
			}
		}
	}
}

func (j *journal) save() error {
	j.Transactions = slices.DeleteFunc(j.Transactions, func(t *transaction) bool { return t.void })
	var file bytes.Buffer
	if err := journalFormat.WriteCopy(&file, func(w io.Writer) error { return gob.NewEncoder(w).Encode(j) }); err != nil {
		return err
	}
	return outfile.WriteBytes(j.path, file.Bytes())
}

// continues reports whether paying f now can only mean going on with the last run.
func (j *journal) continues(f *File, now time.Time) bool {
	return j.File == f.version && (j.Finished.IsZero() || now.Sub(j.Finished) < retryTime)
}

// runOf returns the number that a run of f would have now.
func (j *journal) runOf(f *File, now time.Time) uint64 {
	if j.Finished.IsZero() || j.File.Modified == f.version.Modified && now.Sub(j.Finished) < retryTime {
		return j.Run
	}
	return j.Run + 1
}

// accept starts a run of f. It forgets the transactions that have no row in f, if the chain remembers their references.
// It keeps those that a row was answered to be, in case the answer is taken out again.
func (j *journal) accept(f *File) {
	if j.File != f.version || j.Run != f.run {
		j.File, j.Finished, j.Run = f.version, time.Time{}, f.run
	}
	wanted, answered := map[*transaction]bool{}, map[Payment]bool{}
	for i := range f.Rows {
		wanted[f.Rows[i].tx] = true
		if f.Rows[i].Result == AnsweredPaid {
			answered[f.Rows[i].money()] = true
		}
	}
	j.Transactions = slices.DeleteFunc(j.Transactions, func(t *transaction) bool {
		return t.Referenced && !wanted[t] && !slices.ContainsFunc(t.Payments, func(p Payment) bool { return answered[p.money()] })
	})
}

// sent says of a transaction's id whether it came from this file.
func (j *journal) sent() map[string]bool {
	ours := map[string]bool{}
	for _, tx := range j.Transactions {
		ours[tx.ID] = !tx.void
	}
	return ours
}

// stray is a payment that may have been made from this file, and that no row asks for any more.
type stray struct {
	Payment
	by     After
	serial serial
}

func (t *transaction) stray(at int) stray {
	s := stray{Payment: t.Payments[at], by: t.By}
	if at < len(t.Serials) {
		s.serial = t.Serials[at]
	}
	return s
}

// match gives each row the result of its attempt that got furthest.
func (j *journal) match(rows []Row) (strays []stray) {
	if len(j.Transactions) == 0 {
		return nil
	}
	byPayment := make(map[Payment]*Row, len(rows))
	for i := range rows {
		byPayment[rows[i].Payment] = &rows[i]
	}
	for _, tx := range j.Transactions {
		for at, payment := range tx.Payments {
			switch row, result := byPayment[payment], tx.result(at); {
			case tx.void:
			case row == nil && result != Failed:
				strays = append(strays, tx.stray(at))
			case row != nil && row.Result != AnsweredPaid && (row.unpaid() || result == Paid):
				row.take(tx, at)
			}
		}
	}
	return strays
}

func (r *Row) take(tx *transaction, at int) {
	r.Result, r.outcome, r.tx = tx.result(at), tx.Failures[at], tx
	if tx.void {
		r.Result, r.tx = NotSent, nil
	}
}
