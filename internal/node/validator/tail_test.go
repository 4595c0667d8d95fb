package validator_test

import (
	"bytes"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/era"
	"github.com/tidewell/quayside/internal/ops/act"
	"github.com/tidewell/quayside/internal/sys/archive/archivetest"
	"github.com/tidewell/quayside/internal/sys/home"
	"github.com/tidewell/quayside/internal/user/network"
)

// tailed is one validator whose archive outlives its disk, and an early backup.
type tailed struct {
	*world
	early bytes.Buffer
}

func newTailed(t *testing.T) *tailed {
	t.Parallel()
	w := &tailed{world: newArchivingWorld(t, 1)}
	w.Nodes[0].Hooks.ArchiveApart = true
	check(network.WriteTOML(filepath.Join(w.Nodes[0].Home, home.ConfigFile), w.Nodes[0].Config))
	w.StartAll()
	must(w.backup(nil).Write(t.Context(), &w.early))
	return w
}

func (w *world) tailFiles(node int, height uint64) []string {
	return must(filepath.Glob(fmt.Sprintf("%s/*/tail/*/%010d-*.v1", w.archiveOf(node), height)))
}

func (w *tailed) filesOf(height uint64) []string { return w.tailFiles(0, height) }

func (w *tailed) awaitTail(height uint64, files int) {
	w.eventually("the archive has the block", func() bool { return len(w.filesOf(height)) >= files })
}

// restore loses all but the archive, the key and the settings.
func (w *tailed) restore(giveUp bool) (*era.Act, error) {
	n := w.Nodes[0]
	w.Wipe(0)
	check(os.RemoveAll(filepath.Join(n.Home, home.HandoversFile)))
	o := act.Options{Backup: "-", Input: bytes.NewReader(w.early.Bytes()), GiveUpArchive: giveUp, Hooks: n.Hooks}
	outcome, err := act.One(w.t.Context(), n.Home, filepath.Join(w.t.TempDir(), "act.json"), o)
	return outcome.Act, err
}

func TestARestoreKeepsTheBlocksThatNoVolumeHasYet(t *testing.T) { // ER420, ER116
	w := newTailed(t)
	c := &chunker{id: w.state.ID()}
	old := w.age(c)
	w.awaitArchived(0)
	w.eventually("the tail has no block that a volume has", func() bool { return len(w.filesOf(1))+len(w.filesOf(old.Height)) == 0 })
	w.Restart(0)
	w.land(c.next(40_000))
	last := w.state.Height()
	w.awaitTail(last, 1)

	require.GreaterOrEqual(t, must(w.restore(false)).Cut.Height, last)
	w.StartAll()
	w.awaitArchiveProblem(0, "")
	w.replaysFromGenesis(0)
}

func TestARestoreGivesUpNoBlockThatTheTailMayYetShow(t *testing.T) {
	w := newTailed(t)
	w.advance(3 * testSpan)
	last := w.state.Height()
	w.awaitTail(last, 1)
	w.Stop(0)
	damage(w.filesOf(last - 5)[0])
	_, err := w.restore(false)
	require.ErrorContains(t, err, "--give-up-archive")
	require.Equal(t, last-6, must(w.restore(true)).Cut.Height)
}

// The archive then has two blocks of that height, and no disk knows of the first restore.
func TestASecondRestoreFollowsTheTailThroughTheFirst(t *testing.T) { // ER202
	w := newTailed(t)
	w.advance(3 * testSpan)
	last := w.state.Height()
	w.awaitTail(last, 1)
	w.Stop(0)
	lost, aside := w.filesOf(last - 5)[0], filepath.Join(t.TempDir(), "block")
	check(os.Rename(lost, aside))
	first := must(w.restore(true))
	check(os.Rename(aside, lost))
	w.StartAll()
	w.awaitTail(last-5, 2)
	w.awaitTail(last, 2)

	second := must(w.restore(false))
	require.GreaterOrEqual(t, second.Cut.Height, last)
	stopped := w.Open(0)
	defer stopped.Close()
	require.Equal(t, first.Number, stopped.State().Era().Number)
}

