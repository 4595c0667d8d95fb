package validator_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/era"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/ledgerclient"
	"github.com/tidewell/quayside/internal/node/validator/validatortest"
	"github.com/tidewell/quayside/internal/sys/archive"
	"github.com/tidewell/quayside/internal/sys/archive/archivetest"
	"github.com/tidewell/quayside/internal/sys/disk"
	"github.com/tidewell/quayside/internal/sys/disk/disktest"
)

const testSpan = 10

// newArchivingWorld has short volumes, and starts no node.
func newArchivingWorld(t *testing.T, validators int) *world {
	w := newWorld(t, validators, shortWindow)
	for _, n := range w.Nodes {
		n.Hooks.Span = testSpan
	}
	return w
}

// age posts a chunk, and makes its block, which it returns, old enough for the archive.
func (w *world) age(c *chunker) ledgerclient.Block {
	w.t.Helper()
	w.advance(testSpan)
	w.land(c.next(40_000))
	block := must(w.up.Block(w.t.Context(), w.state.Height()))
	w.followUntil("a batch", func(ledgerclient.Block, *ledger.Effects) bool { return w.state.Sealed() > w.state.Final().Batch })
	w.makeFinal(w.state.Sealed())
	w.advance(testSpan)
	w.makeFinal(w.sealBatch(c))
	return block
}

// awaitArchived waits until each node has moved all that it may.
func (w *world) awaitArchived(nodes ...int) {
	w.t.Helper()
	last := (w.state.Final().SealedAt-w.Genesis.Game.Window)/testSpan*testSpan - 1
	for _, i := range nodes {
		w.asBlocksPass(i, "a node has archived", func() bool { return !w.onDisk(i, last) && w.status(i).GetArchivedHeight() == last })
	}
}

func (w *world) onDisk(i int, height uint64) bool {
	return fileExists(filepath.Join(w.Data(i), "blocks", "0", fmt.Sprint(height)))
}

func (w *world) archiveOf(i int) string { return filepath.Join(w.Nodes[i].Home, archive.DefaultDir) }

// volumesWith returns the files in a folder that have a block.
func volumesWith(dir string, height uint64) []string {
	return must(filepath.Glob(fmt.Sprintf("%s/*/blocks/0/%010d-*.v1", dir, max(height/testSpan*testSpan, 1))))
}

func (w *world) awaitArchiveProblem(i int, part string) {
	w.t.Helper()
	w.eventually("a node's archive has the problem: "+part, func() bool {
		s := w.status(i)
		return s != nil && strings.Contains(s.ArchiveProblem, part) && (part != "" || s.ArchiveProblem == "" && s.OldestHeight == 1)
	})
}

// replaysFromGenesis reads one node's blocks alone: whole, and then as a sequencer does, with each chunk by itself.
func (w *world) replaysFromGenesis(i int) {
	w.t.Helper()
	all, height := w.up, w.state.Height()
	for _, byChunks := range []bool{false, true} {
		w.up, w.state = w.Client(i), must(ledger.New(w.Genesis))
		if byChunks {
			w.up.Reuse(func(ledger.Summary) *ledger.Data { return nil })
		}
		w.followUntil("a replay", func(b ledgerclient.Block, _ *ledger.Effects) bool { return b.Height == height })
	}
	w.up = all
}

func damage(path string) {
	content := must(os.ReadFile(path))
	content[len(content)/2]++
	check(os.WriteFile(path, content, 0o600))
}

