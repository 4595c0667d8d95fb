package exchange_test

import (
	"crypto/sha512"
	"encoding/binary"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/client"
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

// asSent is a payment of 50 to account 0 as today's clients sign it, with aliases or without.
func asSent(text string, withAliases bool) frame.Op {
	if withAliases {
		return client.CapFee(client.PayUnlessSimilar(0, usd, 50, text, 0), 0)
	}
	return client.CapFee(client.Pay(0, usd, 50, text), 0)
}

func TestHashedSpellingsPayOnceIfOneHasAliases(t *testing.T) { // CL20, PA115
	for _, pair := range [][2]frame.Op{
		{asSent("märz-1", true), asSent("MÄRZ-1", false)},
		{asSent("März 2027 @0", true), asSent("MÄRZ 2027", false)},
		{asSent("März 2027", true), asSent(client.ShortReference("März 2027 @0", 0), false)},
		{asSent("März 2027 @0", true), spelt("März 2027 @0", 0)}, // as release 0.3.0 posts it
		{asSent("März 2027", true), spelt("März 2027 @0", 0)},
	} {
		x := open(t)
		x.expect(exchange.OK, 1, pair[0], spelt("INV-1", 0))
		x.expect(exchange.SimilarReference, 1, pair[1])
		x.expect(exchange.OK, 2, pair[1], asSent("Jänner", false))
		x.expect(exchange.SimilarReference, 2, pair[0])
	}
}

func TestACheckedTransferMissesNoEqualPaymentSinceItsCheck(t *testing.T) { // CL20
	setup, rich := testSetup, []exchange.Holding{{Asset: usd, Amount: funds}}
	setup.ReferenceRoom = 64
	x := openWith(t, setup, nil, rich, rich)
	checked := func(text string) frame.Op {
		op := spelt(text, 1)
		op.Aliases.Checked, op.Aliases.After = true, x.NextReference()
		return op
	}
	row := func(payer uint32, amount uint64, text string) uint64 {
		le := binary.LittleEndian
		sum := sha512.Sum512(append(le.AppendUint16(le.AppendUint32(le.AppendUint32(le.AppendUint64(nil, amount), payer), 0), usd), text...))
		return le.Uint64(sum[:]) % uint64(setup.ReferenceRoom)
	}
	fillRowsOf := func(payer uint32) {
		for _, text := range []string{"*", "LINV227142"} {
			for amount, left := uint64(51), 4; left > 0; amount++ {
				if op := spelt(fmt.Sprint(payer, text, amount), 0); row(1, amount, "*") == row(payer, 50, text) {
					op.Amount, left = amount, left-1
					x.expect(exchange.OK, 1, op)
				}
			}
		}
	}
	held := checked("INV-2027-0142")
	x.expect(exchange.OK, 1, spelt("INV20270142", 0))
	x.expect(exchange.SimilarReference, 1, held)
	fillRowsOf(1)
	x.expect(exchange.SimilarReference, 1, held)
	x.expect(exchange.OK, 1, checked("INV-8"))
	fillRowsOf(2)
	x.expect(exchange.OK, 2, held) // strangers alone cannot stop it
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

func TestUnderEdition2APaymentPaysNoMoreThanItsPayerRead(t *testing.T) {
	const symptom = "it has paid a fee that rose"
	knownbug.Expect(t, knownbug.Bug{ID: "RU105", Symptom: symptom}, func(t *testing.T) {
		setup, rich := testSetup, []exchange.Holding{{Asset: usd, Amount: funds}}
		setup.Edition, setup.ReferenceRoom = 2, 4
		x := openWith(t, setup, nil, rich, rich)
		_, read := x.References()
		x.expect(exchange.OK, 2, spelt("a", 0), spelt("b", 0))
		x.do(1, spelt("c", 0))
		require.GreaterOrEqual(t, x.Balance(1, usd).Available, funds-50-read, symptom)
	})
}

func TestUnderEdition2AnEarlierReleaseMeetsALongSharedInvoice(t *testing.T) {
	const symptom = "it is paid under both references"
	knownbug.Expect(t, knownbug.Bug{ID: "PA115", Symptom: symptom}, func(t *testing.T) {
		setup := testSetup
		setup.Edition = 2
		x := openWith(t, setup, nil, []exchange.Holding{{Asset: usd, Amount: funds}})
		x.expect(exchange.OK, 1, spelt("#hLEyV3JvJddKBnD_IpFjRw@0", 1))
		x.do(1, spelt("März 2027 @0", 0))
		require.EqualValues(t, funds-50, x.Balance(1, usd).Available, symptom)
	})
}

func TestAProgramsAliasesMeetAnEarlierHashThatHasNoHint(t *testing.T) {
	const symptom = "both spellings are paid"
	knownbug.Expect(t, knownbug.Bug{ID: "CL20", Symptom: symptom}, func(t *testing.T) {
		x := open(t)
		x.expect(exchange.OK, 1, spelt("MÄRZ-1", 0))
		require.Equal(t, []exchange.Outcome{exchange.SimilarReference}, x.do(1, asSent("märz-1", true)), symptom)
	})
}

func TestAPersonsHashedInvoiceDoesNotStopAProgramsLongIDs(t *testing.T) { // RU251
	const id = "order-6f1c2a4e-1111-4222-8333-123456789ab"
	x := open(t)
	x.expect(exchange.OK, 1, asSent("Büromiete", true), asSent("Büroreinigung @0", true))
	x.expect(exchange.OK, 1, spelt(id+"1", 0), asSent(id+"2", false), asSent(client.ShortReference(id+"3 @0", 0), false))
	x.expect(exchange.OK, 1, asSent("Bürobedarf", true))
}

// overtake has a program pay between a person's check and transfer, and returns the transfer's outcome.
func overtake(t *testing.T, typed, programs string) exchange.Outcome {
	x, checked := open(t), asSent(typed, true)
	checked.Aliases.Checked, checked.Aliases.After = true, x.NextReference()
	x.expect(exchange.OK, 1, spelt(programs, 0))
	return x.do(1, checked)[0]
}

func TestAProgramsOtherPaymentDoesNotStopACheckedTransfer(t *testing.T) { // RU252
	for _, texts := range [][2]string{{"RENT", "order-1"}, {"INV-12", "INV-13"}} {
		require.Equal(t, exchange.OK, overtake(t, texts[0], texts[1]), texts)
	}
}

func TestAnySpellingStopsACheckedTransfer(t *testing.T) { // CL20
	for _, texts := range [][2]string{{"INV-2027-0142", "inv20270142"}, {"100.50", "100,5"}, {"INV-7", "inv 7 @0/2"}, {"märz-2", "MARZ-2"}, {"märz-1", "MÄRZ-1"}} {
		require.Equal(t, exchange.SimilarReference, overtake(t, texts[0], texts[1]), texts)
		require.Equal(t, exchange.SimilarReference, overtake(t, texts[1], texts[0]), texts)
	}
}

func TestAProgramsOtherPaymentDoesNotStopACheckedTransferThatIsHashed(t *testing.T) {
	const symptom = "an unrelated payment is refused"
	knownbug.Expect(t, knownbug.Bug{ID: "RU252", Symptom: symptom}, func(t *testing.T) {
		require.Equal(t, exchange.OK, overtake(t, "Büromiete", "order-1"), symptom)
	})
}

func TestAPlainPaymentThatComesSecondMeetsEverySpelling(t *testing.T) {
	const symptom = "both spellings are paid"
	knownbug.Expect(t, knownbug.Bug{ID: "CL20", Symptom: symptom}, func(t *testing.T) {
		x, first := open(t), spelt("INV-2027-0142", 1)
		first.Aliases.Checked = true
		x.expect(exchange.OK, 1, first)
		x.do(1, spelt("INV20270142", 0))
		require.EqualValues(t, funds-50, x.Balance(1, usd).Available, symptom)
	})
}
