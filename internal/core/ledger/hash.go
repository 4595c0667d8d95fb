package ledger

import (
	"github.com/tidewell/quayside/internal/core/ledger/wallet"
	"github.com/tidewell/quayside/internal/core/merkle"
)

// The state's hash is the root of a list tree over these leaves. The bank, the
// inbox and the game keep running digests, so a block hashes only what it changed.
const (
	finalLeaf = wallet.FinalLeaf + iota
	coreLeaf
	bankLeaf
	gameLeaf
)

// Hash returns a Merkle root over the whole state.
func (s *State) Hash() merkle.Hash { return s.tree.Root() }

func (s *State) rehash() {
	s.hashListed()
	leaves := make([]merkle.Hash, wallet.StateLeaves)
	inbox, bank, game := s.inbox.digest(), s.bank.cells.Root(), s.game.Hash()
	leaves[finalLeaf] = s.Final().Leaf()
	core := s.appendCore(nil)
	leaves[coreLeaf] = merkle.Leaf(s.id[:], inbox[:], core)
	if s.sized {
		s.sizing = sizing{s.maxSize(len(core)), leaves[coreLeaf]}
		leaves[coreLeaf] = sizedLeaf(s.sizing.core, s.sizing.max)
	}
	leaves[bankLeaf] = merkle.Leaf(appendCount(bank[:], len(s.bank.index)), s.sold.digest())
	leaves[gameLeaf] = merkle.Leaf(game[:])
	s.tree = merkle.NewTree(leaves)
}

type (
	// Final is the last final root, and where it stands in the posted order.
	Final = wallet.Final
	// FinalProof ties a final root to the state's hash, which validators sign.
	FinalProof = wallet.FinalProof
)

// ProveFinal returns the proof of the last final root against [State.Hash].
func (s *State) ProveFinal() FinalProof {
	return FinalProof{Final: s.Final(), Path: s.tree.Prove(finalLeaf)}
}
