package game

import (
	"fmt"
	"slices"

	"github.com/tidewell/quayside/internal/core/merkle"
)

// Stakes back periods, and a period goes by the number of its last batch (R14). So an entry's root is
// always the root after the batch that it names. Under a short window each batch is a period.

// Period is a run of batches that is backed and decided as one.
type Period struct{ First, Last uint64 }

// PeriodOf returns the period of an undecided batch. One that has not ended is given as far as that batch.
func (s *State) PeriodOf(batch uint64) Period {
	if !s.params.IsLong() {
		return Period{batch, batch}
	}
	p := Period{s.final.Batch + 1, batch}
	at, _ := slices.BinarySearch(s.ends, batch)
	if at > 0 {
		p.First = s.ends[at-1] + 1
	}
	if at < len(s.ends) {
		p.Last = s.ends[at]
	}
	return p
}

// After returns the period that follows period n. It is past [State.Sealed] if that has not ended.
func (s *State) After(n uint64) uint64 { return s.PeriodOf(n + 1).Last }

// Next returns the period that is to be decided next.
func (s *State) Next() uint64 { return s.After(s.final.Batch) }

// Seal records that the next batch's data is whole, and ends a period with it.
func (s *State) Seal() { s.EndPeriod(s.sealed + 1) }

// EndPeriod makes a period of the batches since the last one, through last, so that it can be backed.
func (s *State) EndPeriod(last uint64) {
	if !s.params.fits(s.sealed, last) {
		panic(fmt.Sprintf("game: batches %d to %d do not make a period", s.sealed+1, last))
	}
	s.sealed = last
	if s.params.IsLong() {
		s.ends = append(s.ends, last)
	}
	s.openBatches()
}

// HoldAfter keeps the periods after one that has ended from being backed, until it is called with 0.
func (s *State) HoldAfter(period uint64) {
	s.holdAfter = period
	s.openBatches()
}

// fits reports whether a duel's trace has room for the batches after one number and through another.
func (p Params) fits(after, last uint64) bool { return last > after && last-after <= p.periodBatches() }

func (p Params) periodBatches() uint64 { return max(p.Long.Batches, 1) }

// Locate returns the batch and the step of it that start at a position of the duel's trace.
// A batch past d.Batch is padding, in which no step changes the hash.
func (d Duel) Locate(p Params, position uint64) (batch, step uint64) {
	steps := p.Steps()
	return d.Batch - d.Earlier + position/steps, position % steps
}

// step runs one step of a duel's trace.
func (s *State) step(env Env, d *duel, position uint64, pre merkle.Hash, proof []byte) (post merkle.Hash, err error) {
	batch, step := d.Locate(s.params, position)
	switch {
	case batch <= d.Batch:
		post, err = env.Step(batch, step, pre, proof)
	case len(proof) > 0:
		err = fmt.Errorf("the period ends with batch %d, so that step has an empty proof", d.Batch)
	default:
		post = pre
	}
	if err != nil {
		return post, fmt.Errorf("%w: batch %d, step %d: %w", ErrProof, batch, step, err)
	}
	return post, nil
}

// readEnds reads the undecided periods, which run from the final batch to the last that is sealed.
func (s *State) readEnds(r *reader) {
	for after := s.final.Batch; after < s.sealed; {
		last := r.upTo(s.sealed)
		if !s.params.fits(after, last) {
			r.fail()
			return
		}
		s.ends, after = append(s.ends, last), last
	}
}
