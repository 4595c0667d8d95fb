package challenger

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/dispute/game"
)

func TestSharesAreEqualRunsThatCoverEveryDuel(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for _, batches := range []uint64{1, 20} {
		var duels []game.Duel
		for id := range 100 {
			duels = append(duels, game.Duel{ID: game.DuelID(id), Batch: random.Uint64N(batches), Start: random.Uint64N(8)})
		}
		taken, last := map[game.DuelID]int{}, uint64(0)
		for place := 1; place <= 3; place++ {
			random.Shuffle(len(duels), func(i, j int) { duels[i], duels[j] = duels[j], duels[i] })
			own, first := Share{Place: place, Of: 3}.among(duels), last
			require.InDelta(t, 33, len(own), 1)
			for _, duel := range duels {
				if own[duel.ID] {
					require.GreaterOrEqual(t, duel.Batch, first)
					taken[duel.ID], last = taken[duel.ID]+1, max(last, duel.Batch)
				}
			}
		}
		require.Len(t, taken, len(duels))
	}
	for _, left := range []time.Duration{-time.Minute, 0, time.Second, time.Minute} {
		require.Less(t, hurried(left, 2*time.Second), left)
	}
}

func TestParseShare(t *testing.T) {
	share, err := ParseShare("2/3")
	require.NoError(t, err)
	require.Equal(t, Share{Place: 2, Of: 3}, share)
	for _, bad := range []string{"0/3", "4/3", "2", "2/3/4", "2 of 3", "-1/-1", "1/99999999999999999999"} {
		_, err := ParseShare(bad)
		require.ErrorContains(t, err, "is not a share", bad)
	}
}

func TestEachBatchHasOnePlace(t *testing.T) {
	for batch := uint64(1); batch <= 9; batch++ {
		for place := 1; place <= 3; place++ {
			require.Equal(t, int(batch-1)%3+1 != place, Share{Place: place, Of: 3, ByBatch: true}.Elsewhere(batch))
			require.False(t, Share{Place: place, Of: 3}.Elsewhere(batch))
		}
	}
}
