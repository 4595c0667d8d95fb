package exchange_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/sys/knownbug"
)

// spelt is a payment of 50 to account 0.
func spelt(text string, aliases uint8) frame.Op {
	op := pay(0, usd, 50)
	op.Reference, op.Aliases.Count, op.Aliases.Names[0] = frame.NewReference(text), aliases, uint64(len(text))
	return op
}

func TestTwoSpellingsPayOnceIfEitherHasAliases(t *testing.T) { // CL20
	x := open(t)
	x.expect(exchange.OK, 1, spelt("INV-2027-01", 1), spelt("Bill 7", 0), spelt("bill/07", 0), spelt("INV-202-71", 0), spelt("INV-2027-01 @0/2", 0))
	x.expect(exchange.SimilarReference, 1, spelt("inv 2027/1", 0), spelt("BILL-7", 1), spelt("bill7 @0", 1))
	x.expect(exchange.OK, 2, spelt("inv 2027/1", 0))
	another := spelt("BILL-7", 1)
	another.Aliases.After = x.NextReference()
	x.expect(exchange.OK, 1, another)
}

func TestAReferenceCostsNoMoreThanItsPayerSignedFor(t *testing.T) { // RU105
	setup := testSetup
	setup.ReferenceRoom = 4
	x := openWith(t, setup, nil, []exchange.Holding{{Asset: usd, Amount: funds}})
	x.expect(exchange.OK, 1, spelt("a", 0), spelt("b", 0))
	op := spelt("c", 0)
	op.Capped = true
	x.expect(exchange.StateFull, 1, op)
	op.MaxFee = 1
	x.expect(exchange.OK, 1, op)
	require.EqualValues(t, funds-151, x.Balance(1, usd).Available)
}

func TestAPaymentThatNamesNoFeePaysNoMoreThanItsPayerRead(t *testing.T) {
	const symptom = "it has paid a fee that rose"
	knownbug.Expect(t, knownbug.Bug{ID: "RU105", Symptom: symptom}, func(t *testing.T) {
		setup, rich := testSetup, []exchange.Holding{{Asset: usd, Amount: funds}}
		setup.ReferenceRoom = 4
		x := openWith(t, setup, nil, rich, rich)
		_, read := x.References()
		x.expect(exchange.OK, 2, spelt("a", 0), spelt("b", 0))
		x.do(1, spelt("c", 0))
		require.GreaterOrEqual(t, x.Balance(1, usd).Available, funds-50-read, symptom)
	})
}
