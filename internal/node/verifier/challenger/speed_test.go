package challenger

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/genesis"
)

func TestAMachineIsTooSlowByItsCoresTheirSpeedTheCapsAndTheBlockTime(t *testing.T) {
	const usual = 2 * time.Second
	for _, size := range genesis.DrilledSizes() {
		l := genesis.DefaultLimits()
		l.UseSize(size)
		require.Empty(t, Speed{size.Cores, 1}.Shortfall(genesis.Terms{Limits: l}, usual))
		require.Contains(t, Speed{size.Cores / 2, 1}.Shortfall(genesis.Terms{Limits: l}, usual), TooSlow)
		require.Contains(t, Speed{size.Cores, 0.5}.Shortfall(genesis.Terms{Limits: l}, usual), TooSlow)
		require.Contains(t, Speed{size.Cores, 1}.Shortfall(genesis.Terms{Limits: l}, usual/2), TooSlow)
		l.BlockWork, l.Floor.Work = 2*l.BlockWork, 2*l.BlockWork
		require.Contains(t, Speed{size.Cores * 7 / 8, 1}.Shortfall(genesis.Terms{Limits: l}, usual), TooSlow)
	}
}

func TestNoMachineIsEnoughForCapsThatHaveNotPassedTheDrill(t *testing.T) {
	l, largest := genesis.DefaultLimits(), genesis.LargestDrilledSize()
	l.UseSize(largest)
	l.Floor.Work++
	require.Contains(t, Speed{1000, 1}.Shortfall(genesis.Terms{Limits: l}, 2*time.Second), "decree caps caps.json --caps "+largest.Name)
}

func TestAMachineCanTimeItself(t *testing.T) {
	speed := MachineSpeed()
	require.Positive(t, speed.Cores)
	require.True(t, speed.Each > 0 && speed.Each < 10, speed)
}

func TestALongWindowNeedsTheCoresForItsSweeps(t *testing.T) {
	terms := genesis.Terms{Limits: genesis.DefaultLimits()}.WithWindow(302_400, 7)
	require.Contains(t, Speed{8, 1}.Shortfall(terms, 2*time.Second), TooSlow)
	require.Empty(t, Speed{LongCores, 1}.Shortfall(terms, 2*time.Second))
}

func TestAWidthRaisesTheAlertOnlyWhereTurnsPassTheDrilledGas(t *testing.T) {
	l := genesis.DefaultLimits()
	l.Width = 4
	l.UseSize(genesis.LargestDrilledSize())
	require.Empty(t, Speed{1000, 1}.Shortfall(genesis.Terms{Limits: l}, 2*time.Second))
	l.Floor.Work++
	require.Contains(t, Speed{1000, 1}.Shortfall(genesis.Terms{Limits: l}, 2*time.Second), TooSlow)
}
