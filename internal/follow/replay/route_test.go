package replay

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestASweepPassesAnImageAndAFarMoveLoadsIt(t *testing.T) {
	const batchBytes, imageBytes, stepBytes = 3 << 30, 4 << 30, 256 << 20
	c := &catalog{images: []image{{0, imageBytes}, {4, imageBytes}}}
	for number := range uint64(7) {
		c.add(number, record{JournalBytes: batchBytes}, false)
	}
	before, after := position{batch: 4, frame: 64, offset: batchBytes - stepBytes}, position{batch: 5, frame: 64, offset: stepBytes / 8}
	require.False(t, c.route(before, after, false, false).loads)
	require.True(t, c.route(endOf(2), after, false, false).loads)
}