func TestARestoreKeepsTheLongestOfTailsThatEndApartOrHaveHoles(t *testing.T) {
	t.Parallel()
	w := newArchivingWorld(t, 4)
	var homes []string
	for _, n := range w.Nodes {
		n.Hooks.ArchiveApart, homes = true, append(homes, n.Home)
		check(network.WriteTOML(filepath.Join(n.Home, home.ConfigFile), n.Config))
	}
	w.StartAll()
	var early bytes.Buffer
	must(w.backup(nil).Write(t.Context(), &early))
	o := act.Options{Backup: filepath.Join(t.TempDir(), "backup.tar"), Hooks: w.Nodes[0].Hooks}
	check(os.WriteFile(o.Backup, early.Bytes(), 0o600))
	last := w.status(0).GetHeight() + 12
	for i := range w.Nodes {
		w.asBlocksPass(i, "the archive has the block", func() bool { return len(w.tailFiles(i, last)) > 0 })
	}
	w.StopAll()
	remove := func(node int, from, through uint64) {
		for height := from; height <= through; height++ {
			for _, file := range w.tailFiles(node, height) {
				check(os.Remove(file))
			}
		}
	}
	for i, short := range []uint64{6, 0, 0, 3} {
		remove(i, last-short+1, last+1000)
		w.Wipe(i)
	}
	remove(2, last-4, last-4)

	require.Equal(t, last, must(act.All(t.Context(), homes, o)).Cut.Height)
	w.StartAll()
	for i := range w.Nodes {
		w.eventually("the node goes on", func() bool { return w.status(i).GetHeight() > last })
	}
	w.agree(0, 1, 2, 3)
}

func TestNoBlockWaitsForAStoreThatHangs(t *testing.T) {
	t.Parallel()
	store, hung, free := archivetest.Start(t), make(chan struct{}, 1), make(chan struct{})
	w := newArchivingWorld(t, 1)
	w.Nodes[0].Config.Archive, w.Nodes[0].Hooks.ArchivePatience = store.Config, time.Hour
	store.Set(func(w http.ResponseWriter, r *http.Request, store http.Handler) {
		if r.Method == http.MethodPut {
			select {
			case hung <- struct{}{}:
			default:
			}
			<-free
		}
		store.ServeHTTP(w, r)
	})
	defer close(free)
	w.StartAll()
	w.eventually("a write hangs", func() bool { return len(hung) > 0 })
	w.land((&chunker{id: w.state.ID()}).next(40_000))
	w.advance(10)
}

func TestAnArchiveOnTheNodesOwnDiskGetsNoTail(t *testing.T) {
	t.Parallel()
	w := newArchivingWorld(t, 1)
	w.StartAll()
	w.advance(testSpan)
	require.NoDirExists(t, w.archiveOf(0))
}

func TestAStoreThatDeletesNothingIsNoTroubleAndOneThatTakesNothingIs(t *testing.T) {
	t.Parallel()
	store := archivetest.Start(t)
	w := newArchivingWorld(t, 1)
	w.Nodes[0].Config.Archive = store.Config
	refusing := func(method string, met chan<- struct{}) archivetest.Fault {
		return func(w http.ResponseWriter, r *http.Request, store http.Handler) {
			if r.Method != method {
				store.ServeHTTP(w, r)
				return
			}
			w.WriteHeader(http.StatusForbidden)
			select {
			case met <- struct{}{}:
			default:
			}
		}
	}
	store.Set(refusing(http.MethodPut, nil))
	w.StartAll()
	w.awaitArchiveProblem(0, "a restore would lose those after 0")

	met := make(chan struct{}, 1)
	store.Set(refusing(http.MethodDelete, met))
	w.awaitArchiveProblem(0, "")
	w.age(&chunker{id: w.state.ID()})
	w.awaitArchived(0)
	w.eventually("a removal is refused", func() bool { return len(met) > 0 })
	w.awaitArchiveProblem(0, "")
}
