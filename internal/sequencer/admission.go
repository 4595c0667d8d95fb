package sequencer

import (
	"time"

	"github.com/tidewell/quayside/internal/rules"
	"github.com/tidewell/quayside/internal/sequencer/intake"
	"github.com/tidewell/quayside/internal/sequencer/job"
)

// The ledger is out of reach once it has made no block, or taken no chunk, for
// both of these.
const (
	patienceBlocks = 5
	minPatience    = 10 * time.Second
)

func (n *node) patience() time.Duration {
	return max(minPatience, patienceBlocks*n.genesis.BlockTime())
}

// ledgerSilent reports whether this node has seen no block for too long.
func (n *node) ledgerSilent() bool {
	head := n.view.Head()
	return head != nil && time.Since(head.Seen) > n.patience()
}

// closed returns why a leader must accept nothing more, or job.NoRefusal.
func (n *node) closed() job.Verdict {
	switch {
	case !n.view.Synced():
		return job.CatchingUp
	case n.view.Head().Pausing:
		return job.Paused
	case n.ledgerSilent() || n.poster.Waited() > n.patience():
		return job.NoLedger
	case n.replica.Log().Size.Pressure(n.block) >= 1:
		return job.Overloaded
	}
	return job.NoRefusal
}

// admission is the node as its gate sees it.
type admission struct{ *node }

// Closed leaves the ledger to the leader, since a follower that cannot reach it
// can still pass transactions on.
func (a admission) Closed() job.Verdict {
	switch {
	case a.view.Ran() == nil:
		return job.CatchingUp
	case a.router.Hopeless():
		return job.NoLeader
	}
	return job.NoRefusal
}

func (a admission) Pressure() float64 { return a.replica.Pressure(a.block, a.genesis.BlockTime()) }

func (a admission) Route(j *job.Job) { a.router.Route(j) }

func (a admission) Signers(txs []job.Tx, signers []intake.Signer) {
	if len(txs) == 0 {
		return
	}
	missing := job.UnknownKey
	if !a.view.Synced() || a.ledgerSilent() {
		missing = job.CatchingUp
	}
	a.view.Read(func(posted rules.View) {
		for i := range txs {
			switch key, ok := posted.Key(txs[i].Key); {
			case !ok:
				signers[i].Refusal = missing
			// A spent number still goes to the leader, so this refusal always means
			// that the transaction has had no effect, and settles an unknown.
			case key.Revoked && txs[i].Sequence >= key.NextSequence:
				signers[i].Refusal = job.RevokedKey
			default:
				signers[i].Key = key.PublicKey
			}
		}
	})
}
