package frame_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/merkle"
)

func TestASigningIDNamesItsChainAndItsPlaceAmongRestores(t *testing.T) {
	chain, other := frame.ChainID{1, 2, 3, 4, 0xff, 0xff}, frame.ChainID{1, 2, 3, 5}
	first, second := chain.Restored(255, merkle.Hash{0xee}), chain.Restored(256, merkle.Hash{0x11})
	assert.Equal(t, "010203040000000000ffee000000000000000000", first.String())

	inOrder := []frame.ChainID{chain, first, second}
	for i, id := range inOrder {
		assert.True(t, id.Of(chain))
		assert.False(t, id.Of(other))
		for j, earlier := range inOrder {
			assert.Equal(t, i > j, id.Follows(earlier, chain), "%d after %d", i, j)
		}
	}
	assert.False(t, other.Restored(999, merkle.Hash{}).Follows(chain, chain))
}
