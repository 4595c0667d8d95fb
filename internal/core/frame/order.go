package frame

import (
	"encoding/binary"
	"math"
)

const (
	// FeeScale is what a rate of trading fees is a part of.
	FeeScale = 1_000_000
	// MaxFeeRate is the highest rate.
	MaxFeeRate = 10_000
	// SlippageScale is what a market order's slippage is a part of, and the highest slippage.
	SlippageScale = 10_000
)

// An order's tag holds its side and one of the first three times in force. From edition 2 it may
// have withOptions in place of that, and the order then ends with
//
//	u8 options ‖ [varint last block] ‖ [varint slippage]
const (
	withOptions = 3 << 1

	optionTimeInForce = 3
	optionLastBlock   = 4
	optionAtMarket    = 8
)

// Rests reports whether what does not trade at once joins the book.
func (t TimeInForce) Rests() bool { return t == GoodTillCancelled || t == PostOnly }

func (op *Op) hasOptions() bool {
	return op.TimeInForce == FillOrKill || op.LastBlock != 0 || op.AtMarket
}

func (op *Op) orderFlags() byte {
	if op.hasOptions() {
		return withOptions | byte(op.Side)
	}
	return byte(op.TimeInForce)<<1 | byte(op.Side)
}

func appendOptions(dst []byte, op *Op) []byte {
	if !op.hasOptions() {
		return dst
	}
	at := len(dst)
	dst = append(dst, byte(op.TimeInForce))
	if op.LastBlock != 0 {
		dst[at] |= optionLastBlock
		dst = binary.AppendUvarint(dst, op.LastBlock)
	}
	if op.AtMarket {
		dst[at] |= optionAtMarket
		dst = binary.AppendUvarint(dst, uint64(op.Slippage))
	}
	return dst
}

func (c *cursor) options(op *Op) {
	c.edition = max(c.edition, 2)
	options := c.byte()
	op.TimeInForce, op.LastBlock, op.AtMarket = TimeInForce(options&optionTimeInForce), 0, options&optionAtMarket != 0
	allowed := byte(optionTimeInForce | optionAtMarket)
	if op.TimeInForce.Rests() {
		allowed = optionTimeInForce | optionLastBlock
	}
	if options&optionLastBlock != 0 {
		op.LastBlock = c.block()
	}
	var slippage uint64
	if op.AtMarket {
		slippage = c.uvarint()
	}
	op.Slippage = uint16(slippage)
	if options&^allowed != 0 || slippage > SlippageScale || !op.hasOptions() {
		c.fail(flawOptions)
	}
}

// block decodes the last block of an order or of a dead man's switch.
func (c *cursor) block() uint64 {
	height := c.uvarint()
	if height > math.MaxUint32 {
		c.fail(flawBlock)
	}
	return height
}
