package health

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/ops/deploy"
)

func TestAVerifierIsNeededUntilItsSuccessorHasAsMuchAllowance(t *testing.T) {
	const full = 129_600
	challenger := func(name string, allowance uint64) *Answer {
		c := &api.Challenger{Staked: 1, AllowanceBlocks: allowance, FullAllowanceBlocks: full, AllowanceBatch: 2880}
		return &Answer{Name: name, Role: deploy.Verifier, Verifier: &api.GetVerifierStatusResponse{Challenger: c}}
	}
	old, successor := challenger("verifier0", full), challenger("verifier1", 3600)
	s := Survey{Genesis: genesis.Default(), Nodes: []*Answer{old, successor}}
	const why = "keep verifier0 running: verifier1 can be cut off for only 2 hours, until batch 2880 is final at the soonest"
	require.EqualError(t, s.CanSpare("verifier0"), why)
	require.Equal(t, []warning{{text: why, advice: true}}, s.handOver(), "a procedure could not wait a week for it")
	require.NoError(t, s.CanSpare("verifier1"))
	require.ErrorContains(t, s.CanSpare("verifier0", "verifier1"), "no other verifier")

	old.Err = errors.New("gone")
	require.EqualError(t, s.CanSpare("verifier0"), why, "GM103: it may only be restarting")
	old.Err, old.Verifier.NotReady, successor.Verifier.NotReady = nil, "no new block", "no new block"
	require.ErrorContains(t, s.CanSpare("verifier0"), "no other verifier", "GM103: the ledger has stalled")
	old.Verifier.NotReady, successor.Verifier.NotReady = "", ""

	old.Err, successor.Verifier.Challenger.AllowanceBlocks = errors.New("gone"), full
	require.NoError(t, s.CanSpare("verifier0"))
	old.Err = nil
	require.NoError(t, s.CanSpare("verifier0"))
	require.Empty(t, s.handOver())
}

func TestTheLastChallengerWithABondIsNeededUnderAShortWindow(t *testing.T) {
	challenger := func(name string, c *api.Challenger) *Answer {
		return &Answer{Name: name, Role: deploy.Verifier, Verifier: &api.GetVerifierStatusResponse{Challenger: c}}
	}
	newcomer := new(api.Challenger)
	s := Survey{Genesis: genesis.Default(), Nodes: []*Answer{challenger("verifier0", &api.Challenger{Staked: 1}), challenger("verifier1", newcomer), challenger("verifier2", nil)}}
	require.ErrorContains(t, s.CanSpare("verifier0"), "no other verifier")
	require.NoError(t, s.CanSpare("verifier1", "verifier2"))
	newcomer.CanStake = true
	require.NoError(t, s.CanSpare("verifier0"))
	require.Empty(t, s.handOver())
}
