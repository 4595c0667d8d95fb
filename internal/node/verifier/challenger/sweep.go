package challenger

import (
	"fmt"
	"time"

	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/sys/clock"
)

// A long window asks two things of a machine. Every other stake can lead its duel to a batch of its own, and the last such move
// waits for the probe to sweep all open periods, which must fit a clock (A8). And after days away, the machine must replay
// them within a day (A7). docs/operators/sizing.md says where these rates come from.

// Machine is one that a long window's terms can be stated for.
type Machine struct {
	Cores      int
	DiskGBASec int // that it reads
}

// longMachines has the smallest first.
var longMachines = []Machine{{16, 2}, {16, 4}, {32, 8}}

// These are seconds of one core.
const (
	crossByteSeconds = 3.5e-9
	hashCellSeconds  = 66e-9
	// The slowest block takes so much for each signature and unit of work, and the rules' one thread so much of the latter.
	signatureSeconds, workSeconds, threadSeconds = 5e-6, 3e-6, 0.5e-6
)

const (
	coresForReplay    = 3
	imageBytesPerCell = 72
	// farthestImages is the most that a probe reads to get anywhere: an image, and half of the journals between two.
	farthestImages = 2.5
	answerSeconds  = 0.3
	// sweepShare of the clock may go on a sweep. The rest is for block space, and slack.
	sweepShare = 0.75
	// replayShare of a block time replays the allowance's three days in one.
	replayShare = 1. / 3
	// leastStakes leaves room for 200 liars.
	leastStakes = 256
)

// Duty is what a challenger defends.
type Duty struct {
	Genesis *genesis.Genesis
	Terms   genesis.Terms
	Edition uint32 // of the rules
}

// DutyUnder returns the one that is in force.
func DutyUnder(base *ledger.State) Duty { return Duty{base.Genesis(), base.Terms(), base.Edition()} }

// SlowestSweep returns how long a move can wait for the probe, with the largest state and a hostile operator.
func (d Duty) SlowestSweep(m Machine) time.Duration {
	t, cores := d.Terms, float64(m.Cores-coresForReplay)
	p, cells := t.Game, float64(d.Genesis.WorstCells(d.Genesis.RoomUnder(t)))
	blocks, duels := float64(min(uint64(p.Open)*p.Long.Period, ledger.MostBacklog(t))), float64(p.MaxOwnDuels())
	read := min(blocks*float64(t.Limits.MostJournalBytes(d.Edition)), duels*farthestImages*imageBytesPerCell*cells)
	crossing := read * max(1e-9/float64(m.DiskGBASec), crossByteSeconds/cores)
	return time.Duration(crossing+duels*(answerSeconds+cells*hashCellSeconds/cores)) * time.Second
}

func (d Duty) slowestBlock(m Machine) time.Duration {
	work, signatures := float64(d.Terms.Limits.MostWork(d.Edition)), float64(d.Terms.Limits.BlockSignatures)
	seconds := max(work*threadSeconds, (signatures*signatureSeconds+work*workSeconds)/float64(m.Cores))
	return time.Duration(seconds * float64(time.Second))
}

func (d Duty) timeForSweep() time.Duration {
	return time.Duration(sweepShare * float64(clock.Blocks(d.Terms.Game.Clock, d.Genesis.BlockTime())))
}

func (d Duty) timeForBlock() time.Duration {
	return time.Duration(replayShare * float64(d.Genesis.BlockTime()))
}

// LongMachine returns the smallest that can defend a long window, or else the largest.
func (d Duty) LongMachine() (m Machine, enough bool) {
	for _, m = range longMachines {
		if d.SlowestSweep(m) <= d.timeForSweep() && d.slowestBlock(m) <= d.timeForBlock() {
			return m, true
		}
	}
	return m, false
}

// CheckLongWindow refuses one that no machine is known to defend. A devnet may have any.
func (d Duty) CheckLongWindow() error {
	if d.Genesis.Devnet || !d.Terms.Game.IsLong() {
		return nil
	}
	m, enough := d.LongMachine()
	if enough {
		return nil
	}
	if took := d.slowestBlock(m); took > d.timeForBlock() {
		return fmt.Errorf("no drill supports these terms: a block could take %v to replay, and a challenger that has been away must take at most %v; "+
			"lower the caps, such as to %s", took.Round(time.Millisecond), d.timeForBlock().Round(time.Millisecond), genesis.LongSizes(d.Edition)[0].Name)
	}
	fewer, advice := d, "lower the caps or the room, or lengthen the window"
	for stakes := &fewer.Terms.Game.Tables.Stakes; *stakes/2 >= leastStakes; {
		if *stakes /= 2; fewer.SlowestSweep(m) <= d.timeForSweep() {
			advice = fmt.Sprintf("set game.tables.stakes=%d, which raises the bond; or %s", *stakes, advice)
			break
		}
	}
	return fmt.Errorf("no drill supports these terms: liars could make a challenger's moves take %v, and its clock allows %v; %s",
		clock.Span(d.SlowestSweep(m)), clock.Span(d.timeForSweep()), advice)
}
