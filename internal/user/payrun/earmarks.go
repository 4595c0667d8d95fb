package payrun

import (
	"fmt"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/client"
	"github.com/tidewell/quayside/internal/user/sheet"
)

// An earmark uses up its reference as a payment does, but it is one only once all of it has been released.

// unreleased reports whether a reference was used by an earmark that is no payment, or not yet.
func unreleased(e *api.Earmark) bool { return e != nil && e.Released < e.Amount }

// explainEarmark says what has become of an [unreleased] one, and how its invoice can be paid.
func explainEarmark(e *api.Earmark, format func(asset uint16, units uint64) string) string {
	money := func(units uint64) string { return format(uint16(e.Asset), units) }
	text := fmt.Sprintf("%q has earmarked %s for account %s, of which %s has been released", e.Reference, money(e.Amount), client.FormatAccount(e.Payee), money(e.Released))
	if e.Remaining > 0 {
		return text + "; pay the rest with `quayside earmark release`"
	}
	return fmt.Sprintf("%s and %s returned; what is still owed needs the reference of a further part, such as \"%s\"",
		text, money(e.Returned), nextPart(e.Reference, e.Payee))
}

// checkEarmarks refuses the rows whose invoices have been earmarked, and not wholly released.
func (f *File) checkEarmarks(rows []*Row, used uses, earmarks map[string]*api.Earmark) error {
	if len(earmarks) == 0 {
		return nil
	}
	problems := &sheet.RowsError{Path: f.Path}
	for _, row := range rows {
		own := row.spellings(nil, used)
		for i, spelling := range row.laterParts(own, used) {
			if e := earmarks[spelling]; e != nil && e.Payee == row.Account && (i < len(own) || e.Remaining > 0) {
				problems.Add(row.Number, fmt.Errorf("it is not paid: %s", explainEarmark(e, f.assets.Format)))
				break
			}
		}
	}
	return refused(problems.Err())
}
