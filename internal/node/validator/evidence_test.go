package validator_test

import (
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/era"
	"github.com/tidewell/quayside/internal/core/era/eratest"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/core/machine/retired"
	"github.com/tidewell/quayside/internal/core/merkle"
	"github.com/tidewell/quayside/internal/follow"
	"github.com/tidewell/quayside/internal/ledgerclient"
	"github.com/tidewell/quayside/internal/node/validator"
	"github.com/tidewell/quayside/internal/node/validator/validatortest"
	"github.com/tidewell/quayside/internal/sys/home"
)

// rollBack has the ledger run meanwhile, and then puts an image of each node's whole disk back. It returns what a reader has.
func (w *world) rollBack(meanwhile func()) *api.LedgerShowHeaderRequest {
	w.StopAll()
	var restores []func()
	for i := range w.Nodes {
		restores = append(restores, w.copyDisk(i))
	}
	w.StartAll()
	meanwhile()
	kept := &api.LedgerShowHeaderRequest{SignedHeader: must(w.up.Block(w.t.Context(), w.state.Height())).SignedHeader()}
	for _, h := range w.up.Eras.List().Handovers() {
		kept.Handovers = append(kept.Handovers, h.Encode())
	}
	w.StopAll()
	for _, restore := range restores {
		restore()
	}
	for _, n := range w.Nodes {
		check(os.RemoveAll(filepath.Join(n.Home, home.HandoversFile)))
	}
	w.readAfresh()
	return kept
}

func (w *world) show(shown *api.LedgerShowHeaderRequest, nodes ...int) {
	for _, i := range nodes {
		w.eventually("a node takes a header", func() bool {
			_, err := w.api(i).ShowHeader(w.t.Context(), shown)
			return err == nil
		})
	}
}

// stoppedUntilALossyAct checks that every node has stopped, also after a restart, and that only an act which declares the loss helps.
func (w *world) stoppedUntilALossyAct(t *testing.T, shown *api.LedgerShowHeaderRequest) {
	awaitProblem(t, w.Cluster, ledgerclient.RolledBack)
	w.StopAll()
	restartAll(w.Cluster)
	height := awaitProblem(t, w.Cluster, ledgerclient.RolledBack)
	s := w.Open(0)
	require.ErrorIs(t, s.Lossless(height), validator.ErrMayLose)
	s.Close()

	w.Act(era.Restore, nil)
	restartAll(w.Cluster)
	w.show(shown, 0, 1, 2, 3)
	w.advance(3)
	w.agree(0, 1, 2, 3)
	require.NotEqual(t, w.Genesis.ID(), w.state.SigningID())
}

