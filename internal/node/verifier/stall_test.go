package verifier

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/lab/liar"
	"github.com/tidewell/quayside/internal/lab/liar/cast"
	"github.com/tidewell/quayside/internal/sys/disk/disktest"
	"github.com/tidewell/quayside/internal/sys/home"
)

func TestAChallengerWinsOnAFrozenDisk(t *testing.T) {
	t.Parallel()
	winOnADiskThatTakesNoWrites(t, (*disktest.Freezer).Freeze)
}

func TestAChallengerWinsOnAFullDisk(t *testing.T) { // GM203
	t.Parallel()
	winOnADiskThatTakesNoWrites(t, func(d *disktest.Freezer) func() {
		d.Full.Store(true)
		return func() { d.Full.Store(false) }
	})
}

func winOnADiskThatTakesNoWrites(t *testing.T, freeze func(*disktest.Freezer) (thaw func())) {
	w := newWorld(t, setup{genesis: shortWindow})
	honest := w.challenger()
	frozen := disktest.Freezable(t, honest.home)
	honest.start()
	thaw := freeze(frozen)
	defer thaw()
	for honest.status().SealedBatch == 0 { // a batch for the duel's probe to cross
		w.trade(1)
	}
	report := w.attack(liar.WrongHalt, cast.Attack{Batch: 2})
	at := w.trade(2)
	if r := report(); r.Removed != 1 || r.Final != 0 {
		t.Fatalf("%+v", r)
	}
	thaw()
	requireWhole(t, w.watcher().start(), honest, honest.settle(at))
	honest.until("its final state has crossed what was written late", func(*status) bool {
		proof, err := honest.ProveBalance(t.Context(), &api.ProveBalanceRequest{})
		return err == nil && proof.Batch >= 2
	})
	require.NotContains(t, honest.log(), "damaged")
}

func TestAChallengerStartsAndWinsThoughItsHistoryCannotBeOpened(t *testing.T) {
	t.Parallel()
	w := newWorld(t, setup{genesis: shortWindow})
	honest := w.challenger()
	obstacle := filepath.Join(honest.home, home.DataDir, "history")
	check(t, os.MkdirAll(filepath.Dir(obstacle), 0o755))
	check(t, os.WriteFile(obstacle, nil, 0o600))
	honest.start()
	report := w.attack(liar.WrongHalt, cast.Attack{Batch: 1})
	at := w.trade(2)
	if r := report(); r.Removed != 1 || r.Final != 0 {
		t.Fatalf("%+v", r)
	}
	require.True(t, hasAlert(honest.status(), "history is out of service"))
	requireCode(t, "out_of_range", second(honest.GetTransaction(t.Context(), byNumber(0))))
	requireCode(t, "out_of_range", second(honest.ListBlocks(t.Context(), &api.ListBlocksRequest{Limit: 8})))

	check(t, os.Remove(obstacle))
	honest.until("history works", func(s *status) bool { return !hasAlert(s, "history is out of service") })
	requireWhole(t, w.watcher().start(), honest, honest.settle(at))
}

func TestCheckpointsGoOnWhileHistoryHangs(t *testing.T) {
	t.Parallel()
	w := newWorld(t, setup{genesis: shortWindow})
	p, saved := w.watcher(), make(chan struct{}, 100)
	frozen := disktest.Freezable(t, filepath.Join(p.home, home.DataDir, "history"))
	p.adjust = func(n *node) {
		n.historian.QueueBlocks = 2
		n.Hold = func(stage string, _ uint64) {
			if stage == "engine saved" {
				saved <- struct{}{}
			}
		}
	}
	p.start()
	defer frozen.Freeze()()
	froze := w.tip()
	w.until("history's queue is full", func() bool { return w.tip() > froze+5 })
	w.trade(1)
	w.until("the batch is saved", func() bool { return len(saved) > 0 })
}

func TestARestartRaisesNoAlertForTheBlocksThatItMissed(t *testing.T) {
	t.Parallel()
	w := newWorld(t, setup{genesis: shortWindow})
	p := w.watcher()
	follow := p.gateAt("follow")
	p.start().stop()
	stopped := w.tip()
	w.until("a window has passed", func() bool { return w.tip() > stopped+w.ledger.Genesis.Game.Window })
	follow.shut(t)
	s := p.launch().until("it knows how far behind it is", func(s *status) bool { return strings.Contains(s.NotReady, "catching up") })
	require.Empty(t, s.Alerts)
	_, metrics := p.get("/metrics")
	require.NotContains(t, metrics, "quayside_verifier_safety_blocks")
	p.until("it says that it has not caught up", func(s *status) bool { return hasAlert(s, "has not checked or beaten") })
}
