//go:build !guest

package exchange

import "slices"

// recordPlace is where a part's entries start in a recorder.
type recordPlace struct{ frame, tx, outcome, event int }

// makeRoom lengthens a recorder by what another holds, for [Recorder.fillRoom].
func (r *Recorder) makeRoom(part *Recorder) recordPlace {
	at := recordPlace{len(r.Frames), len(r.Txs), len(r.Outcomes), len(r.Events)}
	r.Frames, r.Txs = lengthen(r.Frames, len(part.Frames)), lengthen(r.Txs, len(part.Txs))
	r.Outcomes, r.Events = lengthen(r.Outcomes, len(part.Outcomes)), lengthen(r.Events, len(part.Events))
	r.Withdrawals, r.Keys = append(r.Withdrawals, part.Withdrawals...), append(r.Keys, part.Keys...)
	r.frameTx, r.txOutcome, r.txEvent = len(r.Txs), len(r.Outcomes), len(r.Events)
	return at
}

// lengthen is [extend] by several items.
func lengthen[T any](items []T, more int) []T {
	if cap(items)-len(items) < more {
		items = slices.Grow(items, len(items)+more)
	}
	return items[:len(items)+more]
}

// fillRoom copies a part to its place, and returns its events there. Parts may be copied at once.
func (r *Recorder) fillRoom(part *Recorder, at recordPlace) []Event {
	for i, f := range part.Frames {
		f.FirstTx += at.tx
		r.Frames[at.frame+i] = f
	}
	txs := r.Txs[at.tx:][:len(part.Txs)]
	copy(txs, part.Txs)
	for i := range txs {
		txs[i].FirstOutcome += at.outcome
		txs[i].FirstEvent += at.event
	}
	copy(r.Outcomes[at.outcome:], part.Outcomes)
	events := r.Events[at.event:][:len(part.Events)]
	copy(events, part.Events)
	return events
}
