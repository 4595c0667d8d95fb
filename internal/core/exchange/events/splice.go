//go:build !guest

package events

import "slices"

// Part is some of a frame's transactions, which another recorder has one after another.
type Part struct {
	From    *Recorder
	FirstTx int
	Places  []uint8 // each one's in the frame
}

// Splice puts together the record of a frame that ran in parts.
type Splice struct {
	Verdict Verdict
	Parts   []Part

	size, start position
}

type position struct{ tx, outcome, event int }

// Measure comes first. Any number of splices may do so at once.
func (s *Splice) Measure() {
	s.size = position{}
	for _, p := range s.Parts {
		if len(p.Places) > 0 {
			first, last := &p.From.Txs[p.FirstTx], &p.From.Txs[p.FirstTx+len(p.Places)-1]
			s.size.tx += len(p.Places)
			s.size.outcome += last.FirstOutcome + last.Ops - first.FirstOutcome
			s.size.event += last.FirstEvent + last.Events - first.FirstEvent
		}
	}
}

// Reserve adds the frame to a record, with room for what it did.
func (s *Splice) Reserve(r *Recorder) {
	s.start = position{len(r.Txs), len(r.Outcomes), len(r.Events)}
	r.Txs, r.Outcomes, r.Events = lengthen(r.Txs, s.size.tx), lengthen(r.Outcomes, s.size.outcome), lengthen(r.Events, s.size.event)
	r.txOutcome, r.txEvent = len(r.Outcomes), len(r.Events)
	r.EndFrame(s.Verdict)
}

func lengthen[T any](items []T, more int) []T { return slices.Grow(items, more)[:len(items)+more] }

// Fill copies the parts into that room. Any number of splices may do so at once.
func (s *Splice) Fill(r *Recorder) {
	var sources [256]*Recorder
	txs := r.Txs[s.start.tx:][:s.size.tx]
	for _, p := range s.Parts {
		for n, place := range p.Places {
			txs[place], sources[place] = p.From.Txs[p.FirstTx+n], p.From
		}
	}
	at := s.start
	for i := range txs {
		tx := &txs[i]
		copy(r.Outcomes[at.outcome:], sources[i].OutcomesOf(tx))
		copy(r.Events[at.event:], sources[i].EventsOf(tx))
		tx.FirstOutcome, tx.FirstEvent = at.outcome, at.event
		at.outcome, at.event = at.outcome+tx.Ops, at.event+tx.Events
	}
}
