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

// nextPart returns the reference of the part that follows one.
func nextPart(reference string, payee uint64) string {
	parts := appendParts(nil, client.InvoiceOf(reference, payee), payee)
	if isHash(reference, payee) {
		parts = appendParts(nil, "INVOICE", payee)
	}
	return parts[min(slices.Index(parts, reference)+1, len(parts)-1)]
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

// parts sums a payer's payments by payee, asset and first alias, which an invoice's parts share.
type parts struct {
	// By payee and asset, the largest row.
	largest map[Payment]uint64
	sums    map[lookalike]earlier
	several []*earlier // each sum of more than one, as it grew
	// unnamed could be parts, and have no aliases, as a program's may not.
	unnamed []*earlier
}

func partsFor(due []*Row) parts {
	s := parts{largest: map[Payment]uint64{}, sums: map[lookalike]earlier{}}
	for _, row := range due {
		to := Payment{Account: row.Account, Asset: row.Asset}
		s.largest[to] = max(s.largest[to], row.Amount)
	}
	return s
}

func (s *parts) add(e earlier) {
	to := Payment{Account: e.Account, Asset: e.Asset}
	if e.Amount >= s.largest[to] {
		return
	} else if len(e.aliases) == 0 {
		s.unnamed = append(s.unnamed, new(e))
		return
	}
	invoice := lookalike{money: to, alias: e.aliases[0]}
	before, further := s.sums[invoice]
	e.Amount, e.number = e.Amount+before.Amount, max(e.number, before.number)
	if s.sums[invoice] = e; further {
		s.several = append(s.several, new(e))
	}
}

// suspect asks about a row whose amount has been paid in parts, under a reference like its own.
// It comes after the statement, from which a part with no aliases gets them.
func (s *parts) suspect(due []*Row) {
	unread := map[Payment]uint64{} // the number of the last
	for _, e := range s.unnamed {
		if e.text() == "" {
			unread[e.Payment] = max(unread[e.Payment], e.number)
		} else {
			e.aliases = looksOf(e.text(), e.Account).aliases
			s.add(*e)
		}
	}
	if len(s.several) == 0 && len(unread) == 0 {
		return
	}
	alike := lookalikes[*earlier]{}
	for _, e := range s.several {
		alike.add(e.Payment, looks{aliases: e.aliases}, e)
	}
	for _, row := range due {
		if row.reference == "" {
			continue
		}
		looks := row.looks()
		if found := alike.find(row.money(), looks); len(found) > 0 {
			last := slices.MaxFunc(found, func(a, b *earlier) int { return cmp.Compare(a.number, b.number) })
			row.suspect(last.place(), "the same was paid in parts, with a reference like this one")
		}
		rest := Payment{Account: row.Account, Asset: row.Asset}
		known, some := s.sums[lookalike{money: rest, alias: looks.aliases[0]}]
		rest.Amount = row.Amount - min(known.Amount, row.Amount)
		if number, paid := unread[rest]; some && paid {
			row.suspect(After{References: max(number, known.number) + 1}, "a part was paid with a reference like this one, and the rest with one that cannot be compared")
		}
	}
}
