package act

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/era"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/core/machine"
	"github.com/tidewell/quayside/internal/node/validator/validatortest"
	"github.com/tidewell/quayside/internal/sys/keyfile"
)

// oldChain has a treasury, and whatever old rules change gives it.
func oldChain(t *testing.T, change func(*genesis.Genesis)) (*ledger.State, Move) {
	g, treasury := validatortest.Genesis(validatortest.Keys(4)), validatortest.Key("treasury")
	g.Balances = []genesis.Balance{{Address: keyfile.Public(treasury), Amount: 1_000_000_000}}
	g.Game.MinBond = max(g.Game.MinBond, g.Game.BondFor(1_000_000_000, 0))
	change(g)
	state, err := ledger.New(g)
	require.NoError(t, err)
	return state, Move{Treasury: treasury, Verifiers: []Verifier{{Address: keyfile.Public(validatortest.Key("poor"))}}}
}

func ranked(g *genesis.Genesis) { g.UseRankedGame() }

func drafted(t *testing.T, m Move, state *ledger.State) ledger.Move {
	encoded, err := m.draft(state)
	require.NoError(t, err)
	move, err := ledger.DecodeMove(encoded)
	require.NoError(t, err)
	return move
}

func TestEachMixOfOldRulesGetsAMoveThatTheLedgerTakes(t *testing.T) {
	for mix := 1; mix < 8; mix++ {
		state, m := oldChain(t, func(g *genesis.Genesis) {
			if mix&1 != 0 {
				ranked(g)
			}
			if mix&2 != 0 {
				g.Limits.ChunkBytes = 0
			}
			if mix&4 != 0 {
				g.Image = machine.Editions()[0].Hash()
			}
		})
		move := drafted(t, m, state)
		require.NoError(t, m.check(state, move), "mix %d", mix)
		require.NoError(t, state.CheckMovedTerms(move.Terms, state.InUse(), 4), "mix %d", mix)
	}
}

func TestNobodySignsAMoveThatLeavesNoVerifierWithABond(t *testing.T) {
	state, m := oldChain(t, ranked)
	funded := drafted(t, m, state)
	require.ErrorContains(t, m.check(state, drafted(t, Move{}, state)), "draft with --treasury")
	require.ErrorContains(t, Move{}.check(state, funded), "give --verifier")
	m.Verifiers[0].Limit = 1
	require.ErrorContains(t, m.check(state, funded), "raise `stake`")
}

func TestNobodySignsAMoveToOtherTerms(t *testing.T) {
	state, m := oldChain(t, ranked)
	for cause, change := range map[string]func(*genesis.Terms){
		"bond is larger": func(t *genesis.Terms) { t.Game.MinBond++ },
		"other terms":    func(t *genesis.Terms) { t.Game.Clock-- },
	} {
		move := drafted(t, m, state)
		change(&move.Terms)
		require.ErrorContains(t, m.check(state, move), cause)
	}
}

func TestASignerIsToldWhenTradeGoesOn(t *testing.T) {
	for edition, afterResume := range []string{"under edition 1", "^$"} {
		state, _ := oldChain(t, func(g *genesis.Genesis) { g.Image = machine.Editions()[edition].Hash() })
		require.Regexp(t, afterResume, tradeStop(state, era.Resume, false))
		require.Contains(t, tradeStop(state, era.Restore, false), "under edition 2")
	}
	present, _ := oldChain(t, func(*genesis.Genesis) {})
	require.Empty(t, tradeStop(present, era.Restore, false))
}

func TestAMovesFlagsAreChecked(t *testing.T) {
	state, m := oldChain(t, func(*genesis.Genesis) {})
	_, err := m.draft(state)
	require.ErrorContains(t, err, "needs no move")

	state, m = oldChain(t, ranked)
	m.Reserve = "1,000,000,000,000"
	_, err = m.draft(state)
	require.ErrorContains(t, err, "the treasury has")
	m.Treasury = nil
	_, err = m.draft(state)
	require.ErrorContains(t, err, "--reserve needs --treasury")
}
