package validator_test

import (
	"bytes"
	"fmt"
	"math"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/core/merkle"
	"github.com/tidewell/quayside/internal/ledgerclient"
	"github.com/tidewell/quayside/internal/node/validator/comet"
)

// prunes turns pruning on for these nodes.
func (w *world) prunes(nodes ...int) {
	for _, i := range nodes {
		w.Nodes[i].Config.KeepBlocks = 1 // which keeps the window in force
	}
}

// pruneAllSoFar posts a chunk, and goes on until these nodes have pruned its block, which it returns.
func (w *world) pruneAllSoFar(c *chunker, nodes ...int) ledgerclient.Block {
	w.t.Helper()
	w.land(c.next(1000))
	block := must(w.up.Block(w.t.Context(), w.state.Height()))
	w.followUntil("a batch", func(ledgerclient.Block, *ledger.Effects) bool { return w.state.Sealed() > w.state.Final().Batch })
	w.makeFinal(w.state.Sealed())
	w.advance(2)
	w.makeFinal(w.sealBatch(c))
	for _, i := range nodes {
		w.asBlocksPass(i, "a node has pruned", func() bool { return w.status(i).GetOldestHeight() > block.Height })
		require.LessOrEqual(w.t, w.status(i).GetOldestHeight()+w.state.Terms().Game.Window, w.state.Final().SealedAt)
	}
	return block
}

func (w *world) makeFinal(batch uint64) {
	w.t.Helper()
	w.land(w.back(uint32(batch), batch, merkle.Hash{2}))
	w.followUntil("a final root", func(ledgerclient.Block, *ledger.Effects) bool { return w.state.Final().Batch == batch })
}

func (w *world) checkpointHeight(i int) uint64 {
	_, encoded := w.get(i, "/v1/checkpoint")
	c, err := ledgerclient.DecodeCheckpoint(w.Genesis, ledger.BuiltIn(), []byte(encoded))
	if err != nil {
		return 0
	}
	return c.State.Height()
}

// Nodes 0 and 1 keep every block. Node 0 returns from an outage while node 1 is away.
func TestANodeThatKeepsEveryBlockKeepsThemThroughAnOutageAndFetchesTheRest(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4, shortWindow)
	w.prunes(2, 3)
	w.StartAll()
	c := chunker{id: w.state.ID()}
	early := w.pruneAllSoFar(&c)
	w.serves(early, 0)
	w.Stop(0)
	missed := w.pruneAllSoFar(&c, 2, 3)
	w.Stop(1)
	w.Restart(0)
	w.agree(0)
	require.Greater(t, w.status(0).GetOldestHeight(), missed.Height, "the gap must show")
	require.True(t, w.status(0).GetGap())
	require.False(t, w.status(2).GetGap(), "it prunes on purpose")
	leapt := w.checkpointHeight(0)
	w.asBlocksPass(0, "two more checkpoints", func() bool { return w.checkpointHeight(0) >= leapt+200 })
	code, _ := w.get(0, fmt.Sprint("/v1/blocks/", early.Height))
	require.Equal(t, http.StatusOK, code, "its own old block")
	w.serves(early, 0)

	w.Restart(1)
	w.eventually("the gap is filled", func() bool { return w.status(0).GetOldestHeight() == 1 })
	require.False(t, w.status(0).GetGap())
	w.serves(missed, 0)
	w.up, w.state = w.Client(0), must(ledger.New(w.Genesis))
	w.agree(0) // by a replay from genesis, of its blocks alone
}

func TestOnePrunedDiskRestoresTheLedger(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4, shortWindow)
	w.prunes(3)
	w.StartAll()
	w.pruneAllSoFar(&chunker{id: w.state.ID()}, 3)
	w.stopAllWithNothingMissingAt(3)
	for i := range 3 {
		w.Wipe(i)
	}
	w.StartAll()
	w.agree(0, 1, 2, 3)
}

// Only the next block's header proves a checkpoint, and that block needs the vote of the node that waits for it.
func TestANeededNodeRejoinsWhenTheLedgerHaltedWhereACheckpointIsDue(t *testing.T) {
	t.Parallel()
	const checkpointBlocks = 100
	w := newWorld(t, 4, shortWindow)
	w.prunes(0, 1, 2, 3)
	var halt atomic.Int64
	var choose atomic.Bool
	halt.Store(math.MaxInt64)
	for _, i := range []int{0, 3} {
		w.Nodes[i].Hooks.Links = func(r *comet.Reactors) { r.Consensus = deafFrom{r.Consensus, &halt} }
	}
	w.Nodes[0].Hooks.Signed = func(height int64, _ int32, _ int) {
		if choose.CompareAndSwap(true, false) {
			halt.Store((height/checkpointBlocks+2)*checkpointBlocks + 1)
		}
	}
	w.StartAll()
	w.pruneAllSoFar(&chunker{id: w.state.ID()}, 0, 1, 2, 3)
	choose.Store(true)
	var last uint64
	w.asBlocksPass(1, "the ledger has halted at such a height", func() bool {
		last = uint64(halt.Load() - 1)
		return w.status(1).GetHeight() == last && w.status(2).GetHeight() == last
	})
	w.Wipe(0)
	w.Stop(3)
	halt.Store(math.MaxInt64)
	w.Restart(0)
	w.eventually("the ledger goes on", func() bool { return w.status(0).GetHeight() > last+5 })
	w.agree(0, 1, 2)
}

