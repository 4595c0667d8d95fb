package verifier

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/ledgerclient"
)

func TestAnAnswerFromFifteenShortBlocksAgoIsStaleOnceTheyAreOld(t *testing.T) {
	t.Parallel()
	const behind = 15
	w := newWorld(t, setup{})
	c := newContact(w.g, w.up)
	w.until("there are enough blocks", func() bool { return w.tip() > behind })
	w.ledger.StopAll()
	halted := time.Now()
	w.until("the blocks are old", func() bool { return time.Since(halted) > c.silence })
	c.assured.Store(new(time.Now())) // as after a roll call
	require.True(t, c.freshness(w.up.Tip().Height-behind).Stale, "an old answer is called fresh")
}

func TestALagOfShortBlocksIsJudgedByTheClock(t *testing.T) {
	t.Parallel()
	w := newWorld(t, setup{})
	c := newContact(w.g, w.up)
	c.silence = time.Hour
	w.until("there are enough blocks", func() bool { return w.tip() > 20 })
	tip := w.up.Tip().Height
	c.assure(ledgerclient.Tip{Height: tip - 20, Advanced: time.Now().Add(-2 * c.silence)})
	c.assure(ledgerclient.Tip{Height: tip - 10, Advanced: time.Now().Add(-c.silence / 2)})
	c.assure(ledgerclient.Tip{Height: tip, Advanced: time.Now()})
	require.True(t, c.freshness(tip-11).Stale)
	require.False(t, c.freshness(tip-10).Stale)
}

func TestANodeThatLagsAcrossAHaltStaysStale(t *testing.T) {
	t.Parallel()
	w := newWorld(t, setup{})
	p := w.watcher()
	replay := p.gateAt("replay")
	p.start()
	replay.shut(t)
	p.until("it is behind", func(s *status) bool { return s.Freshness.BlocksBehind > 2*staleBlocks })
	w.ledger.StopAll()
	silent := func(s *status) bool { return strings.Contains(s.Freshness.Reason, "no new block") }
	p.until("it has heard nothing for long", silent)
	w.ledger.StartAll()
	s := p.until("it hears the ledger again", func(s *status) bool { return !silent(s) })
	require.True(t, s.Freshness.Stale, "%v", s.Freshness)
	replay.open()
	p.until("it has caught up", func(s *status) bool { return !s.Freshness.Stale })
}
