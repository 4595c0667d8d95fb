package exchange_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/lab/workload"
)

func (x *venue) statuses() []exchange.Status {
	var statuses []exchange.Status
	for _, tx := range x.log.Txs {
		statuses = append(statuses, tx.Status)
	}
	return statuses
}

func TestEachSequenceNumberIsUsedOnceAndInOrder(t *testing.T) {
	x := open(t)
	outcomes := x.apply(sequenced(100,
		unsigned(1, 0, pay(2, usd, 1)), unsigned(1, 0, pay(2, usd, 1)), unsigned(1, 2, pay(2, usd, 1)),
		unsigned(1, 1, pay(2, usd, 2*funds)), unsigned(1, 2, pay(2, usd, 10))))
	require.Equal(t, []exchange.Status{exchange.Executed, exchange.SequenceUsed, exchange.SequenceGap, exchange.Executed, exchange.Executed}, x.statuses())
	require.Equal(t, []exchange.Outcome{exchange.OK, exchange.InsufficientFunds, exchange.OK}, outcomes)
	require.EqualValues(t, funds+11, x.Balance(2, usd).Available)
}

func TestAForcedTransactionCannotVoidAnAcceptedOne(t *testing.T) {
	x := open(t)
	x.expect(exchange.OK, 1, addKey(false))
	x.host.NewBlock()
	accepted := sequenced(100, unsigned(4, 0, pay(2, usd, 1)), unsigned(4, 1, pay(2, usd, 1)))

	// The same key forces the same number, and then another key revokes it.
	forced := frame.Placed{Kind: frame.Forced, Bytes: unsigned(4, 0, withdraw(usd, 5))}
	require.Equal(t, []exchange.Outcome{exchange.OK}, x.apply(forced))
	require.Empty(t, x.apply(forced))
	require.Equal(t, []exchange.Outcome{exchange.OK}, x.apply(frame.Placed{Kind: frame.Forced, Bytes: unsigned(1, 0, revoke(4))}))

	require.Equal(t, []exchange.Outcome{exchange.KeyRevoked, exchange.KeyRevoked}, x.apply(accepted))
	key, _ := x.Key(4)
	require.Equal(t, []uint64{2, 1}, []uint64{key.NextSequence, key.NextForced})
}

func TestAFrameGetsNoMoreWorkThanItDeclares(t *testing.T) {
	atEachPrices(t, func(t *testing.T, p prices) {
		x := openOn(t, p.edition)
		x.expect(exchange.OK, 1, sell(1, 5, 1), sell(2, 5, 1))
		outcomes := x.apply(sequenced(p.order+3*p.transfer,
			x.next(2, buy(1, 5, 2), pay(0, usd, 1)), x.next(3, pay(0, usd, 1)), x.next(0, pay(1, usd, 1))))
		require.Equal(t, []exchange.Outcome{exchange.CutShort, exchange.OK, exchange.OK, exchange.OK}, outcomes)
		require.Empty(t, x.events(exchange.Filled))
		key, _ := x.Key(0)
		require.EqualValues(t, 1, key.NextSequence)
	})
}

func TestABadFrameIsSkippedWhole(t *testing.T) { // fault V4
	x := open(t)
	txs := [][]byte{x.next(1, pay(2, usd, 1)), x.next(2, buy(1, 1, 1), withdraw(usd, 1))}
	good := sequenced(100, txs...).Bytes
	body := good[frame.HeaderSize:]
	headed := func(signatures uint16, work uint32, rest []byte) []byte {
		return append(frame.Header{Length: uint16(len(rest)), Signatures: signatures, Work: work}.Append(nil), rest...)
	}
	bad := [][]byte{
		append(slices.Clone(good), 0), headed(2, 100, append(slices.Clone(body), 0)),
		headed(0, 100, body[:32]), headed(1, 100, body), headed(3, 100, body), headed(2, frame.MaxFrameWork+1, body),
		headed(257, 100, slices.Repeat(txs[0][:frame.PostedSize(txs[0])], 258)[:257*frame.PostedSize(txs[0])+32]),
		headed(2, 100, make([]byte, 60_000)),
	}
	for size := range body {
		bad = append(bad, good[:size], headed(2, 100, body[:size]))
	}
	root := x.host.State.Root()
	for _, data := range bad {
		x.apply(frame.Placed{Bytes: data})
		require.Equal(t, []exchange.FrameResult{{Verdict: exchange.Malformed}}, x.log.Frames, "%x", data)
	}
	x.host.Apply(frame.Placed{Bytes: good}, false)
	require.Equal(t, root, x.host.State.Root())
	require.Equal(t, []exchange.Outcome{exchange.OK, exchange.OK, exchange.OK}, x.apply(frame.Placed{Bytes: good}))
}

func FuzzExecute(f *testing.F) { // fault V4
	f.Add(uint8(frame.Sequenced), sequenced(60,
		unsigned(1, 1, sell(5, 90, 9), cancel(1), cancelAll(1), pay(2, credit, 5)),
		unsigned(2, 0, buy(1, 200, 20), withdraw(usd, 5), addKey(true), openAccount(), revoke(1))).Bytes)
	f.Add(uint8(frame.Forced), unsigned(1, 0, cancelAll(frame.AllMarkets), withdraw(credit, 1)))
	f.Add(uint8(frame.Deposit), (&frame.DepositItem{Account: frame.NewAccount, PublicKey: goodKey(), Amount: 5}).Append(nil))
	f.Fuzz(func(t *testing.T, kind uint8, data []byte) {
		x := open(t)
		x.expect(exchange.OK, 1, sell(1, 100, 5), sell(2, 101, 5), buy(3, 50, 5), in(1, sell(1, 7, 7)))
		x.apply(frame.Placed{Kind: frame.Kind(kind), Bytes: data})
		x.audit()
		signatures, work := frame.Cost(frame.Kind(kind), data)
		require.LessOrEqual(t, len(x.log.Txs), int(max(signatures, 1)))
		for _, tx := range x.log.Txs {
			require.LessOrEqual(t, tx.Work, work)
			work -= tx.Work
		}
	})
}

func TestExecutionAllocatesNothing(t *testing.T) {
	p := workload.NewPopulation(1, 100)
	g, err := p.NewGenerator(workload.Config{Mix: workload.Exchange})
	require.NoError(t, err)
	h := openPopulation(t, p, exchange.Edition)
	const runs = 50
	var frames [][]byte
	for range runs + 1 {
		frames = append(frames, g.Frame(frame.MaxSignatures))
	}
	// The average is rounded down, which forgives the store's new pages.
	require.Zero(t, testing.AllocsPerRun(runs, func() {
		h.Apply(frame.Placed{Bytes: frames[0]}, true)
		frames = frames[1:]
	}))
}
