package preview

import (
	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/node/sequencer/backlog"
	"github.com/tidewell/quayside/internal/node/sequencer/posted"
)

// Scribe tells the preview which steps hold what a [Pen] has run, in the same order. It never reads the state, so the pen can go on meanwhile.
type Scribe struct{ p *Preview }

// Scribe returns the pen's. One other goroutine writes the steps.
func (pen *Pen) Scribe() Scribe { return Scribe{pen.p} }

// Done says that all that was run up to one [Pen.End] is written.
func (s Scribe) Done() { s.p.unwritten.Done() }

// Work appends the work to declare for each of a trial's transactions, which is at least its fixed work.
func (s Scribe) Work(work []uint32, t *Trial) []uint32 {
	s.p.mu.Lock()
	stale := s.p.run.stale
	s.p.mu.Unlock()
	for i := range t.Txs {
		switch tx, result := &t.Txs[i].Entry, &t.Record.Txs[i]; {
		case result.Status != exchange.Executed: // the preview lacks a key or a number that the ledger has
			work = append(work, max(exchange.FixedWork(tx), min(frame.TxWork, uint32(tx.Ops)*exchange.KeyWork)))
		case stale: // it is known to be wrong about something
			work = append(work, min(frame.TxWork, exchange.WorkToDeclare(&t.Record, tx, result)+exchange.FillWork))
		default:
			work = append(work, exchange.WorkToDeclare(&t.Record, tx, result))
		}
	}
	return work
}

// Exact reports whether only a miss could change a trial's outcomes, and none is known of. It also returns the last block that they allow for.
func (s Scribe) Exact(t *Trial) (asOf uint64, exact bool) {
	p := s.p
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.run.height, t.Stamps[0].IsSet() && p.isSure()
}

// Standing returns the first block as of which any leader's outcomes can be given again. A reset may have withdrawn earlier ones.
func (s Scribe) Standing() (oldest uint64, some bool) {
	p := s.p
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.run.forkedAt, p.isSure()
}

func (p *Preview) isSure() bool {
	head := p.view.Head()
	return head.HasClock && !p.run.stale && !p.run.doubts(head, p.view.Genesis.BlockTime())
}

// Frame says which frame holds a trial's transactions from first up to end.
func (s Scribe) Frame(step backlog.Step, t *Trial, first, end int) {
	txs := t.Record.Txs[first:end]
	fingerprint, record := posted.FingerprintOf(step.Frame, &t.Record, txs), newRecord(step, &t.Record, txs)
	s.hold(step, record, func(r *run) { r.prints = append(r.prints, foreseen{fingerprint, tagsOf(step.Stamp)}) })
}

// Join says that the last frames will be posted as one.
func (s Scribe) Join(step backlog.Step) { s.hold(step, nil, func(r *run) { r.join(step.Join) }) }

// Marker says that a marker follows the frames so far, and comes before that ticket.
func (s Scribe) Marker(m Marker, stamp backlog.Stamp, ticket uint64) {
	s.hold(backlog.Step{Inbox: m.through, Stamp: stamp, Ticket: ticket}, m.record, func(r *run) {
		r.prints, r.stale = append(r.prints, m.prints...), r.stale || !m.inHand
	})
}

// hold keeps a step's record back until the step commits.
func (s Scribe) hold(step backlog.Step, record *Record, expect func(*run)) {
	p := s.p
	p.mu.Lock()
	defer p.mu.Unlock()
	expect(p.run)
	p.ahead = append(p.ahead, held{p.run.position, step, record})
	p.run.pass(record)
}
