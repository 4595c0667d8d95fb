package posted

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/state"
	"github.com/tidewell/quayside/internal/lab/workload"
)

func TestARunnerThatTakesLanesMidwayGetsTheSameResults(t *testing.T) {
	population, opened := workload.NewPopulation(1, 500), state.New()
	_, err := exchange.Open(opened, workload.Setup(), population.Opening())
	require.NoError(t, err)
	generator, err := population.NewGenerator(workload.Config{Mix: workload.Exchange, Edition: workload.Setup().Edition})
	require.NoError(t, err)
	plain, switching := NewRunner(opened.Copy()), NewRunner(opened)
	for round := range 10 {
		frames, authentic := make([]frame.Placed, 8), make([]bool, 8)
		for i := range frames {
			frames[i], authentic[i] = frame.Placed{First: i == 0, Height: uint64(round + 1), Bytes: generator.Frame(200)}, true
		}
		if round == 4 {
			switching.txs = lanedTxs
		}
		require.Equal(t, plain.Run(nil, frames, authentic), switching.Run(nil, frames, authentic))
		require.Contains(t, plain.Record.Outcomes, exchange.OK)
	}
	require.True(t, switching.laned && !plain.laned)
	require.Equal(t, plain.Store.Root(), switching.Store.Copy().Root())
}
