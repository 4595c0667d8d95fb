package verifier

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/lab/liar"
	"github.com/tidewell/quayside/internal/lab/liar/cast"
	"github.com/tidewell/quayside/internal/node/verifier/reads"
)

// starved returns a challenger whose moves wait at a gate, as if for a core, and the block that its replay last held back.
func (w *world) starved() (*peer, *gate, *atomic.Uint64) {
	p, heldBack := w.challenger(), new(atomic.Uint64)
	moves := p.gateAt("move")
	gated := p.adjust
	p.adjust = func(n *node) {
		gated(n)
		hold := n.Hold
		n.Hold = func(stage string, height uint64) {
			if hold(stage, height); stage == "giving way" {
				heldBack.Store(height)
			}
		}
	}
	return p, moves, heldBack
}

func TestReplayAndReadsWaitForALateMove(t *testing.T) {
	t.Parallel()
	w := newWorld(t, setup{genesis: slower})
	honest, moves, heldBack := w.starved()
	honest.start()
	moves.shut(t)
	report := w.attack(liar.WrongHalt, cast.Attack{Batch: 1})
	at := w.trade(3)
	w.until("replay gives way", func() bool { return heldBack.Load() != 0 })

	asked := time.Now()
	must(honest.GetAccount(t.Context(), &api.GetAccountRequest{Account: 5}))
	if took := time.Since(asked); took < reads.ReadPatience {
		t.Errorf("a read went ahead of the move, after %v", took)
	}
	s := honest.until("the game is followed beyond replay", func(s *status) bool { return s.FollowedHeight > heldBack.Load()+5 })
	if s.Position.Height >= heldBack.Load() || s.Challenger.MovesDue != 1 {
		t.Errorf("block %d was held back, and the status is %v", heldBack.Load(), s)
	}

	moves.open()
	report()
	honest.settle(at)
	requireWon(t, honest.dispute(1), 1)
}

func longClock(g *genesis.Genesis) { g.Game.Window, g.Game.Clock = 100, 300 }

// A liar could otherwise keep a slow verifier busy with moves, and bring a false root for a batch that it never replays.
func TestReplayWaitsNoLongerThanHalfAWindow(t *testing.T) {
	t.Parallel()
	w := newWorld(t, setup{genesis: longClock})
	window := w.ledger.Genesis.Game.Window
	honest, moves, heldBack := w.starved()
	honest.start()
	moves.shut(t)
	w.attack(liar.WrongHalt, cast.Attack{Batch: 1})
	w.trade(3)
	w.until("replay gives way", func() bool { return heldBack.Load() != 0 })
	later := w.trade(1)
	s := honest.until("replay goes on", func(s *status) bool { return s.Position.Height >= later.Height })
	if s.Challenger.MovesDue != 1 || s.LedgerHeight < later.Height+window/2 {
		t.Errorf("block %d was replayed with the status %v", later.Height, s)
	}
}
