package exchange_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
)

func aliased(text string, op frame.Op, after uint64, aliases ...uint64) frame.Op {
	op = invoice(text, op)
	op.Aliases.Count, op.Aliases.After = uint8(copy(op.Aliases.Names[:], aliases)), after
	return op
}

func TestAnAliasIsPaidOnceForEachPayment(t *testing.T) {
	x, bill := open(t), pay(2, credit, 100)
	x.expect(exchange.InsufficientFunds, 1, aliased("INV-7", pay(2, credit, funds+1), 0, 7))
	x.expect(exchange.OK, 1, aliased("INV-7", bill, 0, 7, 70))
	x.expect(exchange.DuplicateReference, 1, aliased("INV-7", bill, 0, 7), aliased("INV-7", bill, 9, 8))
	x.expect(exchange.SimilarReference, 1, aliased("inv-7", bill, 0, 7), aliased("inv-7", bill, 0, 1, 2, 70))
	require.EqualValues(t, funds+100, x.Balance(2, credit).Available)

	x.expect(exchange.OK, 3, aliased("inv-7", bill, 0, 7))
	x.expect(exchange.OK, 1, invoice("invoice 7", bill), aliased("a", bill, 0, 1, 1),
		aliased("b", pay(3, credit, 100), 0, 7), aliased("c", pay(2, usd, 100), 0, 7), aliased("d", pay(2, credit, 101), 0, 7))
	page, _ := x.ListReferences(1, 0, 100)
	for _, used := range page {
		if used.Number == 0 {
			require.Equal(t, []uint64{7, 70}, used.Aliases)
		}
	}
	x.audit()
}

func TestAfterPassesOnlyThePaymentsBeforeIt(t *testing.T) {
	x, bill := open(t), pay(2, credit, 100)
	x.expect(exchange.OK, 1, aliased("1-1", bill, 0, 11), aliased("1-01", bill, 1, 11, 101))
	x.expect(exchange.SimilarReference, 1, aliased("1/1", bill, 1, 11), aliased("101", bill, 1, 101))
	x.expect(exchange.OK, 1, aliased("101", bill, 2, 101))
	x.expect(exchange.SimilarReference, 1, aliased("0101", bill, 2, 101))
}

// Each alias is taken over once, so half of the cells that are forgotten have left the index.
func TestAnAliasLastsAsLongAsItsReference(t *testing.T) {
	const count = 300
	x, bill := open(t), pay(2, credit, 1)
	each := func(outcome exchange.Outcome, prefix string, after uint64) {
		for n := range uint64(count) {
			x.expect(outcome, 1, aliased(fmt.Sprint(prefix, n), bill, after, n))
		}
	}
	each(exchange.OK, "first ", 0)
	x.height += exchange.DefaultDayBlocks
	each(exchange.OK, "second ", count)
	x.height += exchange.ReferenceDays * exchange.DefaultDayBlocks
	each(exchange.SimilarReference, "third ", 0)
	require.EqualValues(t, count, x.Aliases())

	x.height += exchange.DefaultDayBlocks
	x.expect(exchange.OK, 3, invoices(0, count/2)...)
	require.EqualValues(t, count, x.Aliases(), "only a transfer with aliases pays to forget them")
	each(exchange.OK, "third ", 0)
	each(exchange.SimilarReference, "fourth ", 0)
	require.EqualValues(t, count, x.Aliases())
	x.audit()
}
