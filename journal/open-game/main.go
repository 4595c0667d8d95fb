// Command open-game plays the production game with narrower and wider lanes of
// moves, and prints the table of journal/open-game.md.
package main

import (
	"fmt"
	"sync"

	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/lab/gamesim"
	"github.com/tidewell/quayside/internal/lab/liar/cast"
)

const (
	spare    = 60  // blocks of a clock that are left for an outage
	envelope = 102 // bytes around a move
)

var ledger = gamesim.Standard(0).Ledger

// fewerSeats keeps the default clock, and shrinks the rooms to fit the lane.
func fewerSeats(moves, sideDuels int) game.Params {
	p := game.DefaultParams()
	p.Tables.Moves, p.Tables.SideDuels = moves, sideDuels
	for p.ClockNeeded(ledger)+spare > p.Clock {
		p.Tables.Seats--
	}
	return p
}

// longerClock keeps the default rooms, and gives the clock what the lane needs.
func longerClock(moves int) game.Params {
	p := game.DefaultParams()
	p.Tables.Moves = moves
	p.Clock = p.ClockNeeded(ledger) + spare
	return p
}

func row(p game.Params) string {
	text := fmt.Sprintf("| %d | %.1f | %d | %d | %d |", p.Tables.Moves, float64(p.Tables.Moves*p.LoadSize(envelope))/1e6,
		p.Tables.Seats, p.Clock, p.Clock-p.ClockNeeded(ledger))
	for _, attack := range []struct {
		count  int
		styles []cast.Style
	}{{200, []cast.Style{cast.Stall}}, {200, []cast.Style{cast.Ambush}}, {2000, []cast.Style{cast.Stall}}} {
		sc := gamesim.Standard(attack.count)
		sc.Params, sc.Batches, sc.Faulty, sc.Attack.Styles = p, 1, 2, attack.styles
		r, err := gamesim.Run(sc)
		if err != nil {
			return text + " " + err.Error()
		}
		text += fmt.Sprintf(" %d (%d) |", r.Decided, r.HonestClock)
	}
	return text
}

func main() {
	options := []game.Params{
		fewerSeats(136, 1), fewerSeats(512, 5), fewerSeats(1024, 5),
		longerClock(512), longerClock(1024), longerClock(2048), game.DefaultParams(), longerClock(4096),
	}
	rows := make([]string, len(options))
	var all sync.WaitGroup
	for i, p := range options {
		all.Go(func() { rows[i] = row(p) })
	}
	all.Wait()
	for _, text := range rows {
		fmt.Println(text)
	}
}
