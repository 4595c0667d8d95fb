package liar

import (
	"slices"
	"sync"

	"github.com/tidewell/quayside/internal/core/dispute/player"
	"github.com/tidewell/quayside/internal/core/merkle"
)

// A memo is a trace that answers each question once. Liars at one table all duel
// one another, so thousands of duels ask about the same few hundred places.
type memo struct {
	trace   player.Trace
	answers sync.Map // a question, to a function from sync.OnceValues
}

// A question is about evenly spaced positions or, if there are none, for the proof of the step at first.
type question struct {
	batch, first, last uint64
	count              int
}

func recall[T any](m *memo, q question, ask func() ([]T, error)) ([]T, error) {
	stored, _ := m.answers.LoadOrStore(q, sync.OnceValues(ask))
	answer, err := stored.(func() ([]T, error))() //nolint:forcetypeassert // a question's form fixes its answer's
	if err != nil {
		m.answers.Delete(q)
	}
	return slices.Clone(answer), err
}

// Hashes implements player.Trace.
func (m *memo) Hashes(batch uint64, positions []uint64) ([]merkle.Hash, error) {
	if len(positions) == 0 {
		return nil, nil
	}
	q := question{batch, positions[0], positions[len(positions)-1], len(positions)}
	return recall(m, q, func() ([]merkle.Hash, error) { return m.trace.Hashes(batch, positions) })
}

// Prove implements player.Trace.
func (m *memo) Prove(batch, position uint64) ([]byte, error) {
	return recall(m, question{batch: batch, first: position}, func() ([]byte, error) { return m.trace.Prove(batch, position) })
}
