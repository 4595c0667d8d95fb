package preview

import (
	"iter"
	"slices"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/exchange/decoded"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/node/sequencer/backlog"
	"github.com/tidewell/quayside/internal/node/sequencer/posted"
)

// Pen is a leader's right to run steps before they commit. Its methods, apart from Resign and Scribe, are for use between Begin and End.
type Pen struct {
	p      *Preview
	ticket uint64 // the last that was tried
}

// Trial is transactions that are in no frame yet, and what became of them.
type Trial struct {
	Txs     []frame.Tx
	Decoded []decoded.Frame // of Txs, in order
	Stamps  []backlog.Stamp // of those that have been run
	Record  exchange.Recorder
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
	defer p.still()()
	if len(p.ahead) > 0 || p.run.stale {
		p.replace(nil)
		p.Feed.setCurrent(false)
	}
	p.leading, p.ahead = false, nil
}

// Begin locks the preview's state.
func (pen *Pen) Begin() { pen.p.rules.Lock() }

// End unlocks it. The scribe must then write all that was run since Begin, and call [Scribe.Done].
func (pen *Pen) End() {
	pen.p.unwritten.Add(1)
	pen.p.rules.Unlock()
}

// View returns the state after all that has been run.
func (pen *Pen) View() exchange.View { return exchange.NewView(pen.p.run.Store) }

// Read shows a leader's other goroutines the same state, between two batches. The pen must be out.
func (p *Preview) Read(read func(exchange.View)) {
	p.rules.Lock()
	defer p.rules.Unlock()
	read(exchange.NewView(p.run.Store))
}

// ReadsExtras reports whether the rules will keep work for each transaction of the next frame.
func (pen *Pen) ReadsExtras() bool { return pen.View().Edition() >= frame.ExtrasEdition }

// TakesOwn reports whether the rules take frames of the operator's own.
func (pen *Pen) TakesOwn() bool { return pen.View().Edition() >= frame.OperatorEdition }

// Ended yields the orders that can trade in no block after height.
func (pen *Pen) Ended(height uint64) iter.Seq[exchange.EndedOrder] {
	return pen.p.run.finder.Ended(pen.View().View, height)
}

// Ready comes before a trial's frames are run.
func (pen *Pen) Ready(t *Trial) {
	t.Record.Reset()
	t.Stamps, t.Record.NoEvents = t.Stamps[:0], false
	if t.Txs[0].Key != frame.OperatorKey {
		pen.ticket += uint64(len(t.Txs))
		t.Record.NoEvents = !pen.p.run.feed.wants(pen.ticket)
	}
}

// Try runs the next of a trial's frames, and returns its size but for what the builder adds.
func (pen *Pen) Try(t *Trial, stamp backlog.Stamp) backlog.Size {
	f, first, tags := &t.Decoded[len(t.Stamps)], len(t.Record.Txs), tagsOf(stamp)
	head := pen.p.view.Head()
	if !stamp.IsSet() {
		tags = posted.Tags{Height: head.Height + 1, Paid: head.Paid, First: first == 0}
	}
	txs := t.Txs[first:][:len(f.Entries)]
	t.Record.Fills = stamp.IsSet()
	pen.p.run.Try(f, txs, tags, &t.Record)
	t.Stamps = append(t.Stamps, stamp)
	size := backlog.Size{Frames: 1, Signatures: len(txs)}
	for i := 0; stamp.IsSet() && i < len(txs); i++ {
		work := t.Record.Txs[first+i].Work
		work -= min(work, head.Prices.Rebate(&txs[i].Entry)/exchange.Parts)
		size.Bytes, size.Work = size.Bytes+len(txs[i].Body)+frame.PointSize, size.Work+uint64(work)
	}
	return size
}

// LeftEnded reports whether a transaction that has been run may have ended more orders than it removed.
func (t *Trial) LeftEnded() bool {
	for i := range t.Txs {
		if t.Txs[i].Revocations+t.Txs[i].Grants > 0 && slices.Contains(t.Record.OutcomesOf(&t.Record.Txs[i]), exchange.More) {
			return true
		}
	}
	return false
}

// Marker is what became of the inbox's items through one.
type Marker struct {
	through uint64
	prints  []foreseen
	record  *Record
	inHand  bool
}

// Marker runs the inbox's items through one.
func (pen *Pen) Marker(item uint64, stamp backlog.Stamp) Marker {
	return pen.p.run.placeInbox(item, stamp, pen.p.view.Head())
}
