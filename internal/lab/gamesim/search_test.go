package gamesim

import (
	"strings"
	"testing"

	"github.com/tidewell/quayside/internal/core/dispute/game"
)

// tiny gives the honest side exactly the clock that the argument calls for: each move waits behind every other duel,
// and every faulty block falls in its turns. Every backing crowds its block, and the window is as short as it can be.
func tiny(seats, splits, faulty, liars int) Tiny {
	p := game.Params{Window: uint64(1 + faulty), Parts: 2, Splits: splits, Open: 1, MinBond: 2, Tables: game.Tables{
		Stakes: liars + 1, Seats: seats, Duels: 2, SideDuels: 1, Moves: 16, Backings: 1, Calm: uint64(1 + faulty),
	}}
	p.Clock = uint64(p.MovesPerSide())*p.MaxWait(game.Ledger{Validators: 1}) + uint64(faulty)
	return Tiny{Params: p, Slots: 1, Liars: liars, Faulty: faulty}
}

func TestEveryLineOfATinyGame(t *testing.T) {
	short := tiny(2, 2, 1, 1)
	short.Params.Clock = 1
	hasty := tiny(2, 1, 1, 2)
	hasty.Params.Window, hasty.Params.Tables.Calm, hasty.Params.Tables.Backings = 1, 1, 2
	for _, tc := range []struct {
		name   string
		game   Tiny
		large  bool
		breaks string
	}{
		{name: "two liars at one table, 4 steps", game: tiny(3, 2, 0, 2)},
		{name: "two liars in two rounds, 2 steps, a faulty block", game: tiny(2, 1, 1, 2)},
		{name: "three liars in three rounds, 2 steps", game: tiny(2, 1, 0, 3)},
		{name: "three liars in two rounds, 2 steps, a faulty block", game: tiny(3, 1, 1, 3), large: true},
		{name: "control: too few calm blocks", game: hasty, breaks: "GAME-4"},
		{name: "control: too short a clock", game: short, breaks: "GAME-2"},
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
