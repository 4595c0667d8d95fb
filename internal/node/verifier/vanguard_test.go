package verifier

import (
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/lab/liar"
	"github.com/tidewell/quayside/internal/lab/liar/cast"
	"github.com/tidewell/quayside/internal/sys/home"
)

func TestARestartedChallengerWinsFromSavedAnswersBeforeItsStateHasLoaded(t *testing.T) {
	t.Parallel()
	w := newWorld(t, setup{genesis: func(g *genesis.Genesis) { g.Game.Window, g.Game.Clock = 100, 300 }})
	honest, lastMove := w.challenger(), new(gate)
	var moves atomic.Int64
	isLast := func(move int64) bool { return move == int64(w.g.Game.MovesPerSide()) }
	honest.adjust = func(n *node) {
		n.Hold = func(stage string, _ uint64) {
			if stage == "move" && isLast(moves.Add(1)) {
				lastMove.pass()
			}
		}
	}
	load := honest.gateAt("load")
	honest.start()
	lastMove.shut(t)
	report := w.attack(liar.Scattered, cast.Attack{Batch: 1})
	at := w.trade(3)
	saved := func(name string) bool {
		return len(must(filepath.Glob(filepath.Join(honest.home, home.DataDir, "replay", "*", name)))) > 0
	}
	w.until("only its last move is left", func() bool { return isLast(moves.Load()) && saved("*1.batch") && saved("*.witness") })
	honest.cancel()
	lastMove.open()
	honest.stop()

	load.shut(t)
	honest.launch()
	report()

	load.open()
	honest.settle(at)
	requireWon(t, honest.dispute(1), 1)
}
