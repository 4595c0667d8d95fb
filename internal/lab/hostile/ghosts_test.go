package hostile

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/execute"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/ledger"
)

// If cells lay at their own addresses, each look at an absent one would fault a page in, which takes several times its price.
func TestNamingWhatDoesNotExistFaultsNoPageIn(t *testing.T) {
	const work = 50 * frame.SafeFrameWork
	o, store := prepared(t, Config{Attack: Ghosts, ForgedEvery: 1})
	x, recorder := execute.NewLaned(store), new(exchange.Recorder)
	faults := func() int {
		var usage syscall.Rusage
		require.NoError(t, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
		return int(usage.Minflt)
	}
	fewest := work
	for height := uint64(3); height < 8; height++ { // the process's heap faults too, until it has grown
		o.Draft(ledger.Load{Frames: 100, Signatures: 1000, Work: work}, 1<<20)
		before := faults()
		timeDrafts(x, o.drafts, height, recorder)
		fewest = min(fewest, faults()-before)
	}
	require.Greater(t, len(recorder.Outcomes), work/8)
	require.Less(t, fewest, len(recorder.Outcomes)/20)
}
