package posted

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/exchange/decoded"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/state"
	"github.com/tidewell/quayside/internal/lab/workload"
)

func TestATrialKnowsThatPayoutsMakeRoomInTheOutbox(t *testing.T) {
	population, opened, setup := workload.NewPopulation(1, 2), state.New(), workload.Setup()
	setup.Room = exchange.DefaultRoom()
	setup.Room.Outbox = 1
	_, err := exchange.Open(opened, setup, population.Opening())
	require.NoError(t, err)
	r := NewRunner(opened)
	for sequence, step := range []struct {
		paid uint64
		want exchange.Outcome
	}{{0, exchange.OK}, {0, exchange.StateFull}, {1, exchange.OK}} {
		tx, err := frame.ParseTx(frame.Sign(population.PrivateKey(1), frame.ChainID{}, frame.DomainSequenced, 1, uint64(sequence),
			[]frame.Op{{Kind: frame.Withdraw, PublicKey: population.PublicKey(1), Amount: 1}}))
		require.NoError(t, err)
		txs, frames, record := []frame.Tx{tx}, make([]decoded.Frame, 1), new(exchange.Recorder)
		frames[0].DecodeTxs(txs)
		r.Try(&frames[0], txs, Tags{Height: 1, Paid: step.paid, First: true}, record)
		require.Equal(t, []exchange.Outcome{step.want}, record.Outcomes)
	}
}
