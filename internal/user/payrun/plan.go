package payrun

import (
	"errors"
	"fmt"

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
	first := len(to)
	to = variants(to, r.reference, r.original)
	for i, variant := range to[first:] {
		if _, taken := used[variant]; taken || i == 0 {
			to = append(to, Qualified(variant, r.Account))
		}
	}
	return to
}

// place marks the rows that the chain has paid, and gives each other row the reference to send it under.
//
// A reference names one payment of a payer. Where several payees share one, the first to be
// paid gets it plain, and the others [Qualified]. So that no two machines can disagree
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
			row.onChain = Qualified(row.reference, row.Account)
		case claimed[row.reference]:
			row.onChain = ""
		default:
			row.onChain, claimed[row.reference] = row.reference, true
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

// ErrAmbiguous is a refusal of a file that has two readings. The user must say which is meant.
var ErrAmbiguous = errors.New("the file can be read in two ways")

func ask(doubts *sheet.RowsError, answers string) error {
	if doubts.Count == 0 {
		return nil
	}
	return refused(fmt.Errorf("%w\nSo %w. %s", doubts, ErrAmbiguous, answers))
}

const (
	newOrRest = "Say which is meant:\n" +
		"  --new NAME  these are new payments: pay every row that has no reference. NAME, such as 2027-02, tells this run from the others\n" +
		"  --rest      this is the earlier run: pay only the rows that it has not paid"
	backOrRest = "If a paid row was changed, put it back: its money has gone. If these are further payments, add --rest to make them."
)

// newOrOut gives the answers for rows with no reference that equal payments made in another way.
// A name would go to all of the file's rows that have none, so it is not offered if some of those are paid.
func (f *File) newOrOut() string {
	if len(f.rows((*Row).sentBare)) > 0 {
		return "If these are new payments, give them references, or move them to a file of their own: --new would pay this file's paid rows again. " +
			"If they are those, take the rows out, or give them their references again."
	}
	return "If these are new payments, add --new NAME, such as 2027-02. If they are those, take the rows out, or give them their references or their run's --new NAME again."
}

func (r *Row) sentBare() bool { return r.Reference == 0 && (r.Result == Paid || r.Result == Unknown) }

// checkBare asks about rows with no reference that equal earlier payments: they may be those, or next month's.
func (f *File) checkBare() error {
	doubts := &sheet.RowsError{Path: f.Path}
	for _, row := range f.rows((*Row).sentBare) {
		doubts.Add(row.Number, fmt.Errorf("it has no reference, and %s has been sent from a file before", f.describe(row.Payment)))
	}
	return ask(doubts, newOrRest)
}

// checkRenamed refuses a row with no reference that equals one which the file has paid under a reference or a run's name.
// It looks paid, so --rest must not send it, and it may be new, so it cannot be called paid.
func (f *File) checkRenamed(due []*Row, strays []stray) error {
	sent, doubts := map[Payment]bool{}, &sheet.RowsError{Path: f.Path}
	for _, s := range strays {
		sent[s.money()] = true
	}
	for _, row := range due {
		if row.Reference == 0 && sent[row.money()] {
			doubts.Add(row.Number, fmt.Errorf("it has no reference, and this file has sent %s for a row that is now changed or gone", f.describe(row.Payment)))
		}
	}
	return ask(doubts, f.newOrOut())
}

// checkOwners asks about a reference that has paid an account which the file does not give it:
// a paid row's account may have been changed, or two payees may number their invoices alike.
func (f *File) checkOwners(due []*Row, used uses) error {
	if len(used) == 0 || len(due) == 0 {
		return nil
	}
	listed := map[invoice]bool{}
	for i := range f.Rows {
		listed[invoice{f.Rows[i].Account, fold(f.Rows[i].reference)}] = true
	}
	doubts := &sheet.RowsError{Path: f.Path}
	for _, row := range due {
		if owner, taken := used[row.reference]; taken && !listed[invoice{owner.Account, fold(row.reference)}] {
			doubts.Add(row.Number, fmt.Errorf("%q has paid %s, and the row now says account %d", row.reference, f.describe(owner), row.Account))
		}
	}
	return ask(doubts, backOrRest)
}

// checkEdits asks about a row that may be a paid one, changed. The chain cannot show that where
// rows have no reference or share one, so the journal must account for all that they have paid.
func (f *File) checkEdits(due []*Row, strays []stray) error {
	if len(due) == 0 {
		return nil
	}
	alike, equal, unseen := map[uint64]stray{}, map[Payment]stray{}, map[uint64]int{}
	retyped := lookalikes[stray]{}
	for _, s := range strays {
		alike[s.Reference], equal[s.money()] = s, s
		retyped.add(s.Payment, s.gist, &s)
	}
	for _, row := range f.rows(func(r *Row) bool { return r.Result == Paid && r.tx == nil }) {
		unseen[row.Reference] = row.Number
	}
	paid := lookalikes[Row]{}
	for _, row := range f.rows(func(r *Row) bool { return r.reference != "" && (r.Result == Paid || r.Result == Unknown) }) {
		paid.add(row.Payment, row.gist(), row)
	}
	unpaid, equals := lookalikes[Row]{}, map[Payment]int{}
	for _, row := range due {
		equals[row.money()]++
	}
	doubts, answers := &sheet.RowsError{Path: f.Path}, backOrRest
	for _, row := range due {
		gone, isGone := alike[row.Reference]
		// Two different references on the chain are two payments, unless they look alike. Anything less may be one.
		if s, ok := equal[row.money()]; ok && !f.named(row) && (!s.referenced || s.Reference == 0 || row.reference == "") {
			gone, isGone = s, true
		} else if ok && row.reference != "" && retyped.find(row.Payment, gistOf(row.reference)) != nil {
			gone, isGone = s, true
		}
		twin, above := paid.find(row.Payment, row.gist()), (*Row)(nil)
		if row.reference != "" && equals[row.money()] > 1 {
			above = unpaid.find(row.Payment, row.gist())
			unpaid.add(row.Payment, row.gist(), row)
		}
		switch other := unseen[row.Reference]; {
		case isGone:
			doubts.Add(row.Number, fmt.Errorf("it is unpaid, and this file has sent %s for a row that is now changed or gone", f.describe(gone.Payment)))
		case twin != nil && row.reference != "":
			doubts.Add(row.Number, fmt.Errorf("it is unpaid, and row %d has sent the same under %q", twin.Number, twin.reference))
		case above != nil:
			doubts.Add(row.Number, fmt.Errorf("row %d would send the same under %q; if they are one payment, delete one", above.Number, above.reference))
		case other != 0:
			doubts.Add(row.Number, fmt.Errorf("it is unpaid, and row %d, with the same reference, was paid from another file", other))
		default:
			continue
		}
		if row.Reference == 0 {
			answers = newOrRest
		}
	}
	return ask(doubts, answers)
}

func (f *File) named(row *Row) bool { return row.reference == "" && f.name != "" }
