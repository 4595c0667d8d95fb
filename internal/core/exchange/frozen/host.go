// Package frozen is editions 0 and 1 of the exchange's rules. It must give the roots of their
// retired guest images for ever, so nothing in it may change. Package rules explains the design.
package frozen

import (
	"github.com/tidewell/quayside/internal/core/exchange/decoded"
	. "github.com/tidewell/quayside/internal/core/exchange/events"
	"github.com/tidewell/quayside/internal/core/exchange/host"
	"github.com/tidewell/quayside/internal/core/frame"
)

// Host runs frames in order. It is for one goroutine at a time.
type Host struct {
	*host.Base
	market market
}

// NewHost returns one over base.
func NewHost(base *host.Base) *Host { return &Host{Base: base} }

// NewBlock makes every account and key usable, as a block's first frame does.
func (h *Host) NewBlock() {
	var x exchange
	x.begin(h, true)
	x.end()
}

// Try runs sequenced transactions that are in no frame, each with a whole allowance of work, and records each as a frame.
func (h *Host) Try(f *decoded.Frame, txs []frame.Tx, height, paid uint64) {
	var x exchange
	x.begin(h, false)
	x.height, x.paid = height, paid
	for i := range txs {
		x.try(f, i, &txs[i])
	}
	x.end()
}

func (x *exchange) try(s *decoded.Frame, i int, tx *frame.Tx) {
	status, work := UnknownKey, uint32(0)
	x.account = NoAccount
	if x.canTry(tx) {
		ops := operations(s, i)
		status, work = x.transaction(&tx.Entry, false, &ops, whole(frame.TxWork))
	}
	x.host.recordTx(&tx.Entry, x.account, status, work)
	x.host.recordFrame(Applied)
}

func (x *exchange) canTry(tx *frame.Tx) bool {
	return tx.Key < uint64(x.counters.usableKeys) && tx.Edition <= x.params.edition
}

// opReader walks the operations of one transaction.
type opReader struct {
	frame     *decoded.Frame
	next, end uint32
}

func operations(f *decoded.Frame, tx int) opReader {
	return opReader{f, f.FirstOps[tx], f.FirstOps[tx] + uint32(f.Entries[tx].Ops)}
}

func (r *opReader) Next(op *frame.Op) bool {
	if r.next == r.end {
		return false
	}
	r.frame.OpAt(r.next, op)
	r.next++
	return true
}

// passUnpaid is a shortcut over the next operations that are sure to be out of work. A block can hold 20 million.
// The meter need not hear of the cancels among them, since what it sets aside no longer matters once none can be paid for.
func (x *exchange) passUnpaid(r *opReader) {
	if x.work.exhausted {
		left := x.work.allowance - x.work.used
		paid := r.frame.Until(r.next, r.end, left >= CancelWork, left >= BaseWork)
		x.host.Recorder.EndUnpaid(int(paid - r.next))
		r.next = paid
	}
}
