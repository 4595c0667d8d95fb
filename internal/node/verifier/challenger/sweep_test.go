package challenger

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/sys/clock"
	"github.com/tidewell/quayside/internal/sys/knownbug"
)

func aWeek(t *testing.T, edition uint32, caps string) Duty {
	g := &genesis.Genesis{
		BlockMillis: 2000, Limits: genesis.DefaultLimits(), Room: exchange.DefaultRoom(),
		Assets: make([]genesis.Asset, 13), Markets: make([]genesis.Market, 12), Opening: genesis.Opening{Accounts: 3_000_000},
	}
	g.UseWindow(302_400, 7)
	size, err := genesis.LongSizeNamed(edition, caps)
	require.NoError(t, err)
	g.Limits.UseLongSize(size)
	return Duty{g, g.Terms(), edition}
}

func TestTheSideThatSplitsFirstHasTimeForBothOfItsSweeps(t *testing.T) {
	const symptom = "two sweeps pass the clock"
	knownbug.Expect(t, knownbug.Bug{ID: "GM74", Symptom: symptom}, func(t *testing.T) {
		for _, d := range []Duty{aWeek(t, 3, "55k"), aWeek(t, 4, "100k"), aWeek(t, 4, "200k")} {
			m, _ := d.LongMachine()
			require.LessOrEqual(t, 2*d.SlowestSweep(m), time.Duration(clock.Blocks(d.Terms.Game.Clock, d.Genesis.BlockTime())), symptom)
		}
	})
}

func TestAWeeksDefaultTermsFitItsClock(t *testing.T) { // A8, GM985
	upgraded := aWeek(t, 3, "55k")
	upgraded.Edition = 4
	for d, want := range map[Duty]Machine{aWeek(t, 3, "55k"): {16, 4}, aWeek(t, 4, "100k"): {16, 4}, aWeek(t, 4, "200k"): {32, 8}, upgraded: {32, 8}} {
		require.NoError(t, d.CheckLongWindow())
		m, _ := d.LongMachine()
		require.Equal(t, want, m)
		t.Log(d.Edition, d.Terms.Limits.BlockWork, d.Genesis.WorstCells(d.Genesis.Room), "cells, a sweep of", d.SlowestSweep(m), "and a block of", d.slowestBlock(m), "in", d.Genesis.MemoryNeeded(d.Terms), "GB")
	}

	d := aWeek(t, 4, "200k")
	d.Genesis.Opening.Accounts *= 20
	require.ErrorContains(t, d.CheckLongWindow(), "liars could make a challenger's moves take")
}

func TestALongWindowsBlocksMustBeQuickEnoughToCatchUpOn(t *testing.T) { // A7
	for _, change := range []func(*Duty){
		func(d *Duty) { d.Terms.Limits.BlockWork *= 2 },
		func(d *Duty) { d.Terms.Limits.BlockSignatures *= 10 },
		func(d *Duty) { d.Genesis.BlockMillis /= 2 },
	} {
		d := aWeek(t, 4, "200k")
		d.Terms.Game.Tables.Stakes = leastStakes // so that any sweep fits
		change(&d)
		require.ErrorContains(t, d.CheckLongWindow(), "a challenger that has been away")
	}
}
