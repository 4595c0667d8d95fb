package hostile

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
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

// loneReads returns the cells of an attack's third block that the rules read once and the scout not at all, and the work that it declared.
func loneReads(t *testing.T, attack Attack) (lone []state.Index, work int) {
	o, store := prepared(t, Config{Attack: attack, ForgedEvery: 1})
	host, reads := exchange.NewHostOn(store, store.Writer()), map[state.Index]int{}
	for height := uint64(3); height < 6; height++ {
		lone, work = nil, 0
		o.Draft(ledger.Load{Frames: 400, Signatures: 40_000, Work: 3 * frame.MaxFrameWork}, 2<<20)
		for i, d := range o.drafts {
			if d.forged {
				break
			}
			placed := frame.Placed{First: i == 0, Height: height, Bytes: d.forge()}
			used := exchange.CellsUsed(new(state.Trial), store, placed)
			clear(reads)
			store.Watch(func(i state.Index) { reads[i]++ })
			host.Apply(placed, true)
			store.Watch(nil)
			lone, work = append(lone, slices.DeleteFunc(used, func(i state.Index) bool { return reads[i] != 1 })...), work+int(d.work)
		}
	}
	return lone, work
}

// A signer's note was once such a read, and so were the key, the keyring and the note of a maker whose sweep is under way.
func TestTheScoutFetchesWhatSaysWhetherAKeyIsRevoked(t *testing.T) {
	const keyRegion, keyringRegion = 1, 5
	for _, attack := range []Attack{Tines, Reaps} {
		lone, work := loneReads(t, attack)
		lone = slices.DeleteFunc(lone, func(i state.Index) bool {
			return i>>state.RegionBits != keyRegion && i>>state.RegionBits != keyringRegion
		})
		assert.Less(t, len(lone), work/50, attack)
	}
}
