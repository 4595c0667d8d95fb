package bench

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/api/apiconnect"
	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/core/genesis"
)

// lateVerifier reports no challenger in its first answers.
type lateVerifier struct {
	apiconnect.VerifierServiceClient
	chain  string
	silent int
}

func (v *lateVerifier) GetVerifierStatus(context.Context, *api.GetVerifierStatusRequest) (*api.GetVerifierStatusResponse, error) {
	status := &api.GetVerifierStatusResponse{ChainId: v.chain}
	if v.silent--; v.silent < 0 {
		status.Challenger = &api.Challenger{CanStake: true}
	}
	return status, nil
}

func TestADrillWaitsForItsVerifiersFirstBlock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := genesis.Default()
		require.NoError(t, awaitBond(t.Context(), &lateVerifier{chain: g.ID().String(), silent: 2}, g))
		require.ErrorContains(t, awaitBond(t.Context(), &lateVerifier{chain: g.ID().String(), silent: 100}, g), "have a bond")
		require.ErrorContains(t, awaitBond(t.Context(), &lateVerifier{chain: "another"}, g), "follow chain")
	})
}

func TestADrillFailsWithUnderAThirdOfTheClockToSpare(t *testing.T) {
	r := DrillResult{DisputeFigures: &DisputeFigures{HonestClockMaxBlocks: 106}, Fill: 1, Restarts: 1}
	require.NoError(t, r.err(159))
	r.HonestClockMaxBlocks++
	require.ErrorContains(t, r.err(159), "used 107 blocks")
}

func TestADrillInOvertimeFailsUnlessTheBacklogWasFull(t *testing.T) {
	r := DrillResult{Overtime: &Overtime{Backlog: 350, Full: 360}, Fill: 1, Restarts: 1}
	require.NoError(t, r.err(159))
	for _, *r.Overtime = range []Overtime{{Backlog: 300, Full: 360}, {Backlog: 350}} {
		require.ErrorContains(t, r.err(159), "before the backlog was full")
	}
}

func TestADrillKillsItsVerifierOnlyOnceTheLiarsHaveCome(t *testing.T) {
	p, w := game.DefaultParams(), &drillWatch{delay: 280}
	w.elapsed = 290
	require.False(t, w.timeToKill(0, p))
	require.True(t, w.timeToKill(p.Splits-1, p))
	w.elapsed = 280 + 250
	require.True(t, w.timeToKill(0, p))
}
