package ledger

import (
	"fmt"

	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/core/merkle"
)

// A restore from a backup brings the numbers of batches and duels round again, with other contents, and anyone
// can send the plays of the lost blocks again. So an honest play signs its basis: all that its answer was worked
// out from. Where that is the same, the play is still right. Within one history a basis never changes, so it voids nothing.

// BasesOf returns the basis of each entry, whose batches must be sealed and undecided. The ranked game has none.
func (s *State) BasesOf(entries []game.Entry) (bases []game.Basis) {
	if s.game.Params().Ranked() {
		return nil
	}
	for _, e := range entries {
		bases = append(bases, s.basis(e.Batch, nil))
	}
	return bases
}

// BasisOf returns the basis of the move that is due in a running duel, or nil in the ranked game.
func (s *State) BasisOf(d game.Duel) *game.Basis {
	if s.game.Params().Ranked() {
		return nil
	}
	split := append(appendU64(nil, d.Start, d.Span), d.Parent[:]...)
	for _, cut := range d.Cuts {
		split = append(split, cut[:]...)
	}
	return new(s.basis(d.Batch, split))
}

func (s *State) basis(number uint64, split []byte) game.Basis {
	batch, _ := s.Batch(number)
	record := batch.appendTo(nil)
	if s.game.Params().IsLong() {
		record = append(record, batch.EarlierRoot[:]...)
	}
	image := s.judge()
	hash := merkle.Leaf(image[:], record, split)
	return game.Basis(hash[:])
}

// checkBasis refuses a play that was signed for another history. It leaves one that is out of turn to the game.
func (s *State) checkBasis(play game.Tx) error {
	switch tx := play.(type) {
	case *game.Back:
		for i, basis := range tx.Bases {
			if n := tx.Entries[i].Batch; n > s.finalBatch.Number && n <= s.Sealed() && basis != s.basis(n, nil) {
				return fmt.Errorf("%w: batch %d holds other data", ErrOtherHistory, n)
			}
		}
	case *game.Move:
		if tx.Basis == nil {
			return nil
		}
		if s.game.Params().Ranked() {
			return fmt.Errorf("%w: a move of the ranked game has no basis", ErrMalformed)
		}
		if d, running := s.game.Duel(tx.Duel); running && d.Depth == tx.Depth && *tx.Basis != *s.BasisOf(d) {
			return fmt.Errorf("%w: duel %d has another batch or split", ErrOtherHistory, d.ID)
		}
	}
	return nil
}
