package leader_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/lab/workload"
	"github.com/tidewell/quayside/internal/node/sequencer/backlog"
	"github.com/tidewell/quayside/internal/node/sequencer/job"
)

// Three gates have each let two blocks' work through, since none knew of the others'.
func TestBurstsThroughSeveralGatesLeaveRoomForAModestUser(t *testing.T) {
	t.Parallel()
	g, population := roomyGenesis(), workload.NewPopulation(1, 5)
	g.BlockMillis, g.Limits.InboxWork, g.Limits.BlockWork = 100, frame.TxWork, 1<<17
	r := startRig(t, g, population, false)
	sign := func(key, sequence uint64, ops ...frame.Op) []byte {
		return frame.Sign(population.PrivateKey(key), g.ID(), frame.DomainSequenced, key, sequence, ops)
	}
	block, cancels := r.leader.view.Room().Block, slices.Repeat([]frame.Op{{Kind: frame.Cancel}}, frame.MaxOps)
	var burst [][]byte
	for key := range uint64(3) {
		for sequence := range 2 * block.Work / (frame.MaxOps * exchange.CancelWork) {
			burst = append(burst, sign(key, sequence, cancels...))
		}
	}
	r.inOneBlock(t, 0, func(uint64) {
		require.NotContains(t, r.order(t, burst...), job.Gap)
		require.InDelta(t, backlog.MaxBlocks-1, r.leader.replica.Log().Size.Per(block), 0.25)
		require.Equal(t, []job.Verdict{job.Accepted}, r.order(t, sign(4, 0, cancels...)))
	})
}

func TestAFewTransactionsAreNoBurstThoughBlocksAreSmall(t *testing.T) {
	t.Parallel()
	g, population := roomyGenesis(), workload.NewPopulation(1, 5)
	g.BlockMillis, g.Limits.InboxItems, g.Limits.BlockSignatures = 100, 8, 512+16
	r := startRig(t, g, population, false)
	numbered := func(key uint64, count int) (txs [][]byte) {
		for sequence := range uint64(count) {
			txs = append(txs, frame.Sign(population.PrivateKey(key), g.ID(), frame.DomainSequenced, key, sequence, []frame.Op{{Kind: frame.Cancel}}))
		}
		return txs
	}
	r.inOneBlock(t, 0, func(uint64) {
		require.Contains(t, r.order(t, numbered(1, 7*512/2)...), job.Overloaded)
		require.NotContains(t, r.order(t, numbered(2, 10)...), job.Overloaded)
	})
}
