// Package disputetext puts a dispute into words, for the demo and for `quayside dispute`.
//
// It takes a verifier's answer and returns lines. It does no I/O, and says only
// what the answer says: a root is valid or false by that verifier's verdict.
package disputetext

import (
	"fmt"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/user/amount"
)

// Teller tells of one batch.
type Teller struct {
	*api.GetDisputeResponse
	Game game.Params
	// Money writes an amount of the asset that stakes are in.
	Money func(units uint64) string
	// Names has what to call a stake. By default it is "stake 7".
	Names map[uint64]string
	// Focus, unless it is 0, is a stake whose defeat is told in preference to any other duel.
	Focus uint64
}

type lines []string

func (l *lines) add(format string, args ...any) { *l = append(*l, fmt.Sprintf(format, args...)) }

func (t Teller) name(stake uint64) string {
	if name, ok := t.Names[stake]; ok {
		return name
	}
	return fmt.Sprintf("stake %d", stake)
}

// rival returns nil, whose getters give zeros, for a stake that the answer does not list.
func (t Teller) rival(stake uint64) *api.Rival {
	for _, rival := range t.Rivals {
		if rival.Stake == stake {
			return rival
		}
	}
	return nil
}

// Duel returns what has happened in a duel. A later answer only adds lines to the end.
func (t Teller) Duel(duel *api.Duel) []string {
	var l lines
	l.add("They agree before the batch and disagree after it. In turn, each cuts")
	l.add("the first stretch that it disputes into equal parts.")
	for _, move := range duel.Moves {
		if move.Steps > 1 {
			l.add("block %d: %s cuts the %s steps from step %s.", move.Height, t.name(move.Stake), amount.Count(move.Steps), amount.Count(move.Start))
		}
	}
	if step := duel.Step; step != nil {
		l.add("block %d: one step is left, `%s`. The ledger runs it, from a proof of %s bytes.", duel.EndedHeight, step.Instruction, amount.Count(step.ProofBytes))
	}
	switch loser := t.name(duel.Loser); duel.End {
	case api.Defeat_DEFEAT_PROOF:
		l.add("block %d: %s loses, and forfeits %s.", duel.EndedHeight, loser, t.stakeOf(duel.Loser))
	case api.Defeat_DEFEAT_CLOCK:
		l.add("block %d: %s runs out of time, and loses.", duel.EndedHeight, loser)
	case api.Defeat_DEFEAT_DROPPED:
		l.add("block %d: the ledger drops the duel with no winner, as a side is out or the round is over.", duel.EndedHeight)
	}
	return l
}

func (t Teller) stakeOf(stake uint64) string {
	if rival := t.rival(stake); rival != nil {
		return t.Money(rival.Amount)
	}
	return "its stake"
}
