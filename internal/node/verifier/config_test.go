package verifier

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAllHistoryIsKeptByDefault(t *testing.T) {
	const bytesPerTransaction, perSecond, year = 72, 1_000_000, 365 * 24 * 3600
	require.Greater(t, new(Config).historyBytes(), int64(bytesPerTransaction*perSecond*year))
	require.EqualValues(t, 5<<20, (&Config{HistoryMiB: 5}).historyBytes())
}
