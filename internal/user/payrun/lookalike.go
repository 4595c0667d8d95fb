package payrun

import (
	"slices"

	"github.com/tidewell/quayside/client"
)

// looks is what a reference may have in common with another spelling of it.
type looks struct{ aliases, rewritings []uint64 }

// looksOf takes a reference as it was typed or posted for a payee.
func looksOf(reference string, payee uint64) looks {
	reference = client.InvoiceOf(reference, payee)
	return looks{client.AliasesOf(reference), rewritings(reference)}
}

// lookalikes finds payments by their money and the looks of their references.
type lookalikes[T comparable] map[lookalike][]T

type lookalike struct {
	money     Payment
	alias     uint64
	rewritten bool
}

func (l lookalikes[T]) add(money Payment, of looks, payment T) {
	for _, alias := range of.aliases {
		key := lookalike{money, alias, false}
		l[key] = append(l[key], payment)
	}
	for _, alias := range of.rewritings {
		key := lookalike{money, alias, true}
		l[key] = append(l[key], payment)
	}
}

// find returns each match once. Two references do not match merely because they could be rewritten alike.
func (l lookalikes[T]) find(money Payment, of looks) (found []T) {
	var all []T
	for _, alias := range of.aliases {
		all = slices.Concat(all, l[lookalike{money, alias, false}], l[lookalike{money, alias, true}])
	}
	for _, alias := range of.rewritings {
		all = append(all, l[lookalike{money, alias, false}]...)
	}
	seen := map[T]bool{}
	for _, payment := range all {
		if !seen[payment] {
			seen[payment], found = true, append(found, payment)
		}
	}
	return found
}
