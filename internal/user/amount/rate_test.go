package amount

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestARateIsAPercentageBelow100(t *testing.T) {
	for text, want := range map[string]Rate{"0%": 0, "0.25%": 2500, " 1 % ": 10_000, " 2%": 20_000, "99.9999%": 999_999} {
		got, err := ParseRate(text)
		require.NoError(t, err, text)
		require.Equal(t, want, got, text)
	}
	for _, text := range []string{"", "%", "0.5", "100%", "-1%", "0,5%", "0,050%", "0.00001%", "1%%"} {
		_, err := ParseRate(text)
		require.Error(t, err, text)
	}
	require.EqualValues(t, uint64(math.MaxUint64/2), Rate(500_000).Of(math.MaxUint64))
}
