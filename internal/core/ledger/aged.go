package ledger

import (
	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/core/genesis"
)

// Aged makes up a ledger that has taken so many chunks, and whose last block sealed a batch that is final already.
// No blocks lead to it. It is for benchmarks, which cannot wait a year.
func Aged(g *genesis.Genesis, final Final, chunks uint64) (*State, error) {
	s, err := New(g)
	if err != nil {
		return nil, err
	}
	s.height, s.chunks, s.posted = final.SealedAt, chunks, final.Posted
	s.finalBatch.Number, s.finalBatch.Height, s.finalBatch.Posted = final.Batch, final.SealedAt, final.Posted
	s.game.Age(game.Final{Batch: final.Batch, Root: final.Root, Height: final.SealedAt})
	s.rehash()
	return Unmarshal(g, s.Marshal())
}
