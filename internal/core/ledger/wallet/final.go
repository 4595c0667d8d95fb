package wallet

import "github.com/tidewell/quayside/internal/core/merkle"

// The ledger's state hashes to the root of a list tree. The final root is alone in its leaf, so that it has a short proof.
const (
	FinalLeaf   = 0
	StateLeaves = 4
)

// Final is the last final root, and where it stands in the posted order.
type Final struct {
	Batch    uint64      `json:"batch"`
	Root     merkle.Hash `json:"root"`
	SealedAt uint64      `json:"sealed_at"` // the last block whose frames it covers
	Posted   uint64      `json:"posted"`
}

// Leaf returns its leaf in the state's tree.
func (f Final) Leaf() merkle.Hash {
	return merkle.Leaf(f.Root[:], le.AppendUint64(le.AppendUint64(le.AppendUint64(nil, f.Batch), f.SealedAt), f.Posted))
}

// FinalProof ties a final root to the state's hash, which validators sign.
type FinalProof struct {
	Final
	Path []merkle.Hash `json:"path"`
}

// Verify reports whether p.Final was the last final root in the state with that hash.
func (p FinalProof) Verify(stateHash merkle.Hash) bool {
	return merkle.Verify(stateHash, p.Leaf(), FinalLeaf, StateLeaves, p.Path)
}
