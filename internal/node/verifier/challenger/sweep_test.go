package challenger

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/genesis"
)

func TestAWeeksDefaultTermsFitItsClock(t *testing.T) { // A8
	g := &genesis.Genesis{
		BlockMillis: 2000, Limits: genesis.DefaultLimits(), Room: exchange.DefaultRoom(),
		Assets: make([]genesis.Asset, 13), Markets: make([]genesis.Market, 12), Opening: genesis.Opening{Accounts: 3_000_000},
	}
	g.UseWindow(302_400, 7)
	require.NoError(t, CheckSweep(g, g.Terms()))
	t.Log(g.WorstCells(g.Room), "cells, and a sweep of", SlowestSweep(g, g.Terms()))

	g.Limits.BlockWork *= 2
	require.ErrorContains(t, CheckSweep(g, g.Terms()), "no drill supports")
}
