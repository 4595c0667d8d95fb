package ledger

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/genesis"
)

func TestTheCaps1mOfEarlierReleasesComeDownTo400kInFourAmendments(t *testing.T) {
	g := genesis.Default()
	g.Limits.UseSize(genesis.Size{Floor: genesis.Floor{Frames: 11_520, Signatures: 2_100_000, Work: 4_100_000, Bytes: 96 << 20}})
	g.Limits.Width = 4
	requireSteps(t, g, genesis.LargestDrilledSize(3), 4)
}

func TestTheDefaultCapsOfEarlierReleasesComeDownToTodaysInOne(t *testing.T) {
	g := genesis.Default()
	g.Limits.Floor.Work = g.Limits.BlockWork
	requireSteps(t, g, genesis.DefaultLimits().Size(), 1)
}

func TestTheDefaultCapsComeDownToTheSmallestInTwo(t *testing.T) {
	requireSteps(t, genesis.Default(), genesis.Sizes()[0], 2)
}

func requireSteps(t *testing.T, g *genesis.Genesis, size genesis.Size, steps int) {
	now, goal := g.Terms(), g.Terms()
	goal.Limits.UseSize(size)
	for range steps {
		require.NotEqual(t, goal, now)
		next := goal
		next.Limits = Towards(now.Limits, goal.Limits)
		require.NoError(t, checkChunkLimit(now.Limits, next.Limits))
		require.NoError(t, g.CheckTerms(now, next, 0, 4))
		now = next
	}
	require.Equal(t, goal, now)
}
