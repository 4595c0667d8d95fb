package leader

import (
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/node/sequencer/job"
	"github.com/tidewell/quayside/internal/node/sequencer/posted"
)

// A preview runs a transaction as if the next block took it, and a later one often does. If a deadline fell between
// the two, the transaction would have another outcome than was foreseen, and so would the strangers who met its orders.
// So the leader refuses it until the deadline has passed, when every preview foresees that it expires.

// lateBlocks after the leader's last, a block takes what is accepted now, if no block's worth is ahead of it. The next may be made already.
const lateBlocks = 2

// deadlines knows which last blocks are too soon.
type deadlines struct {
	exact bool // none is, since the ledger has its clock
	// Those from oldest to before soonest are. A switch is only before soonestSwitch, so that no backlog stops a maker who keeps a short one.
	oldest, soonest, soonestSwitch uint64

	// The last blocks of accounts' dead man's switches: those that are near in the posted state, and those that were accepted since.
	posted   map[uint64]uint64
	accepted map[uint64]setting
}

type setting struct{ lastBlock, ticket uint64 }

// at sets them for a leader that has the block at height, and so many blocks' worth of backlog.
func (d *deadlines) at(height uint64, backlog float64) {
	// A follower may lack that block yet, but none runs a preview before it has the first.
	d.oldest, d.soonest, d.soonestSwitch = max(height, 2), height+lateBlocks+uint64(backlog), height+lateBlocks
	if d.exact { // none is refused, but an earlier one may have expired
		d.soonest = height + ledger.MaxLead
	}
}

// follow takes the switches from the posted state, which has run the tickets through one.
func (d *deadlines) follow(view *posted.View, ticket uint64) {
	d.posted = view.NearSwitches()
	for account, s := range d.accepted {
		if s.ticket <= ticket {
			delete(d.accepted, account)
		}
	}
}

func (d *deadlines) expired(k *sketch) bool { return k.lastBlock != 0 && k.lastBlock < d.oldest }

func (d *deadlines) tooSoon(lastBlock uint64) bool {
	return lastBlock >= d.oldest && lastBlock < d.soonest
}

// refuses reports whether what a transaction does depends on the block that takes it.
func (d *deadlines) refuses(tx *job.Tx, k *sketch, account uint64) bool {
	switch {
	case d.exact, d.expired(k):
		return false
	case d.tooSoon(k.lastBlock):
		return true
	case !k.places:
		return false
	}
	switched := d.switchOf(account)
	if !k.dated && !d.trips(switched) {
		return false
	}
	parsed := parse(tx)
	for ops, op := parsed.OpReader(), (frame.Op{}); ops.Next(&op); {
		if op.Kind == frame.CancelAfter {
			switched = op.LastBlock
		} else if op.Places() && op.TimeInForce.Rests() && (d.tooSoon(op.LastBlock) || d.trips(switched)) {
			return true
		}
	}
	return false
}

// trips reports whether a switch is about to. The leader has then removed the account's orders, or is about to.
func (d *deadlines) trips(lastBlock uint64) bool {
	return lastBlock >= d.oldest && lastBlock < d.soonestSwitch
}

func (d *deadlines) switchOf(account uint64) uint64 {
	if s, unposted := d.accepted[account]; unposted {
		return s.lastBlock
	}
	return d.posted[account]
}

// accept notes a switch that a transaction sets.
func (d *deadlines) accept(tx *job.Tx, k *sketch, account, ticket uint64) {
	if !k.dated || d.exact || d.expired(k) {
		return
	}
	parsed := parse(tx)
	for ops, op := parsed.OpReader(), (frame.Op{}); ops.Next(&op); {
		if op.Kind == frame.CancelAfter {
			d.accepted[account] = setting{op.LastBlock, ticket}
		}
	}
}
