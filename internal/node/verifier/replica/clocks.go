package replica

import (
	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/node/verifier/history"
)

// clocksOf returns [api.BlockSummary.Clocks] for a block whose transactions are numbered from first.
func clocksOf(e *ledger.Effects, first uint64) (clocks []*api.BlockClock) {
	for i, f := range e.Frames {
		if i == 0 || f.First || f.Height != e.Frames[i-1].Height {
			clocks = append(clocks, &api.BlockClock{Transaction: first, Clock: f.Height, First: f.First})
		}
		first += uint64(history.Count(f))
	}
	if len(clocks) == 1 && clocks[0].First && clocks[0].Clock <= e.Height {
		return nil
	}
	return clocks
}
