package hostile

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/core/state"
)

// The scout once fetched an order, its neighbours and its owner's balances for every bluff.
func TestBluffsMakeTheScoutFetchNoMoreThanTheWorkThatTheyReplace(t *testing.T) {
	reads := func(attack Attack) (count int) {
		o, store := prepared(t, Config{Attack: attack, ForgedEvery: 1})
		host := exchange.NewHostOn(store, store.Writer()) // whose scout reads through the store
		store.Watch(func(state.Index) { count++ })
		for height := uint64(3); height < 6; height++ { // the first ones build the combs
			count = 0
			o.Draft(ledger.Load{Frames: 400, Signatures: 40_000, Work: 12 * frame.MaxFrameWork}, 2<<20)
			for i, d := range o.drafts {
				host.Apply(frame.Placed{First: i == 0, Height: height, Bytes: d.forge()}, !d.forged)
			}
		}
		return count
	}
	require.Less(t, reads(Bluffs), reads(Crosses))
}
