package validator

import (
	"time"

	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/node/validator/comet"
)

// roomStep is how much one proposal can shrink or grow the next.
const roomStep = 4

// dataRoom keeps a validator's proposals small enough for its links. A block that
// misses its round gives the turn to the next validator, who may leave out the
// game's moves. An operator who fills every block must not be able to cause that
// at each height, so a validator remembers what it could not deliver.
//
// It learns only from its own proposals. A faulty validator can lose its own rounds
// at will, and would otherwise shrink everyone's blocks.
type dataRoom struct {
	genesis *genesis.Genesis
	// target is how long a block may take from proposal to decision, with time to spare.
	target time.Duration
	bytes  int

	// The proposal that awaits a decision, if offered is not 0.
	offered int
	since   time.Time
}

func newDataRoom(g *genesis.Genesis, t comet.Timing) *dataRoom {
	return &dataRoom{genesis: g, target: t.Propose * 3 / 4, bytes: g.Limits.BlockBytes}
}

// next returns how many bytes of chunks a proposal in that round may hold.
//
// Dead proposers explain as many failed rounds as there may be faulty validators.
// Beyond that, blocks are probably too large for everyone just now. So each further
// round offers less, and does not wait for each validator to find that out.
func (r *dataRoom) next(round int32) int {
	room := r.genesis.Limits.BlockBytes
	for range int(round) - (len(r.genesis.Validators) - r.genesis.Quorum()) {
		room /= roomStep
	}
	return r.bounded(min(room, r.bytes))
}

// proposed notes a proposal of that many bytes.
func (r *dataRoom) proposed(bytes int, now time.Time) { r.offered, r.since = bytes, now }

// decided ends a height, whose block was this validator's or another's.
func (r *dataRoom) decided(ours bool, now time.Time) {
	switch {
	case r.offered == 0:
	case ours:
		// All of the time is put down to size, so this errs on the small side.
		fits := float64(r.offered) * float64(r.target) / float64(max(now.Sub(r.since), 1))
		r.bytes = r.bounded(max(r.bytes, int(min(fits, float64(r.bytes*roomStep)))))
		if fits < float64(r.offered)/2 && r.offered > r.bytes/2 { // the round was kept open for it, which slows the ledger
			r.bytes = r.bounded(int(fits))
		}
	case r.offered > r.genesis.Limits.TxBytes: // or else size was not the cause
		r.bytes = r.bounded(r.offered / roomStep)
	}
	r.offered = 0
}

// bounded leaves room for one chunk at least.
func (r *dataRoom) bounded(bytes int) int {
	return min(max(bytes, r.genesis.Limits.TxBytes), r.genesis.Limits.BlockBytes)
}
