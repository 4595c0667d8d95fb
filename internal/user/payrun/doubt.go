package payrun

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"

	"github.com/tidewell/quayside/internal/user/outfile"
	"github.com/tidewell/quayside/internal/user/sheet"
)

// ErrDoubts means that some rows may have been paid already. The user must say of each whether it was.
var ErrDoubts = errors.New("some rows may have been paid already")

// doubt is why a row may have been paid.
type doubt struct {
	reasons []string
	ifNew   After // the answer that covers them all
}

func (d *doubt) String() string { return strings.Join(d.reasons, "; ") }

// suspect puts a row in doubt, unless its answer covers the place by which the payment was made.
func (r *Row) suspect(by After, format string, args ...any) {
	if !r.answer.covers(by) {
		r.ask(by, format, args...)
	}
}

// ask puts a row in doubt, whatever its answer.
func (r *Row) ask(by After, format string, args ...any) {
	if r.doubt == nil {
		r.doubt = new(doubt)
	}
	if r.answer != nil { // the next answer must cover what this one did
		by.References = max(by.References, r.answer.References)
	}
	r.doubt.reasons = append(r.doubt.reasons, fmt.Sprintf(format, args...))
	r.doubt.ifNew.References = max(r.doubt.ifNew.References, by.References)
}

// shownAlike is how many of the payments that a row may be are named, for each reason.
const shownAlike = 5

// suspectPayments puts a row in doubt for those of some payments, oldest first, that its answer does not cover.
func (r *Row) suspectPayments(payments []*earlier, what string) {
	first, _ := slices.BinarySearchFunc(payments, r.answer, func(e *earlier, answer *After) int {
		if answer.covers(e.place()) {
			return -1
		}
		return 1
	})
	payments = payments[first:]
	if len(payments) == 0 {
		return
	}
	var hows []string
	for _, e := range payments[max(0, len(payments)-shownAlike):] {
		hows = append(hows, e.String())
	}
	slices.Reverse(hows)
	if more := len(payments) - len(hows); more > 0 {
		hows = append(hows, fmt.Sprintf("%d more times", more))
	}
	r.ask(payments[len(payments)-1].place(), "%s %s", what, strings.Join(hows, ", and "))
}

// doubtsError returns an [ErrDoubts] that names the first few rows, or nil if none is in doubt.
func (f *File) doubtsError() error {
	shown := &sheet.RowsError{Path: f.Path}
	for _, row := range f.inDoubt() {
		ifPaid, ifNew := f.answers(row)
		shown.Add(row.Number, fmt.Errorf("%s: %s. Answer \"%s\", or if it is new, \"after %s\"", f.describe(row.Payment), row.doubt, ifPaid, ifNew))
	}
	if shown.Count == 0 {
		return nil
	}
	return fmt.Errorf("%w:\n%w", ErrDoubts, shown)
}

func (f *File) inDoubt() []*Row { return f.rows(func(row *Row) bool { return row.doubt != nil }) }

// Doubts returns how many rows are in doubt.
func (f *File) Doubts() int { return len(f.inDoubt()) }

// WriteDoubts replaces the file at path with every row that is in doubt. Its columns are not those of
// a file of payments, since paying it would lose what the journal knows.
func (f *File) WriteDoubts(path string) error {
	return outfile.Write(path, func(w io.Writer) error {
		out := sheet.NewWriter(w, "row", "payment", "reference", "doubt", "answer if paid", "answer if new")
		for _, row := range f.inDoubt() {
			ifPaid, ifNew := f.answers(row)
			out.Row(strconv.Itoa(row.Number), f.describe(row.Payment), row.reference, row.doubt.String(), ifPaid.String(), "after "+ifNew.String())
		}
		return out.Flush()
	})
}
