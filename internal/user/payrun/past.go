package payrun

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/client"
	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
)

// past is what the chain shows of a payer's payments that some rows could be taken for.
type past struct {
	now After // it has all payments before this
	// unguarded is set for 90 days after edition 0, whose payments have no references.
	unguarded bool

	// The state has every payment with a reference, however short history is. These are oldest first.
	referenced []*earlier
	parts      parts
	// together has the transactions that paid rows of this file, and that its journal lacks.
	together map[uint64]bool
	// Only a statement has those with none. This is the latest of each, from transaction plainFrom on.
	plain     map[Payment]*api.StatementLine
	plainFrom uint64
	partial   bool // no verifier keeps all of the statement's latest lines
}

// earlier is a payment that the chain remembers under a reference.
type earlier struct {
	Payment
	name    string
	number  uint64
	aliases []uint64
	line    *api.StatementLine // nil unless the statement's latest lines have it
	earmark *api.Earmark       // nil for a transfer
}

func nameOf(reference string) string { return exchange.NameOf(frame.NewReference(reference)).String() }

// isHash reports whether a reference on the chain stands for text that it does not show.
func isHash(reference string, payee uint64) bool {
	return len(client.InvoiceOf(reference, payee)) > frame.MaxReferenceText
}

// text returns the payment's reference, or "" if that cannot be read.
func (e *earlier) text() string {
	posted := cmp.Or(e.earmark.GetReference(), e.line.GetReference())
	if isHash(posted, e.Account) {
		return ""
	}
	return posted
}

func (e *earlier) String() string {
	switch {
	case unreleased(e.earmark):
		return fmt.Sprintf("or rather earmarked, under %q, and not all released", e.earmark.Reference)
	case e.earmark != nil:
		return fmt.Sprintf("by the earmark %q", e.earmark.Reference)
	case e.line == nil:
		return "further back than a statement shows"
	}
	return fmt.Sprintf("under %q in block %d", e.line.Reference, e.line.Height)
}

// memory is how long the chain is sure to remember a reference, and so how long the end of edition 0 leaves a gap.
const memory = exchange.ReferenceDays * 24 * time.Hour

// reading says which payments to look for.
type reading struct {
	client *client.Client
	payer  uint64
	rules  *api.FindReferencesResponse
	due    []*Row
	paid   []*Row          // those of which the journal has no transaction
	ours   map[string]bool // the ids of transactions that are accounted for
	// begun, if the run goes on, is the first transaction that its earlier checks may not have seen.
	begun *uint64
}

func (r reading) read(ctx context.Context) (*past, error) {
	upgraded := r.rules.UpgradedHeight
	p := &past{now: placeOf(r.rules), plain: map[Payment]*api.StatementLine{}}
	p.unguarded = upgraded != 0 && r.rules.Position.GetHeight() <= upgraded+uint64(memory/r.client.Genesis().BlockTime())
	if err := r.readReferenced(ctx, p); err != nil {
		return nil, err
	}
	wanted, from := map[Payment]bool{}, p.now.Transactions
	for _, row := range r.due {
		if p.mayBePlain(row) {
			wanted[row.money()] = true
		}
		if first, bounded := p.firstUnknown(row, r.begun); bounded {
			from = min(from, first)
		}
	}
	if len(wanted) == 0 && len(p.referenced) == 0 && len(p.parts.unnamed) == 0 {
		return p, nil
	}
	latest, err := r.client.LatestStatement(ctx, r.payer)
	if err != nil {
		return nil, err
	}
	p.plainFrom, p.partial = latest.From, latest.Partial
	take := func(page *api.GetStatementResponse) {
		for _, line := range page.Lines {
			payment, ok := paymentIn(line)
			if ok && wanted[payment] && line.Reference == "" && !r.ours[line.TransactionId] && line.Transaction >= p.plain[payment].GetTransaction() {
				p.plain[payment] = line
			}
		}
	}
	take(latest)
	p.readTexts(latest.Lines)
	p.together = transactionsOf(r.paid, latest.Lines)
	if len(wanted) == 0 || from >= latest.From {
		return p, nil
	}
	for page, err := range r.client.SinceRead().Statement(ctx, r.payer, &from) {
		if client.IsDropped(err) {
			return p, nil
		} else if err != nil {
			return nil, err
		}
		if page.From >= latest.From {
			break
		}
		take(page)
	}
	p.plainFrom = from
	return p, nil
}

