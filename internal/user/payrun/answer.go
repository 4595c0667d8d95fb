package payrun

import (
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/tidewell/quayside/api"
)

// After is the user's word that a payment is none of those before a place in the chain's order. It cannot come to cover a later one.
type After struct {
	References   uint64 // how many payments with a reference it covers, of all accounts
	Transactions uint64 // how many transactions it covers, for the payments with none
}

func placeOf(rules *api.FindReferencesResponse) After {
	return After{References: rules.NextNumber, Transactions: rules.Position.GetTransactions()}
}

func (a After) String() string {
	if a.Transactions == 0 {
		return strconv.FormatUint(a.References, 10)
	}
	return fmt.Sprintf("%d/%d", a.References, a.Transactions)
}

// UnmarshalText undoes [After.String].
func (a *After) UnmarshalText(text []byte) error {
	references, transactions, both := strings.Cut(string(text), "/")
	if !both {
		transactions = "0"
	}
	var errs [2]error
	a.References, errs[0] = strconv.ParseUint(strings.TrimSpace(references), 10, 64)
	a.Transactions, errs[1] = strconv.ParseUint(strings.TrimSpace(transactions), 10, 64)
	if errors.Join(errs[:]...) != nil {
		return fmt.Errorf("%.40q is not a place such as 17 or 17/2045; copy it from the question", text)
	}
	return nil
}

// covers reports whether there is an answer, and it reaches as far as a place.
func (a *After) covers(place After) bool {
	return a != nil && a.References >= place.References && a.Transactions >= place.Transactions
}

// checkReached refuses a place that the chain has not come to, such as a date. It would cover payments still to come.
func (a *After) checkReached(now After) error {
	if a != nil && !now.covers(*a) {
		return fmt.Errorf("the answer is after %s, and the chain has come only to %s", a, now)
	}
	return nil
}

// takeAnswer reads a row's cell in the column "answer".
func (r *Row) takeAnswer(cell string) error {
	text := strings.ToLower(Clean(cell))
	place, isPlace := strings.CutPrefix(text, "after")
	switch {
	case text == "":
		return nil
	case text == "paid":
		r.Result = AnsweredPaid
		return nil
	case isPlace:
		r.answer = new(After)
		return r.answer.UnmarshalText([]byte(place))
	}
	return fmt.Errorf("the answer %.40q is neither \"paid\" nor, for a new payment, one such as \"after 17\" from the file of doubts", cell)
}
