package bench

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/ops/devnet/devnettest"
)

func TestNodesOfAnAgedChainAnswerRightly(t *testing.T) {
	r, err := Age(t.Context(), AgeConfig{Days: 0.5, Rounds: 3, Seed: 1, Binary: devnettest.Binary(t), Progress: t.Logf})
	require.NoError(t, err)
	require.Greater(t, r.Volumes, 64, "a directory")
	require.Greater(t, r.Checked, 70)
}
