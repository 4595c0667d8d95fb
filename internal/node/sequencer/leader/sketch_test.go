package leader

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/state"
	"github.com/tidewell/quayside/internal/lab/workload"
)

func TestNoTransactionTakesMoreThanItsWorstWork(t *testing.T) {
	require.Positive(t, dealWithinTheWorst(t, 3), "no order that only rests took its worst")
	dealWithinTheWorst(t, exchange.Edition) // whose prices are lower
}

// dealWithinTheWorst returns how many took their worst, and more than their fixed work.
func dealWithinTheWorst(t *testing.T, edition uint32) int {
	people, store, setup := workload.NewPopulation(1, 8), state.New(), workload.Setup()
	setup.Edition = edition
	_, err := exchange.Open(store, setup, people.Opening())
	require.NoError(t, err)
	host, random, reached := exchange.NewHost(store), rand.New(rand.NewPCG(1, 2)), 0
	host.Recorder = new(exchange.Recorder)
	for n := range uint64(50_000) {
		host.NewBlock()
		view, height := exchange.NewView(store), 1+n/50
		key, ops := workload.Dealing{Random: random, View: view, PublicKey: people.PublicKey(0), Height: height}.Next()
		signer, _ := view.Key(key)
		tx, err := frame.ParseBody(frame.AppendBody(nil, key, signer.NextSequence, ops[:1+random.IntN(len(ops))]))
		require.NoError(t, err)
		host.Recorder.Reset()
		host.ExecuteTx(&tx, height)
		took, worst := exchange.WorkToDeclare(host.Recorder, &tx.Entry, &host.Recorder.Txs[0]), worstWork(&tx)
		require.LessOrEqual(t, took, worst, tx.AppendOps(nil))
		if took == worst && took > exchange.FixedWork(&tx.Entry) {
			reached++
		}
	}
	return reached
}
