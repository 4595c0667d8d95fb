package challenger

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/genesis"
)

func shortDuty(l genesis.Limits, blockTime time.Duration) Duty {
	g := genesis.Default()
	g.Limits, g.BlockMillis = l, int(blockTime.Milliseconds())
	return Duty{g, g.Terms(), exchange.Edition}
}

func TestAMachineIsTooSlowByItsCoresTheirSpeedTheCapsAndTheBlockTime(t *testing.T) {
	const usual = 2 * time.Second
	for _, size := range genesis.DrilledSizes(exchange.Edition) {
		l := genesis.DefaultLimits()
		l.UseSize(size)
		require.Empty(t, Speed{size.Cores, 1}.Shortfall(shortDuty(l, usual)))
		require.Contains(t, Speed{size.Cores / 2, 1}.Shortfall(shortDuty(l, usual)), TooSlow)
		require.Contains(t, Speed{size.Cores, 0.5}.Shortfall(shortDuty(l, usual)), TooSlow)
		require.Contains(t, Speed{size.Cores, 1}.Shortfall(shortDuty(l, usual/2)), TooSlow)
		l.BlockWork, l.Floor.Work = 2*l.BlockWork, 2*l.BlockWork
		require.Contains(t, Speed{size.Cores * 7 / 8, 1}.Shortfall(shortDuty(l, usual)), TooSlow)
	}
}

func TestNoMachineIsEnoughForCapsThatHaveNotPassedTheDrill(t *testing.T) {
	l, largest := genesis.DefaultLimits(), genesis.LargestDrilledSize(exchange.Edition)
	l.UseSize(largest)
	l.Floor.Work++
	require.Contains(t, Speed{1000, 1}.Shortfall(shortDuty(l, 2*time.Second)), "decree caps caps.json --caps "+largest.Name)
}

func TestAChainOfEdition3NeedsTheCoresThatPassedUnderIt(t *testing.T) {
	d := shortDuty(genesis.DefaultLimits(), 2*time.Second)
	require.Empty(t, Speed{8, 1}.Shortfall(d))
	d.Edition = 3
	require.Contains(t, Speed{8, 1}.Shortfall(d), TooSlow)
	require.Empty(t, Speed{12, 1}.Shortfall(d))
}

func TestAMachineCanTimeItself(t *testing.T) {
	speed := MachineSpeed()
	require.Positive(t, speed.Cores)
	require.True(t, speed.Each > 0 && speed.Each < 10, speed)
}

func TestALongWindowNeedsTheCoresForItsSweeps(t *testing.T) {
	for d, cores := range map[Duty]int{aWeek(t, 3, "55k"): 16, aWeek(t, 4, "100k"): 16, aWeek(t, 4, "200k"): 32} {
		require.Contains(t, Speed{cores / 2, 1}.Shortfall(d), TooSlow)
		require.Empty(t, Speed{cores, 1}.Shortfall(d))
	}
}

func TestAWidthRaisesTheAlertOnlyWhereTurnsPassTheDrilledGas(t *testing.T) {
	l := genesis.DefaultLimits()
	l.Width = 4
	l.UseSize(genesis.LargestDrilledSize(exchange.Edition))
	require.Empty(t, Speed{1000, 1}.Shortfall(shortDuty(l, 2*time.Second)))
	l.Floor.Work++
	require.Contains(t, Speed{1000, 1}.Shortfall(shortDuty(l, 2*time.Second)), TooSlow)
}
