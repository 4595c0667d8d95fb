package execute

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
)

// Each sweep is marked as funded and is not. It pays 4 units, and would meet 500 orders.
const sweepLots, sweepsInAFrame, sweepFrames = 500, 100, 4

// beforeUnfundedSweeps returns an executor with books that are deep enough for them all.
func beforeUnfundedSweeps(t *testing.T) (v *venue, x *twin, sweep func() []byte) {
	const makers, taker = 4, 4
	v = twoMarkets(t, 1<<40, 1<<40, 1<<40, 1<<40, 1)
	v.host.Recorder = nil
	for maker := range uint64(makers) {
		v.restMany(maker, 0, sweepLots*sweepsInAFrame*sweepFrames/makers)
	}
	v.forget()
	v.opening, v.host.Recorder = v.host.State.Clone(), &v.record
	op := order(frame.Buy, 0, 5, sweepLots)
	op.TimeInForce = frame.ImmediateOrCancel
	return v, newTwin(v), func() []byte { return v.tx(taker, op) }
}

// requireAttemptsSpentAtMost goes by the credit that they took, which is half as much again as their lanes spent, and the helpers' waking.
func (x *twin) requireAttemptsSpentAtMost(t *testing.T, work int) {
	require.NotZero(t, x.counts.Undone)
	require.LessOrEqual(t, maxCredit-x.credit, int(x.counts.Undone)*(work+work/2+fewWork))
}

func TestALaneDoesNoMoreThanItsFramesDeclare(t *testing.T) {
	const declared = sweepsInAFrame * exchange.OrderWork
	v, x, sweep := beforeUnfundedSweeps(t)
	for range sweepFrames {
		txs := make([][]byte, sweepsInAFrame)
		for i := range txs {
			txs[i] = sweep()
		}
		v.add(sequenced(declared, txs...), true)
	}
	x.catchUp(t, v)
	x.requireAttemptsSpentAtMost(t, 2*sweepFrames*declared) // the orders' own work, and as much again in fills
}

// Transactions that are in no frame yet have declared nothing.
func TestALaneThatTriesTransactionsDoesLittleMoreThanTheyAreSureToPay(t *testing.T) {
	v, x, sweep := beforeUnfundedSweeps(t)
	txs := make([]frame.Tx, frame.MaxSignatures)
	v.host.NewBlock()
	for i := range txs {
		var err error
		txs[i], err = frame.ParseTx(sweep())
		require.NoError(t, err)
		clear(v.sent)
		v.host.ExecuteTx(&txs[i], v.height)
	}
	x.follow(t, x.Try(txs, v.height, 0, &x.record))
	x.requireSame(t, v)
	x.requireAttemptsSpentAtMost(t, frame.MaxFrameWork+4*len(txs)*exchange.OrderWork)
}

func TestTriedSweepsThatPassALanesBoundAreNotCutShort(t *testing.T) {
	v, x, _ := beforeUnfundedSweeps(t)
	op := order(frame.Buy, 0, 5, sweepLots)
	op.TimeInForce, op.OrderID = frame.ImmediateOrCancel, 1<<30
	txs := make([]frame.Tx, 8) // four times a frame's work
	v.host.NewBlock()
	for i := range txs {
		var err error
		txs[i], err = frame.ParseTx(v.tx(3, op))
		require.NoError(t, err)
		clear(v.sent)
		v.host.ExecuteTx(&txs[i], v.height)
	}
	require.Equal(t, slices.Repeat([]exchange.Outcome{exchange.OK}, len(txs)), v.record.Outcomes)
	x.follow(t, x.Try(txs, v.height, 0, &x.record))
	x.requireSame(t, v)
	require.NotZero(t, x.counts.Undone)
}
