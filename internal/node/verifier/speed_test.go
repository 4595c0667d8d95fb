package verifier

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/ledger"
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

// The alert is all that a width may bring. A challenger that stopped for it would lose to a liar, even if no turn were ever posted.
func TestAChallengerOfAWideChainStakesBeforeAndAfterARestart(t *testing.T) { // GM901
	t.Parallel()
	w := newWorld(t, setup{genesis: func(g *genesis.Genesis) { g.Devnet, g.Limits.Width = false, exchange.MaxWidth }})
	honest := w.challenger()
	for batch := uint64(1); batch <= 2; batch++ {
		honest.start()
		w.trade(1)
		honest.until("it has backed the batch, and warns", func(s *status) bool {
			return s.SealedBatch >= batch && honest.dispute(batch).RivalCount > 0 && hasAlert(s, challenger.TooSlow)
		})
		honest.stop()
	}
}

func TestAWideChainsAlertEndsOnceItsGasIsLoweredByDecree(t *testing.T) {
	t.Parallel()
	w := newWeek(t, shortDay, func(g *genesis.Genesis) { g.Devnet, g.Limits.Width = false, exchange.MaxWidth })
	p, goal := w.challenger("honest").start(), w.g.Terms()
	size := genesis.LargestLongSize(exchange.Edition)
	goal.Limits.UseLongSize(size)
	undrilled := func(s *status) bool { return hasAlert(s, "decree caps caps.json --caps "+size.Name) }
	w.emptyBlocksTo(w.height + 2)
	p.until("it names the decree", undrilled)
	for now := w.g.Limits; now != goal.Limits; {
		lowered := ledger.Amendment{Height: w.height + 2*w.g.Game.Window + 10, Terms: goal}
		lowered.Limits = ledger.Towards(now, goal.Limits)
		w.decree(ledger.Decree{Action: ledger.ScheduleAmendment, Amendment: lowered})
		w.emptyBlocksTo(lowered.Height + 2)
		w.solo.Read(func(s *ledger.State) { now = s.Limits() })
		require.Equal(t, lowered.Limits, now)
	}
	w.catchUp(p)
	p.until("it no longer does", func(s *status) bool { return !undrilled(s) })
}
