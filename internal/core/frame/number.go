package frame

import "math"

// How many assets and markets a chain can list in its life.
const (
	MaxAssets  = 1 << 14
	MaxMarkets = 1 << 14
)

// AllMarkets is the market of a CancelAll that means every market. No asset or market has that number.
const AllMarkets = math.MaxUint16

// An operation has one byte for its asset or market, in which allByte stands for [AllMarkets].
// For any other number from allByte on, that is the low byte, and tagWide ‖ high byte comes before the operation.
const (
	allByte = math.MaxUint8
	tagWide = tagMore
)

// subject returns the asset or the market that an operation names, or 0.
func (op *Op) subject() uint16 {
	switch op.Kind {
	case Transfer, Withdraw, AddPayingKey, Earmark:
		return op.Asset
	case PlaceOrder, Replace, Cancel, CancelAll, Grant, RemoveEnded, CollectFees:
		return op.Market
	default:
		return 0
	}
}

func isWide(number uint16) bool { return number >= allByte && number != AllMarkets }

func appendWide(dst []byte, op *Op) []byte {
	if !isWide(op.subject()) {
		return dst
	}
	return append(dst, tagWide, byte(op.subject()>>8))
}

// number decodes the byte of an asset or a market.
func (c *cursor) number() uint16 {
	low := uint16(c.byte())
	if low == allByte {
		return AllMarkets
	}
	return low
}

// widen gives a decoded operation the high byte that came before it.
func (c *cursor) widen(op *Op, high byte) {
	c.edition = max(c.edition, 2)
	number := uint16(high)<<8 | op.subject()&allByte
	if op.Kind == Transfer || op.Kind == Withdraw || op.Kind == AddPayingKey || op.Kind == Earmark {
		op.Asset = number
	} else {
		op.Market = number
	}
	if !isWide(op.subject()) {
		c.fail(flawWide)
	}
}
