package bench

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/api/apiconnect"
	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/lab/hostile"
	"github.com/tidewell/quayside/internal/lab/load"
	"github.com/tidewell/quayside/internal/lab/siege"
	"github.com/tidewell/quayside/internal/ops/devnet/devnettest"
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
	r := passed()
	r.CensoredClockBlocks = 106
	require.NoError(t, r.err(159))
	r.CensoredClockBlocks++
	require.ErrorContains(t, r.err(159), "107 blocks")
}

func TestADrillInOvertimeFailsUnlessTheBacklogWasFull(t *testing.T) {
	r := passed()
	r.Overtime = &Overtime{Backlog: 350, Full: 360}
	require.NoError(t, r.err(159))
	for _, *r.Overtime = range []Overtime{{Backlog: 300, Full: 360}, {Backlog: 350}} {
		require.ErrorContains(t, r.err(159), "before the backlog was full")
	}
}

func passed() DrillResult {
	return DrillResult{
		Fill: 1, WorkUsed: 1, Restarts: 1, MemoryGB: 32, VerifierRSSMB: 30_000, LagMaxBlocks: 100, LagEndBlocks: 50, Pace: 0.9,
		Waves: []*WaveFigures{{Wave: "mob", Liars: 10, OnTarget: 10, Moves: 40, MovesWanted: 40}},
	}
}

func TestADrillFailsOnEachOfItsLimits(t *testing.T) {
	for want, spoil := range map[string]func(*DrillResult){
		"fell 101 blocks behind":   func(r *DrillResult) { r.LagMaxBlocks++ },
		"was not catching up":      func(r *DrillResult) { r.Pace = 0.97 },
		"may use 32 GB":            func(r *DrillResult) { r.VerifierRSSMB = 31_000 },
		"would have taken 32.5 GB": func(r *DrillResult) { r.UnreachedMB = 1000 },
		"only 89% full":            func(r *DrillResult) { r.Fill = 0.89 },
		"only 50% of the work":     func(r *DrillResult) { r.WorkUsed = 0.5 },
		"only 30 of 40 moves":      func(r *DrillResult) { r.Waves[0].Moves = 30 },
		"only 8 of 10 duels":       func(r *DrillResult) { r.Waves[0].OnTarget = 8 },
		"not restarted":            func(r *DrillResult) { r.Restarts = 0 },
	} {
		r := passed()
		spoil(&r)
		require.ErrorContains(t, r.err(159), want)
	}
}

func TestEachSizesMemoryHoldsTheLargestStateOfTheDrillsChain(t *testing.T) {
	g := load.Genesis(drillBlockTime)
	g.Opening.Accounts = drillAccounts
	for _, size := range genesis.Sizes() {
		require.LessOrEqual(t, g.WorstMemoryGB(g.Room), uint64(size.MemoryGB), size.Name)
	}
	require.EqualValues(t, 208, unreachedMB(g, g.WorstCells(g.Room)-1<<20))
}

func TestThePaceIsTimedFromWhereARestartedVerifierResumes(t *testing.T) {
	w := new(drillWatch)
	w.read("quayside_verifier_height 425")
	w.read("")
	require.False(t, w.hasSettled(502, 77))
	w.read("quayside_verifier_height 411")
	require.False(t, w.hasSettled(505, 94))
	w.read("quayside_verifier_height 451")
	require.False(t, w.hasSettled(534, 83))
	require.True(t, w.hasSettled(535, 84))
	require.InDelta(t, 0.75, w.result.Pace, 0.001)
}

func TestTheDrillEndsThoughARestartedVerifierNeverLoads(t *testing.T) {
	w := new(drillWatch)
	require.False(t, w.hasSettled(500, drillMaxLag+1))
	require.True(t, w.hasSettled(500+2*drillAfterBlocks, drillMaxLag+1+2*drillAfterBlocks))
	require.Greater(t, w.result.Pace, 1.0)
}

func TestCensorsAddTheirLongestWaitToEachMove(t *testing.T) {
	require.EqualValues(t, 4*13, censorsDelay(game.DefaultParams(), 1))
}

// The verifier's speed is not judged here, so the drill's own verdict is left aside.
func TestEveryLiarOfADrillLeadsTheVerifierToItsFrameAndLosesByProof(t *testing.T) {
	g := load.Genesis(2 * devnettest.BlockTime)
	l := &g.Limits
	l.BlockFrames, l.BlockSignatures, l.BlockWork, l.InboxItems, l.InboxWork = 320, 1000, 20_000, 16, frame.TxWork
	g.Room, g.ReferenceRoom = exchange.Room{NewKeys: 1000, Orders: 10_000, CrowdFee: 100, Outbox: 100}, 1000
	operator, _ := WholeDrill(3, 1)
	operator.Attack = hostile.Combs // which lists no markets first
	r, err := Drill(t.Context(), DrillConfig{
		Hostile: operator, Liars: siege.Plan{Mob: 4, Apart: 1, Crowd: 3, Batches: 3}, Seed: 1, Progress: t.Logf,
		Genesis: g, Accounts: 1000, Ledgers: 1, Disk: t.TempDir(), NoAVX512: true, Binary: devnettest.Binary(t),
	})
	require.NotNil(t, r, err)
	require.Empty(t, r.Broken)
	require.Len(t, r.Waves, 3, err)
	for i, liars := range []int{4, 1, 3} {
		w := r.Waves[i]
		require.Equal(t, []int{liars, liars, 4 * liars}, []int{w.Liars, w.OnTarget, w.Moves}, w.Wave)
	}
	require.Equal(t, []int{5, 5, 8, 2}, []int{r.FalseRootsAdmitted, r.FalseRootsRemoved, r.OutByProof, r.Restarts})
	require.GreaterOrEqual(t, r.RootsChecked, 3)
	require.Contains(t, r.Eased, "there were fewer liars")
}

// One that went by another edition's prices would declare too little, and its heaviest frames would do nothing.
func TestADrillsOperatorGoesByTheEditionOfANewChain(t *testing.T) {
	w := &drillWatch{DrillConfig: &DrillConfig{Hostile: hostile.Config{Attack: hostile.Combs, ForgedEvery: 1}}}
	require.NoError(t, w.hire(load.Genesis(time.Second), 1000))
	require.EqualValues(t, exchange.Edition, w.operator.Setup.Edition)
}
