package ledger

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/core/merkle"
)

// The ledger keeps the record of only the last batch of each period, which holds a Merkle root of the others (R14).
// So its state does not grow with the window. A step proof in one of those others begins with that batch's record:
//
//	record ‖ u32 count ‖ that many hashes of its path ‖ the machine's proof

// sealBatch ends the open batch, and then the open period, if the block is their last. A pause or an act ends both,
// so the batches of a period share one image and one signing id, and are never more than its trace has room for.
func (s *State) sealBatch(p *plan, e *Effects) {
	forced, every := s.pausedAt(s.height) || p.acts(), s.Limits().BatchBlocks
	if s.open.Count > 0 && (forced || s.height%every == 0) {
		e.Sealed = &Batch{
			Number: s.Sealed() + 1, Frames: s.open.Root(), Count: uint32(s.open.Count), Height: s.height, Posted: s.posted,
			Chain: s.SigningID(), Image: s.image,
		}
		if last := len(s.sealed) - 1; s.periodIsOpen() {
			s.earlier.Append(s.sealed[last].leaf())
			e.Sealed.EarlierRoot, s.sealed = s.earlier.Root(), s.sealed[:last]
		}
		s.sealed, s.open = append(s.sealed, *e.Sealed), merkle.Frontier{}
	}
	if s.periodIsOpen() && (forced || s.height%s.Terms().PeriodBlocks() == 0) {
		s.game.EndPeriod(s.Sealed())
		s.earlier = merkle.Frontier{}
	}
}

// periodIsOpen reports whether a batch has been sealed since the last period ended.
func (s *State) periodIsOpen() bool { return s.Sealed() > s.game.Sealed() }

func (b Batch) leaf() merkle.Hash { return merkle.Leaf(b.appendTo(nil)) }

// Sealed returns the number of the last sealed batch.
func (s *State) Sealed() uint64 {
	if len(s.sealed) == 0 {
		return s.finalBatch.Number
	}
	return s.sealed[len(s.sealed)-1].Number
}

// LastOf returns the last batch so far of an undecided batch's period.
func (s *State) LastOf(number uint64) (Batch, bool) {
	at, _ := slices.BinarySearchFunc(s.sealed, number, func(b Batch, n uint64) int { return cmp.Compare(b.Number, n) })
	if number <= s.finalBatch.Number || at == len(s.sealed) {
		return Batch{}, false
	}
	return s.sealed[at], true
}

// Batch returns the last final batch, or an undecided one that is the last of its period so far.
func (s *State) Batch(number uint64) (Batch, bool) {
	if number == s.finalBatch.Number {
		return s.finalBatch, true
	}
	if last, ok := s.LastOf(number); ok && last.Number == number {
		return last, true
	}
	return Batch{}, false
}

// provenBatch returns the record of an undecided batch, and the machine's part of a step proof in it.
func (s *State) provenBatch(number uint64, proof []byte) (Batch, []byte, error) {
	last, ok := s.LastOf(number)
	if !ok {
		return Batch{}, nil, fmt.Errorf("batch %d is not undecided", number)
	}
	if number == last.Number {
		return last, proof, nil
	}
	r, first := &reader{rest: proof}, s.game.PeriodOf(number).First
	b, path := readBatch(r), r.hashes()
	if r.short || !merkle.Verify(last.EarlierRoot, b.leaf(), int(number-first), int(last.Number-first), path) {
		return Batch{}, nil, fmt.Errorf("it does not begin with the record of batch %d, and its path in the period that ends with %d", number, last.Number)
	}
	b.Chain, b.Image = last.Chain, last.Image
	return b, r.rest, nil
}

// StepOf returns the batch, the step in it and the machine's proof of a step that the ledger has run. A batch past the duel's is padding.
func StepOf(p game.Params, e game.Stepped) (batch, step uint64, proof []byte) {
	batch, step = e.Duel.Locate(p, e.Position)
	r := &reader{rest: e.Proof}
	if batch < e.Duel.Batch {
		r.take(batchSize)
		r.hashes()
	}
	return batch, step, r.rest
}

// periods is the part of the annex that only a long window has.
type periods struct {
	Earlier []merkle.Hash `json:"earlier"` // of each undecided period's last batch
	Count   int           `json:"count"`   // and the list that gives it, for the period that is open
	Peaks   []merkle.Hash `json:"peaks,omitempty"`
}

func (s *State) encodePeriods() *periods {
	if !s.Terms().Game.IsLong() || len(s.sealed) == 0 {
		return nil
	}
	p := &periods{Count: s.earlier.Count, Peaks: s.earlier.Peaks}
	for _, b := range s.sealed {
		p.Earlier = append(p.Earlier, b.EarlierRoot)
	}
	return p
}

func (s *State) readPeriods(p *periods) (sound bool) {
	if want := s.encodePeriods(); p == nil || want == nil || len(p.Earlier) != len(s.sealed) {
		return p == nil && want == nil
	}
	s.earlier = merkle.Frontier{Count: p.Count, Peaks: p.Peaks}
	for i, root := range p.Earlier {
		s.sealed[i].EarlierRoot = root
	}
	return true
}
