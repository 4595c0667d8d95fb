package delta

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCostFollowsTheChange(t *testing.T) {
	noise := rand.NewChaCha8([32]byte{})
	some := func(n int) []byte {
		b := make([]byte, n)
		_, _ = noise.Read(b) // it cannot fail
		return b
	}
	table, random := some(4<<20), rand.New(noise)
	base := slices.Concat(some(500), table, some(3000))
	for range 100 {
		table[random.IntN(len(table))]++
	}
	target := slices.Concat(some(777), table, some(1000), some(2000))
	change := Make(base, target)
	require.Less(t, len(change), 777+3000+103*(pieceBytes+8))
	got, err := Apply(base, change)
	require.NoError(t, err)
	require.Equal(t, target, got)

	base[len(base)/2]++
	_, err = Apply(base, change)
	require.ErrorIs(t, err, ErrMismatch)
}

func FuzzRoundTrip(f *testing.F) {
	f.Add([]byte{}, []byte{})
	f.Add(make([]byte, 300), append(make([]byte, 200), 1, 2, 3))
	f.Fuzz(func(t *testing.T, base, target []byte) {
		got, err := Apply(base, Make(base, target))
		require.NoError(t, err)
		require.Equal(t, string(target), string(got))
		_, _ = Apply(base, target) // any bytes may be refused, but none may panic
	})
}
