package payrun

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/tidewell/quayside/client"
)

// This file has every reason to doubt a row. None reads anything, so each can be tested with no chain.

// reopenBare asks about the rows with no reference that look paid. They may be those payments, or next month's.
func (f *File) reopenBare() {
	for _, row := range f.rows(func(row *Row) bool { return row.nameless() && (row.Result == Paid || row.Result == Unknown) }) {
		row.reopen("a file before")
	}
}

func (r *Row) reopen(from string) {
	if r.spoilt() {
		r.ask(After{}, "a spreadsheet may have spoilt its reference, or that is a placeholder, and such a row has been sent from %s. If it is new, it needs its own reference", from)
	} else {
		r.ask(After{}, "it has no reference, and such a row has been sent from %s", from)
	}
	r.Result, r.tx = NotSent, nil
}

// suspectEdits asks about a row that may be one which this file has paid, and which a person or a spreadsheet has changed since.
func (f *File) suspectEdits(due []*Row, strays []stray) {
	if len(strays) == 0 {
		return
	}
	listed := map[Payment]bool{}
	for i := range f.Rows {
		listed[f.Rows[i].money()] = true
	}
	byMoney, byReference := map[Payment]stray{}, map[uint64]stray{} // the latest of each
	for _, s := range strays {
		byMoney[s.money()] = s
		if s.Reference != 0 || !listed[s.money()] { // else it is asked about where its money is
			byReference[s.Reference] = s
		}
	}
	last := f.lastMonth(strays)
	for _, row := range due {
		equal, sameMoney := byMoney[row.money()]
		named, sameReference := byReference[row.Reference]
		if last != nil && row.reference != "" && (!sameMoney || !sameReference && last.isFollowedBy(row)) {
			continue
		}
		if sameMoney {
			row.suspect(equal.by, "this file has paid the same for a row that is now changed or gone")
		}
		if sameReference {
			row.suspect(named.by, "this file has paid %s for a row %s, which is now changed or gone", f.describe(named.Payment), likeWhat(row))
		}
	}
}

func likeWhat(row *Row) string {
	if row.reference == "" {
		return "with no reference"
	}
	return "with this reference"
}

// suspectTwins asks about a row that is another of the file in a second spelling.
func (f *File) suspectTwins(due []*Row) {
	equals := make(map[Payment]int, len(due))
	for _, row := range due {
		equals[row.money()] = 0
	}
	rows := f.rows(func(row *Row) bool { return row.reference != "" && row.Result != Zero && row.Result != AnsweredPaid })
	for _, row := range rows {
		if count, wanted := equals[row.money()]; wanted {
			equals[row.money()] = count + 1
		}
	}
	rows = slices.DeleteFunc(rows, func(row *Row) bool { return equals[row.money()] < 2 })
	above := lookalikes[*Row]{}
	for _, row := range rows {
		if !row.unpaid() {
			above.add(row.money(), row.looks(), row)
		}
	}
	for _, row := range rows {
		if !row.unpaid() {
			continue
		}
		looks := row.looks()
		if twins := above.find(row.money(), looks); len(twins) > 0 {
			row.suspect(After{}, "row %d is the same under %q", twins[0].Number, twins[0].reference)
		}
		above.add(row.money(), looks, row)
	}
}

// suspectPast asks about the rows that may be among the chain's payments, and settles the answer that each doubt needs.
func (f *File) suspectPast(due []*Row, p *past, begun *uint64) {
	p.dropOwn(f)
	p.suspectEqual(due)
	p.parts.suspect(due)
	p.suspectFellows(due)
	f.suspectOtherPayees(due, p)
	for _, row := range due {
		p.suspectPlain(row, begun)
		row.suspectStaleAnswer()
		if row.doubt == nil {
			continue
		}
		// A payment that landed during the check was not shown to all rows, so no answer may cover it.
		row.doubt.ifNew.References = min(row.doubt.ifNew.References, p.now.References)
		if p.mayBePlain(row) {
			row.doubt.ifNew.Transactions = p.now.Transactions
		}
	}
}

// suspectStaleAnswer tells why an answer did not count. A row that is marked as paid is never sent unasked.
func (r *Row) suspectStaleAnswer() {
	const stale = "its answer has no code, or one for another row, file or day, or from before a restore"
	switch {
	case r.said == nil || r.answer != nil:
	case r.doubt != nil:
		r.ask(After{}, stale)
	case r.said.paid:
		r.ask(After{}, "no payment looks like it, and "+stale)
	}
}

// place is the least that an answer must reach to cover the payment.
func (e *earlier) place() After { return After{References: e.number + 1} }

func (e *earlier) isUnder(references []string) bool {
	return slices.ContainsFunc(references, func(reference string) bool { return nameOf(reference) == e.name })
}

