package payrun

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/tidewell/quayside/client"
)

// The app can pay an invoice in parts: "1001", "1001 @42/2" and so on. The chain compares single amounts, so the commands compare their sum.

const maxParts = 9

// appendParts appends the references of an invoice's second and later parts.
func appendParts(to []string, invoice string, payee uint64) []string {
	for part := 2; part <= maxParts; part++ {
		to = append(to, client.ShortReference(fmt.Sprint(spelledOut(invoice, payee), "/", part), payee))
	}
	return to
}

// laterParts appends the references that may have paid more of a row's invoice, if one has paid its payee another amount.
func (r *Row) laterParts(to []string, used uses) []string {
	differs := func(spelling string) bool {
		use, ok := used[spelling]
		return ok && use.Account == r.Account && use != r.money()
	}
	if r.reference == "" || used[r.reference] == r.money() || !slices.ContainsFunc(r.spellings(nil, used), differs) {
		return to
	}
	for _, invoice := range slices.Compact(slices.Sorted(slices.Values(variants(nil, withoutPayee(r.reference, r.Account), r.original)))) {
		to = appendParts(to, invoice, r.Account)
	}
	return to
}

// withLaterParts adds them to the first payment of a row's invoice.
func (r *Row) withLaterParts(first Payment, used uses) Payment {
	for _, reference := range r.laterParts(nil, used) {
		if part := used[reference]; part.Account == first.Account && part.Asset == first.Asset {
			first.Amount += part.Amount
		}
	}
	return first
}

// partSums has the payments of each payee and asset by their first alias, which an invoice's parts share.
type partSums map[lookalike]earlier

// add returns the invoice's sum so far, unless the payment is its first.
func (s partSums) add(e earlier) *earlier {
	if len(e.aliases) == 0 {
		return nil
	}
	invoice := lookalike{money: Payment{Account: e.Account, Asset: e.Asset}, alias: e.aliases[0]}
	before, further := s[invoice]
	e.Amount, e.number = e.Amount+before.Amount, max(e.number, before.number)
	if s[invoice] = e; !further {
		return nil
	}
	return new(e)
}

// suspectParts asks about a row whose amount has been paid in parts, under a reference like its own.
func (p *past) suspectParts(due []*Row) {
	if len(p.inParts) == 0 {
		return
	}
	alike := lookalikes[*earlier]{}
	for _, e := range p.inParts {
		alike.add(e.Payment, looks{aliases: e.aliases}, e)
	}
	for _, row := range due {
		if found := alike.find(row.money(), row.looks()); row.reference != "" && len(found) > 0 {
			last := slices.MaxFunc(found, func(a, b *earlier) int { return cmp.Compare(a.number, b.number) })
			row.suspect(last.place(), "the same was paid in parts, with a reference like this one")
		}
	}
}
