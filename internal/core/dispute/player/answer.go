package player

import (
	"errors"
	"fmt"

	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/core/merkle"
)

// Trace is the player's own run of the undecided batches.
type Trace interface {
	// Hashes returns the machine's hash at each position, which rise.
	Hashes(batch uint64, positions []uint64) ([]merkle.Hash, error)
	// Prove returns the proof of the step from position to position+1.
	Prove(batch, position uint64) ([]byte, error)
}

// ErrNoDispute means that the trace accepts every hash of the rival's split.
// That cannot happen to the trace that made the player's earlier moves.
var ErrNoDispute = errors.New("trace agrees with the rival's split")

// Answer returns the move that is due in a duel. It picks the first part whose
// end is false. That part's start is true, so its own hashes for the part are
// all true, and so is the machine that the last step starts from (GAME-3).
func Answer(p game.Params, d game.Duel, trace Trace) (*game.Move, error) {
	return AnswerFrom(p, d, Across(p, d, trace))
}

// AnswerFrom is [Answer] for a trace whose positions are the duel's own, as from [Across].
func AnswerFrom(p game.Params, d game.Duel, trace Trace) (*game.Move, error) {
	ends, err := hashesAfter(trace, d.Batch, d.Start, d.Span, len(d.Cuts)-1)
	if err != nil {
		return nil, fmt.Errorf("duel %d: checking the split: %w", d.ID, err)
	}
	move := &game.Move{Duel: d.ID, Depth: d.Depth}
	for ends[move.Pick] == d.Cuts[move.Pick+1] {
		if move.Pick++; move.Pick == len(ends) {
			return nil, fmt.Errorf("duel %d, depth %d: %w", d.ID, d.Depth, ErrNoDispute)
		}
	}
	start := d.Position(move.Pick)
	if d.Span == 1 {
		move.Proof, err = trace.Prove(d.Batch, start)
	} else {
		move.Hashes, err = hashesAfter(trace, d.Batch, start, d.Span/uint64(p.Parts), p.Parts)
	}
	if err != nil {
		return nil, fmt.Errorf("duel %d: batch %d from step %d: %w", d.ID, d.Batch, start, err)
	}
	return move, nil
}

// hashesAfter returns the hash at the end of each of parts spans from start.
func hashesAfter(trace Trace, batch, start, span uint64, parts int) ([]merkle.Hash, error) {
	positions := make([]uint64, parts)
	for i := range positions {
		positions[i] = start + uint64(i+1)*span
	}
	hashes, err := trace.Hashes(batch, positions)
	if err == nil && len(hashes) != parts {
		err = fmt.Errorf("trace gave %d hashes for %d positions", len(hashes), parts)
	}
	return hashes, err
}
