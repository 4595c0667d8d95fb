package game

import (
	"slices"

	"github.com/tidewell/quayside/internal/core/merkle"
)

// A root that comes late in a window cannot be beaten before the window closes, and a
// verifier that has watched the whole window may then have left. So a late backer does not
// inherit the window: if only such backers are left, it starts again (R3).

// Restarted reports that a fork's window, which had opened in block Was, has opened again in this block.
type Restarted struct {
	Batch  uint64
	Parent merkle.Hash
	Was    uint64
	Stake  StakeID // the fork's first live backer
	// Retrial says that it has early backers, and a rival of theirs went unheard.
	Retrial bool
}

func (Restarted) event() {}

// Early returns how long after its window opened a backing can land, and be early. The rest of the window is enough
// for a verifier to put it out. If the clocks leave a verifier no time to be early itself, a quarter of the window counts.
func (p Params) Early() uint64 {
	if p.Ranked() {
		return p.Window
	}
	if p.IsLong() {
		return p.Long.Early
	}
	worst := Ledger{Validators: 3*int(p.Tables.Calm-1) + 1}
	if duel := p.Clock + p.ClockNeeded(worst); p.Window > duel+Reaction+p.Tables.Calm {
		return p.Window - duel - 1
	}
	return p.Window / 4
}

// MaxRestarts is [State.MaxRestarts] before edition 3. Each time takes one more stake, so
// those that one table seats cannot use them up. With no limit, each bond that a liar gave up would buy a window.
func (p Params) MaxRestarts() uint64 {
	if p.Ranked() {
		return 0
	}
	return uint64(p.Tables.Seats - 1)
}

// MaxRestarts returns how often the next batch's window can start again. Each time takes a stake,
// which is held until the decision, so from edition 3 all the money in use cannot use them up.
func (s *State) MaxRestarts() uint64 {
	if s.renewed() {
		return max(uint64(s.params.Tables.Stakes), s.params.MaxRestarts())
	}
	return s.params.MaxRestarts()
}

// RestartsLeft returns how often the next batch's window can still start again.
func (s *State) RestartsLeft() uint64 { return s.MaxRestarts() - s.restarts }

// spendRestart counts a new window of f, and reports whether one was left. Later batches need no limit, since they wait anyway.
func (s *State) spendRestart(f *fork) bool {
	if f.batch > s.Next() {
		return true
	}
	if s.RestartsLeft() == 0 {
		return false
	}
	s.restarts++
	return true
}

// restartWindows opens again the window of each fork that has live backers and no early one, or owes a retrial.
// Age belongs to a backer and not to its root, or one liar could age a root for another.
func (s *State) restartWindows() {
	early := s.params.Early()
	for _, in := range s.batches {
		for _, f := range in.order {
			if f.live == 0 {
				continue
			}
			first := f.backings[slices.IndexFunc(f.backings, (*backing).live)]
			allLate := first.at > f.opened+early
			if (allLate || f.owesRetrial()) && s.spendRestart(f) {
				s.emit(Restarted{Batch: f.batch, Parent: f.parent, Was: f.opened, Stake: first.stake.ID, Retrial: !allLate})
				f.opened = s.now()
				s.forgetUnheard(f)
				if !allLate {
					s.refill(f)
				}
			}
		}
	}
}

// appendRestarts encodes what the batch's log does not tell: the windows that have restarted since their last backing.
func (in *batch) appendRestarts(b []byte) []byte {
	for i, f := range in.order {
		if f.opened != f.backings[len(f.backings)-1].opened {
			b = appendInts(b, uint64(i+1), f.opened)
		}
	}
	return appendInts(b, 0)
}

func (in *batch) readRestarts(r *reader) {
	for last := uint64(0); ; {
		place := r.upTo(uint64(len(in.order)))
		if place == 0 {
			return
		}
		f, opened := in.order[place-1], r.uint()
		if place <= last || opened <= f.opened {
			r.fail()
			return
		}
		f.opened, last = opened, place
	}
}
