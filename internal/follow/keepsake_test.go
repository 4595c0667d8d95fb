package follow

import (
	"io"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/sys/knownbug"
)

func TestAYearOfHourlyKeepsakesLeavesOneNearAnyCut(t *testing.T) {
	const hours = 365 * 24
	var kept []keepsake
	worst := map[uint64]uint64{1: 0, 24: 0}
	for now := uint64(1); now <= hours; now++ {
		kept = slices.Insert(kept, 0, keepsake{height: now})
		if len(kept) > maxKeepsakes {
			least := leastMissed(kept)
			kept = slices.Delete(kept, least, least+1)
		}
		for lost := range worst {
			back := now
			if i := slices.IndexFunc(kept, func(k keepsake) bool { return now-k.height >= lost }); i >= 0 {
				back -= kept[i].height
			}
			worst[lost] = max(worst[lost], back)
		}
	}
	t.Log(worst)
	require.LessOrEqual(t, worst[1], uint64(24))
	require.LessOrEqual(t, worst[24], uint64(14*24))
}

// requireKeepsakesNear checks each cut that loses up to so many half windows.
func requireKeepsakesNear(t *testing.T, lost uint64) {
	const last = 40
	data := t.TempDir()
	for height := range uint64(last) {
		require.NoError(t, WriteKeepsake(data, height+1, true, func(io.Writer) error { return nil }))
	}
	for cut := uint64(last); cut >= last-lost; cut-- {
		require.True(t, slices.ContainsFunc(keepsakesIn(data), func(k keepsake) bool { return k.height == cut }), "none is near %d", cut)
	}
}

func TestAPrunedLedgerFindsAKeepsakeNearARecentCut(t *testing.T) { requireKeepsakesNear(t, 6) } // ER104

func TestAPrunedLedgerFindsAKeepsakeNearAnyCut(t *testing.T) {
	knownbug.Expect(t, knownbug.Bug{ID: "ER112", Symptom: "none is near"}, func(t *testing.T) { requireKeepsakesNear(t, 30) })
}
