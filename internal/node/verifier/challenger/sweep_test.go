package challenger

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/sys/clock"
	"github.com/tidewell/quayside/internal/sys/knownbug"
)

func aWeek() *genesis.Genesis {
	g := &genesis.Genesis{
		BlockMillis: 2000, Limits: genesis.DefaultLimits(), Room: exchange.DefaultRoom(),
		Assets: make([]genesis.Asset, 13), Markets: make([]genesis.Market, 12), Opening: genesis.Opening{Accounts: 3_000_000},
	}
	g.UseWindow(302_400, 7)
	return g
}

func TestTheSideThatSplitsFirstHasTimeForBothOfItsSweeps(t *testing.T) {
	const symptom = "two sweeps pass the clock"
	knownbug.Expect(t, knownbug.Bug{ID: "GM74", Symptom: symptom}, func(t *testing.T) {
		g := aWeek()
		require.LessOrEqual(t, 2*SlowestSweep(g, g.Terms()), clock.Blocks(g.Game.Clock, g.BlockTime()), symptom)
	})
}

func TestAWeeksDefaultTermsFitItsClock(t *testing.T) { // A8
	g := aWeek()
	require.NoError(t, CheckSweep(g, g.Terms()))
	t.Log(g.WorstCells(g.Room), "cells, and a sweep of", SlowestSweep(g, g.Terms()))

	g.Limits.BlockWork *= 2
	require.ErrorContains(t, CheckSweep(g, g.Terms()), "no drill supports")
}
