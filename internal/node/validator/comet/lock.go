package comet

import (
	"bytes"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"github.com/tidewell/quayside/internal/ledgerclient/signed"
)

// A validator that has precommitted to a block is locked: it prevotes for that block until a quorum has prevoted
// otherwise in a later round. That is what keeps a second block from being signed. CometBFT holds the lock only
// in its log, so the signer keeps it too, and a peer's reminder restores it to a disk that has lost it.
//
// If every holder of the block has lost it, that halts the ledger. It must: one of them may have completed the commit
// and served the block, and the validators would see just the same. Only their owners can ask the readers.

// locks is what the signer needs of consensus to keep a lock. It is called on the goroutine of consensus.
type locks interface {
	// released reports whether a quorum has prevoted against the lock since, up to that round.
	released(lock *cmtproto.Vote, round int32) bool
	// castInstead gives consensus a vote that it did not ask for.
	castInstead(*types.Vote)
}

func isLock(vote *cmtproto.Vote) bool {
	return vote.Type == cmtproto.PrecommitType && len(vote.BlockID.Hash) > 0
}

// lock returns the key's last precommit for a block. With none, its height is 0.
func (s *signer) lock() *cmtproto.Vote {
	lock := new(cmtproto.Vote)
	_ = lock.Unmarshal(s.last.Lock) // the signer wrote it, and its file has a checksum
	return lock
}

// lockAfter returns the lock of a key that is known to have signed vote too.
func (s *signer) lockAfter(vote *cmtproto.Vote) []byte {
	if isLock(vote) && votePosition(vote).after(votePosition(s.lock())) {
		return signed.Marshal(vote)
	}
	return s.last.Lock
}

// bound returns the lock that vote would leave, if any. A prevote for no block does, since a quorum of those unlocks the others.
func (s *signer) bound(vote *cmtproto.Vote) *cmtproto.Vote {
	if lock := s.lock(); vote.Type == cmtproto.PrevoteType && vote.Height == lock.Height && !bytes.Equal(vote.BlockID.Hash, lock.BlockID.Hash) {
		return lock
	}
	return nil
}

// prevoteFor casts the prevote that the lock calls for. Consensus takes only a signature from the signer, so its own is refused.
func (s *signer) prevoteFor(lock *cmtproto.Vote, asked cmtproto.Vote) error {
	asked.BlockID = lock.BlockID
	if err := s.signVote(&asked); err != nil {
		return err
	}
	vote, err := decodeVote(&asked)
	if err != nil {
		return err
	}
	s.locks.castInstead(vote)
	return errWithheld
}

func (e *Engine) released(lock *cmtproto.Vote, round int32) bool {
	for ; round > lock.Round; round-- {
		if id, quorum := e.consensus.Votes.Prevotes(round).TwoThirdsMajority(); quorum && !bytes.Equal(id.Hash, lock.BlockID.Hash) {
			return true
		}
	}
	return false
}

func (e *Engine) castInstead(vote *types.Vote) {
	e.Log.Warn("this node is bound to a block that it has lost, and prevotes for no other; if the ledger has stopped, `quayside act` lets it go on",
		"height", vote.Height, "round", vote.Round, "block", vote.BlockID.Hash.String())
	go func() { _ = e.cast(vote) }() // it only queues the vote, and the queue may be full
}
