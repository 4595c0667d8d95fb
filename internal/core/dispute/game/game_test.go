package game_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/core/dispute/player"
	"github.com/tidewell/quayside/internal/core/merkle"
	"github.com/tidewell/quayside/internal/lab/gamesim"
	"github.com/tidewell/quayside/internal/lab/liar/cast"
)

// This is the story in the package comment.
func TestOneDuel(t *testing.T) {
	g := newTable(t, small, 1)
	lie := g.lie(9, 0)
	g.apply(lia, backing(0, lie, 1))
	g.apply(hal, backing(0, g.truth, 1))
	g.end()
	g.fight(map[game.Key]cast.Story{hal: g.truth, lia: lie})
	g.wantFinal(1, 32)
	g.apply(hal, &game.Release{Stake: 2})

	var story []string
	for _, event := range g.events {
		line := strings.TrimPrefix(fmt.Sprintf("%T", event), "game.")
		switch e := event.(type) {
		case game.Split:
			line += fmt.Sprintf(" %c %d..%d", e.Duel.Splitter().Owner[0], e.Duel.Start, e.Duel.Position(4))
		case game.Stepped:
			line += fmt.Sprintf(" %c %d %v", e.Duel.Mover().Owner[0], e.Position, e.Post == e.Claimed)
		case game.Forfeited:
			line += fmt.Sprintf(" %d", e.Burned)
		}
		story = append(story, line)
	}
	want := "Locked, Backed, Locked, Backed, Dealt, DuelStarted, Split l 0..16, Split h 8..12, Stepped l 9 true, DuelEnded, Out, " +
		"Forfeited 50, Finalized, Removed, Rewarded, Released"
	if got := strings.Join(story, ", "); got != want {
		t.Errorf("got  %s\nwant %s", got, want)
	}
	g.wantBalance(hal, bond/2)
	g.wantBalance(lia, -bond)
	if g.Counts() != (game.Counts{}) || g.Held() != 0 {
		t.Errorf("the game still holds %+v and %d", g.Counts(), g.Held())
	}
}

// Faults G10 and G3: every length of trace, the lie at every step, padding
// included, with either side first, with a later batch already sealed.
func TestEveryLieInEveryShortTrace(t *testing.T) {
	p := small
	p.Parts, p.Splits = 3, 4
	for length := range uint64(66) {
		for at := range p.Steps() {
			for _, order := range [][]game.Key{{hal, lia}, {lia, hal}} {
				g := newTable(t, p, 2)
				g.toy.Real = length
				g.truth, g.env.Step = cast.Truth{Trace: g.toy, Roots: func(n uint64) (merkle.Hash, bool) { return g.toy.Root(n), true }}, g.toy.Step
				lie := g.lie(at, 0)
				for _, key := range order {
					g.apply(key, map[game.Key]*game.Back{hal: backing(0, g.truth, 1, 2), lia: backing(0, lie, 1)}[key])
				}
				g.end()
				g.fight(map[game.Key]cast.Story{hal: g.truth, lia: lie})
				if ran := eventsOf[game.Stepped](g); len(ran) != 1 || ran[0].Position != at || eventsOf[game.Out](g)[0].Stake.Owner != lia {
					t.Fatalf("%d steps, a lie at %d, %c first: the ledger ran %+v", length, at, order[0][0], ran)
				}
			}
		}
	}
}

func TestRefusedBackings(t *testing.T) {
	g := newTable(t, small, 6)
	good := func(batches ...uint64) *game.Back { return backing(0, g.truth, batches...) }
	g.refuse(hal, good(), game.ErrMalformed)
	g.refuse(hal, good(1, 1), game.ErrMalformed)
	g.refuse(hal, good(1, 2, 3, 4, 5), game.ErrBatch) // sealed, but not among the first four
	g.refuse(hal, good(7), game.ErrBatch)             // faults G4 and G9: no root before its data is sealed
	g.refuse(hal, nil, game.ErrMalformed)
	g.refuse(game.Key{'p'}, good(1), game.ErrFunds)

	g.apply(hal, good(1))
	g.apply(hal, good(1, 2)) // a repeat does not spoil the rest
	require.Len(t, eventsOf[game.Backed](g), 2)

	g.endThrough(30)
	g.apply(mia, good(1)) // block 31 is the last of a window that opened in block 2
	g.end()
	g.refuse(lia, backing(0, g.lie(0, 0), 1), game.ErrClosed)
	g.wantFinal(2, 32)
	g.refuse(lia, good(2), game.ErrBatch)
	g.apply(lia, good(3, 4, 5, 6))
}

