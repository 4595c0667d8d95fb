package game_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/sys/knownbug"
)

func TestATrueBackingThatLandsLateKeepsItsBond(t *testing.T) {
	const symptom = "a stake with only true roots is forfeited"
	knownbug.Expect(t, knownbug.Bug{ID: "V3", Symptom: symptom}, func(t *testing.T) {
		g := newTable(t, smallOpen, 2)
		g.backAs(lia, falseA)
		g.endThrough(smallOpen.Window)
		g.apply(mia, g.chainOf(0, falseB)) // which keeps batch 1 undecided
		signed := backing(0, g.truth, 1, 2)
		g.endThrough(smallOpen.Window + 2)
		g.apply(hal, signed)
		for g.Final().Batch == 0 {
			g.end()
		}
		for _, e := range eventsOf[game.Forfeited](g) {
			require.NotEqual(t, hal, e.Stake.Owner, symptom)
		}
	})
}
