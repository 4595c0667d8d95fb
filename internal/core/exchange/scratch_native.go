//go:build !guest

package exchange

import (
	"github.com/tidewell/quayside/internal/core/frame"
)

// Scratch is a frame, decoded for [Execute]. Decoding needs no state, so any goroutine can do it ahead of time.
type Scratch struct {
	entries    []frame.Entry
	firstOps   []uint32 // where each entry's operations start
	ops        []packedOp
	long       []frame.Op // those that do not pack
	trades     int        // about how many of ops go to a market
	edition    uint32
	wellFormed bool
	work       uint32 // the most that it may use

	next    uint32 // of ops, while it runs
	scout   *Host  // if set, it fetches for those from scouted on when they are reached
	scouted uint32
}

// packedOp is an operation in a fifth of the bytes, which have to cross between cores.
type packedOp struct {
	kind        frame.OpKind // 0 if it is in Scratch.long, at id
	side        frame.Side
	timeInForce frame.TimeInForce
	where       uint8 // the market or the asset
	id          uint32
	target      uint64 // the price, the payee or the key
	size        uint64 // the lots or the amount
}

func (p *packedOp) unpack(op *frame.Op) {
	op.Kind, op.Side, op.TimeInForce, op.OrderID = p.kind, p.side, p.timeInForce, p.id
	op.Market, op.Asset = p.where, p.where
	op.Price, op.Account, op.Key = p.target, p.target, p.target
	op.Lots, op.Amount = p.size, p.size
	op.Reference = frame.Reference{}
}

// Decode reads a frame, which may hold any bytes. It leaves out the operations of one that is not authentic.
func (s *Scratch) Decode(p *frame.Placed, authentic bool) {
	s.reset()
	if p.Kind == frame.Deposit || p.Kind == frame.Upgrade {
		return
	}
	reader := frame.NewReader(p.Kind, p.Bytes)
	for more := true; more; {
		entry := extend(&s.entries)
		*entry = frame.Entry{}
		more = reader.Next(entry)
	}
	s.entries = s.entries[:len(s.entries)-1]
	s.edition, s.wellFormed = reader.Edition(), reader.Done()
	if !s.wellFormed || !authentic {
		return
	}
	_, s.work = frame.Cost(p.Kind, p.Bytes)
	for i := range s.entries {
		ops := s.entries[i].OpReader(p.Bytes)
		s.addOps(&ops)
	}
}

// DecodeTxs reads up to [frame.MaxSignatures] transactions that are in no frame yet, for [Host.TryDecoded].
func (s *Scratch) DecodeTxs(txs []frame.Tx) {
	s.reset()
	for i := range txs {
		s.entries = append(s.entries, txs[i].Entry)
		ops := txs[i].OpReader()
		s.addOps(&ops)
	}
	s.wellFormed, s.work = true, uint32(len(txs))*frame.TxWork
}

// Ops returns how many operations were decoded, and about how many of those go to a market.
func (s *Scratch) Ops() (all, trades int) { return len(s.ops), s.trades }

func (s *Scratch) reset() {
	*s = Scratch{entries: s.entries[:0], firstOps: s.firstOps[:0], ops: s.ops[:0], long: s.long[:0]}
}

func (s *Scratch) addOps(reader *frame.OpReader) {
	s.firstOps = append(s.firstOps, uint32(len(s.ops)))
	var op frame.Op
	for reader.Next(&op) {
		p := extend(&s.ops)
		if op.HasReference() || op.Kind == frame.Withdraw || op.Kind == frame.OpenAccount || op.Kind == frame.AddKey {
			*p, s.long = packedOp{id: uint32(len(s.long))}, append(s.long, op)
			continue
		}
		if op.Kind != frame.Transfer {
			s.trades++
		}
		// The fields that an operation lacks are zero.
		p.kind, p.side, p.timeInForce, p.where, p.id = op.Kind, op.Side, op.TimeInForce, op.Market|op.Asset, op.OrderID
		p.target, p.size = op.Price|op.Account|op.Key, op.Lots|op.Amount
	}
}

func (s *Scratch) transactions(frame.Kind, []byte) (entries []frame.Entry, edition uint32, wellFormed bool) {
	return s.entries, s.edition, s.wellFormed
}

func (s *Scratch) operations(tx int, _ []byte) opReader {
	s.next = s.firstOps[tx]
	return opReader{s, s.next + uint32(s.entries[tx].Ops)}
}

// opReader walks the operations of one transaction.
type opReader struct {
	scratch *Scratch
	end     uint32
}

// Next is [frame.OpReader.Next], but leaves junk in the fields that the operation lacks.
func (r *opReader) Next(op *frame.Op) bool {
	s := r.scratch
	if s.next == r.end {
		return false
	}
	if s.next >= s.scouted && s.scout != nil {
		s.scout.scoutMore(s)
	}
	s.opAt(s.next, op)
	s.next++
	return true
}

// passUnpaid is a shortcut over the next operations that are sure to be out of work. A block can hold 20 million.
func (x *exchange) passUnpaid(r *opReader) {
	if x.work.exhausted {
		x.host.recordUnpaid(r.passUnpaid(x.work.allowance - x.work.used))
	}
}

// passUnpaid goes on to the next cancel that the work left could pay for, and returns how many operations it has passed.
// The meter need not hear of the cancels among them, since what it sets aside no longer matters once none can be paid for.
func (r *opReader) passUnpaid(left uint32) (count int) {
	s := r.scratch
	ops := s.ops[s.next:r.end]
	for ; count < len(ops); count++ {
		if kind := ops[count].kind; kind == frame.CancelAll && left >= BaseWork || kind == frame.Cancel && left >= CancelWork {
			break
		}
	}
	s.next += uint32(count)
	return count
}

func (s *Scratch) opAt(n uint32, op *frame.Op) {
	if p := &s.ops[n]; p.kind != 0 {
		p.unpack(op)
	} else {
		*op = s.long[p.id]
	}
}
