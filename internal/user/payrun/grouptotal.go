package payrun

import (
	"errors"
	"strconv"

	"github.com/tidewell/quayside/internal/user/sheet"
)

var errGroupTotal = errors.New("its amount is the sum of its account's rows next to it; if it is their total, delete it, " +
	"and otherwise move it away from them or give it a reference of its own")

// checkGroupTotals refuses the rows that a report has added for a payee's total, with the account repeated.
// No list of labels covers those, so it goes by their sums.
// It passes a row that the journal has sent: an earlier release took it, and its run must be able to end.
func (f *File) checkGroupTotals(j *journal) error {
	problems, sent := &sheet.RowsError{Path: f.Path}, map[Payment]bool{}
	for _, tx := range j.Transactions {
		for at, payment := range tx.Payments {
			if tx.result(at) != Failed {
				sent[payment] = true
			}
		}
	}
	for i := range f.Rows {
		if row := &f.Rows[i]; row.Amount > 0 && !sent[row.Payment] && (f.addsUp(i, -1) || f.addsUp(i, +1)) {
			problems.Add(row.Number, errGroupTotal)
		}
	}
	return problems.Err()
}

// addsUp reports whether a row is the total of the group above or below it. A sum alone can be chance, as in 50, 50 and 100.
// So the row must also stand out: by a word such as Total that the others lack, or as the only one with no reference.
func (f *File) addsUp(at, step int) bool {
	row := &f.Rows[at]
	if row.totalWords > 0 {
		sum, count := f.group(at, step, func(other *Row) bool { return other.totalWords < row.totalWords })
		if sum == row.Amount && (row.nameless() || sheet.TotalWords(row.reference) > 0 || row.reference == strconv.Itoa(count)) {
			return true
		}
	}
	if row.looksReferenced() {
		return false
	}
	sum, count := f.group(at, step, (*Row).looksReferenced)
	return sum == row.Amount && count > 1
}

// looksReferenced counts a long number that may have lost digits, since one in ten honest ones ends in 0 too.
func (r *Row) looksReferenced() bool { return !r.nameless() || mayHaveLostDigits(r.reference) }

// group adds up the payments of a row's asset that follow it in one direction, for as long as they are its account's and belong.
// The sum cannot overflow, since the file's total does not.
func (f *File) group(at, step int, belongs func(*Row) bool) (sum uint64, count int) {
	row := &f.Rows[at]
	for i := at + step; i >= 0 && i < len(f.Rows) && f.Rows[i].Account == row.Account; i += step {
		if other := &f.Rows[i]; other.Asset != row.Asset || other.Amount == 0 {
			continue
		} else if !belongs(other) {
			break
		}
		sum, count = sum+f.Rows[i].Amount, count+1
	}
	return sum, count
}
