package payrun

import (
	"bufio"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/durable"
)

var journalFormat = durable.Format{Name: "pay journal", Version: 1}

// journal is every transaction that a run has signed and that may have paid someone.
type journal struct {
	Chain        string
	Account      uint64
	Transactions []*transaction

	path string
}

// transaction is a signed run of payments.
type transaction struct {
	ID            string
	Key, Sequence uint64
	Payments      []Payment

	Height   uint64         // where it was posted, or 0 while that is not known
	Failures map[int]string // outcomes other than "ok", by payment
	void     bool           // another took its number, so it can never run
}

func (t *transaction) pending() bool { return t.Height == 0 && !t.void }

// learn takes in the record of whichever transaction used up t's number.
func (t *transaction) learn(posted *api.Transaction) error {
	if posted.Id != t.ID {
		t.void = true
		return nil
	}
	if len(posted.Operations) != len(t.Payments) {
		return fmt.Errorf("a verifier gives %d outcomes for the %d payments of transaction %s", len(posted.Operations), len(t.Payments), t.ID)
	}
	t.Height, t.Failures = posted.Height, map[int]string{}
	for i, op := range posted.Operations {
		if op.Outcome != "ok" {
			t.Failures[i] = op.Outcome
		}
	}
	return nil
}

func openJournal(path, chain string, account uint64) (*journal, error) {
	j := &journal{path: path}
	err := journalFormat.Read(path, func(r *bufio.Reader) error { return gob.NewDecoder(r).Decode(j) })
	switch {
	case errors.Is(err, os.ErrNotExist):
		j.Chain, j.Account = chain, account
	case err != nil:
		return nil, fmt.Errorf("%w; without its journal this run cannot go on safely, so compare the file with the account's statement", err)
	case j.Chain != chain || j.Account != account:
		return nil, fmt.Errorf("%s is the journal of account %d on chain %s; to pay from another, name a new one with --journal", path, j.Account, j.Chain)
	}
	return j, nil
}

func (j *journal) save() error {
	j.Transactions = slices.DeleteFunc(j.Transactions, func(t *transaction) bool { return t.void })
	return journalFormat.Write(j.path, func(w io.Writer) error { return gob.NewEncoder(w).Encode(j) })
}

// attempt is one payment of a transaction.
type attempt struct {
	tx *transaction
	at int
}

func (a attempt) result() Result {
	if a.tx.pending() {
		return Unknown
	} else if _, failed := a.tx.Failures[a.at]; failed {
		return Failed
	}
	return Paid
}

// match gives each row its result from the journal. Equal rows take equal
// attempts in turn, those that may have paid before those that failed.
// It returns, by account, a payment that may have been made and that no row asks for.
func (j *journal) match(rows []Row) (strays map[uint64]Payment) {
	// Each list holds the rows that ask for one payment and have no attempt yet. A link is an index plus one.
	first, next := map[Payment]int{}, make([]int, len(rows))
	if len(j.Transactions) > 0 {
		first = make(map[Payment]int, len(rows))
	}
	for i := len(rows) - 1; i >= 0; i-- {
		rows[i].Result, rows[i].outcome, rows[i].tx = NotSent, "", nil
		if len(j.Transactions) > 0 {
			next[i], first[rows[i].Payment] = first[rows[i].Payment], i+1
		}
	}
	strays = map[uint64]Payment{}
	give := func(a attempt) {
		payment := a.tx.Payments[a.at]
		if link := first[payment]; link != 0 {
			row := &rows[link-1]
			row.Result, row.outcome, row.tx, first[payment] = a.result(), a.tx.Failures[a.at], a.tx, next[link-1]
		} else if a.result() != Failed {
			strays[payment.Account] = payment
		}
	}
	var failures []attempt
	for _, tx := range j.Transactions {
		for at := range tx.Payments {
			switch a := (attempt{tx, at}); {
			case tx.void:
			case a.result() == Failed:
				failures = append(failures, a)
			default:
				give(a)
			}
		}
	}
	for _, a := range slices.Backward(failures) {
		give(a)
	}
	return strays
}
