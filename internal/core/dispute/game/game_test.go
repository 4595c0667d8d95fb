package game_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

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
	g.apply(hal, backing(0, 100, g.truth, 1))
	g.apply(lia, backing(0, 201, lie, 1))
	g.end()
	g.fight(map[game.Key]cast.Story{hal: g.truth, lia: lie})
	g.wantFinal(1, 32)
	g.apply(hal, &game.Release{Stake: 1})

	var story []string
	for _, event := range g.events {
		line := strings.TrimPrefix(fmt.Sprintf("%T", event), "game.")
		switch e := event.(type) {
		case game.Split:
			line += fmt.Sprintf(" %c %d..%d", e.Duel.Splitter().Owner[0], e.Duel.Start, e.Duel.Position(4))
		case game.Stepped:
			line += fmt.Sprintf(" %c %d %v", e.Duel.Mover().Owner[0], e.Position, e.Post == e.Claimed)
		case game.Forfeited:
			line += fmt.Sprintf(" %c %d %d", e.To[0], e.Reward, e.Burned)
		}
		story = append(story, line)
	}
	want := "Locked, Backed, Locked, Backed, DuelStarted, Split l 0..16, Split h 8..12, Stepped l 9 true, DuelEnded, Out, " +
		"Forfeited h 100 101, Finalized, Removed, Released"
	if got := strings.Join(story, ", "); got != want {
		t.Errorf("got  %s\nwant %s", got, want)
	}
	g.wantBalance(hal, 100)
	g.wantBalance(lia, -201)
	if g.Counts() != (game.Counts{}) || g.Held() != 0 {
		t.Errorf("the game still holds %+v and %d", g.Counts(), g.Held())
	}
}

// Faults G10 and G3: every length of trace, the lie at every step, padding
// included, from above and from below, with a later batch already sealed.
func TestEveryLieInEveryShortTrace(t *testing.T) {
	p := small
	p.Parts, p.Splits = 3, 4
	for length := range uint64(66) {
		for at := range p.Steps() {
			for _, stake := range []uint64{100, 300} {
				g := newTable(t, p, 2)
				g.toy.Real = length
				g.truth, g.env.Step = cast.Truth{Trace: g.toy, Roots: func(n uint64) (merkle.Hash, bool) { return g.toy.Root(n), true }}, g.toy.Step
				lie := g.lie(at, 0)
				g.apply(hal, backing(0, 200, g.truth, 1, 2))
				g.apply(lia, backing(0, stake, lie, 1))
				g.end()
				g.fight(map[game.Key]cast.Story{hal: g.truth, lia: lie})
				if ran := eventsOf[game.Stepped](g); len(ran) != 1 || ran[0].Position != at || eventsOf[game.Out](g)[0].Stake.Owner != lia {
					t.Fatalf("%d steps, a lie at %d, a stake of %d: the ledger ran %+v", length, at, stake, ran)
				}
			}
		}
	}
}

func TestRefusedBackings(t *testing.T) {
	g := newTable(t, small, 6)
	good := func(batches ...uint64) *game.Back { return backing(0, 100, g.truth, batches...) }
	g.refuse(hal, good(), game.ErrMalformed)
	g.refuse(hal, good(2, 1), game.ErrMalformed)
	g.refuse(hal, good(1, 1), game.ErrMalformed)
	g.refuse(hal, good(1, 5), game.ErrBatch) // sealed, but not among the first four
	g.refuse(hal, good(7), game.ErrBatch)    // faults G4 and G9: no root before its data is sealed
	g.refuse(hal, &game.Back{Amount: 100, Entries: []game.Entry{{}}}, game.ErrBatch)
	g.refuse(hal, &game.Back{Amount: 100, Entries: []game.Entry{{Batch: 1}}}, game.ErrParent)
	g.refuse(hal, backing(0, 99, g.truth, 1), game.ErrBond)
	g.refuse(hal, backing(0, funds+1, g.truth, 1), game.ErrFunds)
	g.refuse(hal, nil, game.ErrMalformed)

	g.apply(hal, good(1))
	g.refuse(hal, good(1), game.ErrBacked)
	g.refuse(hal, backing(0, 100, g.lie(0, 0), 1), game.ErrBacked)
	g.refuse(hal, backing(0, 101, g.truth, 2), game.ErrBond)
	g.apply(hal, good(1, 2)) // a repeat does not spoil the rest
	if n := len(eventsOf[game.Backed](g)); n != 2 {
		t.Errorf("%d backings, want 2", n)
	}

	g.endThrough(30)
	g.apply(mia, good(1)) // block 31 is the last of a window that opened in block 2
	g.end()
	g.refuse(lia, backing(0, 100, g.lie(0, 0), 1), game.ErrClosed)
	g.wantFinal(2, 32)
	g.refuse(lia, good(2), game.ErrBatch)
	g.apply(lia, good(6))
}

