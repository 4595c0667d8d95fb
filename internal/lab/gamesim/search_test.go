package gamesim

import (
	"slices"
	"strings"
	"testing"

	"github.com/tidewell/quayside/internal/core/dispute/game"
)

// tiny gives the honest side exactly the clock that the argument calls for: each
// move waits behind every other duel, and every faulty block falls in its turns.
func tiny(cover, heard, splits, faulty int, liars ...uint64) Tiny {
	p := game.Params{Window: uint64(2 + faulty), Cover: cover, Heard: heard, Parts: 2, Splits: splits, Open: 1, MinBond: 2}
	wait := p.MaxWait(game.Ledger{Slots: cover + 1, Validators: 1})
	p.Clock = uint64(p.MovesPerSide())*wait + uint64(faulty)
	return Tiny{Params: p, Slots: cover + 1, Honest: 10, Liars: liars, Faulty: faulty}
}

// tinyOpen is tiny for the open game. Every backing crowds its block, and the window is as short as it can be.
func tinyOpen(seats, splits, faulty, liars int) Tiny {
	p := game.Params{Window: uint64(1 + faulty), Parts: 2, Splits: splits, Open: 1, MinBond: 2, Tables: game.Tables{
		Stakes: liars + 1, Seats: seats, Duels: 2, SideDuels: 1, Moves: 16, Backings: 1, Calm: uint64(1 + faulty),
	}}
	p.Clock = uint64(p.MovesPerSide())*p.MaxWait(game.Ledger{Validators: 1}) + uint64(faulty)
	return Tiny{Params: p, Slots: 1, Honest: 2, Liars: slices.Repeat([]uint64{2}, liars), Faulty: faulty}
}

func TestEveryLineOfATinyGame(t *testing.T) {
	short := tiny(2, 3, 2, 1, 20, 5)
	short.Params.Clock = 2
	hasty := tinyOpen(2, 1, 1, 2)
	hasty.Params.Window, hasty.Params.Tables.Calm, hasty.Params.Tables.Backings = 1, 1, 2
	for _, tc := range []struct {
		name   string
		game   Tiny
		large  bool
		breaks string
	}{
		{name: "open: two liars at one table, 4 steps", game: tinyOpen(3, 2, 0, 2)},
		{name: "open: two liars in two rounds, 2 steps, a faulty block", game: tinyOpen(2, 1, 1, 2)},
		{name: "open: three liars in three rounds, 2 steps", game: tinyOpen(2, 1, 0, 3)},
		{name: "open: three liars in two rounds, 2 steps, a faulty block", game: tinyOpen(3, 1, 1, 3), large: true},
		{name: "open: control: too few calm blocks", game: hasty, breaks: "GAME-4"},
		{name: "one richer and one poorer liar, 4 steps", game: tiny(2, 3, 2, 0, 20, 5)},
		{name: "one richer liar, 8 steps, a faulty block", game: tiny(2, 2, 3, 1, 20)},
		{name: "one richer and one poorer liar, 2 steps, a faulty block", game: tiny(2, 3, 1, 1, 20, 5)},
		{name: "two richer liars, 2 steps", game: tiny(3, 3, 1, 0, 20, 20)},
		{name: "one richer and one poorer liar, 4 steps, a faulty block", game: tiny(2, 3, 2, 1, 20, 5), large: true},
		{name: "one richer and two poorer liars, 2 steps, a faulty block", game: tiny(2, 4, 1, 1, 20, 5, 5), large: true},
		{name: "two richer liars and one poorer, 2 steps", game: tiny(3, 4, 1, 0, 20, 20, 5), large: true},
		{name: "control: too short a clock", game: short, breaks: "GAME-4"},
		{name: "control: uncovered", game: tiny(2, 2, 1, 0, 20, 20), breaks: "GAME-4"},
	} {
		t.Run(tc.name, func(t *testing.T) {
			if tc.large && !*large {
				t.Skip("needs -large")
			}
			t.Parallel()
			positions, err := Search(tc.game)
			t.Logf("%s: %d positions", tc.name, positions)
			if (err != nil) != (tc.breaks != "") || err != nil && !strings.Contains(err.Error(), tc.breaks) {
				t.Fatalf("got %v, want broken: %q", err, tc.breaks)
			}
		})
	}
}
