package era_test

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/era"
	"github.com/tidewell/quayside/internal/core/era/eratest"
)

func TestLiarsCannotMoveAnActsDateOutsideTheHonestClocks(t *testing.T) {
	for size := 4; size <= 10; size++ {
		keys := eratest.Keys(size + 3)
		for _, lie := range []uint64{0, math.MaxUint64} {
			a := era.Act{Kind: era.Restore, Validators: eratest.SetOf(keys[:size]...)}
			for i, key := range keys {
				if i < a.Validators.Faulty() || i >= size { // those that leave may all lie
					a.Votes = append(a.Votes, a.Vote(key, lie))
				} else if i < a.Validators.Quorum() {
					a.Votes = append(a.Votes, a.Vote(key, 1000+uint64(i)))
				}
			}
			require.InDelta(t, 1005, a.Date(), 5)
			require.True(t, a.Counts(a.Votes[0]))
			a.Votes[0].Date++
			require.False(t, a.Counts(a.Votes[0]))
		}
	}
}
