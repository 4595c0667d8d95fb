package replay

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/core/machine"
	"github.com/tidewell/quayside/internal/core/machine/abi"
	"github.com/tidewell/quayside/internal/core/merkle"
	"github.com/tidewell/quayside/internal/core/state"
	attacks "github.com/tidewell/quayside/internal/lab/hostile"
	"github.com/tidewell/quayside/internal/lab/workload"
)

// A cell too few loses a duel. So can too many: the prefetcher's guesses once made a witness nine times its size.
func TestAWitnessHasJustTheCellsThatTheGuestUses(t *testing.T) { // GM800
	population := workload.NewPopulation(1, 6000)
	for _, attack := range attacks.Attacks() {
		for _, tricks := range []attacks.Tricks{{ForgedEvery: 2, Decoys: true}, {ForgedEvery: 2, Turns: 512}} {
			if attack.NeedsEdition4() && tricks.Turns > 0 {
				continue
			}
			t.Run(fmt.Sprint(attack, tricks.Turns), func(t *testing.T) {
				t.Parallel()
				setup, store := workload.Setup(), state.New()
				if attack.NeedsEdition4() {
					setup.Edition = max(setup.Edition, frame.EarmarksEdition)
				}
				setup.Room, setup.ReferenceRoom = exchange.Room{NewKeys: 1 << 12, Orders: 1 << 12, CrowdFee: 100, Outbox: 1 << 12}, 1<<12
				if tricks.Turns > 0 {
					setup.Edition, setup.Width = 3, 4
				}
				operator := must(attacks.New(attacks.Config{Chain: testChain, Population: population, Setup: setup, Attack: attack, Tricks: tricks, Resting: math.MaxInt}))
				must(exchange.Open(store, setup, population.Opening()))
				require.NoError(t, operator.Prepare(t.Context(), store))
				store = store.CopyCells()
				const blocks = 4 // the first ones fill the books
				for height := uint64(3); height < 3+blocks; height++ {
					for i, data := range operator.Next(ledger.Load{Frames: 40, Signatures: 600, Work: 4 * frame.MaxFrameWork}, 1<<20) {
						placed, authentic := frame.Placed{First: i == 0, Height: height, Bytes: data}, !workload.IsForged(data)
						if i == 0 && authentic {
							requireExactWitness(t, store, placed)
						}
						exchange.NewHost(store).Apply(placed, authentic)
					}
				}
			})
		}
	}
}

func requireExactWitness(t *testing.T, store *state.Store, placed frame.Placed) {
	cells := exchange.CellsUsed(new(state.Trial), store, placed)
	batch := machine.Batch{Chain: testChain, Frames: merkle.NewTree([]merkle.Hash{placed.Leaf()}).RootOver(1), Count: 1}
	calls, err := must(machine.NewRun(machine.Frame{Batch: batch, Placed: placed, State: store.Witness(cells)})).Calls()
	require.NoError(t, err)
	used := map[state.Index]bool{}
	for _, call := range calls {
		if call.Call == abi.LoadCell || call.Call == abi.StoreCell {
			used[call.Index] = true
		}
	}
	require.Equal(t, len(used), len(cells))
	require.Equal(t, slices.Sorted(maps.Keys(used)), slices.Sorted(slices.Values(cells)))
}
