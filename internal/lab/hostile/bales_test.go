package hostile

import (
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/execute"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/core/state"
	"github.com/tidewell/quayside/internal/lab/workload"
)

// A challenger's disk, and a long window's clock, are sized by that allowance.
func TestBalesKeepsItsShareOfTheJournalThatAnEditionIsAllowed(t *testing.T) { // GM985
	const blocks = 24
	block := ledger.Load{Frames: 400, Signatures: 40_000, Work: 12 * frame.MaxFrameWork}
	for _, edition := range []uint32{3, 4} {
		setup, store := workload.Setup(), state.New() // with the room for all the near prices
		setup.Edition = edition
		o, err := New(Config{Population: population, Setup: setup, Attack: Bales, ForgedEvery: 1, Resting: math.MaxInt})
		require.NoError(t, err)
		_, err = exchange.Open(store, setup, population.Opening())
		require.NoError(t, err)
		x, bytes := execute.NewLaned(store), 0
		for height := range uint64(blocks) {
			o.Draft(block, 2<<20)
			var frames []frame.Placed
			for i, d := range o.drafts {
				if !d.forged {
					frames = append(frames, frame.Placed{Kind: frame.Sequenced, First: i == 0, Height: height + 3, Bytes: d.forge()})
				}
			}
			for _, piece := range x.RunApart(frames, slices.Repeat([]bool{true}, len(frames)), nil) {
				bytes += len(piece.AppendTo(nil))
			}
		}
		share := float64(bytes) / float64(blocks*genesis.Limits{BlockWork: block.Work}.MostJournalBytes(edition))
		require.True(t, 0.4 < share && share < 0.7, "under edition %d it wrote %.2f of that", edition, share) // 3 million accounts make it 0.85
	}
}
