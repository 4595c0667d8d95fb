// Package unposted keeps a sequencer from building a turn on a credit that no block has confirmed. It serves every edition that has turns.
//
// A draw can look funded only because of a credit that never comes. Say Ann has all her money in a bid. A stranger's
// gift is accepted, and she then cancels the bid and places one in another market. If the gift expires, her new
// bid draws nothing, and fails in a turn. After the turn it would have had what the cancel freed.
//
// So once a turn holds something for an account that its draw cannot reach, that draw must do without unposted credits.
// What a cancel frees is one too, if its transaction can expire.
package unposted

import (
	"math"

	. "github.com/tidewell/quayside/internal/core/exchange/events"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/hint"
)

const (
	creditBits = 18
	seenBits   = 12
	// severalDesks is where an account is seen once it has been at two, or has been credited.
	severalDesks = frame.Desk(math.MaxUint32)
)

// Credits sums the credits that a sequencer has foreseen, and no block has confirmed.
// Accounts share its counters by a secret hash, which can only put off more transactions.
type Credits struct {
	secret uint64
	sums   [1 << creditBits]struct{ newer, older uint64 }

	// The turn in progress.
	seen        [1 << seenBits]frame.Desk
	left        [frame.MaxSignatures][3]uint64 // in each draw's account, once it was taken
	first, read int                            // of the recorder's credits
}

// New returns one that has no credits. The secret keys its hash.
func New(secret uint64) *Credits { return &Credits{secret: secret | 1} }

func (u *Credits) slot(account uint32, asset uint16, bits int) uint64 {
	hash := (uint64(asset)<<32 | uint64(account)) * u.secret
	return (hash ^ hash>>32) * u.secret >> (64 - bits)
}

// Add counts some credits.
func (u *Credits) Add(credits []Credit) {
	for _, c := range credits {
		sum := &u.sums[u.slot(c.Account, c.Asset, creditBits)]
		sum.newer += min(c.Amount, math.MaxUint64-sum.newer-sum.older)
	}
}

// Age forgets the credits from before its last call.
func (u *Credits) Age() {
	for i := range u.sums {
		u.sums[i].older, u.sums[i].newer = u.sums[i].newer, 0
	}
}

// Sum returns at least an account's credits of an asset.
func (u *Credits) Sum(account uint32, asset uint16) uint64 {
	sum := &u.sums[u.slot(account, asset, creditBits)]
	return sum.newer + sum.older
}

// WillSum fetches the counter of a [Credits.Sum].
func (u *Credits) WillSum(account uint32, asset uint16) {
	hint.WillRead(u.sums[u.slot(account, asset, creditBits):][:1])
}

// Left returns where to note what a transaction's account has left of each asset, once it has drawn.
func (u *Credits) Left(tx int) *[3]uint64 { return &u.left[tx] }

// BeginTurn starts to read a recorder's credits. Like the methods below, it may be called on nil.
func (u *Credits) BeginTurn(r *Recorder) {
	if u != nil {
		clear(u.seen[:])
		u.first, u.read = len(r.Credits), len(r.Credits)
	}
}

// EndTurn adds the frame's credits.
func (u *Credits) EndTurn(r *Recorder) {
	if u != nil {
		u.Add(r.Credits[u.first:])
	}
}

// CouldSpoil reports whether the loss of unposted credits could fail a transaction in the turn, and not after it.
// It is asked of each in order.
func (u *Credits) CouldSpoil(r *Recorder, i int, desk frame.Desk, account uint32, assets *[3]uint16, amounts *[3]uint64) bool {
	if u == nil {
		return false
	}
	for ; u.read < len(r.Credits); u.read++ {
		u.seen[u.slot(r.Credits[u.read].Account, 0, seenBits)] = severalDesks
	}
	seen := &u.seen[u.slot(account, 0, seenBits)]
	if *seen == frame.NoDesk || *seen == desk {
		*seen = desk
		return false
	}
	*seen = severalDesks
	for n, amount := range amounts {
		if amount != 0 && u.left[i][n] < u.Sum(account, assets[n]) {
			return true
		}
	}
	return false
}
