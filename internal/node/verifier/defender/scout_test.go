package defender

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/frame"
)

func TestAScoutLeapsOverManyLargeBlocksUnderAnyWindow(t *testing.T) {
	full, light := played{height: 100, bytes: 38 << 20}, played{height: 100, bytes: 1 << 20}
	require.True(t, full.isFarFrom(145, false))
	require.False(t, full.isFarFrom(120, false))
	require.False(t, full.isFarFrom(99, false))
	require.False(t, light.isFarFrom(400, false))
	require.True(t, light.isFarFrom(400, true))
}

func TestPlayGoesOnAfterARestoreHasLostTheScoutsBlock(t *testing.T) {
	chain, restored := frame.ChainID{1}, frame.ChainID{0: 1, 9: 1}
	scouted := played{height: 500, signingID: chain}
	require.False(t, scouted.precedes(500, chain, chain))
	require.True(t, scouted.precedes(501, chain, chain))
	require.True(t, scouted.precedes(3, restored, chain))
	require.False(t, played{height: 3, signingID: restored}.precedes(501, chain, chain), "a lost block that a scout still had")
}
