package validator_test

import (
	"math"
	"net/http"
	"path/filepath"
	"testing"
	"time"

	"github.com/cometbft/cometbft/consensus"
	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api/apiconnect"
	"github.com/tidewell/quayside/internal/core/era"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/ledgerclient"
	"github.com/tidewell/quayside/internal/node/validator/comet"
	"github.com/tidewell/quayside/internal/sys/knownbug"
)

// slowUpTo is the log of a node that takes a second over each block up to a height.
type slowUpTo struct {
	consensus.WAL
	height int64
}

func (s slowUpTo) WriteSync(message consensus.WALMessage) error {
	if end, ok := message.(consensus.EndHeightMessage); ok && end.Height <= s.height {
		time.Sleep(time.Second)
	}
	return s.WAL.WriteSync(message)
}

// heldAt is the log of a node that saves a block, and does not run it until its release.
type heldAt struct {
	consensus.WAL
	height  int64
	release <-chan struct{}
}

func (h heldAt) WriteSync(message consensus.WALMessage) error {
	if end, ok := message.(consensus.EndHeightMessage); ok && end.Height == h.height {
		<-h.release
	}
	return h.WAL.WriteSync(message)
}

func TestARollCallCoversAServedBlockThoughNoHeaderComes(t *testing.T) { // FR1
	t.Parallel()
	const served = 5
	w := newWorld(t, 1)
	w.Nodes[0].Hooks.WAL = func(wal consensus.WAL) consensus.WAL { return heldAt{wal, served, t.Context().Done()} }
	w.Nodes[0].Hooks.Serve = func(node http.Handler) http.Handler {
		return http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
			if r.URL.Path == apiconnect.LedgerServiceGetHeaderProcedure {
				<-t.Context().Done()
			}
			node.ServeHTTP(out, r)
		})
	}
	w.Restart(0)
	w.followUntil("the block that it holds", func(b ledgerclient.Block, _ *ledger.Effects) bool { return b.Height == served })
	require.EqualValues(t, served-1, w.status(0).GetHeight())
	require.Equal(t, ledgerclient.Fresh{Height: served, Proven: true}, must(w.Client().FreshHeight(t.Context())))
}

// To run the blocks that it lacks would take the node over three minutes, and NODE-1 allows 45 s.
func TestANodeFarBehindVotesFromACheckpointAndFillsTheGapLater(t *testing.T) { // PC10
	t.Parallel()
	for name, traffic := range map[string]func(*world, *chunker){
		"of an idle ledger": func(*world, *chunker) {},
		"with an undecided batch": func(w *world, c *chunker) {
			w.makeFinal(w.sealBatch(c))
			w.sealBatch(c)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, 4, shortWindow)
			w.StartAll()
			w.eventually("the node has signed", w.hasSigned(0))
			w.Stop(0)
			w.advance(200)
			slow := int64(w.state.Height())
			traffic(w, &chunker{id: w.state.ID()})
			w.asBlocksPass(1, "the peers have a later checkpoint", func() bool {
				return min(w.checkpointHeight(1), w.checkpointHeight(2), w.checkpointHeight(3)) > w.state.Height()+20
			})
			w.Nodes[0].Hooks.WAL = func(wal consensus.WAL) consensus.WAL { return slowUpTo{wal, slow} }
			kept := func() bool {
				return must(comet.ReadRecord(filepath.Join(w.Data(0), "consensus"), era.First(w.Genesis))).Kept
			}
			var runs []bool // whether its disk passed for sound at each start
			w.Nodes[0].Hooks.Links = func(*comet.Reactors) { runs = append(runs, kept()) }
			w.Restart(0)
			w.eventually("the node has taken a checkpoint", func() bool { return w.status(0).GetHeight() > uint64(slow) })
			require.Contains(t, w.Log(0), "far behind; moving to a checkpoint")
			w.agree(0)
			w.eventually("the gap is filled", func() bool { return w.status(0).GetOldestHeight() == 1 })
			w.Stop(0)
			require.Equal(t, []bool{true, false}, runs[:2])
		})
	}
}

func TestAnEmptiedNodeThatAStoppedLedgerNeedsDoesNotReplayItsHistory(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 2, shortWindow)
	w.StartAll()
	w.asBlocksPass(1, "a second checkpoint", func() bool { return w.checkpointHeight(1) >= 200 })
	w.Wipe(0)
	w.Nodes[0].Hooks.WAL = func(wal consensus.WAL) consensus.WAL { return slowUpTo{wal, 190} }
	w.Restart(0)
	w.agree(0, 1)
}

func TestANodeThatRunsBlocksMoreSlowlyThanTheLedgerRejoins(t *testing.T) { // NODE-1
	t.Parallel()
	const symptom, promised = "it was not ready within 45 s", 45 * time.Second
	knownbug.Expect(t, knownbug.Bug{ID: "PC10", Symptom: symptom}, func(t *testing.T) {
		w := newWorld(t, 4)
		w.StartAll()
		w.Wipe(0)
		w.advance(60)
		w.Nodes[0].Hooks.WAL = func(wal consensus.WAL) consensus.WAL { return slowUpTo{wal, math.MaxInt64} }
		w.Restart(0)
		require.Eventually(t, func() bool {
			s := w.status(0)
			return s.GetVoting() && s.Problem == ""
		}, promised, 100*time.Millisecond, symptom)
	})
}
