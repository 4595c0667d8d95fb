package frame

import "math"

// Entry is one transaction inside a frame. It holds offsets and not slices,
// so it can be kept without keeping the frame.
type Entry struct {
	Key        uint64 // the signer's index in the key table
	Sequence   uint64
	LastBlock  uint64 // the last in which it may take effect, or 0 for any
	Ops        int    // how many operations it has
	Start, End int    // the body is data[Start:End], and R follows it
	Extra      uint32 // see [Reader.ReadExtras]
	Desk       Desk
	Counts
	Reach Reach
	opsAt int
}

// Reach is how many markets and assets, counting from 0, hold the desks of all of a transaction's operations. Each count stops at
// 255, which is also what an operation with [NoDesk] makes it.
type Reach struct{ Markets, Assets uint8 }

func (r *Reach) add(d Desk) {
	count := uint8(min(d.Number(), math.MaxUint8-1)) + 1
	switch {
	case d == NoDesk:
		r.Markets = math.MaxUint8
	case d.IsMarket():
		r.Markets = max(r.Markets, count)
	default:
		r.Assets = max(r.Assets, count)
	}
}

// Dated starts the second series of a forced transaction's sequence numbers. From edition 2, Dated + n is good
// once, from ledger block n on, and until the key uses a higher one. So only the ledger is needed to choose it.
const Dated = 1 << 63

// Counts sorts a transaction's operations by what they cost. The others cost what a transfer with no reference does.
type Counts struct {
	Orders, Cancels, CancelAlls uint16
	Revocations                 uint16 // of a key by its number
	Grants                      uint16 // and all other revocations, approvals, their uses, and unguards
	Replacements                uint16 // and sweeps, and collections of fees
	Removals                    uint16
	Expiring                    uint16 // of the orders and replacements, those that name a last block
	References                  uint16 // transfers that have one, and operations on earmarks
	Aliases                     uint16 // of all those, and one more for each new earmark
	PublicKeys                  uint16 // withdrawals, new accounts, new or kept keys, and guards
	IsStep                      bool   // it starts with a [UseApproval]
}

// Body returns the entry's signed bytes, within the frame's data.
func (e *Entry) Body(data []byte) []byte { return data[e.Start:e.End] }

// R returns the first half of the entry's signature, within the frame's data.
func (e *Entry) R(data []byte) *[PointSize]byte { return (*[PointSize]byte)(data[e.End:]) }

// OpReader returns a reader of the entry's operations, within the frame's data.
func (e *Entry) OpReader(data []byte) OpReader {
	return OpReader{cursor: cursor{data: data[:e.End], at: e.opsAt}, more: true}
}

// S returns the scalar that ends a well-formed sequenced or forced frame.
func S(data []byte) *[ScalarSize]byte { return (*[ScalarSize]byte)(data[len(data)-ScalarSize:]) }

// Reader walks the transactions of a sequenced or forced frame:
//
//	r := frame.NewReader(kind, data)
//	for tx := (frame.Entry{}); r.Next(&tx); { ... }
//	if !r.Done() { /* malformed */ }
type Reader struct {
	cursor cursor
	left   int
	extras int // how many the frame may have
	turn   Turn
}

// NewReader returns a reader of data, which may be any bytes. A deposit holds
// no transactions, and reads as malformed.
func NewReader(kind Kind, data []byte) Reader {
	var start, count, extras int
	if kind == Forced {
		count = 1
	} else if h, ok := ReadHeader(data); ok && kind == Sequenced && h.InBounds() && h.Size() == len(data) {
		start, count, extras = HeaderSize, int(h.Signatures), int(h.Signatures)
	}
	if count == 0 || len(data) < start+ScalarSize || len(data) > MaxFrameSize {
		return Reader{cursor: cursor{flaw: flawShort}}
	}
	return Reader{cursor: cursor{data: data[:len(data)-ScalarSize], at: start}, left: count, extras: extras}
}

// Next decodes the next transaction into tx. It returns false at the end of
// the frame or at a flaw; [Reader.Done] tells which. It must yield every transaction that
// a retired guest's reader does, since witnesses hold the keys of those.
func (r *Reader) Next(tx *Entry) bool {
	if r.left == 0 || r.cursor.flaw != flawNone {
		return false
	}
	r.left--
	r.cursor.body(tx)
	whole := r.cursor.skip(PointSize) && r.cursor.flaw == flawNone
	if whole && r.left == 0 && r.cursor.at < len(r.cursor.data) {
		if r.cursor.turn(&r.turn, r.extras); r.cursor.at < len(r.cursor.data) {
			r.cursor.extras(r.extras)
		}
	}
	return whole
}

// Done reports whether the whole frame has been read and was well formed.
func (r *Reader) Done() bool {
	return r.left == 0 && r.cursor.flaw == flawNone && r.cursor.at == len(r.cursor.data)
}

// Edition returns the first edition of the rules that can read the transactions
// so far. To an earlier one the frame is malformed.
func (r *Reader) Edition() uint32 { return r.cursor.edition }

// WellFormed reports whether data is a sequenced or forced frame that decodes
// to exactly the transactions that it declares. It checks no signature.
func WellFormed(kind Kind, data []byte) bool {
	r := NewReader(kind, data)
	var tx Entry
	for r.Next(&tx) {
		continue
	}
	return r.Done()
}

// OpReader walks the operations of one transaction.
type OpReader struct {
	cursor cursor
	more   bool
}

// Next decodes the next operation into op, and returns false after the last.
func (r *OpReader) Next(op *Op) bool {
	if !r.more {
		return false
	}
	*op = Op{}
	r.more = r.cursor.op(op)
	return r.cursor.flaw == flawNone
}