// Fault G6, and each way of getting a move wrong.
func TestRefusedMoves(t *testing.T) {
	g := newTable(t, small, 1)
	lie := g.lie(9, 0)
	g.apply(hal, backing(0, 200, g.truth, 1))
	g.apply(lia, backing(0, 100, lie, 1))
	g.apply(mia, backing(0, 100, lie, 1))
	g.end()
	changed := func(move *game.Move, change func(*game.Move)) *game.Move {
		copied := *move
		copied.Hashes = slices.Clone(move.Hashes)
		change(&copied)
		return &copied
	}
	first := g.answer(1, g.truth)
	g.refuse(lia, first, game.ErrTurn)
	g.refuse(hal, changed(first, func(m *game.Move) { m.Duel = 3 }), game.ErrNoDuel)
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
	g.refuse(lia, backing(0, 100, lie, 1), game.ErrOut)

	late := g.answer(2, lie)
	g.endThrough(3 + small.Clock)
	g.refuse(mia, late, game.ErrNoDuel)
}

// Fault G2: a move may land in the last block of its clock, and that takes nothing from the rival's.
func TestClocks(t *testing.T) {
	g := newTable(t, small, 1)
	lie := g.lie(9, 0)
	g.apply(lia, backing(0, 200, lie, 1))
	g.apply(hal, backing(0, 100, g.truth, 1))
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
	g.wantBalance(hal, -100) // a stake that lost on time is settled with its batch
	g.wantFinal(1, 32)
	g.wantBalance(hal, 0)
}

