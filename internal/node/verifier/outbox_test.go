package verifier

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/node/validator/validatortest"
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
