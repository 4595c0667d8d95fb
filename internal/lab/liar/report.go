package liar

import (
	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/core/merkle"
)

// reportedClaims bounds Report.Claims.
const reportedClaims = 8

// Claim is a lie.
type Claim struct {
	Batch    uint64      `json:"batch"`
	Root     merkle.Hash `json:"root"`
	Position uint64      `json:"position"` // the first step whose result is false
	Story    string      `json:"story"`    // the lie, in a sentence's words
}

// Report is what came of an attack, as read back from the ledger. It leaves out
// what the key staked in earlier runs. A root counts once, however many back it.
type Report struct {
	Claims   []Claim `json:"claims"` // the first few
	Stakes   int     `json:"stakes"`
	Admitted int     `json:"false_roots_admitted"`
	Removed  int     `json:"false_roots_removed"`
	Final    int     `json:"false_roots_final"`
	Moves    int     `json:"moves"`
	// Lost is its forfeits and fines, less the rewards that it won from itself.
	Lost uint64 `json:"stake_lost"`

	// Illegal and replayed transactions that were sent, and that the ledger's
	// nodes refused with a cause. IllegalTaken counts those found in a block.
	IllegalSent  int            `json:"illegal_sent"`
	IllegalTaken int            `json:"illegal_taken"`
	Refusals     map[string]int `json:"refusals"`

	PayoutsTried  int    `json:"payouts_tried"` // of an invented withdrawal
	PayoutsPaid   int    `json:"payouts_paid"`
	PayoutRefusal string `json:"payout_refusal,omitempty"` // the ledger's answer to the first try
}

type batchRoot struct {
	batch uint64
	root  merkle.Hash
}

// A tally counts what the game's events do to one run's stakes.
type tally struct {
	key    game.Key
	isTrue func(batch uint64, root merkle.Hash) bool

	stakes   map[game.StakeID]bool
	standing map[batchRoot]bool // false roots that are neither removed nor final
}

func newTally(key game.Key, isTrue func(uint64, merkle.Hash) bool) *tally {
	return &tally{key: key, isTrue: isTrue, stakes: map[game.StakeID]bool{}, standing: map[batchRoot]bool{}}
}

// add takes an event of a block that was made after the run began.
func (t *tally) add(r *Report, event game.Event) {
	switch e := event.(type) {
	case game.Locked:
		if e.Stake.Owner == t.key {
			t.stakes[e.Stake.ID] = true
			r.Stakes++
		}
	case game.Backed:
		if at := (batchRoot{e.Batch, e.Root}); t.stakes[e.Stake] && !t.isTrue(e.Batch, e.Root) && !t.standing[at] {
			t.standing[at] = true
			r.Admitted++
		}
	case game.Removed:
		r.Removed += t.settle(e.Entry)
	case game.Finalized:
		r.Final += t.settle(e.Entry)
	case game.Split:
		r.Moves += count(t.stakes[e.Duel.Splitter().Stake])
	case game.Stepped:
		r.Moves += count(t.stakes[e.Duel.Mover().Stake])
	case game.Forfeited:
		if t.stakes[e.Stake.ID] && e.To == t.key {
			r.Lost += e.Burned
		} else if t.stakes[e.Stake.ID] {
			r.Lost += e.Stake.Amount
		}
	case game.Rewarded:
		if t.stakes[e.Loser] && e.Stake.Owner == t.key {
			r.Lost -= e.Amount
		}
	case game.Released:
		if t.stakes[e.Stake.ID] {
			r.Lost += e.Fine
		}
	}
}

// settle returns 1 the first time that it is given one of the run's false roots.
func (t *tally) settle(e game.Entry) int {
	at := batchRoot{e.Batch, e.Root}
	stood := t.standing[at]
	delete(t.standing, at)
	return count(stood)
}

func count(yes bool) int {
	if yes {
		return 1
	}
	return 0
}
