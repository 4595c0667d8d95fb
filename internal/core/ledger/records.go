package ledger

import (
	"fmt"
	"slices"

	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/core/merkle"
)

// Records holds the records of a run of batches. The ledger forgets those inside a period, so whoever
// may have to prove a step in one keeps them. It is a value, and only the latest may be extended.
type Records struct {
	First   uint64
	Encoded []byte
}

func (r Records) end() uint64 { return r.First + uint64(len(r.Encoded)/batchSize) }

// With returns r with the next batch's record.
func (r Records) With(b Batch) Records { return r.Join(Records{b.Number, b.appendTo(nil)}) }

// Join returns r followed by later records, or those alone if there is a gap.
func (r Records) Join(later Records) Records {
	if r.end() != later.First {
		return later
	}
	return Records{r.First, append(r.Encoded, later.Encoded...)}
}

// From returns r without the batches before number.
func (r Records) From(number uint64) Records {
	first := min(max(number, r.First), r.end())
	return Records{first, r.Encoded[(first-r.First)*batchSize:]}
}

// Before returns r without that batch and the later ones.
func (r Records) Before(number uint64) Records {
	return Records{r.First, slices.Clip(r.Encoded[:len(r.Encoded)-len(r.From(number).Encoded)])}
}

// Batch returns a batch's record, which has no signing id or image.
func (r Records) Batch(number uint64) (Batch, bool) {
	if number < r.First || number >= r.end() {
		return Batch{}, false
	}
	return readBatch(&reader{rest: r.From(number).Encoded}), true
}

// Complete adds its batch's record to a move that proves a step, if the ledger needs that.
func (r Records) Complete(p game.Params, d game.Duel, move *game.Move) error {
	number, _ := d.Locate(p, d.Position(move.Pick))
	if d.Span > 1 || number >= d.Batch {
		return nil
	}
	first := d.Batch - d.Earlier
	if first < r.First || d.Batch > r.end() {
		return fmt.Errorf("the records of batches %d to %d are not all kept", first, d.Batch)
	}
	leaves := make([]merkle.Hash, d.Earlier)
	for i := range d.Earlier {
		b, _ := r.Batch(first + i)
		leaves[i] = b.leaf()
	}
	b, _ := r.Batch(number)
	move.Proof = append(appendHashes(b.appendTo(nil), merkle.NewTree(leaves).Prove(int(number-first))), move.Proof...)
	return nil
}
