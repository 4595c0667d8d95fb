package siege

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAMobGetsAStretchEachThoughAFewFramesAreFarHeavier(t *testing.T) {
	const mob = 1215
	block := slices.Concat(slices.Repeat([]int{512}, 8000), make([]int, 3520))
	works := slices.Concat(slices.Repeat([]int{8192}, 20), slices.Repeat(block, 15))
	stretches := map[uint32]bool{}
	for _, target := range heaviest(rand.New(rand.NewPCG(1, 0)), works, mob, true) {
		require.NotZero(t, works[target])
		stretches[target/stretchFrames] = true
	}
	require.Len(t, stretches, mob)
}
