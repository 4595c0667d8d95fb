package challenger

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/genesis"
)

func TestAWidthIsRefusedOnlyWhereTurnsPassTheDrilledGas(t *testing.T) {
	g := genesis.Default()
	g.Devnet, g.Limits.Width = false, 4
	g.Limits.UseSize(genesis.LargestDrilledSize())
	require.NoError(t, CheckWidth(g, g.Limits, lastWithTurns))
	g.Limits.Floor.Work++
	require.ErrorIs(t, CheckWidth(g, g.Limits, lastWithTurns), ErrTooWide)
	require.NoError(t, CheckWidth(g, g.Limits, lastWithTurns+1))
	g.Limits.Width, g.Limits.Floor.Work = 1, 4*g.Limits.Floor.Work
	require.NoError(t, CheckWidth(g, g.Limits, lastWithTurns), "that has only an alert, as before")
}
