package payrun

import (
	"fmt"

	"github.com/tidewell/quayside/client"
	"github.com/tidewell/quayside/internal/user/sheet"
)

// uses is what the chain remembers under some of the payer's references.
type uses map[string]Payment

// spellings appends the references under which a row may have been paid. Its variants
// can have been qualified only if they are in use, so they come up once that is known.
func (r *Row) spellings(to []string, used uses) []string {
	if r.reference == "" {
		return append(to, r.onChain)
	}
	if short := client.ShortReference(r.reference, r.Account); short != r.reference {
		to = append(to, short)
	}
	first := len(to)
	to = variants(to, r.reference, r.original)
	for i, variant := range to[first:] {
		if _, taken := used[variant]; taken || i == 0 {
			to = qualifiedForms(to, variant, r.Account)
		}
	}
	return to
}

// place marks the rows that the chain has paid, and gives each other row the reference to send it under.
//
// A reference names one payment of a payer. Where several payees share one, the first to be
// paid gets it plain, and the others [qualified]. So that no two machines can disagree
// about who was first, the others wait, with none, until the chain shows the plain one used.
func (f *File) place(rows []*Row, used uses) error {
	changed := &sheet.RowsError{Path: f.Path}
	claimed := make(map[string]bool, len(rows))
	var spellings []string
	for _, row := range rows {
		var earlier Payment
		if len(used) > 0 {
			spellings = row.spellings(spellings[:0], used)
		}
		for _, spelling := range spellings {
			if use, ok := used[spelling]; ok && use.Account == row.Account && earlier != row.money() {
				earlier = use
			}
		}
		if earlier != row.money() && earlier != (Payment{}) {
			earlier = row.withLaterParts(earlier, used)
		}
		_, taken := used[row.reference]
		switch {
		case earlier == row.money():
			if row.Result != Unknown {
				row.tx = nil
			}
			row.Result, row.outcome = Paid, ""
		case earlier != Payment{}:
			changed.Add(row.Number, f.changed(row, earlier))
		case row.reference == "" || row.Result == Unknown:
		case taken:
			row.onChain = qualified(row.reference, row.Account)
		case claimed[row.reference]:
			row.onChain = ""
		default:
			row.onChain, claimed[row.reference] = client.ShortReference(row.reference, row.Account), true
		}
		if other, ok := used[row.onChain]; ok && other.Account != row.Account && row.unpaid() {
			changed.Add(row.Number, fmt.Errorf("it would go under %q, which has paid %s; give it another reference", row.onChain, f.describe(other)))
		}
	}
	return refused(changed.Err())
}

func (f *File) changed(row *Row, earlier Payment) error {
	return fmt.Errorf("%q has paid %s, and the row now says %s; put it back, and pay any difference under a new reference",
		row.reference, f.describe(earlier), f.assets.Format(row.Asset, row.Amount))
}

// checkChanges refuses a row whose reference, says the journal, has paid its account another amount.
func (f *File) checkChanges(due []*Row, strays []stray) error {
	earlier := map[[2]uint64]Payment{}
	for _, s := range strays {
		earlier[[2]uint64{s.Account, s.Reference}] = s.Payment
	}
	changed := &sheet.RowsError{Path: f.Path}
	for _, row := range due {
		if paid, ok := earlier[[2]uint64{row.Account, row.Reference}]; ok && row.reference != "" {
			changed.Add(row.Number, f.changed(row, paid))
		}
	}
	return refused(changed.Err())
}
