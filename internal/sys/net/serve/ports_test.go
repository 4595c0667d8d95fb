package serve

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLocalPortsLieAboveThoseThatFetchBlocks(t *testing.T) {
	const highestBlocked = 10080
	require.Greater(t, firstLocalPort, highestBlocked)
}