// suspectEqual compares each row with the referenced payments of its payee and amount.
func (p *past) suspectEqual(due []*Row) {
	equal, unread, unknown := map[Payment][]*earlier{}, map[Payment][]*earlier{}, map[Payment][]*earlier{}
	alike := lookalikes[*earlier]{}
	for _, e := range p.referenced {
		equal[e.Payment] = append(equal[e.Payment], e)
		alike.add(e.Payment, looks{aliases: e.aliases}, e)
		if e.text() != "" {
			alike.add(e.Payment, looksOf(e.text(), e.Account), e)
			// Release 0.2.0 put a run's name before a row's contents. That name may now be the row's reference.
			if name, _, named := strings.Cut(e.text(), fmt.Sprintf(":%d:", e.Account)); named {
				alike.add(e.Payment, looksOf(name, e.Account), e)
			}
			continue
		}
		unread[e.Payment] = append(unread[e.Payment], e)
		if len(e.aliases) == 0 {
			unknown[e.Payment] = append(unknown[e.Payment], e)
		}
	}
	for _, row := range due {
		money := row.money()
		switch {
		case len(equal[money]) == 0:
			continue
		case row.reference == "":
			row.suspectPayments(equal[money], "it has no reference, and the same was paid")
			continue
		case spreadsheetError.MatchString(row.reference):
			row.suspectPayments(equal[money], "a spreadsheet has put an error in place of its reference, and the same was paid")
			continue
		case mayHaveLostDigits(row.reference):
			row.suspectPayments(unread[money], "a spreadsheet may have cut its reference short, and the same was paid")
		case strings.Contains(row.reference, "?"): // a reference that is not ASCII is posted as a hash
			row.suspectPayments(unread[money], "a spreadsheet may have put a question mark for a letter of its reference, and the same was paid")
		default:
			row.suspectPayments(unknown[money], "the same was paid with a reference that cannot be compared,")
		}
		looks := row.looks()
		if len(unread[money]) > 0 { // release 0.3.0's app and libraries left the payee's number in their aliases
			looks.rewritings = append(looks.rewritings, client.AliasesOf(spelledOut(row.text(), row.Account))[0])
		}
		found := alike.find(money, looks)
		if spreadsheetsForm.MatchString(row.reference) {
			row.suspectRewritten(equal[money], found)
		}
		slices.SortFunc(found, func(a, b *earlier) int { return cmp.Compare(a.number, b.number) })
		row.suspectPayments(found, "the same was paid with a reference like this one,")
	}
}

// mostSources bounds the work for a row that equals very many payments.
const mostSources = 1000

// suspectRewritten goes by what a spreadsheet writes, since what it reads cannot all be listed.
func (r *Row) suspectRewritten(equal, suspected []*earlier) {
	sources := slices.DeleteFunc(slices.Clone(equal[max(0, len(equal)-mostSources):]), func(e *earlier) bool {
		return e.text() == "" || !mayBeSourceOf(client.InvoiceOf(e.text(), e.Account), r.reference) || slices.Contains(suspected, e)
	})
	r.suspectPayments(sources, "a spreadsheet may have rewritten its reference, and the same was paid")
}

// suspectFellows does with no journal what [File.suspectEdits] does with one. A payment that shares
// a transaction with a paid row came from the same file, so if no row asks for it, its row has changed or gone.
func (p *past) suspectFellows(due []*Row) {
	byMoney, byName := map[Payment][]*earlier{}, map[string][]*earlier{}
	for _, e := range p.referenced {
		if e.line != nil && p.together[e.line.Transaction] {
			byMoney[e.Payment], byName[e.name] = append(byMoney[e.Payment], e), append(byName[e.name], e)
		}
	}
	if len(byMoney) == 0 {
		return
	}
	for _, row := range due {
		if row.reference != "" { // the others are asked about any equal payment
			row.suspectPayments(byMoney[row.money()], "along with other rows of this file, the same was paid")
			row.suspectPayments(byName[nameOf(row.reference)], "along with other rows of this file, another payment was made")
		}
	}
}

// suspectOtherPayees asks about a row whose reference has paid its amount to an account that the file does not give it.
// That row's account may have been changed, or two payees may number their invoices alike.
func (f *File) suspectOtherPayees(due []*Row, p *past) {
	shared := slices.DeleteFunc(slices.Clone(due), func(row *Row) bool { return !row.shared() })
	if len(shared) == 0 {
		return
	}
	listed, bySum := map[invoice]bool{}, map[Payment][]*earlier{}
	for i := range f.Rows {
		listed[invoice{f.Rows[i].Account, fold(f.Rows[i].reference)}] = true
	}
	for _, e := range p.referenced {
		bySum[e.sum()] = append(bySum[e.sum()], e)
	}
	type use struct {
		sum       Payment
		reference string
	}
	others := map[use][]*earlier{}
	for _, row := range shared {
		key := use{row.sum(), row.reference}
		found, known := others[key]
		if !known {
			plain, alias := nameOf(row.reference), client.AliasesOf(row.text())[0]
			for _, e := range bySum[row.sum()] {
				mayBeQualified := len(e.aliases) == 0 || slices.Contains(e.aliases, alias) // which spares most of the hashing
				named := e.name == plain || mayBeQualified && e.isUnder(qualifiedForms(nil, row.reference, e.Account))
				if named && !listed[invoice{e.Account, fold(row.reference)}] {
					found = append(found, e)
				}
			}
			others[key] = found
		}
		if len(found) > 0 {
			row.suspectPayments(found, fmt.Sprintf("its reference has paid that amount to another account, lastly %s,", client.FormatAccount(found[len(found)-1].Account)))
		}
	}
}

// suspectPlain compares a row with the payments that have no reference.
func (p *past) suspectPlain(row *Row, begun *uint64) {
	if !p.mayBePlain(row) {
		return
	}
	why := "it has no reference"
	if row.reference != "" {
		why = "this chain's rules had no references under 90 days ago"
	}
	if line := p.plain[row.money()]; line != nil {
		row.suspect(After{Transactions: line.Transaction + 1}, "%s, and the same was paid with none in block %d", why, line.Height)
	}
	first, bounded := p.firstUnknown(row, begun)
	if bounded && first < p.plainFrom || !bounded && p.partial {
		row.ask(After{}, "%s, and no verifier can show what was paid before transaction %d", why, p.plainFrom)
	}
}
