package frame

import "encoding/binary"

// Turn is the start of a sequenced frame that verifiers can run on several cores. The zero value is none.
// It stands after the frame's last transaction, before any extras, as varint [TxWork] + Txs ‖ varint Spare.
type Turn struct {
	Txs   int    // how many of the frame's transactions it has
	Spare uint32 // the work that each of its markets has beyond what is kept, and so has the rest of the frame
}

// MaxTurnSize is the most bytes that one takes.
const MaxTurnSize = 4

func (t Turn) append(dst []byte) []byte {
	if t.Txs == 0 {
		return dst
	}
	return binary.AppendUvarint(binary.AppendUvarint(dst, TxWork+uint64(t.Txs)), uint64(t.Spare))
}

// turn decodes that of a frame of count transactions, if one is next. No extra is so large.
func (c *cursor) turn(t *Turn, count int) {
	start := c.at
	first := c.uvarint()
	if first <= TxWork {
		c.at = start
		return
	}
	spare := c.uvarint()
	if first-TxWork > uint64(count) || spare > TxWork {
		c.fail(flawTrailing)
	}
	t.Txs, t.Spare, c.edition = int(first-TxWork), uint32(spare), max(c.edition, ExtrasEdition)
}

// Turn returns that of a frame that [Reader.Done] has found well formed.
func (r *Reader) Turn() Turn { return r.turn }

// Desk is where a turn serves a transaction: the one market in which it places and removes orders,
// or the one asset that it transfers with no reference. Any other transaction has [NoDesk].
type Desk uint32

// NoDesk is that of a transaction that cannot be in a turn.
const NoDesk Desk = 0

const (
	marketDesk Desk = 1 << (16 + iota)
	assetDesk
)

// IsMarket reports whether the desk is a market.
func (d Desk) IsMarket() bool { return d&marketDesk != 0 }

// Number returns the desk's market or asset.
func (d Desk) Number() uint16 { return uint16(d) }

func (op *Op) desk() Desk {
	switch op.Kind {
	case PlaceOrder, Replace, Cancel, CancelAll, RemoveEnded:
		return marketDesk | Desk(op.Market)
	case Transfer:
		if !op.HasReference() {
			return assetDesk | Desk(op.Asset)
		}
	default:
	}
	return NoDesk
}
