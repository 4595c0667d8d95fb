package state

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEveryMaskOfBytesIsPackedAndUnpacked(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 0))
	for mask := range 256 {
		var word, packed uint64
		for n := 7; n >= 0; n-- {
			if b := []uint64{1, 0x80, 0xff, 1 + rng.Uint64N(255)}[rng.IntN(4)]; mask>>n&1 != 0 {
				word, packed = word|b<<(8*n), packed<<8|b
			}
		}
		p := &packings[mask]
		require.EqualValues(t, mask, nonzeroBytes(word))
		require.Equal(t, packed, p.pack(word))
		require.Equal(t, word, p.unpack(packed|^p.all))
	}
}

func TestATrialChangesNothingAndGivesItsChanges(t *testing.T) {
	var trial Trial
	for seed := range uint64(4) {
		rng, s, m := filled(seed, 200)
		after, w := maps.Clone(m), trial.Start(s)
		scribble(rng, w.Store(), after, 1000*int(seed))
		agree(t, s, m)
		witness := s.Witness(trial.Used())
		for _, i := range trial.Used() {
			witness.Set(i, w.Get(i))
		}
		require.Equal(t, after.root(), witness.Root())
		require.NoError(t, s.Patch(w.Cut().AppendTo(nil)))
		agree(t, s, after)
	}
}

func TestTheKernelPacksTheBytesThatGoDoes(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	for _, count := range []int{1, 2, 17, 300, 20_000} {
		lane, follower := New().Lane(), New()
		for range count {
			i := At(random.Uint64N(Regions-1)/7*7, random.Uint64N(1<<random.IntN(19)))
			for range 1 << random.IntN(9) >> 1 { // so some cells change in every byte, and some sections in none
				lane.Edit(i)[random.IntN(CellBytes)] ^= 1
			}
			if lane.Edit(i); random.IntN(3000) == 0 {
				lane.Fold()
			}
		}
		wave := lane.Cut()
		e, plain := wave.edits, journalWriter{}
		plain.pack(new(keySorter).sort(e.indexes), slices.Clone(e.cells), e.foldEnds(nil))
		want := plain.close()
		require.Equal(t, string(want), string(wave.AppendTo(nil)), "%d cells", count)
		require.NoError(t, follower.Patch(want))
		require.Equal(t, lane.store.Root(), follower.Root())
	}
}