// readReferenced keeps the payments that equal a row. For a row whose reference another payee has, it keeps those of its amount to anybody,
// and the one under that reference.
func (r reading) readReferenced(ctx context.Context, p *past) error {
	equal, toAnybody, payees := map[Payment]bool{}, map[Payment]bool{}, map[uint64]bool{}
	names := map[string]bool{}
	for _, row := range r.due {
		equal[row.money()], payees[row.Account] = true, true
		if row.shared() {
			toAnybody[row.sum()], names[nameOf(row.reference)] = true, true
		}
	}
	if len(toAnybody) > 0 {
		payees = nil
	}
	p.parts = partsFor(r.due)
	for used, err := range r.client.Remembered(ctx, r.payer, payees) {
		if err != nil {
			return err
		}
		e := earlier{Account: used.To, Asset: uint16(used.Asset), Amount: used.Amount, name: used.Name, number: used.Number, earmark: used.Earmark}
		e.aliases = slices.DeleteFunc(used.Aliases, func(alias uint64) bool { return alias == raceAlias })
		// An earmark counts as all that its payee has or may yet get. If a part was returned, it also counts as its invoice's whole amount.
		if e.Amount += e.earmark.GetRemaining(); e.Amount == 0 {
			continue
		}
		p.parts.add(e)
		for _, e.Amount = range slices.Compact([]uint64{e.Amount, e.Amount + e.earmark.GetReturned()}) {
			if equal[e.Payment] || toAnybody[e.sum()] || names[e.name] {
				p.referenced = append(p.referenced, new(e))
			}
		}
	}
	slices.SortFunc(p.referenced, func(a, b *earlier) int { return cmp.Compare(a.number, b.number) })
	return nil
}

func (p *past) readTexts(lines []*api.StatementLine) {
	byName := make(map[string][]*earlier, len(p.referenced))
	for _, e := range slices.Concat(p.referenced, p.parts.unnamed) {
		byName[e.name] = append(byName[e.name], e)
	}
	for _, line := range lines {
		if payment, ok := paymentIn(line); ok && line.Reference != "" && len(byName) > 0 {
			for _, e := range byName[nameOf(line.Reference)] {
				if e.Payment == payment {
					e.line = line
				}
			}
		}
	}
}

// mayBePlain reports whether a payment with no reference could be a row's.
func (p *past) mayBePlain(row *Row) bool { return row.reference == "" || p.unguarded }

// firstUnknown returns the transaction from which all payments with no reference must be seen, to clear a row.
// With no bound, a row that has no reference is compared with the statement's latest lines.
func (p *past) firstUnknown(row *Row, begun *uint64) (first uint64, bounded bool) {
	if !p.mayBePlain(row) {
		return 0, false
	}
	if row.answer != nil {
		first = row.answer.Transactions
	}
	if begun != nil && !p.unguarded {
		first = max(first, *begun)
	}
	return first, p.unguarded || row.answer != nil || begun != nil
}

// named is a payment's money, and the name of its reference.
type named struct {
	Payment
	name string
}

// transactionsOf returns the transactions in which a statement shows some rows paid.
func transactionsOf(rows []*Row, lines []*api.StatementLine) map[uint64]bool {
	paid, found := map[named]bool{}, map[uint64]bool{}
	for _, row := range rows {
		for _, spelling := range row.spellings(nil, nil) {
			paid[named{row.money(), nameOf(spelling)}] = true
		}
	}
	for _, line := range lines {
		if payment, ok := paymentIn(line); ok && len(paid) > 0 && line.Reference != "" && paid[named{payment, nameOf(line.Reference)}] {
			found[line.Transaction] = true
		}
	}
	return found
}

// dropOwn leaves out the payments that a file's rows account for.
func (p *past) dropOwn(f *File) {
	among, own := map[Payment]bool{}, map[named]bool{}
	for _, e := range p.referenced {
		among[e.Payment] = true
	}
	for _, row := range f.rows(func(row *Row) bool { return among[row.money()] && row.doubt == nil && row.Result != AnsweredPaid }) {
		// A variant that has landed since an unpaid row was looked up is not its own, since it would not stop it.
		spellings := qualifiedForms([]string{row.reference}, row.reference, row.Account)
		if !row.unpaid() || row.reference == "" {
			spellings = row.spellings(nil, nil)
		}
		for _, spelling := range spellings {
			own[named{row.money(), nameOf(spelling)}] = true
		}
	}
	p.referenced = slices.DeleteFunc(p.referenced, func(e *earlier) bool { return own[named{e.Payment, e.name}] && !unreleased(e.earmark) })
}

func paymentIn(line *api.StatementLine) (Payment, bool) {
	return Payment{Account: line.GetCounterparty(), Asset: uint16(line.Asset), Amount: line.Debit}, line.Reason == "transfer" && line.Debit > 0
}