// Fault G6, and each way of getting a move wrong.
func TestRefusedMoves(t *testing.T) {
	g := newTable(t, small, 1)
	lie := g.lie(9, 0)
	g.apply(hal, backing(0, g.truth, 1))
	g.apply(lia, backing(0, lie, 1))
	g.apply(mia, backing(0, g.lie(9, 1), 1))
	g.end()
	changed := func(move *game.Move, change func(*game.Move)) *game.Move {
		copied := *move
		copied.Hashes = slices.Clone(move.Hashes)
		change(&copied)
		return &copied
	}
	first := g.answer(1, g.truth)
	g.refuse(lia, first, game.ErrTurn)
	g.refuse(hal, changed(first, func(m *game.Move) { m.Duel = 4 }), game.ErrNoDuel)
	g.refuse(hal, changed(first, func(m *game.Move) { m.Depth = 2 }), game.ErrDepth)
	g.refuse(hal, changed(first, func(m *game.Move) { m.Pick = 1 }), game.ErrSplit)
	g.refuse(hal, changed(first, func(m *game.Move) { m.Pick = -1 }), game.ErrSplit)
	g.refuse(hal, changed(first, func(m *game.Move) { m.Hashes = m.Hashes[1:] }), game.ErrSplit)
	g.refuse(hal, changed(first, func(m *game.Move) { m.Hashes[3][9]++ }), game.ErrSplit)
	g.refuse(hal, changed(first, func(m *game.Move) { m.Proof = []byte{1} }), game.ErrSplit)
	g.apply(hal, g.answer(2, g.truth))
	g.apply(hal, first)
	g.refuse(hal, first, game.ErrDepth)
	g.end()

	second := g.answer(1, lie)
	g.refuse(mia, second, game.ErrTurn)
	g.refuse(lia, changed(second, func(m *game.Move) { m.Hashes[3] = first.Hashes[m.Pick] }), game.ErrSplit)
	g.apply(lia, second)
	g.end()

	last := g.answer(1, g.truth)
	g.refuse(hal, changed(last, func(m *game.Move) { m.Proof = m.Proof[1:] }), game.ErrProof)
	g.refuse(hal, changed(last, func(m *game.Move) { m.Proof = make([]byte, game.MaxProof+1) }), game.ErrProof)
	g.refuse(hal, changed(last, func(m *game.Move) { m.Hashes = first.Hashes }), game.ErrProof)
	g.apply(hal, last)
	g.refuse(hal, last, game.ErrNoDuel)
	g.refuse(lia, backing(0, lie, 1), game.ErrOut)

	late := g.answer(2, g.lie(9, 1))
	g.endThrough(3 + small.Clock)
	g.refuse(mia, late, game.ErrNoDuel)
}

// Fault G2: a move may land in the last block of its clock, and that takes nothing from the rival's.
func TestClocks(t *testing.T) {
	g := newTable(t, small, 1)
	lie := g.lie(9, 0)
	g.apply(lia, backing(0, lie, 1))
	g.apply(hal, backing(0, g.truth, 1))
	g.endThrough(11)
	if d, _ := g.Duel(1); d.Deadline(small) != 12 {
		t.Fatalf("the deadline is %d, want 12", d.Deadline(small))
	}
	g.apply(lia, g.answer(1, lie))
	g.endThrough(21)
	g.apply(hal, g.answer(1, g.truth))
	g.end()
	if out := eventsOf[game.Out](g); len(out) != 1 || out[0].Stake.Owner != lia || out[0].Stake.Out != game.ByClock {
		t.Fatalf("out: %+v", out)
	}
	require.EqualValues(t, 2*bond, g.Held(), "a stake that lost on time is settled with its batch")
	g.wantFinal(1, 32)
	require.EqualValues(t, bond, g.Held())
}

// Fault G1: a liar that shares the honest hashes gains no time and no standing from them.
func TestHonestHashesEarnALiarNothing(t *testing.T) {
	g := newTable(t, small, 1)
	g.apply(hal, backing(0, g.truth, 1))
	g.apply(mia, backing(0, g.lie(0, 1), 1))
	g.end()
	honest := g.answer(1, g.truth)
	g.apply(hal, honest)
	g.endThrough(20)
	lie := g.lie(15, 0)
	g.apply(lia, backing(0, lie, 1))
	g.apply(lia, backing(1, lie, 1)) // so that it splits first
	g.end()
	d := player.Due(g.State, lia)[0]
	if d.Sides[0].Used+d.Sides[1].Used != 0 || d.Since != 21 {
		t.Fatalf("a new duel has old time: %+v", d)
	}
	g.refuse(lia, &game.Move{Duel: d.ID, Hashes: honest.Hashes}, game.ErrSplit)
	g.fight(map[game.Key]cast.Story{hal: g.truth, lia: lie})
	g.wantFinal(1, 32)
}

