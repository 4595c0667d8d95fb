//go:build !guest

package rules

import (
	"math"

	. "github.com/tidewell/quayside/internal/core/exchange/events"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/hint"
)

// A draw can look funded only because of a credit that never comes. Say Ann has all her money in a bid. A stranger's
// gift is accepted, and she then cancels the bid and places one in another market. If the gift expires, her new
// bid draws nothing, and fails in a turn. After the turn it would have had what the cancel freed.
//
// So once a turn holds something for an account that its draw cannot reach, that draw must do without unposted credits.

const (
	creditBits = 18
	seenBits   = 12
	// severalDesks is where an account is seen once it has been at two, or has been credited.
	severalDesks = frame.Desk(math.MaxUint32)
)

// Unposted sums the credits that a sequencer has foreseen, and no block has confirmed.
// Accounts share its counters by a secret hash, which can only put off more transactions.
type Unposted struct {
	secret uint64
	sums   [1 << creditBits]struct{ newer, older uint64 }

	// The turn in progress.
	seen        [1 << seenBits]frame.Desk
	left        [frame.MaxSignatures][3]uint64 // in each draw's account, once it was taken
	first, read int                            // of the recorder's credits
}

// NewUnposted returns one that has no credits. The secret keys its hash.
func NewUnposted(secret uint64) *Unposted { return &Unposted{secret: secret | 1} }

func (u *Unposted) slot(account uint32, asset uint16, bits int) uint64 {
	hash := (uint64(asset)<<32 | uint64(account)) * u.secret
	return (hash ^ hash>>32) * u.secret >> (64 - bits)
}

// Add counts some credits.
func (u *Unposted) Add(credits []Credit) {
	for _, c := range credits {
		sum := &u.sums[u.slot(c.Account, c.Asset, creditBits)]
		sum.newer += min(c.Amount, math.MaxUint64-sum.newer-sum.older)
	}
}

// Age forgets the credits from before its last call.
func (u *Unposted) Age() {
	for i := range u.sums {
		u.sums[i].older, u.sums[i].newer = u.sums[i].newer, 0
	}
}

func (u *Unposted) noteLeft(x *exchange, i int, d *draw) {
	if u == nil {
		return
	}
	for n, amount := range d.amounts {
		u.left[i][n] = 0
		if amount != 0 {
			u.left[i][n] = x.availableIn(x.findPurse(d.account, d.assets[n]))
		}
	}
	x.host.Commit()
}

// spares reports whether a draw that has just been taken needs no unposted credit.
func (u *Unposted) spares(x *exchange, d *draw) bool {
	defer x.host.Commit()
	for n, amount := range d.amounts {
		if u != nil && amount != 0 && x.availableIn(x.findPurse(d.account, d.assets[n])) < u.sum(d.account, d.assets[n]) {
			return false
		}
	}
	return true
}

func (u *Unposted) sum(account uint32, asset uint16) uint64 {
	sum := &u.sums[u.slot(account, asset, creditBits)]
	return sum.newer + sum.older
}

// willSum fetches the counters that a draw is compared with.
func (u *Unposted) willSum(d *draw) {
	for n, amount := range d.amounts {
		if u != nil && amount != 0 {
			hint.WillRead(u.sums[u.slot(d.account, d.assets[n], creditBits):][:1])
		}
	}
}

func (u *Unposted) beginTurn(r *Recorder) {
	if u != nil {
		clear(u.seen[:])
		u.first, u.read = len(r.Credits), len(r.Credits)
	}
}

func (u *Unposted) endTurn(r *Recorder) {
	if u != nil {
		u.Add(r.Credits[u.first:])
	}
}

// couldSpoil reports whether the loss of unposted credits could fail a transaction in the turn, and not after it.
// It is asked of each in order.
func (u *Unposted) couldSpoil(r *Recorder, i int, wanted *draw, desk frame.Desk) bool {
	if u == nil {
		return false
	}
	for ; u.read < len(r.Credits); u.read++ {
		u.seen[u.slot(r.Credits[u.read].Account, 0, seenBits)] = severalDesks
	}
	seen := &u.seen[u.slot(wanted.account, 0, seenBits)]
	if *seen == frame.NoDesk || *seen == desk {
		*seen = desk
		return false
	}
	*seen = severalDesks
	for n, amount := range wanted.amounts {
		if amount != 0 && u.left[i][n] < u.sum(wanted.account, wanted.assets[n]) {
			return true
		}
	}
	return false
}
