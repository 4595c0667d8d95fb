package reads

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTidewellsLoadIsLightThroughAPauseAndFullBlocksSoonAreNot(t *testing.T) { // GM766
	const tidewell, full = 830_000, 5_690_000 // as measured at 40,000 a second, and at the default caps
	var usual usualBurden
	for _, burden := range []uint64{tidewell, tidewell, 5 * tidewell, tidewell, 0, 0, 3 * tidewell, tidewell} {
		require.LessOrEqual(t, usual.add(burden), uint64(lightBlock))
	}
	require.Greater(t, usual.add(full), uint64(lightBlock))
	require.Greater(t, new(usualBurden).add(full), uint64(lightBlock), "after a restart")
}
