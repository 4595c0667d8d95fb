package exchange_test

import (
	"crypto/sha512"
	"encoding/hex"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/state"
)

func invoice(text string, op frame.Op) frame.Op {
	op.Reference = frame.NewReference(text)
	return op
}

func invoices(first, count int) []frame.Op {
	return many(count, func(i uint32) frame.Op { return invoice(fmt.Sprint("INV-", first+int(i)), pay(2, credit, 1)) })
}

func TestAReferenceIsPaidOnceByAnAccount(t *testing.T) {
	x := open(t)
	bill := invoice("INV-7", pay(2, credit, 100))
	x.expect(exchange.InsufficientFunds, 1, invoice("INV-7", pay(2, credit, funds+1)))
	x.expect(exchange.NoSuchAccount, 1, invoice("INV-7", pay(99, credit, 1)))
	require.Equal(t, []exchange.Outcome{exchange.OK, exchange.DuplicateReference}, x.do(1, bill, bill), "a failure leaves it unused")

	x.expect(exchange.OK, 1, frame.Op{Kind: frame.AddKey, PublicKey: goodKey()})
	const otherKey = 4
	x.expect(exchange.DuplicateReference, otherKey, bill)
	require.Equal(t, []exchange.Outcome{exchange.DuplicateReference}, x.apply(frame.Placed{Kind: frame.Forced, Bytes: unsigned(1, 0, bill)}))
	x.expect(exchange.ReferenceConflict, 1,
		invoice("INV-7", pay(3, credit, 100)), invoice("INV-7", pay(2, usd, 100)), invoice("INV-7", pay(2, credit, 101)))
	require.EqualValues(t, funds+100, x.Balance(2, credit).Available)

	x.expect(exchange.OK, 3, bill)
	x.expect(exchange.OK, 1, invoice("inv-7", pay(2, credit, 100)), pay(3, credit, funds-200))
	x.expect(exchange.DuplicateReference, 1, bill) // and not for want of funds

	paid, used := x.Reference(1, bill.Reference)
	require.True(t, used)
	require.Equal(t, exchange.Payment{To: 2, Asset: credit, Amount: 100}, paid)
	for _, account := range []uint64{0, 2, 99, 1<<32 + 1} {
		_, used = x.Reference(account, bill.Reference)
		require.False(t, used, account)
	}
	x.audit()
}

func TestAReferenceIsRememberedFor90DaysAndThenItsCellIsEmptied(t *testing.T) {
	const count, lastOfDay = 1000, exchange.DefaultDayBlocks - 1
	x := open(t)
	x.height = lastOfDay
	x.expect(exchange.OK, 1, invoices(0, count)...)
	x.height += exchange.ReferenceDays * exchange.DefaultDayBlocks
	x.expect(exchange.OK, 1, invoices(count, count)...)
	x.expect(exchange.DuplicateReference, 1, invoices(0, 2*count)...)

	x.height++
	for n := range count / 2 { // each forgets two, from the middle of a tree that still holds younger ones
		x.expect(exchange.OK, 3, invoices(n, 1)...)
		for _, op := range invoices(2*n, 3) {
			_, used := x.Reference(1, op.Reference)
			require.Equal(t, op == invoices(2*n+2, 1)[0], used)
		}
	}
	x.expect(exchange.DuplicateReference, 1, invoices(count, count)...)
	room, _ := x.References()
	require.EqualValues(t, count+count/2, room.Used)
	require.Equal(t, state.Cell{}, *x.host.State.Get(6<<state.RegionBits | 1))
	x.expect(exchange.OK, 1, invoices(0, count)...)
}

