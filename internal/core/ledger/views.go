package ledger

import (
	"slices"

	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/core/era"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/merkle"
)

// Genesis returns the chain's genesis, which must not be changed.
func (s *State) Genesis() *genesis.Genesis { return s.genesis }

// ID returns the chain's id, which never changes. Sign with [State.SigningID].
func (s *State) ID() frame.ChainID { return s.id }

// Era returns the era of the next block, unless an act opens another with it. It needs no lock.
func (s *State) Era() era.Era { return *s.era.Load() }

// Acts returns the run of acts, with their votes, that opened [State.Era]. Era 0 has none. They must not be changed.
func (s *State) Acts() []era.Act { return s.acts }

// Validators returns the validators of [State.Era]. It needs no lock.
func (s *State) Validators() era.Set { return s.era.Load().Validators }

// SigningID returns the id that the next block's transactions, frames, receipts and votes sign. It needs no lock.
func (s *State) SigningID() frame.ChainID { return s.era.Load().SigningID }

// Height returns the number of blocks applied.
func (s *State) Height() uint64 { return s.height }

// Game returns the game, for its views only. The next Apply changes it.
func (s *State) Game() *game.State { return s.game }

// Balance returns what an address owns of an asset, apart from its stakes.
func (s *State) Balance(owner Address, asset uint16) uint64 {
	return s.bank.balance(holding{owner, asset})
}

// Sequence returns the number that an address's next send or inbox transaction must have.
func (s *State) Sequence(owner Address) uint64 { return s.bank.sequence(owner) }

// Escrows returns the escrow of each asset.
func (s *State) Escrows() []Escrow { return slices.Clone(s.escrow) }

// Burned returns how much of the bond asset has gone in fees and forfeits.
func (s *State) Burned() uint64 { return s.burned }

// Paid returns the payout cursor: withdrawals below this number are settled.
func (s *State) Paid() uint64 { return s.paid }

// LastChunk returns the number and hash of the last chunk taken, or zeros.
func (s *State) LastChunk() (number uint64, hash merkle.Hash) { return s.chunks, s.lastChunk }

// Posted counts the transactions in the posted order: the signatures that each
// sequenced frame declares, and one for each inbox item.
func (s *State) Posted() uint64 { return s.posted }

// InboxAdded returns the number of the last item that joined the inbox.
func (s *State) InboxAdded() uint64 { return s.inbox.added() }

// InboxPlaced returns the number of the last item that became a frame.
func (s *State) InboxPlaced() uint64 { return s.inbox.placed }

// InboxWaiting returns the items that are not yet placed. They must not be
// changed, and later blocks do not change them.
func (s *State) InboxWaiting() []InboxItem { return slices.Clip(s.inbox.waiting) }

// InboxPlaceable returns the last item that the next block has room to place, or [State.InboxPlaced].
// A chunk that asks for more goes ahead of the rest.
func (s *State) InboxPlaceable() uint64 {
	last, _ := s.inbox.front(InboxShare(s.Limits()))
	return last
}

// OpenFrames returns how many frames have been placed since the last seal.
func (s *State) OpenFrames() int { return s.open.Count }

// Final returns the last final root. Until a batch is decided, that is the opening root.
func (s *State) Final() Final {
	b := s.finalBatch
	return Final{Batch: b.Number, Root: s.game.Final().Root, SealedAt: b.Height, Posted: b.Posted}
}

// Operator returns the key that may sign the next block's chunks.
func (s *State) Operator() Address { return s.operator }

// Rotations returns how often the operator's key has been replaced.
func (s *State) Rotations() uint64 { return s.rotations }

// Decrees returns the serial of the next decree. It rises with each, but not always by one.
func (s *State) Decrees() uint64 { return s.decrees }

// Image returns the hash of the guest image in force.
func (s *State) Image() merkle.Hash { return s.image }

// Upgrade returns the upgrade that is scheduled or under way, if there is one.
func (s *State) Upgrade() (Upgrade, bool) {
	if s.upgrade == nil {
		return Upgrade{}, false
	}
	return *s.upgrade, true
}

// Paused reports whether an upgrade or an amendment keeps the next block from placing frames.
func (s *State) Paused() bool { return s.pausedAt(s.height + 1) }