func TestAPrunedNodeThatIsGivenAnUnprunedCheckpointKnowsWhatItHasPruned(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 2, shortWindow)
	w.prunes(0)
	w.StartAll()
	w.pruneAllSoFar(&chunker{id: w.state.ID()}, 0)
	saved := func(node int) []byte { return must(os.ReadFile(filepath.Join(w.Data(node), "checkpoint"))) }
	earlier := saved(1)
	w.asBlocksPass(0, "the unpruned node has a later checkpoint", func() bool { return !bytes.Equal(earlier, saved(1)) })
	later := saved(1)
	w.agree(1, 0) // so that the pruned node has that checkpoint's block
	w.StopAll()
	check(os.WriteFile(filepath.Join(w.Data(0), "checkpoint"), later, 0o600))
	w.Restart(0)
	var status int
	w.eventually("it answers", func() bool {
		status, _ = w.get(0, "/v1/blocks/1")
		return status != 0
	})
	require.Equal(t, http.StatusGone, status)
	w.StartAll()
}

func TestASlowPeerCannotKeepANodeFromTheCheckpoint(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4, shortWindow)
	w.prunes(0, 1, 2)
	var slow atomic.Bool
	w.Nodes[3].Hooks.Serve = func(next http.Handler) http.Handler {
		return http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
			if slow.Load() && (strings.HasPrefix(r.URL.Path, "/v1/blocks/") || r.URL.Path == "/v1/checkpoint") {
				select {
				case <-time.After(20 * time.Second):
				case <-r.Context().Done():
				}
			}
			next.ServeHTTP(out, r)
		})
	}
	w.StartAll()
	w.advance(100) // more than the slow peer gives before the test gives up
	w.pruneAllSoFar(&chunker{id: w.state.ID()}, 0, 1, 2)
	slow.Store(true)
	w.Wipe(0)
	w.Restart(0)
	w.agree(0)
}

// The other three were started on empty disks while this one's was out of reach, and took it for lost.
func TestANodeWhoseBlocksConflictWithItsPeersSaysToKeepThem(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4)
	w.StartAll()
	w.land((&chunker{id: w.state.ID()}).next(1000))
	w.agree(3)
	restore := w.copyDisk(3)
	held := uint64(len(must(os.ReadDir(filepath.Join(w.Data(3), "blocks", "0")))))
	w.StopAll()
	for i := range w.Nodes {
		w.Wipe(i)
	}
	w.StartAll()
	w.asBlocksPass(0, "the second chain is longer", func() bool { return w.status(0).GetHeight() > held+40 }) // than gossip reaches
	restore()
	w.Restart(3)
	err := w.AwaitExit(3)
	wantError(t, err, "two different blocks", "only copy")
	require.NotContains(t, err.Error(), "start the node again")
}

// Its consensus log holds the decided block, so it waits for those bytes again at every start.
func TestANodeThatWaitsForAChunkWhichAllHavePrunedTakesACheckpoint(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4, shortWindow, func(g *genesis.Genesis) { g.BlockMillis = 300 }) // so that gossip alone keeps node 3 in step
	var hurry atomic.Bool
	for _, n := range w.Nodes {
		n.Hooks.Hasty = hurry.Load
	}
	w.prunes(0, 1, 2)
	peers := slices.Clone(w.Nodes[3].Config.Peers)
	w.cannotFetch(3)
	w.StartAll()
	c := chunker{id: w.state.ID()}
	w.upload(w.split(c.next(1000)), 0, 1, 2)
	w.awaitChunk(1)
	w.eventually("node 3 waits for the chunk", func() bool { return strings.Contains(w.Log(3), "names chunks that are not here") })
	w.Stop(3)
	hurry.Store(true)
	w.followUntil("a batch", func(ledgerclient.Block, *ledger.Effects) bool { return w.state.Sealed() == 1 })
	w.makeFinal(1)
	w.pruneAllSoFar(&c, 0, 1, 2)
	for i := range 3 {
		w.asBlocksPass(i, "the chunk is gone", func() bool { return !strings.HasPrefix(filepath.Base(w.chunkFiles(i)[0]), "1-") })
	}
	hurry.Store(false)
	w.StopAll() // since they serve it from memory
	w.Nodes[3].Config.Peers = peers
	w.StartAll()
	w.agree(0, 1, 2, 3)
}
