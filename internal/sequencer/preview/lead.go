package preview

import (
	"github.com/tidewell/quayside/internal/frame"
	"github.com/tidewell/quayside/internal/rules"
	"github.com/tidewell/quayside/internal/sequencer/backlog"
	"github.com/tidewell/quayside/internal/sequencer/posted"
)

// Pen is a leader's right to run steps before they commit. Its methods, apart
// from Resign, are for use between Begin and End, and a frame may not span those.
type Pen struct {
	p       *Preview
	inFrame bool
}

// Lead returns the pen if the preview has run exactly the steps of log, and otherwise nil.
func (p *Preview) Lead(log *backlog.Log) *Pen {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.run == nil || p.run.logID != log.ID || p.run.position != log.End() {
		return nil
	}
	p.leading = true
	return &Pen{p: p}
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

// Expect readies the cache for the transactions of a frame, which are about to be tried.
func (pen *Pen) Expect(draft []byte) { pen.p.run.host.Prefetch(draft) }

// Try runs the next transaction, and returns the work to declare for it.
func (pen *Pen) Try(tx *frame.Tx) uint32 {
	host := pen.p.run.host
	if !pen.inFrame {
		pen.inFrame = true
		host.Recorder.Reset()
		host.NewBlock()
	}
	status, work := host.ExecuteTx(tx)
	if status != rules.Executed { // the preview lacks a key or a number that the ledger has
		return uint32(tx.Ops) * rules.KeyWork
	}
	if pen.p.run.stale { // it is known to be wrong about something
		return min(frame.TxWork, work+rules.FillWork)
	}
	return work
}

// Frame says which frame holds the transactions tried since the last.
func (pen *Pen) Frame(step backlog.Step) {
	r := pen.p.run
	r.prints = append(r.prints, posted.Fingerprint(step.Frame, r.host.Recorder))
	pen.p.ahead = append(pen.p.ahead, held{r.position, step, newRecord(step.Ticket, r.host.Recorder)})
	r.position++
	pen.inFrame = false
}

// Marker runs the inbox items that a marker asks for.
func (pen *Pen) Marker(step backlog.Step) {
	r := pen.p.run
	pen.p.ahead = append(pen.p.ahead, held{position: r.position, step: step})
	if _, ok := r.step(step, pen.p.view.Head()); !ok {
		r.stale = true
		r.position++
	}
}
