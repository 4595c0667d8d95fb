package verifier

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/node/verifier/replica"
)

func TestANodeThatLagsAcrossAHaltStaysStale(t *testing.T) {
	t.Parallel()
	w := newWorld(t, setup{})
	p := w.watcher()
	replay := p.gateAt("replay")
	p.start()
	replay.shut(t)
	p.until("it is behind", func(s *status) bool { return s.Freshness.BlocksBehind > 2*replica.StaleBlocks })
	w.ledger.StopAll()
	silent := func(s *status) bool { return strings.Contains(s.Freshness.Reason, "no new block") }
	p.until("it has heard nothing for long", silent)
	w.ledger.StartAll()
	s := p.until("it hears the ledger again", func(s *status) bool { return !silent(s) })
	require.True(t, s.Freshness.Stale, "%v", s.Freshness)
	replay.open()
	p.until("it has caught up", func(s *status) bool { return !s.Freshness.Stale })
}

func TestANodeThatRestartsWhileCutOffClaimsNoSafety(t *testing.T) { // GM105
	t.Parallel()
	w := newWorld(t, setup{})
	p := w.watcher().start()
	p.reach(w.trade(1))
	p.stop()
	w.ledger.StopAll()
	s := p.launch().until("it has loaded its state", func(s *status) bool { return s.Position != nil })
	require.LessOrEqual(t, s.SafetyBlocks, int64(0))
}

func TestAStaleNodeRefusesForGoodOnlyWhatIsMalformed(t *testing.T) { // LV106
	t.Parallel()
	w := newWorld(t, setup{})
	p, ctx := w.watcher().start(), patiently(t)
	p.reach(w.trade(1))
	w.ledger.StopAll()
	p.until("it is stale", func(s *status) bool { return strings.Contains(s.Freshness.Reason, "no new block") })
	requireCode(t, "unavailable", second(p.QuoteWithdrawal(ctx, &api.QuoteWithdrawalRequest{Asset: 999, Amount: 1})))
	requireCode(t, "unavailable", second(p.PostTerms(ctx, &api.PostTermsRequest{})))
	requireCode(t, "invalid_argument", second(p.QuoteWithdrawal(ctx, &api.QuoteWithdrawalRequest{})))
	requireCode(t, "invalid_argument", second(p.FindKeys(ctx, &api.FindKeysRequest{PublicKey: "x"})))
}
