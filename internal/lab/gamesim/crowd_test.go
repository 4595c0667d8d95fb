package gamesim

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/lab/liar/cast"
	"github.com/tidewell/quayside/internal/sys/knownbug"
)

func TestACrowdPaysForTheWindowsThatItLengthens(t *testing.T) {
	const symptom = "the delay was free"
	knownbug.Expect(t, knownbug.Bug{ID: "GM421", Symptom: symptom}, func(t *testing.T) {
		sc := Standard(50)
		sc.Params.Tables.Backings, sc.Attack.Styles, sc.Edition3 = 8, []cast.Style{cast.Crowd}, true
		sc.Batches, sc.Attack.Batches = 32, 32
		r, err := Run(sc)
		require.NoError(t, err)
		require.True(t, r.LiarLoss > 0 || r.Decided <= sc.Params.Window, "%s, and a batch took %d blocks", symptom, r.Decided)
	})
}
