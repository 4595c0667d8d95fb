package defender

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAScoutLeapsOverManyLargeBlocksUnderAnyWindow(t *testing.T) {
	full, light := played{height: 100, bytes: 38 << 20}, played{height: 100, bytes: 1 << 20}
	require.True(t, full.isFarFrom(145, false))
	require.False(t, full.isFarFrom(120, false))
	require.False(t, full.isFarFrom(99, false))
	require.False(t, light.isFarFrom(400, false))
	require.True(t, light.isFarFrom(400, true))
}
