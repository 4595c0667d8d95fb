//go:build !guest

package events

import (
	"slices"

	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/hint"
)

// The rules write a record through these. A nil recorder ignores them all.

// EndFrame closes the frame that the transactions since the last belong to.
func (r *Recorder) EndFrame(verdict Verdict) {
	if r != nil {
		if len(r.Frames)%writtenAhead == 0 { // a trial has one for each transaction
			willWrite(r.Frames)
		}
		r.Frames = append(r.Frames, FrameResult{Verdict: verdict, FirstTx: r.frameTx, Txs: len(r.Txs) - r.frameTx})
		r.frameTx = len(r.Txs)
	}
}

// EndTx closes the transaction that the outcomes and events since the last belong to.
func (r *Recorder) EndTx(tx *frame.Entry, account uint32, status Status, work uint32) {
	if r != nil {
		if len(r.Txs)%writtenAhead == 0 {
			willWrite(r.Txs)
		}
		t := extend(&r.Txs)
		t.Key, t.Sequence, t.Account, t.Status, t.Work = tx.Key, tx.Sequence, uint64(account), status, work
		t.Start, t.End = tx.Start, tx.End
		t.Lapsed, r.lapsed = r.lapsed, 0
		t.FirstOutcome, t.Ops = r.txOutcome, len(r.Outcomes)-r.txOutcome
		t.FirstEvent, t.Events = r.txEvent, len(r.Events)-r.txEvent
		r.txOutcome, r.txEvent = len(r.Outcomes), len(r.Events)
	}
}

// EndOp closes an operation.
func (r *Recorder) EndOp(outcome Outcome) {
	if r != nil {
		r.Outcomes = append(r.Outcomes, outcome)
	}
}

// Lapse enters an order in its transaction's [TxResult.Lapsed].
func (r *Recorder) Lapse(account, id uint32) {
	const odd = 0x9e3779b1 // 2^32 divided by the golden ratio
	if r != nil {
		r.lapsed = ((r.lapsed+account)*odd+id)*odd | 1
	}
}

// EndUnpaid closes so many operations as out of work.
func (r *Recorder) EndUnpaid(count int) {
	if r == nil {
		return
	}
	first := len(r.Outcomes)
	r.Outcomes = slices.Grow(r.Outcomes, count)[:first+count]
	for i := first; i < len(r.Outcomes); i++ {
		r.Outcomes[i] = OutOfWork
	}
}

// Add appends an event for the caller to fill in, or returns nil if none is wanted.
func (r *Recorder) Add(kind EventKind, account uint32, amount, after uint64) *Event {
	if r == nil || r.NoEvents && (kind != Filled || !r.Fills) {
		return nil
	}
	return r.add(kind, account, amount, after)
}

func (r *Recorder) add(kind EventKind, account uint32, amount, after uint64) *Event {
	if len(r.Events)%writtenAhead == 0 {
		willWrite(r.Events)
	}
	e := extend(&r.Events)
	*e = Event{}
	e.Kind, e.Op, e.Account, e.Amount, e.After = kind, uint8(len(r.Outcomes)-r.txOutcome), uint64(account), amount, after
	return e
}

// AddBalance reports a credit or a debit.
func (r *Recorder) AddBalance(kind EventKind, account, other uint32, asset uint16, amount, after uint64, why Reason) {
	if r != nil && (!r.NoEvents || why == ByTradingFee && r.Fills) {
		e := r.add(kind, account, amount, after)
		e.Other, e.Asset, e.Reason = uint64(other), asset, why
	}
}

// AddWithdrawal reports a new entry of the outbox.
func (r *Recorder) AddWithdrawal(number uint64, account uint32, w *frame.Withdrawal) {
	if e := r.Add(Withdrew, account, w.Amount, number); e != nil {
		e.Asset = w.Asset
		r.Withdrawals = append(r.Withdrawals, Withdrawal{Number: number, Withdrawal: *w})
	}
}

// AddKey reports that a key has been made or revoked.
func (r *Recorder) AddKey(key Key) {
	kind := KeyAdded
	if key.Revoked {
		kind = KeyRemoved
	} else if key.First {
		kind = AccountOpened
	}
	if r.Add(kind, uint32(key.Account), 0, key.Index) != nil && !key.Revoked {
		r.Keys = append(r.Keys, key)
	}
}

// extend adds an item that may hold anything, for the caller to fill in where it is. A literal would be built and then copied.
func extend[T any](items *[]T) *T {
	n := len(*items)
	if n == cap(*items) {
		*items = slices.Grow(*items, n+1) // append would copy a large block's events five times over
	}
	*items = (*items)[:n+1]
	return &(*items)[n]
}

// writtenAhead items are fetched at a time. A block's record is far larger than the cache, and
// among so many other misses the processor loses track of it. Each store would then hold up all that follow.
const writtenAhead = 4

//go:noinline
func willWrite[T any](items []T) {
	if first := len(items) + 2*writtenAhead; first+writtenAhead <= cap(items) {
		hint.WillRead(items[first : first+writtenAhead])
	}
}