func TestOldBlocksMoveToTheArchiveAndAreStillServed(t *testing.T) {
	t.Parallel()
	w := newArchivingWorld(t, 1)
	w.StartAll()
	c := chunker{id: w.state.ID()}
	old := w.age(&c)
	w.sealBatch(&c) // nobody backs this one
	w.awaitArchived(0)
	require.False(t, w.onDisk(0, old.Height))
	require.Len(t, w.chunkFiles(0), 2, "those of the last final batch, and of the undecided one")

	for _, lost := range []string{"nothing", "blocks/archived", "checkpoint"} {
		w.Stop(0)
		check(os.RemoveAll(filepath.Join(w.Data(0), lost)))
		w.StartAll()
		w.awaitArchived(0)
		w.awaitArchiveProblem(0, "")
		w.replaysFromGenesis(0)
	}
	require.Equal(t, old.SignedHeader(), must(w.api(0).GetHeader(t.Context(), &api.LedgerGetHeaderRequest{Height: old.Height})).SignedHeader)
	require.Len(t, must(w.api(0).GetOutline(t.Context(), &api.LedgerGetOutlineRequest{Height: old.Height})).Hashes, len(old.Txs))
	code, _ := w.get(0, fmt.Sprintf("/v1/chunks/1/%064d", 0))
	require.Equal(t, http.StatusNotFound, code)

	w.Nodes[0].Config.Archive.Location = "elsewhere"
	w.Restart(0)
	w.awaitArchiveProblem(0, "if the archive has moved")
	code, body := w.get(0, "/v1/blocks/1")
	require.Equal(t, http.StatusServiceUnavailable, code)
	require.Contains(t, body, archive.ErrMissing.Error())
	require.Greater(t, w.status(0).OldestHeight, old.Height, "so that readers take a snapshot")
	check(os.Rename(w.archiveOf(0), filepath.Join(w.Nodes[0].Home, "elsewhere")))
	w.awaitArchiveProblem(0, "")
	w.serves(old, 0)
}

func TestPeersRefillAnArchiveThatIsDamagedOrEmpty(t *testing.T) {
	t.Parallel()
	w := newArchivingWorld(t, 2)
	w.StartAll()
	old := w.age(&chunker{id: w.state.ID()})
	w.awaitArchived(0, 1)
	damage(volumesWith(w.archiveOf(0), old.Height)[0])
	check(os.Remove(volumesWith(w.archiveOf(0), 1)[0])) // which no reader asks for
	code, body := w.get(0, fmt.Sprint("/v1/blocks/", old.Height))
	require.Equal(t, http.StatusServiceUnavailable, code)
	require.Contains(t, body, archive.ErrDamaged.Error())
	w.eventually("both are mended", func() bool { return w.metric(0, "quayside_ledger_archive_mended_total") >= 2 })
	w.awaitArchiveProblem(0, "")
	w.replaysFromGenesis(0)

	w.Stop(0)
	check(os.RemoveAll(w.archiveOf(0)))
	check(os.RemoveAll(filepath.Join(w.Data(0), "blocks", "archived")))
	w.StartAll()
	w.eventually("it has block 1", func() bool {
		code, _ := w.get(0, "/v1/blocks/1")
		return code == http.StatusOK
	})
	w.awaitArchiveProblem(0, "")
	w.replaysFromGenesis(0)
}

// The archive also has a history that the same validator signed for the same heights, and that a restore gave up.
func TestANewNodeFindsTheRightHistoryInASharedArchive(t *testing.T) {
	t.Parallel()
	w := newArchivingWorld(t, 1)
	w.StartAll()
	lost := w.age(&chunker{id: w.state.ID()})
	w.awaitArchived(0)
	w.Wipe(0)
	w.readAfresh()
	w.StartAll()
	c := chunker{id: w.state.ID()}
	w.advance(lost.Height)
	w.age(&c)
	w.awaitArchived(0)
	w.show(&api.LedgerShowHeaderRequest{SignedHeader: lost.SignedHeader()}, 0)
	w.Restart(0)
	awaitProblem(t, w.Cluster, ledgerclient.RolledBack)
	w.Act(era.Restore, nil)
	w.Nodes[0].Config.Archive.Location = "empty" // so that it has no old block to give
	w.StartAll()

	fresh := w.Join(validatortest.Key("newcomer"))
	w.Nodes[fresh].Hooks.Span, w.Nodes[fresh].Config.Archive.Location = testSpan, w.archiveOf(0)
	w.Restart(fresh)
	w.eventually("it has taken a checkpoint", func() bool { return w.status(fresh).GetHeight() > w.state.Height() })
	w.awaitArchiveProblem(fresh, "")
	w.replaysFromGenesis(fresh)
	require.NotEqual(t, lost.Record.Block.Hash(), must(w.Client(fresh).Block(t.Context(), lost.Height)).Record.Block.Hash())
	require.Len(t, volumesWith(w.archiveOf(0), lost.Height), 2, "it wrote no copy, and deleted none")
}

