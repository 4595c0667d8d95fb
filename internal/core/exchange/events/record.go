//go:build !guest

package events

import "github.com/tidewell/quayside/internal/core/frame"

// Recorder collects what happened, in flat slices that hold no pointers. Each
// frame owns a run of Txs, and each transaction a run of Outcomes and of Events.
// The zero value records everything.
type Recorder struct {
	// NoEvents leaves Events, Withdrawals and Keys empty.
	NoEvents bool
	// Fills keeps those and their fees in Events, in spite of NoEvents.
	Fills bool

	Frames      []FrameResult
	Txs         []TxResult // a deposit is one, with one outcome; a skipped frame has none
	Outcomes    []Outcome
	Events      []Event
	Withdrawals []Withdrawal // one for each Withdrew event
	Keys        []Key        // one for each AccountOpened or KeyAdded event

	// Where the frame and the transaction in progress begin.
	frameTx, txOutcome, txEvent int
	lapsed                      uint32
}

// FrameResult is what became of a frame.
type FrameResult struct {
	Verdict      Verdict
	FirstTx, Txs int
}

// TxResult is what became of a transaction or a deposit.
type TxResult struct {
	Key, Sequence uint64 // zero for a deposit
	Account       uint64 // the signer's, or the one credited; NoAccount for a refund
	Status        Status
	Work          uint32
	// Lapsed sums up the orders that it found ended by the height. Another block may give other trades for the same outcomes and work.
	Lapsed             uint32
	Start, End         int // its body, in the frame's bytes
	FirstOutcome, Ops  int // Ops is 0 unless it was Executed
	FirstEvent, Events int
}

// Event is one change of state. Its [EventKind] says what the fields mean.
type Event struct {
	Kind                  EventKind
	Reason                Reason
	Op                    uint8 // which operation of its transaction caused it
	Side                  frame.Side
	Asset, Market         uint16
	OrderID, OtherOrderID uint32
	Account, Other        uint64
	Price, Amount, After  uint64
}

// Reset empties the recorder and keeps its memory.
func (r *Recorder) Reset() {
	*r = Recorder{
		NoEvents: r.NoEvents, Fills: r.Fills, Frames: r.Frames[:0], Txs: r.Txs[:0], Outcomes: r.Outcomes[:0],
		Events: r.Events[:0], Withdrawals: r.Withdrawals[:0], Keys: r.Keys[:0],
	}
}

// TxsOf returns a frame's transactions.
func (r *Recorder) TxsOf(f FrameResult) []TxResult { return r.Txs[f.FirstTx:][:f.Txs] }

// OutcomesOf returns a transaction's outcomes, one for each operation.
func (r *Recorder) OutcomesOf(tx *TxResult) []Outcome { return r.Outcomes[tx.FirstOutcome:][:tx.Ops] }

// EventsOf returns a transaction's events, in order.
func (r *Recorder) EventsOf(tx *TxResult) []Event { return r.Events[tx.FirstEvent:][:tx.Events] }
