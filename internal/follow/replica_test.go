package follow

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/core/state"
	"github.com/tidewell/quayside/internal/lab/workload"
)

func TestAReplicaLetsAKeySignAfterAFirstFrameInItsOwnBlock(t *testing.T) {
	population, cells, setup := workload.NewPopulation(1, 2), state.New(), workload.Setup()
	setup.Edition = exchange.Edition
	_, err := exchange.Open(cells, setup, population.Opening())
	require.NoError(t, err)
	r := &Replica{Cores: 1}
	require.NoError(t, r.Adopt(t.Context(), Start{Cells: cells}))

	deposit := frame.DepositItem{Account: frame.NewAccount, PublicKey: workload.NewPopulation(2, 1).PublicKey(0), Amount: 100}
	tx := frame.Sign(workload.NewPopulation(2, 1).PrivateKey(0), frame.ChainID{}, frame.DomainForced, 2, 0, []frame.Op{{Kind: frame.Transfer, Amount: 1}})
	var did exchange.Recorder
	r.Run(&Block{Effects: &ledger.Effects{Frames: []frame.Placed{
		{Kind: frame.Deposit, Height: 1, Bytes: deposit.Append(nil)}, {Kind: frame.Forced, Height: 1, First: true, Bytes: tx},
	}}}, &did)
	require.Equal(t, []exchange.Outcome{exchange.OK, exchange.OK}, did.Outcomes)
}
