package challenger

import (
	"fmt"
	"time"

	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/sys/clock"
)

// Under a long window every other stake can lead its duel to a batch of its own. The last such move waits
// for the probe to sweep all open periods, which must fit a clock (A8). docs/operators/sizing.md says where these rates come from.

// The machine that a long window's terms are stated for.
const (
	LongCores          = 16
	LongDiskBytesASec  = 2e9
	longCoresForReplay = 3
)

const (
	journalBytesPerWork = 13
	imageBytesPerCell   = 72
	// farthestImages is the most that a probe reads to get anywhere: an image, and half of the journals between two.
	farthestImages = 2.5
	// hashCellSeconds is of one core.
	hashCellSeconds = 66e-9
	answerSeconds   = 0.3
	// sweepShare of the clock may go on a sweep. The rest is for block space, and slack.
	sweepShare = 0.75
	// leastStakes leaves room for 200 liars.
	leastStakes = 256
)

// SlowestSweep returns how long a move can wait for the probe, with the largest state and a hostile operator.
func SlowestSweep(g *genesis.Genesis, t genesis.Terms) time.Duration {
	p, cells := t.Game, float64(g.WorstCells(g.RoomUnder(t)))
	blocks, duels := float64(min(uint64(p.Open)*p.Long.Period, ledger.MostBacklog(t))), float64(p.MaxOwnDuels())
	journals := blocks * journalBytesPerWork * float64(t.Limits.AtCaps().Work) * float64(max(t.Limits.Width, 1))
	read := min(journals, duels*farthestImages*imageBytesPerCell*cells)
	atEachStop := answerSeconds + cells*hashCellSeconds/(LongCores-longCoresForReplay)
	return time.Duration(read/LongDiskBytesASec+duels*atEachStop) * time.Second
}

// CheckSweep refuses a long window whose slow moves would not fit its clock. A devnet may have any.
func CheckSweep(g *genesis.Genesis, t genesis.Terms) error {
	allowed := time.Duration(sweepShare * float64(clock.Blocks(t.Game.Clock, g.BlockTime())))
	if g.Devnet || !t.Game.IsLong() || SlowestSweep(g, t) <= allowed {
		return nil
	}
	fewer, advice := t, "lower the caps or the room, or lengthen the window"
	for fewer.Game.Tables.Stakes /= 2; fewer.Game.Tables.Stakes >= leastStakes; fewer.Game.Tables.Stakes /= 2 {
		if SlowestSweep(g, fewer) <= allowed {
			advice = fmt.Sprintf("set game.tables.stakes=%d, which raises the bond; or %s", fewer.Game.Tables.Stakes, advice)
			break
		}
	}
	return fmt.Errorf("no drill supports these terms: liars could make a challenger's moves take %v, and its clock allows %v; %s",
		clock.Span(SlowestSweep(g, t)), clock.Span(allowed), advice)
}
