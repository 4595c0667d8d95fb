package validator

import (
	"errors"
	"fmt"
	"time"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/ledgerclient"
)

// status judges the node by what its peers have just reported. CometBFT's own
// flag says "caught up" for ever once it has said so.
func (n *node) status() *api.LedgerGetStatusResponse {
	engine := n.engine() // first, so that it is of no later era than the progress
	p := n.app.progress.Load()
	standing, tip, idle := engine.Standing(p.Height+1), max(n.tip(), p.Height), time.Since(p.At)
	members, paused := engine.Era.Validators, n.pauseAt(engine.Era, uint64(p.Height+1))
	if next := n.eraAt(max(uint64(p.Height+1), n.app.state.Era().First)); next.ID != engine.Era.ID && engine.TakesPart() { // the next era's engine is a moment away
		paused, standing.Voting = pause{}, standing.Rejoined
	}
	s := &api.LedgerGetStatusResponse{
		ChainId: n.id[:], Validator: n.self[:], StateHash: p.Hash[:],
		Height: uint64(p.Height), Tip: uint64(tip), OldestHeight: uint64(n.store.oldestHeight()),
		IdleMillis:      uint64(idle.Milliseconds()),
		ValidatorsHeard: uint32(standing.Heard), Quorum: uint32(members.Quorum()),
		Voting: standing.Voting, Era: n.eras.list().Newest().Number, KeepsAll: n.store.keepsAll,
		Cause: api.LedgerGetStatusResponse_OTHER,
	}
	s.Gap = n.store.keepsAll && s.OldestHeight > 1
	if n.store.keepsAll {
		problem, servesFrom := n.keeper.trouble()
		// Readers then look for a snapshot or a checkpoint, and do not wait for the archive.
		s.ArchivedHeight, s.ArchiveProblem, s.OldestHeight = n.keeper.Top(), problem, max(s.OldestHeight, servesFrom)
	}
	switch {
	case tip > p.Height+1: // one block behind is where every node is for a moment
		s.Condition = api.LedgerCondition_LEDGER_CONDITION_BEHIND
		s.Problem = fmt.Sprintf("this node is behind: it has block %d, and the ledger has %d", p.Height, tip)
	case n.held.Load() && n.restored && members.Has(n.self):
		s.Condition = api.LedgerCondition_LEDGER_CONDITION_NO_QUORUM
		s.Cause, s.Problem = api.LedgerGetStatusResponse_FROM_BACKUP, ledgerclient.FromBackup
	case paused.words != "":
		s.Condition = api.LedgerCondition_LEDGER_CONDITION_NO_QUORUM
		s.Cause, s.Problem = paused.cause, paused.words
	case !members.Has(n.self):
		s.Condition, s.ValidatorsHeard = api.LedgerCondition_LEDGER_CONDITION_NO_QUORUM, 0
		s.Cause, s.Problem = api.LedgerGetStatusResponse_NOT_A_VALIDATOR, ledgerclient.NotAValidator+", so it follows the ledger and does not vote"
	case s.ValidatorsHeard < s.Quorum:
		s.Condition = api.LedgerCondition_LEDGER_CONDITION_NO_QUORUM
		s.Problem = fmt.Sprintf("no quorum: this node hears %d of %d validators, itself included, and a block needs %d",
			s.ValidatorsHeard, len(members), s.Quorum)
	case n.held.Load():
		s.Condition = api.LedgerCondition_LEDGER_CONDITION_NO_QUORUM
		s.Cause, s.Problem = api.LedgerGetStatusResponse_AWAITS_CHALLENGER, "no quorum: the whole ledger has stopped, so this node "+ledgerclient.AwaitsChallenger
	case standing.AwaitsAll != "":
		s.Condition = api.LedgerCondition_LEDGER_CONDITION_NO_QUORUM
		s.Problem = "no quorum: " + standing.AwaitsAll
	case idle > n.timing.Overdue:
		s.Condition = api.LedgerCondition_LEDGER_CONDITION_STALLED
		s.Problem = fmt.Sprintf("stalled: no block for %v, though %d validators are heard", idle.Round(time.Second), s.ValidatorsHeard)
		if standing.LostBlock {
			s.Cause = api.LedgerGetStatusResponse_LOST_BLOCK
			s.Problem += "; " + ledgerclient.LostBlock
		}
	default:
		s.Condition = api.LedgerCondition_LEDGER_CONDITION_CURRENT
		if standing.Voting && standing.InDoubt {
			s.Problem = "this node has just started, and cannot vouch for others until it has seen two more blocks"
		}
	}
	return s
}

// lastCommit returns the encoded commit of a block that was just saved or applied.
func (n *node) lastCommit(height uint64) []byte {
	if b := n.store.cached(int64(height)); b != nil {
		return b.Commit
	}
	return nil
}

// current returns an error unless the node's state is the ledger's, within a block.
func (n *node) current() error {
	switch s := n.status(); s.Condition {
	case api.LedgerCondition_LEDGER_CONDITION_BEHIND, api.LedgerCondition_LEDGER_CONDITION_NO_QUORUM:
		return errors.New(s.Problem)
	default:
		return nil
	}
}

// ready is /readyz. Once it passes, another validator may be restarted.
func (n *node) ready() error {
	switch s := n.status(); {
	case s.Problem != "":
		return errors.New(s.Problem)
	case !s.Voting:
		return errors.New("this node has just started, and does not vote yet")
	case s.Height == 0:
		return errors.New("the ledger has no block yet")
	}
	return nil
}
