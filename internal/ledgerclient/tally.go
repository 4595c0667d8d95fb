package ledgerclient

import (
	"fmt"
	"slices"

	"github.com/tidewell/quayside/api"
)

// tally gathers the nodes' answers to one call.
type tally struct {
	taken               []bool
	refusals            [][]*api.LedgerRefusal
	untaken, unanswered int
	failure             error // the first
}

func newTally(txs int) *tally {
	return &tally{taken: make([]bool, txs), refusals: make([][]*api.LedgerRefusal, txs), untaken: txs, unanswered: txs}
}

func (t *tally) add(r receipt) {
	if r.err != nil {
		if t.failure == nil {
			t.failure = fmt.Errorf("%w: %w", ErrUnreachable, r.err)
		}
		return
	}
	for offset, refusal := range r.refusals {
		i := r.first + offset
		if t.taken[i] {
			continue
		}
		if len(t.refusals[i]) == 0 {
			t.unanswered--
		}
		if refusal == nil {
			t.taken[i] = true
			t.untaken--
		} else {
			t.refusals[i] = append(t.refusals[i], refusal)
		}
	}
}

func (t *tally) results(interrupted error) []error {
	results := make([]error, len(t.taken))
	for i, refusals := range t.refusals {
		switch {
		case t.taken[i]:
		case len(refusals) > 0:
			refusal := commonest(refusals)
			results[i] = &RefusedError{Index: i, Code: refusal.Code, Message: refusal.Message}
		case interrupted != nil:
			results[i] = interrupted
		default:
			results[i] = t.failure
		}
	}
	return results
}

// commonest returns a refusal with the code that most nodes gave.
func commonest(refusals []*api.LedgerRefusal) *api.LedgerRefusal {
	votes := map[string]int{}
	for _, r := range refusals {
		votes[r.Code]++
	}
	return slices.MaxFunc(refusals, func(a, b *api.LedgerRefusal) int { return votes[a.Code] - votes[b.Code] })
}
