package exchange_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
)

// Each frame declares the fixed work of its operations, and a few fills that are far too few.
func TestNoTradeStarvesAnOperationOfFixedWork(t *testing.T) {
	atEachPrices(t, func(t *testing.T, p prices) {
		referenced := pay(0, usd, 1)
		referenced.Reference = frame.NewReference("invoice")
		kinds := []frame.Op{
			with(frame.ImmediateOrCancel, buy(1, 10, 100)), cancelAll(0), cancelAll(frame.AllMarkets),
			pay(0, usd, 1), referenced, withdraw(usd, 1), cancel(7), addKey(true), openAccount(), revoke(99),
		}
		starved := map[exchange.Outcome]int{}
		for seed := range uint64(200) {
			x, rng := openOn(t, p.edition), rand.New(rand.NewPCG(seed, 0))
			var txs [][]byte
			declared := rng.Uint32N(100)
			var rebates uint32
			plain := exchange.PricesOf(x.Setup())
			for key := range uint64(4) {
				x.expect(exchange.OK, key, many(100, func(i uint32) frame.Op { return sell(100+i, 10, 1) })...)
			}
			for key := range uint64(4) {
				var fixed uint32
				data := x.next(key, many(1+rng.IntN(6), func(uint32) frame.Op {
					op := kinds[rng.IntN(len(kinds))]
					fixed += exchange.WorkOf(&op)
					return op
				})...)
				tx, err := frame.ParseTx(data)
				require.NoError(t, err)
				require.Equal(t, fixed, exchange.FixedWork(&tx.Entry))
				txs, declared, rebates = append(txs, data), declared+fixed, rebates+plain.Rebate(&tx.Entry)
			}
			for _, outcome := range x.apply(sequenced(declared-rebates/exchange.Parts, txs...)) {
				starved[outcome]++
			}
			require.Zero(t, starved[exchange.OutOfWork], "seed %d", seed)
			for _, tx := range x.log.Txs {
				require.LessOrEqual(t, tx.Work, declared)
				declared -= tx.Work
			}
			x.audit()
		}
		require.NotZero(t, starved[exchange.CutShort]*starved[exchange.More])
	})
}

// A sequencer of release 0.2.0 declares nothing for what has expired, and its frames can wait through the upgrade.
func TestAFrameKeepsNoWorkBackForWhatHasExpired(t *testing.T) { // RU80
	for edition := 1; edition <= lastUnpriced; edition++ {
		x := openOld(t)
		x.upgrade(0)
		x.height = 9
		x.expect(exchange.OK, 1, sell(1, 5, 1))
		for next := 2; next <= edition; next++ {
			x.apply(upgradeTo(next, 0, frame.Changes{}))
		}
		require.EqualValues(t, edition, x.Edition())
		accepted := sequenced(exchange.OrderWork+exchange.FillWork, expiring(0, 0, 8, pay(1, usd, 1)), x.next(2, buy(1, 5, 1)), expiring(3, 0, 8, withdraw(usd, 1)))
		require.Equal(t, []exchange.Outcome{exchange.Expired, exchange.OK, exchange.Expired}, x.apply(accepted), "edition %d", edition)
	}
}

func declared(work uint32, extras []uint32, txs ...[]byte) frame.Placed {
	return frame.Placed{Bytes: frame.AppendDeclared(nil, sequenced(0, txs...).Bytes, work, extras)}
}

func TestNoSweepTakesTheWorkThatAFrameKeepsForAnother(t *testing.T) {
	atEachPrices(t, func(t *testing.T, p prices) {
		fixed, fill := 3*p.order, p.fill
		trade := func(work uint32, extras ...uint32) (fills []int) {
			x := openOn(t, p.edition)
			x.expect(exchange.OK, 0, many(100, func(i uint32) frame.Op { return sell(i, 10, 1) })...)
			take := func(key, lots uint64) []byte { return x.next(key, with(frame.ImmediateOrCancel, buy(1, 10, lots))) }
			x.apply(declared(work, extras, take(1, 90), take(2, 2), take(3, 5)))
			for _, tx := range x.log.Txs {
				fills = append(fills, int((tx.Work-exchange.OrderWork)/fill))
			}
			return fills
		}
		require.Equal(t, []int{7, 0, 0}, trade(fixed+7*fill), "with no extras the first takes all")
		require.Equal(t, []int{2, 2, 3}, trade(fixed+7*fill, 0, 2*fill, 3*fill))
		require.Equal(t, []int{0, 2, 5}, trade(fixed+7*fill, 0, 6*fill, fill), "what one leaves goes to the next")
		require.Empty(t, trade(fixed+7*fill-1, 0, 6*fill, fill), "a frame cannot keep more than it declares")
	})
}

func TestAFrameThatDeclaresLessThanItsFixedWorkIsMalformed(t *testing.T) {
	atEachPrices(t, func(t *testing.T, p prices) {
		x := openOn(t, p.edition)
		x.height = 9
		payment := pay(0, usd, 1)
		txs := [][]byte{x.next(1, payment), expiring(2, 0, 8, payment), unsigned(3, 7, payment)}
		fixed := 2 * p.transfer
		if p.edition > lastUnpriced { // what has expired pays too
			fixed += p.transfer
		}
		require.Empty(t, x.apply(sequenced(fixed-1, txs...)))
		require.Equal(t, exchange.Malformed, x.log.Frames[0].Verdict)
		require.Equal(t, []exchange.Outcome{exchange.OK, exchange.Expired}, x.apply(sequenced(fixed, txs...)))
	})
}

func TestTheFixedWorkOfAWrongNumberPaysForNoFill(t *testing.T) {
	atEachPrices(t, func(t *testing.T, p prices) {
		x := openOn(t, p.edition)
		x.expect(exchange.OK, 1, sell(1, 5, 1))
		decoy := unsigned(3, 7, many(10, func(uint32) frame.Op { return pay(0, usd, 1) })...)
		require.Equal(t, []exchange.Outcome{exchange.CutShort}, x.apply(sequenced(10*p.transfer+p.order, decoy, x.next(2, buy(1, 5, 1)))))
	})
}

func TestEdition1CannotReadExtras(t *testing.T) {
	x := openOld(t)
	x.upgrade(0)
	x.apply(declared(100, []uint32{8}, x.next(1, buy(1, 5, 1))))
	require.Equal(t, exchange.Malformed, x.log.Frames[0].Verdict)
}

// If they differed, a transaction could use more than its frame had kept for it.
func TestEveryOperationThatDecodesCostsItsFixedWork(t *testing.T) {
	kinds := map[frame.OpKind]bool{}
	for tag := range byte(0x80) {
		for size := range 200 {
			for filler := byte(1); filler <= 3; filler++ {
				tx, err := frame.ParseBody(append([]byte{0, 0, tag}, slices.Repeat([]byte{filler}, size)...))
				if err == nil {
					op := tx.AppendOps(nil)[0]
					require.Equal(t, exchange.WorkOf(&op), exchange.FixedWork(&tx.Entry), "%x", tx.Body)
					kinds[op.Kind] = true
				}
			}
		}
	}
	require.GreaterOrEqual(t, len(kinds), 11)
}