func TestAPowerLossJustAfterAMoveLosesNothingAndLeavesNothingBehind(t *testing.T) {
	t.Parallel()
	w := newArchivingWorld(t, 1)
	check(os.WriteFile(w.archiveOf(0), nil, 0o600)) // which keeps the blocks on the disk
	w.StartAll()
	old := w.age(&chunker{id: w.state.ID()})
	w.asBlocksPass(0, "a checkpoint", func() bool { return w.checkpointHeight(0) > w.state.Height() })
	w.Stop(0)
	check(os.Remove(w.archiveOf(0)))
	saved := must(os.ReadFile(filepath.Join(w.Data(0), "blocks", "0", fmt.Sprint(old.Height))))
	d := disktest.Mount(t, w.Nodes[0].Home)
	w.StartAll()
	w.awaitArchived(0)
	w.Stop(0)
	d.PowerOff()
	d.PowerOn(nil)
	require.Len(t, w.chunkFiles(0), 1)
	check(os.WriteFile(filepath.Join(w.Data(0), "blocks", "0", fmt.Sprint(old.Height)), saved, 0o600)) // as if its removal were undone
	w.StartAll()
	w.replaysFromGenesis(0)
	w.eventually("the block is gone again", func() bool { return !w.onDisk(0, old.Height) })
}

// lyingDisk confirms each new file, and drops its bytes.
type lyingDisk struct{ disk.FS }

func (d lyingDisk) Rename(from, to string) error {
	return errors.Join(os.Truncate(from, 0), d.FS.Rename(from, to))
}

func TestBlocksStayUntilTheArchiveHasThemEvenOnAFullDisk(t *testing.T) {
	t.Parallel()
	w := newArchivingWorld(t, 1)
	tellTheTruth := disk.Mount(w.archiveOf(0), lyingDisk{new(disktest.Freezer)})
	w.StartAll()
	old := w.age(&chunker{id: w.state.ID()})
	w.asBlocksPass(0, "a checkpoint", func() bool { return w.checkpointHeight(0) > w.state.Height() })
	w.awaitArchiveProblem(0, "reading back what was just stored")
	require.Equal(t, 1.0, w.metric(0, "quayside_ledger_archive_trouble"))
	w.serves(old, 0)
	w.Stop(0)

	t.Cleanup(disk.Mount(w.Data(0), fullDisk{new(disktest.Freezer), filepath.Join(w.Data(0), "blocks", "0", "1")}))
	w.Restart(0)
	wantError(t, w.AwaitExit(0), "the disk is full")
	require.True(t, w.onDisk(0, 1))
	tellTheTruth()
	w.StartAll()
	w.awaitArchived(0)
	w.replaysFromGenesis(0)
}

func TestAStoreThatIsDownOrHungCostsOnlyOldReads(t *testing.T) {
	t.Parallel()
	store := archivetest.Start(t)
	w := newArchivingWorld(t, 1)
	w.Nodes[0].Config.Archive, w.Nodes[0].Hooks.ArchivePatience = store.Config, time.Hour
	w.StartAll()
	c := chunker{id: w.state.ID()}
	old := w.age(&c)
	w.awaitArchived(0)

	store.Set(archivetest.Down)
	code, body := w.get(0, fmt.Sprint("/v1/blocks/", old.Height))
	require.Equal(t, http.StatusServiceUnavailable, code)
	require.Contains(t, body, archive.ErrDown.Error())
	w.awaitArchiveProblem(0, "it cannot read old blocks")

	store.Set(archivetest.Hung)
	asking, leave := context.WithCancel(t.Context())
	var readers sync.WaitGroup
	var refused atomic.Bool
	for range 40 {
		readers.Go(func() {
			_, err := w.api(0).GetHeader(asking, &api.LedgerGetHeaderRequest{Height: 1})
			refused.CompareAndSwap(false, connect.CodeOf(err) == connect.CodeResourceExhausted)
		})
	}
	w.eventually("readers have taken every seat", refused.Load)
	recent := w.state.Final().SealedAt
	w.makeFinal(w.sealBatch(&c))
	must(w.api(0).GetHeader(t.Context(), &api.LedgerGetHeaderRequest{Height: recent}))
	must(w.up.Block(t.Context(), recent))
	leave()
	readers.Wait()
	w.Restart(0)
	w.advance(2)

	w.Stop(0)
	store.Set(nil)
	w.StartAll()
	w.awaitArchived(0)
	w.replaysFromGenesis(0)
}