func TestReferencesAreBoundedAndPriced(t *testing.T) {
	setup := testSetup
	setup.ReferenceRoom = 64
	x := openWith(t, setup, nil, []exchange.Holding{{Asset: usd, Amount: funds}, {Asset: credit, Amount: funds}},
		[]exchange.Holding{{Asset: credit, Amount: 5}})
	x.expect(exchange.OK, 1, invoices(0, 32)...)
	require.EqualValues(t, funds, x.Balance(1, usd).Available, "half of the room is free")
	x.expect(exchange.InsufficientFee, 2, invoices(0, 1)...)

	x.expect(exchange.OK, 1, invoices(32, 32)...)
	require.EqualValues(t, funds-2*(1<<16-1), x.Balance(1, usd).Available, "the price doubles 15 times")
	require.Zero(t, x.Balance(exchange.FeeAccount, usd).Available, "or the operator could fill it for nothing")
	x.expect(exchange.StateFull, 1, invoices(64, 1)...)
	x.expect(exchange.DuplicateReference, 1, invoices(0, 64)...)
	x.expect(exchange.OK, 1, pay(2, credit, 1))

	x.height += (exchange.ReferenceDays + 1) * exchange.DefaultDayBlocks
	x.expect(exchange.OK, 2, invoices(0, 5)...) // in the place of forgotten ones, for nothing
	x.expect(exchange.DuplicateReference, 2, invoices(0, 5)...)
}

// The sequencer foresees a transaction's writes without knowing its block.
func TestWritesDoNotDependOnTheBlockWithinADay(t *testing.T) {
	early, late := open(t), open(t)
	early.height, late.height = 1, exchange.DefaultDayBlocks-1
	for _, x := range []*venue{early, late} {
		x.expect(exchange.OK, 1, invoice("INV-7", pay(2, usd, 1)), sell(1, 10, 1))
		x.expect(exchange.OK, 2, buy(1, 10, 1))
	}
	require.Equal(t, early.host.State.Root(), late.host.State.Root())
}

// BenchmarkReferences is one payer's invoices, each under a new reference. Give it -benchtime 1000000x.
func BenchmarkReferences(b *testing.B) {
	x := open(b)
	x.host.Recorder = nil
	var frames []frame.Placed
	for n := 0; n < b.N; n += frame.MaxOps {
		frames = append(frames, sequenced(frame.TxWork, unsigned(1, uint64(len(frames)), invoices(n, frame.MaxOps)...)))
	}
	b.ResetTimer()
	for _, p := range frames {
		x.host.Apply(p, true)
	}
	b.StopTimer()
	room, _ := x.References()
	require.GreaterOrEqual(b, room.Used, uint64(b.N))
}

func TestPagesListEachReferenceOnceThoughOthersAreForgottenBetweenThem(t *testing.T) {
	const old, young = 300, 200
	setup := testSetup
	setup.ReferenceRoom = 1024
	for _, limit := range []int{1, 7, 100, 1000} {
		x := openWith(t, setup, nil, []exchange.Holding{{Asset: usd, Amount: funds}, {Asset: credit, Amount: funds}}, nil)
		const year = 365 * exchange.DefaultDayBlocks
		for n := range 2 { // so that the young ones lie across the ring's end
			x.expect(exchange.OK, 1, invoices(1000+n*old, old)...)
			x.height += year
		}
		x.expect(exchange.OK, 1, invoices(2000, old)...)
		x.height += exchange.ReferenceDays * exchange.DefaultDayBlocks
		x.expect(exchange.OK, 1, invoices(0, young)...)
		x.height += exchange.DefaultDayBlocks

		listed := map[exchange.ReferenceName][]exchange.Remembered{}
		for from, more := uint64(0), true; more; more = from != 0 {
			var page []exchange.Remembered
			page, from = x.ListReferences(1, from, limit)
			for _, used := range page {
				listed[used.Name] = append(listed[used.Name], used)
			}
			x.expect(exchange.DuplicateReference, 1, invoices(0, 2)...) // which forgets four
		}
		for n, op := range invoices(0, young) {
			name := exchange.NameOf(op.Reference)
			want := exchange.Remembered{To: 2, Asset: credit, Amount: 1, Name: name, Number: uint64(3*old + n)}
			require.Equal(t, []exchange.Remembered{want}, listed[name], "limit %d", limit)
		}
		require.EqualValues(t, 3*old+young, x.NextReference())
		for _, account := range []uint64{2, 99} {
			page, next := x.ListReferences(account, 0, limit)
			require.Empty(t, page)
			require.Zero(t, next)
		}
	}
}

func TestAReferencesNameIsAsTheAPISays(t *testing.T) {
	sum := sha512.Sum512([]byte("\x01INV-7"))
	require.Equal(t, hex.EncodeToString(sum[:16]), exchange.NameOf(frame.NewReference("INV-7")).String())
}
