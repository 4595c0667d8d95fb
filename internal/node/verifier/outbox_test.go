package verifier

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/ledgerclient"
	"github.com/tidewell/quayside/internal/node/validator/validatortest"
	"github.com/tidewell/quayside/internal/node/verifier/replica"
	"github.com/tidewell/quayside/internal/sys/keyfile"
)

func TestMetricsSayHowFullTheOutboxIs(t *testing.T) {
	t.Parallel()
	w := newWorld(t, setup{genesis: shortWindow})
	v := w.watcher().start()
	awaitGauge := func(name string, value float64) {
		line := fmt.Sprintf("quayside_verifier_%s %g\n", name, value)
		w.until(line, func() bool {
			_, metrics := v.get("/metrics")
			return strings.Contains(metrics, line)
		})
	}
	withdrawals := slices.Repeat([]frame.Op{{Kind: frame.Withdraw, PublicKey: keyfile.Public(validatortest.Key("payee")), Amount: 1}}, 3)
	v.reach(w.post(w.script.Frame(frame.MaxFrameWork, w.script.Tx(0, withdrawals...)).Bytes))
	awaitGauge("unpaid_withdrawals", 3)
	awaitGauge("outbox_room", float64(w.g.Room.Outbox))
	w.challenger().start()
	awaitGauge("unpaid_withdrawals", 0)
}

func (w *world) withdrawOne() {
	w.post(w.script.Frame(frame.MaxFrameWork, w.script.Tx(0, frame.Op{Kind: frame.Withdraw, PublicKey: keyfile.Public(validatortest.Key("payee")), Amount: 1})).Bytes)
}

func TestAChallengerWhoseReplayStaysBehindStillPays(t *testing.T) { // GM107
	t.Parallel()
	w := newWorld(t, setup{genesis: openGame(100, 1)})
	w.withdrawOne()
	late := w.challenger()
	late.adjust = func(n *node) {
		n.Hold = func(stage string, height uint64) {
			if stage == "replay" {
				n.Ledger.Await(t.Context(), func(v *replica.LedgerView) bool { return v.Height >= height+50 })
			}
		}
	}
	late.launch()
	w.until("the withdrawal is paid", func() bool {
		w.trade(1) // so that each final root is soon replaced
		return w.balance("payee") == 1
	})
}

// Each block of a slow ledger comes after a silence, and so finds the node stale.
func TestAStaleChallengerStillPays(t *testing.T) { // GM108
	t.Parallel()
	w := newWorld(t, setup{genesis: shortWindow})
	w.withdrawOne()
	stale, frozen := w.challenger(), w.link(w.ledger.Addresses[0])
	frozen.shut(t)
	stale.adjust = func(n *node) {
		cutOff := must(ledgerclient.New(w.g, []string{frozen.address}))
		t.Cleanup(cutOff.Close)
		n.Contact = replica.New(w.g, cutOff, t.TempDir(), n.Log).Contact
	}
	stale.launch()
	w.until("the withdrawal is paid", func() bool { return w.balance("payee") == 1 })
	require.True(t, stale.status().Freshness.Stale)
}
