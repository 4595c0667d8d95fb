package verifier

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/node/validator/validatortest"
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

func TestAChallengerRefusesAWideChainUntilItsGasIsLoweredByDecree(t *testing.T) {
	t.Parallel()
	w := newWeek(t, shortDay, func(g *genesis.Genesis) { g.Devnet, g.Limits.Width = false, exchange.MaxWidth })
	w.emptyBlocksTo(2)
	p := w.challenger("honest").launch()
	require.Eventually(t, func() bool {
		w.emptyBlocksTo(w.height + 1)
		return len(p.exited) > 0
	}, validatortest.Patience, 10*time.Millisecond)
	err := p.exit()
	require.ErrorIs(t, err, challenger.ErrTooWide)
	require.ErrorContains(t, err, "decree caps caps.json --caps 400k")
	w.stop(p)

	goal := w.g.Terms()
	goal.UseSize(genesis.LargestDrilledSize())
	for now := w.g.Limits; now != goal.Limits; {
		lowered := ledger.Amendment{Height: w.height + 2*w.g.Game.Window + 10, Terms: goal}
		lowered.Limits = ledger.Towards(now, goal.Limits)
		w.decree(ledger.Decree{Action: ledger.ScheduleAmendment, Amendment: lowered})
		w.emptyBlocksTo(lowered.Height + 2)
		w.solo.Read(func(s *ledger.State) { now = s.Limits() })
		require.Equal(t, lowered.Limits, now)
	}
	w.catchUp(p.launch()) // through the blocks of the old terms
	for range 3 {
		w.block()
	}
	w.catchUp(p)
	require.Empty(t, p.exited)
}
