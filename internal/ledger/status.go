package ledger

import (
	"errors"
	"fmt"
	"time"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/ledger/signed"
)

// status judges the node by what its peers have just reported. CometBFT's own
// flag says "caught up" for ever once it has said so.
func (n *node) status() *api.LedgerGetStatusResponse {
	p := n.app.progress.Load()
	peers, tip, idle := n.engine.rollCall.count(p.height+1), n.engine.rollCall.knownTip(), time.Since(p.at)
	s := &api.LedgerGetStatusResponse{
		ChainId: n.id[:], Validator: n.self[:], StateHash: p.hash[:],
		Height: uint64(p.height), Tip: uint64(tip), OldestHeight: uint64(n.store.oldestHeight()),
		IdleMillis:      uint64(idle.Milliseconds()),
		ValidatorsHeard: uint32(peers.heard + 1), Quorum: uint32(n.genesis.Quorum()),
		Voting: n.engine.signer.signsAt(p.height + 1),
	}
	switch {
	case tip > p.height+1: // one block behind is where every node is for a moment
		s.Condition = api.LedgerCondition_LEDGER_CONDITION_BEHIND
		s.Problem = fmt.Sprintf("this node is behind: it has block %d, and the ledger has %d", p.height, tip)
	case s.ValidatorsHeard < s.Quorum:
		s.Condition = api.LedgerCondition_LEDGER_CONDITION_NO_QUORUM
		s.Problem = fmt.Sprintf("no quorum: this node hears %d of %d validators, itself included, and a block needs %d",
			s.ValidatorsHeard, len(n.genesis.Validators), s.Quorum)
	case tip == 0 && !s.Voting && int(s.ValidatorsHeard) < len(n.genesis.Validators) && time.Now().After(n.foundBy()):
		s.Condition = api.LedgerCondition_LEDGER_CONDITION_NO_QUORUM
		s.Problem = fmt.Sprintf("no quorum: none of the %d validators heard has a block, and the others may; start all %d",
			s.ValidatorsHeard, len(n.genesis.Validators))
	case tip > 0 && !s.Voting && int(s.ValidatorsHeard) < len(n.genesis.Validators) && peers.blank >= overlap(len(n.genesis.Validators), n.genesis.Quorum()):
		s.Condition = api.LedgerCondition_LEDGER_CONDITION_NO_QUORUM
		s.Problem = fmt.Sprintf("no quorum: %d of the %d validators heard have empty disks, and the others may hold later blocks; start all %d",
			peers.blank, s.ValidatorsHeard, len(n.genesis.Validators))
	case idle > n.timing.overdue:
		s.Condition = api.LedgerCondition_LEDGER_CONDITION_STALLED
		s.Problem = fmt.Sprintf("stalled: no block for %v, though %d validators are heard", idle.Round(time.Second), s.ValidatorsHeard)
	default:
		s.Condition = api.LedgerCondition_LEDGER_CONDITION_CURRENT
	}
	return s
}

// lastCommit returns the encoded commit of a block that was just applied.
func (n *node) lastCommit(height uint64) []byte {
	if b := n.store.cached(int64(height)); b != nil {
		return signed.EncodeCommit(b.commit)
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
