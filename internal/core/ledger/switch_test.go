package ledger

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/core/dispute/player"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/merkle"
)

// A release is the last thing that a block takes, so a crowd can keep it out for a whole window.
// A verifier whose money is all in its old stake must therefore not need one.
func TestACrowdCannotKeepAVerifierOutOfTheNewGame(t *testing.T) {
	w := newWorld(t, rankedGame)
	w.block(w.back(carol, wealth, w.seal().Number, toyHash(1)))
	a := w.move(w.height + 601)
	a.Height += 2*w.Limits().BatchBlocks - 1 - a.Height%w.Limits().BatchBlocks // so that a batch is sealed in the block after
	w.block(w.amend(a))
	w.runUntil(func() bool { return w.Terms() == a.Terms })

	// The operator's first chunks take the slots that the liars' backings cannot yet.
	for range w.Limits().BlockTxs {
		w.submit(w.chunk(0, testFrame(100, 1, 1)))
	}
	w.block()
	require.EqualValues(t, 2, w.Sealed())

	honest, tag := game.Key(addressOf(carol)), uint32(0)
	roots := func(batch uint64) (merkle.Hash, bool) { return toyHash(batch), batch <= 2 }
	for range 5 {
		for range w.Limits().BlockTxs {
			w.submit(w.stake(alice, tag, toyHash(666)))
			tag++
		}
		if back, _ := player.Backing(w.game, honest, w.Balance(addressOf(carol), usd), roots); back != nil {
			_ = w.offer(w.sign(carol, &Play{back})) // refused while its last one waits
		}
		for _, release := range player.Releases(w.game, honest) {
			w.submit(w.sign(carol, &Play{release}))
		}
		w.block()
	}
	fork, _ := w.game.Fork(2, toyHash(1))
	require.Equal(t, 2, fork.LiveRoots, "the true root has a backer")
}

func TestAVerifierThatHasBrakedHasAWholeBondForTheNewGame(t *testing.T) {
	w := newWorld(t, floored)
	w.block(w.brake(carol, 100))
	require.NotZero(t, w.stakeOf(carol).Debt)
	a := Amendment{Height: w.height + 601, Terms: w.Terms()}
	a.Game.Clock++
	w.block(w.amend(a))
	w.runUntil(func() bool { return w.Terms() == a.Terms })
	require.EqualValues(t, wealth, w.Balance(addressOf(carol), usd))
	w.restart()
}

// A validator remembers what it has decoded, and a follower does not. They must judge a block alike.
func TestAChunkThatWaitedThroughAnAmendmentIsHeldToTheNewLimit(t *testing.T) {
	w := newWorld(t, floorless, func(g *genesis.Genesis) { g.Limits.BlockWork, g.Limits.InboxWork = 8*frame.MaxFrameWork, frame.TxWork })
	w.seal()
	a := Amendment{Height: w.height + 601, Terms: w.Terms()}
	a.Limits.Floor = w.Limits().AtCaps()
	a.Limits.Floor.Work = 5 * frame.MaxFrameWork
	w.block(w.amend(a))
	w.runUntil(w.Paused)

	full := testFrame(100, 1, frame.MaxFrameWork)
	chunk := w.chunk(0, full, full, full, full, full, full)
	w.block(chunk, w.stake(carol, 0, toyHash(1)))
	w.runUntil(func() bool { return w.Terms() == a.Terms })
	require.ErrorIs(t, w.follower.Validate([][]byte{chunk}), ErrTooLarge)
	require.ErrorIs(t, w.Validate([][]byte{chunk}), ErrTooLarge)
	require.Empty(t, w.block().Chunks)
}
