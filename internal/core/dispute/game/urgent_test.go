package game_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/core/merkle"
)

func TestOnlyWhatCanBeTooLateIsUrgent(t *testing.T) { // A2
	g := newTable(t, smallOpen, 2)
	g.env.HasFloor = true
	urgent := func(tx game.Tx, keys ...game.Key) bool {
		pool := game.NewPool()
		for _, key := range keys {
			g.offer(pool, key, tx, nil)
		}
		return pool.Urgent(g.State)
	}
	var truth merkle.Hash
	require.False(t, urgent(nil), "nothing waits")
	require.False(t, urgent(g.chainOf(0, truth), hal), "it would open the window")
	require.True(t, urgent(g.chainOf(0, truth), hal, cal), "a crowd")
	require.True(t, urgent(&game.Brake{Through: 20}, hal), "a brake")

	g.apply(hal, g.chainOf(0, truth))
	g.end()
	require.False(t, urgent(g.chainOf(0, truth), cal), "the window has only just opened")
	g.endThrough(g.Height() + smallOpen.Early()/4)
	require.True(t, urgent(g.chainOf(0, truth), cal), "it may come too late to be early")
	require.False(t, urgent(g.chainOf(0, truth, truth), hal), "its entry in the old window is a repeat")

	g.apply(lia, g.chainOf(0, merkle.Hash{1}))
	g.end()
	require.True(t, urgent(g.answer(1, g.truth), hal), "a move")
}
