package verifier

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/node/verifier/challenger"
)

// The test's blocks are so short that its caps need thousands of cores.
func TestAChallengerThatIsTooSlowForItsCapsSaysSoBeforeAnyTraffic(t *testing.T) {
	t.Parallel()
	w := newWorld(t, setup{genesis: func(g *genesis.Genesis) {
		g.Devnet = false
		g.Limits.UseSize(must(genesis.SizeNamed("1m")))
	}})
	watcher := w.watcher().start()
	s := w.challenger().start().until("it is too slow", func(s *status) bool { return hasAlert(s, challenger.TooSlow) })
	require.Zero(t, s.SealedBatch)
	require.False(t, hasAlert(watcher.status(), challenger.TooSlow))
}
