package player

import (
	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/core/merkle"
)

// Across returns the trace of a duel's period: its batches in a row, and then padding (R14).
func Across(p game.Params, d game.Duel, batches Trace) Trace { return period{p, d, batches} }

type period struct {
	params  game.Params
	duel    game.Duel
	batches Trace
}

// locate returns where in a batch the period has the hash of a position. Between two batches that is the end of the first.
func (t period) locate(position uint64) (batch, within uint64) {
	past := min(position, 1)
	batch, step := t.duel.Locate(t.params, position-past)
	if batch > t.duel.Batch {
		return t.duel.Batch, t.params.Steps()
	}
	return batch, step + past
}

func (t period) Hashes(_ uint64, positions []uint64) ([]merkle.Hash, error) {
	hashes := make([]merkle.Hash, 0, len(positions))
	for len(positions) > 0 {
		batch, _ := t.locate(positions[0])
		var run []uint64
		for _, position := range positions {
			in, within := t.locate(position)
			if in != batch {
				break
			}
			run = append(run, within)
		}
		found, err := t.batches.Hashes(batch, run)
		if err != nil {
			return nil, err
		}
		hashes, positions = append(hashes, found...), positions[len(run):]
	}
	return hashes, nil
}

func (t period) Prove(_, position uint64) ([]byte, error) {
	batch, step := t.duel.Locate(t.params, position)
	if batch > t.duel.Batch {
		return nil, nil
	}
	return t.batches.Prove(batch, step)
}
