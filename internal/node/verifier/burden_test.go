package verifier

import (
	"strings"
	"sync/atomic"
	"testing"

	"github.com/tidewell/quayside/internal/lab/liar"
	"github.com/tidewell/quayside/internal/lab/liar/cast"
)

func TestAChallengerRecordsNoHeavyBlockWhileAMoveIsLate(t *testing.T) { // GM201
	t.Parallel()
	w := newWorld(t, setup{genesis: longClock})
	honest, moves, heldBack := w.starved()
	gated := honest.adjust
	honest.adjust = func(n *node) {
		gated(n)
		n.historian.LightBlock = 0
	}
	honest.start()
	moves.shut(t)
	w.attack(liar.WrongHalt, cast.Attack{Batch: 1})
	w.trade(3)
	w.until("replay gives way", func() bool { return heldBack.Load() != 0 })
	heavy := w.trade(1)
	s := honest.until("history has passed the block", func(s *status) bool { return s.HistoryTo.GetHeight() >= heavy.Height })
	if s.HistoryFrom.GetHeight() == 0 {
		t.Errorf("block %d was recorded, with the status %v", heavy.Height, s)
	}
}

func TestHistoryLeavesAChallengerTheMemoryOfADuel(t *testing.T) { // GM201
	t.Parallel()
	w := newWorld(t, setup{genesis: shortWindow})
	honest, spare := w.challenger(), new(atomic.Uint64)
	honest.adjust = func(n *node) {
		n.historian.LightBlock, n.SpareMemory = 0, func() (uint64, error) { return spare.Load(), nil }
	}
	honest.start()
	at := w.trade(2)
	honest.until("it neither records nor refills", func(s *status) bool { return strings.Contains(s.HistoryNote, "MiB more memory") })
	spare.Store(1 << 40)
	requireWhole(t, w.watcher().start(), honest, honest.settle(at))
}
