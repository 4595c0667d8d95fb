package chain

import "github.com/tidewell/quayside/internal/merkle"

// The state's hash is the root of a list tree over these leaves. The bank, the
// inbox and the game keep running digests, so a block hashes only what it changed.
const (
	finalLeaf = iota // alone in its leaf, so that it has a short proof
	coreLeaf
	bankLeaf
	gameLeaf
	hashLeaves
)

// Hash returns a Merkle root over the whole state.
func (s *State) Hash() merkle.Hash { return s.tree.Root() }

func (s *State) rehash() {
	leaves := make([]merkle.Hash, hashLeaves)
	inbox, bank, game := s.inbox.digest(), s.bank.cells.Root(), s.game.Hash()
	leaves[finalLeaf] = s.Final().leaf()
	leaves[coreLeaf] = merkle.Leaf(s.id[:], inbox[:], s.appendCore(nil))
	leaves[bankLeaf] = merkle.Leaf(appendCount(bank[:], len(s.bank.index)))
	leaves[gameLeaf] = merkle.Leaf(game[:])
	s.tree = merkle.NewTree(leaves)
}

func (f Final) leaf() merkle.Hash {
	return merkle.Leaf(f.Root[:], appendU64(nil, f.Batch, f.SealedAt, f.Posted))
}

// FinalProof ties a final root to the state's hash, which validators sign.
type FinalProof struct {
	Final
	Path []merkle.Hash `json:"path"`
}

// ProveFinal returns the proof of the last final root against [State.Hash].
func (s *State) ProveFinal() FinalProof { return FinalProof{s.Final(), s.tree.Prove(finalLeaf)} }

// Verify reports whether p.Final was the last final root in the state with that hash.
func (p FinalProof) Verify(stateHash merkle.Hash) bool {
	return merkle.Verify(stateHash, p.leaf(), finalLeaf, hashLeaves, p.Path)
}
