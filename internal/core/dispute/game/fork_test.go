package game_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/dispute/game"
)

func TestBackingsFromBeforeAndAfterTheParentsDecisionShareOneWindow(t *testing.T) { // R3
	g := newTable(t, smallOpen, 2)
	g.apply(hal, g.chainOf(0, truth))
	g.endThrough(20)
	g.apply(hal, g.chainOf(0, truth, truth))
	g.wantFinal(1, 32)
	g.apply(lia, g.chainOf(0, falseA))
	g.end()
	fork, _ := g.ForkOf(2, 2)
	require.Equal(t, []int{21, 2, 1}, []int{int(fork.Opened), fork.LiveRoots, fork.Duels})
}

func TestALinkSentInOvertimeCausesNoDeal(t *testing.T) { // R4
	g := newTable(t, smallOpen, 2)
	g.apply(hal, g.chainOf(0, truth))
	g.endThrough(30)
	g.apply(lia, g.chainOf(0, falseA))
	g.endThrough(33)
	g.apply(mia, g.chainOf(0, falseB, truth))
	g.end()
	require.True(t, g.BackingsOf(3)[0].Late)
	require.Len(t, eventsOf[game.Dealt](g), 1)
	require.Equal(t, 1, g.Counts().Duels)
}
