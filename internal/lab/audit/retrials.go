package audit

import (
	"slices"

	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/core/merkle"
)

// A defeat is when and why a stake went out.
type defeat struct {
	height uint64
	why    game.Reason
}

// duelEnded notes the sides that cannot be unheard in this window: one that goes out with an early
// rival unbeaten, or under a long window one that a dropped duel charges for blocks before the close.
func (d *disputes) duelEnded(e game.DuelEnded, height uint64) {
	if e.Duel.Batch >= uint64(len(d.batches)) {
		return
	}
	b, p := d.batches[e.Duel.Batch], d.rules
	for i, side := range e.Duel.Sides {
		heard := e.Loser == side.Stake && e.Duel.Started <= b.opened+p.Early() && d.out[e.Duel.Sides[1-i].Stake] == defeat{}
		if p.IsLong() {
			sinceClose := height + 1 - min(height+1, b.opened+p.Window) // at the most
			heard = e.Loser == 0 && e.Duel.Started >= b.opened && side.Used > p.Clock+sinceClose
		}
		if heard {
			if b.heard == nil {
				b.heard = map[game.StakeID]uint64{}
			}
			b.heard[side.Stake] = b.opened
		}
	}
}

// mayBeUnheard errs towards yes, since the audit does not know in which block a crowd let the window close.
func (d *disputes) mayBeUnheard(b *batch, k game.Backing) bool {
	p, out := d.rules, d.out[k.Stake]
	if out.height < b.opened+p.Window || b.heard[k.Stake] == b.opened {
		return false
	}
	if p.IsLong() {
		return k.At <= b.opened+p.Long.Early-p.Long.Allowance
	}
	return out.why == game.ByClock && k.At <= b.opened+p.Early()
}

// retried opens the new window of a retrial on the true chain, or reports why there should be none.
func (j *judge) retried(e game.Restarted, height uint64) {
	d := &j.game
	if !e.Retrial || e.Batch >= uint64(len(d.batches)) {
		return
	}
	b := d.batches[e.Batch]
	standing := slices.IndexFunc(b.backers, func(k game.Backing) bool { return k.Stake == e.Stake })
	if standing < 0 {
		return
	}
	if fault := d.faultOfRetrial(b, b.backers[standing].Root, height); fault != "" {
		j.violate(DisputesEnd, "block %d gives batch %d a retrial, though %s", height, e.Batch, fault)
	}
	if b.opened = height; e.Batch == d.next() {
		b.restarts++
	}
}

func (d *disputes) faultOfRetrial(b *batch, left merkle.Hash, height uint64) string {
	var unheard bool
	var lastOut uint64 // of the other roots' backers
	var cost int
	for _, k := range b.backers {
		out := d.out[k.Stake].height
		if out > b.opened {
			cost++
		}
		if k.Root == left {
			continue
		} else if out == 0 {
			return "another root is still in"
		}
		unheard, lastOut = unheard || d.mayBeUnheard(b, k), max(lastOut, out)
	}
	p, isNext := d.rules, b == d.batches[d.next()]
	switch {
	case d.restarts < uint64(p.Tables.Stakes) || isNext && b.restarts >= d.restarts:
		return "the rules have none for it"
	case !unheard:
		return "nobody on another root can have gone unheard"
	case lastOut != height:
		return "its last rival went out in an earlier block"
	case p.IsLong():
		return ""
	case d.stakes.most <= p.Tables.Seats:
		return "one table seats all the stakes"
	case isNext && b.opened >= d.batches[d.final].decided && cost < p.Tables.Seats/2:
		return "it has put out less than half a table"
	}
	return ""
}
