package leader

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/node/sequencer/backlog"
)

func TestAKeyIsNotRefusedForAnothersBurst(t *testing.T) { // SQ130
	b := &bursts{block: backlog.Size{Signatures: 1 << 20}, backlog: burstBlocks}
	b.of(0).all = 1
	for key := range uint64(1 << 17) {
		require.False(t, b.refuses(1+key), "an idle key is refused")
	}
	for had := 1.0; had >= burstShare; had /= 4 {
		require.True(t, b.refuses(0))
		b.fade()
		b.fade()
	}
	require.False(t, b.refuses(0), "its burst has faded")
}
