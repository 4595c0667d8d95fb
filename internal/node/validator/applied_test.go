package validator_test

import (
	"testing"

	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/ledgerclient"
	"github.com/tidewell/quayside/internal/sys/keyfile"
)

func TestANodeAnswersFromEveryBlockThatItHasServed(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1)
	w.StartAll()
	w.followUntil("40 blocks", func(b ledgerclient.Block, _ *ledger.Effects) bool {
		var height uint64
		if b.Height%2 == 0 {
			height = must(w.up.Cursors(t.Context())).Height
		} else {
			height = must(w.up.Account(t.Context(), keyfile.Public(rich))).Height
		}
		if height < b.Height {
			t.Errorf("the node served block %d, and then answered from block %d", b.Height, height)
		}
		return b.Height == 40
	})
}
