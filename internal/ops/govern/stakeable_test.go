package govern_test

import (
	"context"
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/node/validator/validatortest"
	"github.com/tidewell/quayside/internal/ops/govern"
	"github.com/tidewell/quayside/internal/ops/health"
	"github.com/tidewell/quayside/internal/user/amount"
)

func challenger(key string, limit uint64) *health.Answer {
	return &health.Answer{Name: key, Verifier: &api.GetVerifierStatusResponse{
		Challenger: &api.Challenger{Address: address(key).String(), StakeLimit: limit},
	}}
}

func answering(verifiers ...*health.Answer) func(context.Context) []*health.Answer {
	return func(context.Context) []*health.Answer { return verifiers }
}

func withBond(t *testing.T, state *ledger.State, bond, height uint64) govern.Order {
	terms, err := govern.OpenTerms(state, 0, func(g *genesis.Terms) error {
		g.Game.MinBond = bond
		return nil
	})
	require.NoError(t, err)
	return govern.Order{Action: govern.Amend, Height: height, Terms: terms}
}

func TestABondThatNoVerifierCouldLockIsNotSent(t *testing.T) {
	c := start(t, 1)
	state, err := c.State(c.ctx)
	require.NoError(t, err)
	wealth := state.Balance(address("rich"), genesis.BondAsset)
	c.refuses(c.voted(withBond(t, state, wealth+1, govern.Never-1)),
		fmt.Sprintf("send %s to %s", amount.Of(c.Genesis.Assets).Format(genesis.BondAsset, 1), address("rich").Checksummed()))

	m, unable := c.voted(withBond(t, state, wealth, govern.Never-1)), []*health.Answer{}
	for cause, verifier := range map[string]*health.Answer{
		"connection refused":            {Err: errors.New("connection refused")},
		"only watches":                  {Verifier: new(api.GetVerifierStatusResponse)},
		"raise `stake`":                 challenger("rich", wealth-1),
		address("nobody").Checksummed(): challenger("nobody", 0),
	} {
		c.Verifiers, unable = answering(verifier), append(unable, verifier)
		c.refuses(m, cause)
	}
	c.Verifiers = answering(append(unable, challenger("rich", wealth))...)
	c.enact(m)
	c.Verifiers = answering()
	_, err = c.Enact(c.ctx, m)
	require.NoError(t, err, "what is enacted is safe to send again")
}

func TestOnlyAChangeOfTheGameThatWillComeNeedsAVerifier(t *testing.T) {
	g := validatortest.Genesis(validators)
	state, err := ledger.New(g)
	require.NoError(t, err)
	check := func(o govern.Order) error {
		return govern.Ledger{Genesis: g, Verifiers: answering()}.CheckStakeable(t.Context(), state, o)
	}
	require.ErrorContains(t, check(withBond(t, state, 1, govern.Never-1)), "no verifier")
	require.ErrorContains(t, check(withBond(t, state, g.Game.MinBond+1, govern.Never)), "no verifier", "money can be reserved at any time")
	require.NoError(t, check(govern.Order{Action: govern.Amend, Terms: state.Terms()}))
	require.NoError(t, check(operator("next")))
}