// Faults G4 and G7: another backer of the true root can lose it nothing, by
// defending it falsely, by copying or by silence.
func TestATrueRootSurvivesItsOtherBackers(t *testing.T) {
	g := newTable(t, small, 1)
	lie := g.lie(5, 0)
	g.apply(mia, backing(0, g.truth, 1))
	g.apply(hal, backing(0, g.truth, 1))
	g.apply(lia, backing(0, lie, 1))
	g.end()
	thrown := g.answer(1, g.truth)
	thrown.Hashes[0][9]++
	g.apply(mia, thrown)
	g.apply(lia, g.answer(1, lie))
	g.endThrough(4)
	g.apply(hal, g.answer(2, g.truth))
	g.endThrough(13) // Mia falls silent
	g.fight(map[game.Key]cast.Story{hal: g.truth, lia: lie})
	g.wantFinal(1, 32)
	g.apply(hal, &game.Release{Stake: 2})
	g.wantBalance(hal, bond/2)

	// Mia only lost on time, and its root is final, so it is owed its stake less a fine.
	if k, _ := g.Stake(1); k.Out != game.ByClock {
		t.Fatalf("Mia is %+v", k)
	}
	g.apply(mia, player.Releases(g.State, mia)[0])
	g.wantBalance(mia, -bond/10)
}

// Fault G5: a bond is not freed by building on it.
func TestAStakeIsHeldUntilAllItsBatchesAreDecided(t *testing.T) {
	g := newTable(t, small, 2)
	g.apply(hal, g.chainOf(0, truth))
	g.apply(lia, g.chainOf(0, falseA, falseB))
	g.endThrough(5)
	g.apply(hal, g.chainOf(0, truth, truth))
	g.refuse(lia, &game.Release{Stake: 2}, game.ErrHeld)
	g.refuse(mia, &game.Release{Stake: 2}, game.ErrNoStake)
	g.refuse(lia, &game.Release{Stake: 9}, game.ErrNoStake)
	g.fight(map[game.Key]cast.Story{hal: g.truth})
	g.refuse(lia, g.chainOf(0, falseA, falseB), game.ErrOut) // a replay cannot lock it again
	g.wantFinal(1, 32)
	g.refuse(hal, &game.Release{Stake: 1}, game.ErrHeld)
	removed := eventsOf[game.Removed](g)
	require.Equal(t, []bool{false, true}, []bool{removed[0].FalseParent, removed[1].FalseParent})
	g.wantFinal(2, 36)
	g.apply(hal, &game.Release{Stake: 1})
	g.refuse(hal, &game.Release{Stake: 1}, game.ErrNoStake)
	g.wantBalance(hal, bond/2)
	g.wantBalance(lia, -bond)
}

// Fault G8: a step that nobody can prove decides nothing; the side that must prove it loses on time.
// So the machine must be total, which its own tests check.
func TestAStepThatFailsIsNoMove(t *testing.T) {
	g := newTable(t, small, 1)
	g.env.Step = func(uint64, uint64, merkle.Hash, []byte) (merkle.Hash, error) {
		return merkle.Hash{}, errors.New("trap")
	}
	lie := g.lie(9, 0)
	g.apply(lia, backing(0, lie, 1))
	g.apply(hal, backing(0, g.truth, 1))
	g.end()
	g.apply(lia, g.answer(1, lie))
	g.apply(hal, g.answer(1, g.truth))
	g.refuse(lia, g.answer(1, lie), game.ErrProof)
	g.wantFinal(1, 32)
}

func TestThePlayerStakesNothingOnARootThatDiffersFromTheFinalOne(t *testing.T) { // fault V2
	g := newTable(t, small, 2)
	wrong := func(n uint64) (merkle.Hash, bool) { return gamesim.Toy{Real: 1}.Root(n + 1), true }
	if back, err := player.Backing(g.State, hal, funds, wrong); back != nil || !errors.Is(err, player.ErrDiverged) {
		t.Errorf("got %v, %v", back, err)
	}
	if back, err := player.Backing(g.State, hal, 99, g.truth.(cast.Truth).Roots); back != nil || !errors.Is(err, player.ErrUnfunded) {
		t.Errorf("got %v, %v", back, err)
	}
}

func TestThePlayerLocksAgainAfterLosingOnTime(t *testing.T) {
	g := newTable(t, small, 2)
	roots := g.truth.(cast.Truth).Roots
	back, _ := player.Backing(g.State, hal, 200, roots)
	g.apply(hal, back)
	g.apply(lia, backing(0, g.lie(0, 0), 1))
	g.end()
	if back, err := player.Backing(g.State, hal, 200, roots); back != nil || err != nil {
		t.Fatalf("with all backed: %+v, %v", back, err)
	}
	g.fight(nil)
	back, _ = player.Backing(g.State, hal, 300, roots)
	g.apply(hal, back)
	g.end()
	g.fight(map[game.Key]cast.Story{hal: g.truth})
	g.wantFinal(2, 53) // the new stake came late, so the window opened again once the liar was out
	for _, release := range player.Retire(g.State, hal) {
		g.apply(hal, release)
	}
	g.wantBalance(hal, bond/2-bond/10)
}
