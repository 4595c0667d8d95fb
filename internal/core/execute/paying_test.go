package execute

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/state"
	"github.com/tidewell/quayside/internal/lab/workload"
)

// BenchmarkPayingKeys times single payments between any two accounts, signed by their first keys and by paying keys in turn.
func BenchmarkPayingKeys(b *testing.B) {
	accounts, setup, store := uint64(*benchAccounts), workload.Setup(), state.New()
	setup.Edition, setup.Room = frame.ControlsEdition, exchange.DefaultRoom()
	setup.Room.NewKeys = uint32(accounts)
	population := workload.NewPopulation(1, int(accounts))
	_, err := exchange.Open(store, setup, population.Opening())
	require.NoError(b, err)
	unsigned := func(key, sequence uint64, op frame.Op) []byte {
		return append(frame.AppendBody(nil, key, sequence, []frame.Op{op}), make([]byte, frame.SignatureSize)...)
	}
	host := exchange.NewHost(store)
	for account := range accounts {
		add := frame.Op{Kind: frame.AddPayingKey, PublicKey: population.PublicKey(0), Amount: 1 << 40}
		host.Apply(frame.Placed{Kind: frame.Forced, Height: 1, Bytes: unsigned(account, 0, add)}, true)
	}
	for range 3 { // so that no key is young
		host.NewBlock()
	}
	x, next, random := executorsOn(store, []int{3})[0], make([]uint64, 2*accounts), rand.New(rand.NewPCG(1, 2))
	var recorder exchange.Recorder
	var times [2][]float64
	for b.Loop() {
		for paying := range uint64(2) {
			frames := make([]frame.Placed, 10*stageFrames)
			for i := range frames {
				txs := make([][]byte, frame.MaxSignatures)
				for n := range txs {
					key := paying*accounts + random.Uint64N(accounts)
					txs[n] = unsigned(key, next[key], frame.Op{Kind: frame.Transfer, Account: random.Uint64N(accounts), Amount: 1})
					next[key]++
				}
				frames[i] = frame.Placed{First: i == 0, Height: 2, Bytes: frame.AppendFrame(nil, txs, new([frame.ScalarSize]byte), frame.TxWork)}
			}
			wall, _ := timeFrames(x, frames, &recorder)
			require.Equal(b, make([]exchange.Outcome, len(frames)*frame.MaxSignatures), recorder.Outcomes)
			times[paying] = append(times[paying], wall)
		}
	}
	b.ReportMetric(median(times[0]), "ns/payment-by-a-full-key")
	b.ReportMetric(median(times[1]), "ns/payment-by-a-paying-key")
}
