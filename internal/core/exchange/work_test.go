package exchange_test

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
)

// Each frame declares the fixed work of its operations, and a few fills that are far too few.
func TestNoTradeStarvesAnOperationOfFixedWork(t *testing.T) {
	referenced := pay(0, usd, 1)
	referenced.Reference = frame.NewReference("invoice")
	kinds := []frame.Op{
		with(frame.ImmediateOrCancel, buy(1, 10, 100)), cancelAll(0), cancelAll(frame.AllMarkets),
		pay(0, usd, 1), referenced, withdraw(usd, 1), cancel(7), addKey(true), openAccount(), revoke(99),
	}
	starved := map[exchange.Outcome]int{}
	for seed := range uint64(200) {
		x, rng := open(t), rand.New(rand.NewPCG(seed, 0))
		var txs [][]byte
		declared := rng.Uint32N(100)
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
			txs, declared = append(txs, data), declared+fixed
		}
		for _, outcome := range x.apply(sequenced(declared, txs...)) {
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
}

func TestAFrameKeepsNoWorkBackForWhatHasExpired(t *testing.T) {
	x := open(t)
	x.height = 9
	x.expect(exchange.OK, 1, sell(1, 5, 1))
	late := append(frame.AppendExpiringBody(nil, 3, 0, 8, []frame.Op{pay(0, usd, 1)}), make([]byte, frame.SignatureSize)...)
	require.Equal(t, []exchange.Outcome{exchange.OK, exchange.Expired},
		x.apply(sequenced(exchange.OrderWork+exchange.FillWork, x.next(2, buy(1, 5, 1)), late)))
}
