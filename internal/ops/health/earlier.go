package health

import (
	"cmp"
	"strings"

	"github.com/tidewell/quayside/api"
)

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

var earlierCauses = []phrase[api.LedgerGetStatusResponse_Cause]{
	{"this node is bound to a block that it signed and has lost", api.LedgerGetStatusResponse_LOST_BLOCK},
	{"this node was restored from a backup, and waits for peers that were not, or else for `quayside act`", api.LedgerGetStatusResponse_FROM_BACKUP},
	{"the ledger was restored, and waits until a challenger", api.LedgerGetStatusResponse_AFTER_RESTORE},
	{"waits until a challenger under `verifiers` in its node.toml stands at the last block", api.LedgerGetStatusResponse_AWAITS_CHALLENGER},
	{"the ledger has been rolled back, and goes on only after `quayside act --lossy`", api.LedgerGetStatusResponse_ROLLED_BACK},
	{"a verifier knows of later validators than those who signed the restore", api.LedgerGetStatusResponse_DISPUTED_RESTORE},
	{"this node has no block, and", api.LedgerGetStatusResponse_OLD_GENESIS},
	{"waits for the other signers", api.LedgerGetStatusResponse_AWAITS_SIGNERS},
	{"waits for `quayside act`", api.LedgerGetStatusResponse_AWAITS_ACT},
	{"this chain has rules from before 0.2.0, and makes no block until it is moved", api.LedgerGetStatusResponse_AWAITS_MOVE},
	{"this node's key is not a validator", api.LedgerGetStatusResponse_NOT_A_VALIDATOR},
}

func (a *Answer) cause() api.LedgerGetStatusResponse_Cause {
	return cmp.Or(a.Ledger.GetCause(), meaningOf(a.Ledger.GetProblem(), earlierCauses))
}
