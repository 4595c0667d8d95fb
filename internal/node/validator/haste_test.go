package validator_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/genesis"
)

// A busy machine can only make the ledger slower, so this does not depend on its speed.
func TestAMinorityCannotSpeedUpTheLedger(t *testing.T) {
	const block = 300 * time.Millisecond
	for _, c := range []struct{ validators, hasty int }{{5, 1}, {7, 2}} {
		t.Run(fmt.Sprint(c.hasty, " of ", c.validators), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, c.validators, func(g *genesis.Genesis) { g.BlockMillis = int(block.Milliseconds()) })
			for _, n := range w.Nodes[:c.hasty] {
				n.Hooks.Hasty = func() bool { return true }
			}
			w.StartAll()
			w.advance(uint64(c.validators))
			began, from := time.Now(), w.state.Height()
			w.advance(35)
			require.Greater(t, time.Since(began), time.Duration(w.state.Height()-from)*block*95/100)
		})
	}
}
