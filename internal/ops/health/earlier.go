package health

import "strings"

// Releases before 0.4.0 tell their causes only in words, and so does a gateway that passes on its leader's.
// Those words are frozen here.

type phrase[T any] struct {
	words   string
	meaning T
}

// meaningOf returns that of the first phrase which text has, or else zero.
func meaningOf[T any](text string, phrases []phrase[T]) (none T) {
	for _, p := range phrases {
		if strings.Contains(text, p.words) {
			return p.meaning
		}
	}
	return none
}

var earlierAlerts = []phrase[string]{
	{"the ledger has made a root final that this node did not compute", "diverged"},
	{"could be final in", "low_safety"},
	{"the ledger takes chunks from key", "no_posting_key"},
	{"this node has no second bond", "no_spare_bond"},
	{"this machine is too slow for the chain's caps", "too_slow"},
	{"this node can be cut off for only", "low_allowance"},
	{"That may be the only record of what was lost: move it elsewhere to end this alert", "lost_history"},
}

func (a *Answer) onTrust() bool {
	if a.Verifier.OnTrust != nil {
		return *a.Verifier.OnTrust
	}
	return strings.Contains(a.Verifier.HistoryNote, "taken on trust")
}