// Fault G1: a liar that shares the honest hashes gains no time and no standing from them.
func TestHonestHashesEarnALiarNothing(t *testing.T) {
	g := newTable(t, small, 1)
	g.apply(hal, backing(0, 300, g.truth, 1))
	g.apply(mia, backing(0, 100, g.lie(0, 1), 1))
	g.end()
	honest := g.answer(1, g.truth)
	g.apply(hal, honest)
	g.endThrough(20)
	lie := g.lie(15, 0)
	g.apply(lia, backing(0, 400, lie, 1))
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
// defending it falsely, by copying or by silence, and takes no reward.
func TestATrueRootSurvivesItsOtherBackers(t *testing.T) {
	g := newTable(t, small, 1)
	lie := g.lie(5, 0)
	g.apply(mia, backing(0, 500, g.truth, 1))
	g.apply(hal, backing(0, 100, g.truth, 1))
	g.apply(lia, backing(0, 200, lie, 1))
	g.end()
	thrown := g.answer(1, g.truth)
	thrown.Hashes[0][9]++
	g.apply(mia, thrown)
	g.apply(lia, g.answer(1, lie))
	g.endThrough(4)
	g.apply(lia, g.answer(2, lie))
	g.endThrough(13) // Mia falls silent
	g.fight(map[game.Key]cast.Story{hal: g.truth, lia: lie})
	g.wantFinal(1, 32)
	g.apply(hal, &game.Release{Stake: 2})
	g.wantBalance(hal, 100)

	// Mia only lost on time, and its root is final, so it is owed its stake.
	if k, _ := g.Stake(1); k.Out != game.ByClock {
		t.Fatalf("Mia is %+v", k)
	}
	g.apply(mia, player.Releases(g.State, mia)[0])
	g.wantBalance(mia, 0)
}

// Fault G5: a bond is not freed by building on it.
func TestAStakeIsHeldUntilAllItsBatchesAreDecided(t *testing.T) {
	g := newTable(t, small, 3)
	chained := g.lie(3, 0)
	chained.Orphans = 2
	first := backing(0, 100, chained, 1, 3)
	g.apply(lia, first)
	g.apply(mia, backing(0, 100, chained, 2))
	g.apply(hal, backing(0, 200, g.truth, 1))
	g.endThrough(5)
	g.apply(hal, backing(0, 200, g.truth, 2))
	g.refuse(lia, &game.Release{Stake: 1}, game.ErrHeld)
	g.refuse(mia, &game.Release{Stake: 1}, game.ErrNoStake)
	g.refuse(lia, &game.Release{Stake: 9}, game.ErrNoStake)
	g.fight(map[game.Key]cast.Story{hal: g.truth})
	g.wantFinal(1, 32)
	g.refuse(hal, &game.Release{Stake: 3}, game.ErrHeld)
	g.refuse(lia, &game.Release{Stake: 1}, game.ErrHeld)
	g.refuse(lia, backing(0, 100, chained, 3), game.ErrOut) // a replay cannot lock it again
	if removed := eventsOf[game.Removed](g); len(removed) != 2 || removed[0].FalseParent || !removed[1].FalseParent {
		t.Fatalf("removed: %+v", removed)
	}
	g.wantFinal(2, 36)
	g.apply(hal, &game.Release{Stake: 3})
	g.refuse(hal, &game.Release{Stake: 3}, game.ErrNoStake)
	g.wantBalance(hal, 100)
	g.wantBalance(lia, -100)
	g.wantBalance(mia, -100)
}

func TestAForkWithNoBackerLeftOpensAgain(t *testing.T) {
	g := newTable(t, small, 2)
	g.apply(lia, backing(0, 200, g.lie(3, 0), 1, 2))
	g.apply(hal, backing(0, 200, g.truth, 2))
	g.end()
	g.fight(map[game.Key]cast.Story{hal: g.truth})
	g.endThrough(100)
	if claims := g.Claims(1); g.Final().Batch != 0 || len(claims) != 1 || claims[0].Live != 0 {
		t.Fatalf("a beaten root: final is %+v, and the claims are %+v", g.Final(), claims)
	}
	g.apply(hal, backing(0, 200, g.truth, 1))
	g.wantFinal(2, 131)
	g.wantBalance(lia, -200)
}

// Fault G8: a step that nobody can prove decides nothing; the side that must prove it loses on time.
// So the machine must be total, which its own tests check.
func TestAStepThatFailsIsNoMove(t *testing.T) {
	g := newTable(t, small, 1)
	g.env.Step = func(uint64, uint64, merkle.Hash, []byte) (merkle.Hash, error) {
		return merkle.Hash{}, errors.New("trap")
	}
	lie := g.lie(9, 0)
	g.apply(lia, backing(0, 200, lie, 1))
	g.apply(hal, backing(0, 100, g.truth, 1))
	g.end()
	g.apply(lia, g.answer(1, lie))
	g.apply(hal, g.answer(1, g.truth))
	g.refuse(lia, g.answer(1, lie), game.ErrProof)
	g.wantFinal(1, 32)
}

func TestRankAndCharters(t *testing.T) {
	g := newTable(t, small, 1)
	for tag, key := range []game.Key{hal, lia, chartered, chartered, mia} {
		g.apply(key, backing(uint32(tag), []uint64{200, 300, 100, 150, 200}[tag], g.lie(0, uint64(tag)), 1))
	}
	g.end()
	var order []game.StakeID
	for k := range g.Ranking() {
		if g.Above(k) != len(order) {
			t.Errorf("%d are above stake %d, want %d", g.Above(k), k.ID, len(order))
		}
		order = append(order, k.ID)
	}
	if want := []game.StakeID{3, 2, 1, 5, 4}; !slices.Equal(order, want) {
		t.Fatalf("the ranking is %v, want %v", order, want)
	}
	if g.Counts().Duels != small.MaxDuels() {
		t.Errorf("%d duels, want %d", g.Counts().Duels, small.MaxDuels())
	}
	g.endThrough(12) // the chartered stake moves first, so it is the first out
	g.apply(chartered, backing(7, 100, g.truth, 1))
	if k, _ := g.StakeByTag(chartered, 7); !k.Chartered {
		t.Errorf("the charter did not pass to the key's next stake: %+v", k)
	}
}

func TestParams(t *testing.T) {
	ledger := game.Ledger{Slots: 200, Validators: 7, BatchBlocks: 15}
	p := game.RankedParams()
	got := []uint64{p.Steps(), p.Bound(), uint64(p.MaxDuels()), p.MaxWait(ledger), p.MaxWait(game.Ledger{Slots: 200, Validators: 1})}
	if want := []uint64{1 << 42, 562, 2464, 27, 19}; !slices.Equal(got, want) || p.Validate(ledger) != nil {
		t.Fatalf("got %v and %v, want %v", got, p.Validate(ledger), want)
	}
	for want, change := range map[string]func(*game.Params, *game.Ledger){
		"a clock of 120, not 119": func(p *game.Params, _ *game.Ledger) { p.Clock = 119 },
		"need a clock":            func(p *game.Params, _ *game.Ledger) { p.Cover = 70 },
		"none for moves":          func(_ *game.Params, l *game.Ledger) { l.Slots = 64 },
		"span 512 blocks":         func(_ *game.Params, l *game.Ledger) { l.BatchBlocks = 8 },
		"under 2^64":              func(p *game.Params, _ *game.Ledger) { p.Splits = 11 },
		"the window is 5":         func(p *game.Params, _ *game.Ledger) { p.Window = 5 },
		"cover <= heard":          func(p *game.Params, _ *game.Ledger) { p.Heard = 63 },
		"halved":                  func(p *game.Params, _ *game.Ledger) { p.MinBond = 1 },
		"out of range":            func(p *game.Params, _ *game.Ledger) { p.Window = 1 << 63 },
	} {
		p, l := game.RankedParams(), ledger
		change(&p, &l)
		if err := p.Validate(l); !errors.Is(err, game.ErrParams) || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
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
	g.apply(lia, backing(0, 100, g.lie(0, 0), 1))
	g.end()
	if back, err := player.Backing(g.State, hal, 200, roots); back != nil || err != nil {
		t.Fatalf("with all backed: %+v, %v", back, err)
	}
	g.fight(nil)
	back, _ = player.Backing(g.State, hal, 300, roots)
	g.apply(hal, back)
	g.end()
	g.fight(map[game.Key]cast.Story{hal: g.truth})
	g.wantFinal(2, 43) // batch 2 lost its only backer, so its window opened again
	for _, release := range player.Retire(g.State, hal) {
		g.apply(hal, release)
	}
	g.wantBalance(hal, 50)
}
