package payrun

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/client"
)

// After says that a payment is none of those before a place in the chain's order. It cannot come to cover a later one.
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

func parseAfter(text string) (a After, _ error) {
	references, transactions, both := strings.Cut(text, "/")
	if !both {
		transactions = "0"
	}
	var errs [2]error
	a.References, errs[0] = strconv.ParseUint(strings.TrimSpace(references), 10, 64)
	a.Transactions, errs[1] = strconv.ParseUint(strings.TrimSpace(transactions), 10, 64)
	return a, errors.Join(errs[:]...)
}

// covers reports whether there is an answer, and it reaches as far as a place.
func (a *After) covers(place After) bool {
	return a != nil && a.References >= place.References && a.Transactions >= place.Transactions
}

// Answer is the user's word on a doubt, as it was copied from the question.
//
// Its code ties it to that question. Otherwise one that stays in its cell would answer for next month's
// row, and one that outlives a restore would speak of payments that are lost, or that now have their numbers.
type Answer struct {
	paid  bool
	after After // unless it is paid
	code  string
}

func (a Answer) String() string {
	if a.paid {
		return "paid:" + a.code
	}
	return fmt.Sprintf("%s:%s", a.after, a.code)
}

// UnmarshalText reads the answer that a payment is new.
func (a *Answer) UnmarshalText(text []byte) (err error) {
	place, code, _ := strings.Cut(string(text), ":")
	a.code = strings.TrimSpace(code)
	if a.after, err = parseAfter(place); err != nil {
		return fmt.Errorf("%.40q is not an answer such as 17:5be0c2; copy it from the question", text)
	}
	return nil
}

// parseAnswer reads a cell of the column "answer". An empty one gives nil.
func parseAnswer(cell string) (*Answer, error) {
	text := strings.ToLower(client.TidyReference(cell))
	if text == "" {
		return nil, nil
	}
	word, code, _ := strings.Cut(text, ":")
	place, isNew := strings.CutPrefix(text, "after")
	answer := &Answer{paid: word == "paid", code: strings.TrimSpace(code)}
	switch {
	case answer.paid:
		return answer, nil
	case isNew:
		return answer, answer.UnmarshalText([]byte(place))
	}
	return nil, fmt.Errorf("the answer %.40q starts with neither \"paid\" nor \"after\"; copy it from the file of doubts", cell)
}

// sealed gives an answer the code for a row. The reference may be spelled another way, since answering may take a spreadsheet.
func (f *File) sealed(row *Row, a Answer) Answer { return f.sealedAt(f.read, row, a) }

// paidHours is how long "paid" counts for a nameless row. With no journal, nothing else tells its file from tomorrow's with the same rows.
const paidHours = 22

func (f *File) wasGivenFor(row *Row, a Answer) bool {
	for hours := range paidHours {
		if a == f.sealedAt(f.read.Add(-time.Duration(hours)*time.Hour), row, a) {
			return true
		}
	}
	return false
}

func (f *File) sealedAt(asked time.Time, row *Row, a Answer) Answer {
	var subject uint64
	if a.paid && row.nameless() {
		subject = hash(fmt.Sprint(f.contents, f.run, asked.Truncate(time.Hour).Unix()))
	} else if row.reference != "" {
		subject = row.aliases()[0]
	}
	const codeBits = 24
	digest := hash(fmt.Sprintf("%x %d %d %d %d %d %t %s", f.signingID[:], f.payer, row.Account, row.Asset, row.Amount, subject, a.paid, a.after))
	a.code = fmt.Sprintf("%0*x", codeBits/4, digest%(1<<codeBits))
	return a
}

// takeAnswers completes the rows, once the chain's signing id and the paying account are known.
func (f *File) takeAnswers(signingID client.ChainID, payer uint64) {
	f.signingID, f.payer = signingID, payer
	for i := range f.Rows {
		row := &f.Rows[i]
		f.takeAnswer(row)
		if row.reference == "" && row.Result != Zero {
			f.nameRow(row)
		}
		f.version.Digest = row.mixInto(f.version.Digest) + row.After.Transactions<<8
	}
}

// takeAnswer gives effect to what a row says, if that was given for it.
func (f *File) takeAnswer(row *Row) {
	switch {
	case row.said == nil || row.Result == Zero || !f.wasGivenFor(row, *row.said):
	case row.said.paid:
		row.Result = AnsweredPaid
	default:
		row.answer = &row.said.after
	}
}

// answers returns what the user may say of a row that is in doubt.
func (f *File) answers(row *Row) (ifPaid, ifNew Answer) {
	return f.sealed(row, Answer{paid: true}), f.sealed(row, Answer{after: row.doubt.ifNew})
}
