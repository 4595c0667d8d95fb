package sequencer

import (
	"time"

	"github.com/tidewell/quayside/internal/core/era"
	"github.com/tidewell/quayside/internal/node/sequencer/backlog"
	"github.com/tidewell/quayside/internal/node/sequencer/intake"
	"github.com/tidewell/quayside/internal/node/sequencer/job"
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

// stallLimit is the patience, but no less than validators may rightly wait for one of theirs.
func (n *node) stallLimit() time.Duration {
	return max(n.patience(), era.LongestWait(n.genesis.BlockTime()))
}

// stalled reports whether the ledger has made no block, or taken no chunk, for longer than that. The view must have a head.
func (n *node) stalled() bool {
	return max(time.Since(n.view.Head().Seen), n.poster.Waited()) > n.stallLimit()
}

func (n *node) full() bool {
	return n.replica.Log().Size.Pressure(n.backlogUnit()) >= 1 || n.mayStrand()
}

// takesCancels is asked when closed gives job.NoLedger or job.Overloaded. A cancel that waits in the log is ahead of all that comes afterwards.
func (n *node) takesCancels() bool { return !n.keys.Lacks(n.poster) && !n.mayStrand() }

// closed returns why a leader must accept nothing more, or job.NoRefusal.
func (n *node) closed() job.Verdict {
	switch {
	case !n.view.Synced():
		return job.CatchingUp
	case n.view.Head().Pausing || n.cfg.Closed:
		return job.Paused
	case n.stalled() || n.keys.Lacks(n.poster):
		return job.NoLedger
	case n.full():
		return job.Overloaded
	}
	return job.NoRefusal
}

// admission is the node as its gate and its desk see it.
type admission struct{ *node }

// Closed leaves the ledger to the leader, since a follower that cannot reach it
// can still pass transactions on.
func (a admission) Closed() job.Verdict {
	switch {
	case a.stopping.Err() != nil:
		return job.Stopping
	case a.view.Ran() == nil:
		return job.CatchingUp
	case a.view.Lost() != nil, a.keys.Lacks(a.poster):
		return job.NoLedger
	case a.router.Hopeless() && a.view.Head().Pausing: // no fence can land
		return job.Paused
	case a.router.Hopeless(), a.logLags():
		return job.NoLeader
	}
	return job.NoRefusal
}

func (a admission) Pressure() float64 {
	return a.replica.Pressure(a.backlogUnit(), a.genesis.BlockTime())
}

func (a admission) Block() backlog.Size { return a.view.Room().Block }

func (a admission) Route(j *job.Job) { a.router.Route(j) }

func (a admission) Signers(txs []job.Tx, signers []intake.Signer) {
	if len(txs) == 0 {
		return
	}
	missing, tooNew := job.UnknownKey, job.OldRules
	if !a.view.Synced() || a.ledgerSilent() || a.ledgerLags() {
		missing, tooNew = job.CatchingUp, job.CatchingUp
	}
	keys := a.view.Signers()
	edition := keys.Edition()
	keys.WarmKeys(len(txs), func(i int) uint64 { return txs[i].Key })
	for i := range txs {
		switch key, ok := keys.Key(txs[i].Key); {
		case !ok:
			signers[i].Refusal = missing
		case txs[i].Edition > edition:
			signers[i].Refusal = tooNew
		case barred(&key, &txs[i]):
			signers[i].Refusal = job.RevokedKey
		default:
			signers[i].Key = *key.PublicKey
		}
	}
}

// Log is not sure while the node replays it, since the id may be one that has been replaced.
func (a admission) Log() (*backlog.Log, bool) {
	log := a.replica.Log()
	return log, log.ID != 0 && a.member.Doubt() == ""
}

func (a admission) Marked() <-chan struct{} { return a.replica.Marked.Next() }

func (a admission) Leaderless() bool {
	return a.router.Hopeless() || a.logLags() || a.view.Lost() != nil
}

func (a admission) Head() (height uint64, edition uint32, current bool) {
	if a.view.Ran() == nil {
		return 0, 0, false
	}
	return a.view.Head().Height, a.view.Signers().Edition(), a.view.Synced() && !a.ledgerLags()
}

func (a admission) Slowed() string {
	if head := a.view.Head(); head != nil {
		return head.Slowed.String()
	}
	return ""
}
