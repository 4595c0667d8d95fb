package follow

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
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
