package preview

import (
	"iter"
	"slices"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/execute"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/node/sequencer/backlog"
	"github.com/tidewell/quayside/internal/node/sequencer/posted"
)

// Pen is a leader's right to run steps before they commit. Its methods, apart
// from Resign, are for use between Begin and End, and what is tried must be framed before End.
type Pen struct {
	p      *Preview
	record *exchange.Recorder
	tried  []exchange.TxResult // in that, and in no frame yet
	ticket uint64              // the last that was tried
}

// Lead returns the pen if the preview has run exactly the steps of log, and otherwise nil.
func (p *Preview) Lead(log *backlog.Log) *Pen {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.run == nil || p.run.logID != log.ID || p.run.position != log.End() {
		return nil
	}
	p.leading = true
	return &Pen{p: p, ticket: log.Tickets}
}

// Resign gives up the pen. Steps that are still held back may never commit.
func (pen *Pen) Resign() {
	p := pen.p
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.ahead) > 0 || p.run.stale {
		p.replace(nil)
		p.Feed.setCurrent(false)
	}
	p.leading, p.ahead = false, nil
}

// Begin locks the preview.
func (pen *Pen) Begin() { pen.p.mu.Lock() }

// End unlocks the preview.
func (pen *Pen) End() { pen.p.mu.Unlock() }

// View returns the state after all that has been run.
func (pen *Pen) View() exchange.View { return exchange.NewView(pen.p.run.Store) }

// ReadsExtras reports whether the rules will keep work for each transaction of the next frame.
func (pen *Pen) ReadsExtras() bool { return pen.View().Edition() >= frame.ExtrasEdition }

// TakesOwn reports whether the rules take frames of the operator's own.
func (pen *Pen) TakesOwn() bool { return pen.View().Edition() >= frame.OperatorEdition }

// Ended yields the orders that can trade in no block after height.
func (pen *Pen) Ended(height uint64) iter.Seq[exchange.EndedOrder] {
	return pen.p.run.finder.Ended(pen.View().View, height)
}

// LeftEnded reports whether one of txs, which were tried last, may have ended more orders than it removed.
func (pen *Pen) LeftEnded(txs []frame.Tx) bool {
	record := &pen.p.run.Record
	for i := range txs {
		if txs[i].Revocations+txs[i].Grants > 0 && slices.Contains(record.OutcomesOf(&record.Txs[i]), exchange.More) {
			return true
		}
	}
	return false
}

// Try runs the next transactions, and appends the work to declare for each, which is at least its fixed work.
// Hurry asks for more than one core.
func (pen *Pen) Try(work []uint32, txs []frame.Tx, hurry bool) []uint32 {
	r, head := pen.p.run, pen.p.view.Head()
	unposted := r.unposted()
	pen.ready(txs)
	r.Try(txs, head.Height+1, head.Paid, hurry)
	unposted.Add(r.Record.Credits)
	return pen.Take(work, Results{&r.Record, 0}, txs)
}

// TryTurns runs transactions that a plan divides into frames. Meanwhile one other
// goroutine may [Pen.Take] each frame that has been tried, and call Frame and Join for it.
func (pen *Pen) TryTurns(txs []frame.Tx, plan execute.Plan, hurry bool) {
	r, head := pen.p.run, pen.p.view.Head()
	plan.Unposted = r.unposted()
	pen.ready(txs)
	r.TryTurns(plan, head.Height+1, head.Paid, hurry)
}

// Results are those of the transactions that have been tried, from one of them on. They are good until the next Try or TryTurns.
type Results struct {
	record *exchange.Recorder
	first  int
}

// Results is for a plan's Tried. A record is only appended to, so a copy can be read while it grows.
func (pen *Pen) Results(first int) Results { return Results{new(pen.p.run.Record), first} }

func (pen *Pen) ready(txs []frame.Tx) {
	r := pen.p.run
	r.Record.NoEvents = false
	if txs[0].Key != frame.OperatorKey {
		pen.ticket += uint64(len(txs))
		r.recordFor(pen.ticket)
	}
}

// Take makes txs, with which some results begin, the next to be framed. It appends what Try does.
func (pen *Pen) Take(work []uint32, from Results, txs []frame.Tx) []uint32 {
	pen.record, pen.tried = from.record, from.record.Txs[from.first:][:len(txs)]
	for i := range pen.tried {
		switch result := &pen.tried[i]; {
		case result.Status != exchange.Executed: // the preview lacks a key or a number that the ledger has
			work = append(work, max(exchange.FixedWork(&txs[i].Entry), min(frame.TxWork, uint32(txs[i].Ops)*exchange.KeyWork)))
		case pen.p.run.stale: // it is known to be wrong about something
			work = append(work, min(frame.TxWork, exchange.WorkToDeclare(pen.record, &txs[i].Entry, result)+exchange.FillWork))
		default:
			work = append(work, exchange.WorkToDeclare(pen.record, &txs[i].Entry, result))
		}
	}
	return work
}

// Frame says which frame holds the next count of the transactions that were last tried.
func (pen *Pen) Frame(step backlog.Step, count int) {
	r, txs := pen.p.run, pen.tried[:count]
	r.prints = append(r.prints, posted.FingerprintOf(step.Frame, pen.record, txs))
	pen.p.ahead = append(pen.p.ahead, held{r.position, step, newRecord(step, pen.record, txs)})
	r.position++
	pen.tried = pen.tried[count:]
}

// Join says that the last frames will be posted as one.
func (pen *Pen) Join(step backlog.Step) {
	pen.p.ahead = append(pen.p.ahead, held{position: pen.p.run.position, step: step})
	pen.p.run.join(step.Join)
}

// Marker runs the inbox items that a marker asks for.
func (pen *Pen) Marker(step backlog.Step) {
	r := pen.p.run
	marker := held{position: r.position, step: step}
	records := r.take([]backlog.Step{step}, pen.p.view.Head())
	if len(records) > 0 {
		marker.record = records[0]
	} else {
		r.stale = true
		r.position++
	}
	pen.p.ahead = append(pen.p.ahead, marker)
}
