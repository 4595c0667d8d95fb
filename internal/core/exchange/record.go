//go:build !guest

package exchange

import (
	"slices"

	"github.com/tidewell/quayside/internal/core/frame"
)

// Recorder collects what happened, in flat slices that hold no pointers. Each
// frame owns a run of Txs, and each transaction a run of Outcomes and of Events.
// The zero value records everything.
type Recorder struct {
	// NoEvents leaves Events, Withdrawals and Keys empty.
	NoEvents bool

	Frames      []FrameResult
	Txs         []TxResult // a deposit is one, with one outcome; a skipped frame has none
	Outcomes    []Outcome
	Events      []Event
	Withdrawals []Withdrawal // one for each Withdrew event
	Keys        []Key        // one for each AccountOpened or KeyAdded event

	// Where the frame and the transaction in progress begin.
	frameTx, txOutcome, txEvent int
}

// FrameResult is what became of a frame.
type FrameResult struct {
	Verdict      Verdict
	FirstTx, Txs int
}

// TxResult is what became of a transaction or a deposit.
type TxResult struct {
	Key, Sequence      uint64 // zero for a deposit
	Account            uint64 // the signer's, or the one credited; NoAccount for a refund
	Status             Status
	Work               uint32
	Start, End         int // its body, in the frame's bytes
	FirstOutcome, Ops  int // Ops is 0 unless it was Executed
	FirstEvent, Events int
}

// Event is one change of state. Its [EventKind] says what the fields mean.
type Event struct {
	Kind                  EventKind
	Reason                Reason
	Op                    uint8 // which operation of its transaction caused it
	Asset, Market         uint8
	Side                  frame.Side
	OrderID, OtherOrderID uint32
	Account, Other        uint64
	Price, Amount, After  uint64
}

// Reset empties the recorder and keeps its memory.
func (r *Recorder) Reset() {
	*r = Recorder{
		NoEvents: r.NoEvents,
		Frames:   r.Frames[:0], Txs: r.Txs[:0], Outcomes: r.Outcomes[:0],
		Events: r.Events[:0], Withdrawals: r.Withdrawals[:0], Keys: r.Keys[:0],
	}
}

// TxsOf returns a frame's transactions.
func (r *Recorder) TxsOf(f FrameResult) []TxResult { return r.Txs[f.FirstTx:][:f.Txs] }

// OutcomesOf returns a transaction's outcomes, one for each operation.
func (r *Recorder) OutcomesOf(tx *TxResult) []Outcome { return r.Outcomes[tx.FirstOutcome:][:tx.Ops] }

// WorkToDeclare returns what a frame must declare for a transaction to get the same outcomes again.
// A frame keeps work back even for operations that turn out not to run.
func (r *Recorder) WorkToDeclare(tx *frame.Entry, result *TxResult) uint32 {
	switch {
	case result.Status != Executed:
		return FixedWork(tx)
	case slices.Contains(r.OutcomesOf(result), OutOfWork):
		return frame.TxWork
	}
	return result.Work
}

// EventsOf returns a transaction's events, in order.
func (r *Recorder) EventsOf(tx *TxResult) []Event { return r.Events[tx.FirstEvent:][:tx.Events] }

// extend adds an item that may hold anything, for the caller to fill in where it is. A literal would be built and then copied.
func extend[T any](items *[]T) *T {
	n := len(*items)
	if n == cap(*items) {
		*items = slices.Grow(*items, n+1) // append would copy a large block's events five times over
	}
	*items = (*items)[:n+1]
	return &(*items)[n]
}

func (h *Host) recordFrame(verdict Verdict) {
	if r := h.Recorder; r != nil {
		r.Frames = append(r.Frames, FrameResult{Verdict: verdict, FirstTx: r.frameTx, Txs: len(r.Txs) - r.frameTx})
		r.frameTx = len(r.Txs)
	}
}

func (h *Host) recordTx(tx *frame.Entry, account uint32, status Status, work uint32) {
	if r := h.Recorder; r != nil {
		t := extend(&r.Txs)
		t.Key, t.Sequence, t.Account, t.Status, t.Work = tx.Key, tx.Sequence, uint64(account), status, work
		t.Start, t.End = tx.Start, tx.End
		t.FirstOutcome, t.Ops = r.txOutcome, len(r.Outcomes)-r.txOutcome
		t.FirstEvent, t.Events = r.txEvent, len(r.Events)-r.txEvent
		r.txOutcome, r.txEvent = len(r.Outcomes), len(r.Events)
	}
}

func (h *Host) recordOutcome(outcome Outcome) {
	if r := h.Recorder; r != nil {
		r.Outcomes = append(r.Outcomes, outcome)
	}
}

func (h *Host) recordUnpaid(count int) {
	if r := h.Recorder; r != nil {
		r.Outcomes = lengthen(r.Outcomes, count)
		unpaid := r.Outcomes[len(r.Outcomes)-count:]
		for i := range unpaid {
			unpaid[i] = OutOfWork
		}
	}
}

// newEvent appends an event for the caller to fill in, or returns nil if none is wanted.
func (h *Host) newEvent(kind EventKind, account uint32, amount, after uint64) *Event {
	r := h.Recorder
	if r == nil || r.NoEvents {
		return nil
	}
	e := extend(&r.Events)
	*e = Event{}
	e.Kind, e.Op, e.Account, e.Amount, e.After = kind, uint8(len(r.Outcomes)-r.txOutcome), uint64(account), amount, after
	return e
}

func (h *Host) recordBalance(kind EventKind, account, other uint32, asset uint8, amount, after uint64, why Reason) {
	if e := h.newEvent(kind, account, amount, after); e != nil {
		e.Other, e.Asset, e.Reason = uint64(other), asset, why
	}
}

func (e *Event) setOrder(order *orderCell) {
	e.Market, e.Side, e.OrderID, e.Price = order.market, frame.Side(order.side), order.id, uint64(order.price)
}

func (h *Host) recordFill(maker *orderCell, taker, takerID uint32, lots, levelLots uint64) {
	if e := h.newEvent(Filled, maker.account, lots, levelLots); e != nil {
		e.setOrder(maker)
		e.Other, e.OtherOrderID = uint64(taker), takerID
	}
}

func (h *Host) recordOrder(kind EventKind, order *orderCell, levelLots uint64, why Reason) {
	if e := h.newEvent(kind, order.account, order.lots, levelLots); e != nil {
		e.setOrder(order)
		e.Reason = why
	}
}

func (h *Host) recordWithdrawal(number uint64, account uint32, w *frame.Withdrawal) {
	if e := h.newEvent(Withdrew, account, w.Amount, number); e != nil {
		e.Asset = w.Asset
		h.Recorder.Withdrawals = append(h.Recorder.Withdrawals, Withdrawal{Number: number, Withdrawal: *w})
	}
}

func (h *Host) recordKey(index uint64, key *keyCell) {
	kind := KeyAdded
	if key.revoked {
		kind = KeyRemoved
	} else if key.older == 0 {
		kind = AccountOpened
	}
	if h.newEvent(kind, key.account, 0, index) != nil && !key.revoked {
		h.Recorder.Keys = append(h.Recorder.Keys, key.view(index))
	}
}
