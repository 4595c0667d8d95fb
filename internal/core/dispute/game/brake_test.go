package game_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/core/dispute/player"
	"github.com/tidewell/quayside/internal/core/merkle"
)

// Released, the second bond would come back less its debt, and be too small to lock again.
func TestABarredPlayerKeepsTheStakeThatItBrakesWith(t *testing.T) { // R13
	p := game.DefaultParams()
	g := newTable(t, p, 1)
	g.env.HasFloor, g.balances[hal] = true, 2*p.MinBond
	back, err := player.Backing(g.State, hal, p.MinBond, func(n uint64) (merkle.Hash, bool) { return g.toy.Root(n), true })
	require.NoError(t, err)
	g.apply(hal, back)
	brake := func() {
		g.apply(hal, &game.Brake{Through: g.Height() + p.Window, Tag: player.NextTag(g.State, hal)})
		g.endThrough(g.BrakedThrough())
	}
	for g.CheckDebtor(1, true) != nil {
		brake()
	}
	g.Bar(1)
	g.endThrough(g.Height() + 2*p.Window)

	brake()
	require.Len(t, g.StakesOf(hal), 2)
	require.Empty(t, player.Releases(g.State, hal))
	require.Len(t, player.Retire(g.State, hal), 2)

	g.Forgive(1)
	require.Equal(t, []*game.Release{{Stake: 2}}, player.Releases(g.State, hal))
}

func TestABrakeLocksNoLargerBondThanItsSignerSaw(t *testing.T) { // R13
	g, raised := newTable(t, smallOpen, 0), smallOpen
	g.env.HasFloor, raised.MinBond = true, 10*bond
	brake, err := game.Decode((&game.Brake{Through: 20, Most: bond}).Append(nil))
	require.NoError(t, err)
	g.refuse(hal, brake, game.ErrOtherGame)
	g.edition3 = true
	require.NoError(t, g.Check(g.env, hal, brake))
	g.take(g.Reopen(raised))
	g.refuse(hal, brake, game.ErrBond)
	require.Zero(t, g.Held())
}
