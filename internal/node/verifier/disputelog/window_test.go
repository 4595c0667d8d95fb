package disputelog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/core/merkle"
)

// A match feeds a chronicle from a real game, in which nobody moves. Its first three blocks seal a batch each.
type match struct {
	t *testing.T
	*game.State
	chronicle *Chronicle
	events    []game.Event
	outlines  []Outline
}

func newMatch(t *testing.T) *match {
	m := &match{t: t, State: game.New(game.Config{Params: game.DefaultParams(), Opening: opening}), chronicle: New(0)}
	m.endThrough(9)
	return m
}

func (m *match) endThrough(height uint64) {
	for m.Height() < height {
		e := &ledger.Effects{Height: m.Height() + 1}
		if e.Height <= 3 {
			m.Seal()
			e.Sealed = &ledger.Batch{Number: e.Height, Height: e.Height}
		}
		m.events = append(m.events, m.EndBlock().Events...)
		e.Game, m.events = m.events, nil
		_, m.outlines = m.chronicle.Observe(e, m.State)
	}
}

func (m *match) back(height uint64, tag uint32, roots ...merkle.Hash) {
	m.endThrough(height - 1)
	back, parent := &game.Back{Tag: tag, Amount: m.Params().MinBond, Until: height}, opening
	for i, root := range roots {
		back.Entries, parent = append(back.Entries, game.Entry{Batch: uint64(i + 1), Parent: parent, Root: root}), root
	}
	effects, err := m.Apply(game.Env{Balance: func(game.Key) uint64 { return back.Amount }}, game.Key{}, back)
	require.NoError(m.t, err)
	m.events = effects.Events
	m.endThrough(height)
}

func (m *match) judge() Judge {
	return Judge{Params: m.Params(), Truth: checked.With(merkle.Hash{4}), Height: m.Height()}
}

func (m *match) safety(own *game.Key) Safety {
	return m.judge().Safety(m.outlines, m.Outlook(own, m.judge().Truth.Root))
}

func TestAWindowThatRestartsClosesLater(t *testing.T) {
	m := newMatch(t)
	m.back(10, 0, first)
	m.back(300, 1, lie)
	m.endThrough(500) // the first to split has been out since block 459
	require.EqualValues(t, 759, m.judge().Batch(&m.outlines[0], 2).WindowCloses)
	require.EqualValues(t, 759, m.safety(nil).Until)
	require.Contains(t, m.outlines[0].WaitsFor.Tell(459, 0).GetReason(), "started again in block 459")
	require.EqualValues(t, 459+210*30_374, m.outlines[0].WaitsFor.Tell(459, 0).GetDecidedByHeight())
	require.Contains(t, m.outlines[0].WaitsFor.Tell(459, 0).GetReason(), "block 61207 at the latest if a verifier keeps playing")
	m.endThrough(759)
	require.EqualValues(t, 759, m.Final().Height)
}

func TestAChainThatHasPartedDoesNotPutOffAnothersWindow(t *testing.T) {
	m := newMatch(t)
	m.back(10, 0, first, second, lie)
	m.back(100, 1, lie, second, lie)
	require.EqualValues(t, 310, m.judge().Batch(&m.outlines[2], 2).WindowCloses)
}

func TestSafetyRestsOnNoStakeOfAChainThatHasParted(t *testing.T) {
	m := newMatch(t)
	m.back(10, 0, first, second, lie)
	m.back(200, 1, lie, second, merkle.Hash{4}) // true again in batch 3, but in a fork of its own
	m.endThrough(300)
	require.EqualValues(t, 310, m.safety(nil).Until)
}

func TestSafetyRestsOnlyOnTheNodesOwnStake(t *testing.T) {
	m := newMatch(t)
	m.back(10, 0, lie)
	m.back(299, 1, first)
	require.EqualValues(t, 310, m.safety(nil).Until, "a stranger can throw its duel by a proof at once")
	require.EqualValues(t, 299+159, m.safety(new(game.Key)).Until)
}

func TestALateRootCostsNoSafetyUntilItsWindowRestarts(t *testing.T) {
	m := newMatch(t)
	m.back(10, 0, first)
	m.back(300, 1, lie)
	m.endThrough(458)
	require.EqualValues(t, 458+300, m.safety(nil).Until)
	m.endThrough(470)
	require.EqualValues(t, 459+300, m.safety(nil).Until)
}

func TestABatchKeepsItsWindowWhenADecreeChangesTheGame(t *testing.T) {
	m := newMatch(t)
	m.back(10, 0, first)
	m.endThrough(310)
	require.EqualValues(t, 310, m.outlines[0].Final.Height)
	amended := m.judge()
	amended.Params.Window += 80
	require.EqualValues(t, 310, amended.Batch(&m.outlines[0], 2).WindowCloses)
}

func TestAVoidedBatchStartsAfresh(t *testing.T) {
	m := newMatch(t)
	m.back(10, 0, first, second)
	m.back(20, 1, lie)
	m.events = m.Void().Events
	m.endThrough(21)
	require.Equal(t, Safety{Until: 321}, m.safety(nil))
	require.Empty(t, m.chronicle.Stakes)

	m.back(100, 0, first)
	m.endThrough(400)
	told := m.judge().Dispute(m.chronicle.Story(1))
	require.Equal(t, first.String(), told.Batch.FinalRoot)
	require.Equal(t, []uint32{1, 1, 0}, []uint32{told.Batch.RootCount, told.RivalCount, told.DuelCount})
	require.EqualValues(t, 21, told.Batch.VoidedHeight)
}

func TestABatchThatIsHeldBackIsToldOfByTheNextGame(t *testing.T) { // GM106
	m, next := newMatch(t), game.DefaultParams()
	next.Window = 60
	holding := m.judge()
	holding.HeldAfter, holding.Next = 1, next
	require.EqualValues(t, 301, holding.Batch(&m.outlines[0], 1).BlocksToFinal)
	require.EqualValues(t, 61, holding.Batch(&m.outlines[1], 1).BlocksToFinal)

	m.State = game.New(game.Config{Params: next, Opening: opening})
	for m.Seal(); m.Height() < 9; {
		m.EndBlock()
	}
	require.EqualValues(t, 61, m.judge().Batch(&m.outlines[0], 1).BlocksToFinal)
	m.back(10, 0, first)
	require.EqualValues(t, 70, m.judge().Batch(&m.outlines[0], 1).WindowCloses)
}