func TestAReaderThatOutlivesARollbackStopsTheLedger(t *testing.T) { // OP24
	t.Parallel()
	t.Run("before it makes a block", func(t *testing.T) {
		t.Parallel()
		w := newWorld(t, 4)
		w.StartAll()
		shown := w.rollBack(func() { w.advance(5) })
		w.Restart(0)
		w.show(shown, 0) // which tells the others
		w.restart(1, 2, 3)
		w.stoppedUntilALossyAct(t, shown)
	})
	t.Run("with no block made, though all start at once", func(t *testing.T) { // RESTORE-1
		t.Parallel()
		w := newWorld(t, 4)
		w.StartAll()
		reader := follow.LookoutConfig{Home: t.TempDir(), Log: slog.New(slog.DiscardHandler)}
		check(os.Mkdir(filepath.Join(reader.Home, home.DataDir), 0o755))
		lookout := must(follow.OpenLookout(t.Context(), w.Genesis, w.Client(), reader))
		shown := w.rollBack(func() {
			w.advance(8)
			require.ErrorIs(t, lookout.Follow(t.Context(), w.state.Height(), func(ledgerclient.Block) error { return io.EOF }), io.EOF)
		})
		var watching sync.WaitGroup
		t.Cleanup(watching.Wait)
		watching.Go(func() { _ = lookout.Run(t.Context()) }) // the act ends it
		var signatures atomic.Int64
		for _, n := range w.Nodes {
			n.Hooks.Signed = func(int64, int32, int) { signatures.Add(1) }
		}
		restartAll(w.Cluster)
		awaitProblem(t, w.Cluster, ledgerclient.RolledBack)
		require.Zero(t, signatures.Load())
		w.stoppedUntilALossyAct(t, shown)
	})
	t.Run("once it has passed the lost block", func(t *testing.T) {
		t.Parallel()
		w := newWorld(t, 4)
		w.StartAll()
		shown := w.rollBack(func() { w.advance(5) })
		w.StartAll()
		w.advance(40)
		w.show(shown, 0)
		w.stoppedUntilALossyAct(t, shown)
	})
	t.Run("after an act that claimed to lose nothing", func(t *testing.T) {
		t.Parallel()
		w := newWorld(t, 4)
		w.StartAll()
		shown := w.rollBack(func() { w.advance(5) })
		w.Act(era.Resume, nil)
		w.StartAll()
		w.advance(2)
		w.show(shown, 0)
		w.stoppedUntilALossyAct(t, shown)
	})
	t.Run("that hid a change of validators too", func(t *testing.T) {
		t.Parallel()
		w, keys := newWorld(t, 4, shortWindow), validatortest.Keys(4)
		w.StartAll()
		shown := w.rollBack(func() { w.decreeChange(keys, append(slices.Clone(keys), newKey(0))) })
		w.Act(era.Resume, nil)
		w.StartAll()
		w.advance(2)
		w.show(shown, 0)
		awaitProblem(t, w.Cluster, ledgerclient.RolledBack)
	})
	t.Run("of which it hears as it decides the act's block", func(t *testing.T) {
		t.Parallel()
		w, keys := newWorld(t, 4, shortWindow), validatortest.Keys(4)
		w.StartAll()
		shown := w.rollBack(func() { w.decreeChange(keys, append(slices.Clone(keys), newKey(0))) })
		w.Act(era.Resume, nil)
		lost := must(era.NewList(w.Genesis).Extend(must(era.DecodeHandover(shown.Handovers[0]))))
		for _, n := range w.Nodes {
			check(home.SaveHandovers(n.Home, lost))
		}
		for range 2 {
			restartAll(w.Cluster)
			for i := range w.Nodes { // a checking client may learn the lost era from a node, and then refuses its status
				w.eventually("a node has stopped", func() bool { return strings.Contains(w.status(i).GetProblem(), ledgerclient.RolledBack) })
			}
		}
	})
}

func TestHeadersThatShowNoLossStopNothing(t *testing.T) {
	t.Parallel()
	w, keys := newWorld(t, 4, func(g *genesis.Genesis) { g.Image = editionOne() }), validatortest.Keys(4)
	w.StartAll()
	w.advance(3)
	header := func(height uint64, at time.Time, signers int) []byte {
		h := eratest.Header(era.First(w.Genesis), height, merkle.Hash{1})
		h.Time = at
		return eratest.Sign(h, 0, keys[:signers]...)
	}
	for _, encoded := range [][]byte{
		nil, []byte("junk"), must(w.up.Block(t.Context(), 2)).SignedHeader(),
		header(2, time.Now(), 2), header(1<<40, time.Now(), 2), // by too few
		header(2, time.Now().Add(-time.Hour), 4), header(1<<40, time.Now().Add(-time.Hour), 4), // lost in an earlier release's restore
	} {
		w.show(&api.LedgerShowHeaderRequest{SignedHeader: encoded}, 0, 1, 2, 3)
	}
	w.advance(3)
	w.agree(0, 1, 2, 3)
	w.show(&api.LedgerShowHeaderRequest{SignedHeader: header(2, time.Now(), 4)}, 0)
	awaitProblem(t, w.Cluster, ledgerclient.RolledBack)
}

func editionOne() (image merkle.Hash) {
	for image = range ledger.BuiltIn() {
		if retired.Edition(image) == 1 {
			break
		}
	}
	return image
}
