package main

import (
	asm "github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
)

// xorEntries is described at Kernels.XOREntries. It has no branch that is hard to predict, so the cells' cache misses overlap.
func xorEntries() {
	kernel("xorEntries", "func(pages *[256]*byte, absent *byte, marks *[256]uint64, entries *byte, limit int) int", func() {
		pages, absent, marks, first, limit := number("pages"), number("absent"), number("marks"), number("entries"), number("limit")
		at, ones, one := asm.GP64(), asm.GP64(), asm.GP32()
		asm.MOVQ(first, at)
		asm.ADDQ(first, limit)
		asm.MOVQ(operand.U64(0x0101010101010101), ones)
		asm.MOVL(operand.U32(1), one)

		asm.Label("entry")
		cell, page, address := asm.GP64(), asm.GP64(), asm.GP64()
		asm.MOVBQZX(operand.Mem{Base: at}, cell)
		asm.MOVBQZX(operand.Mem{Base: at, Disp: 1}, page)
		asm.MOVQ(operand.Mem{Base: pages, Index: page, Scale: 8}, address)
		asm.CMPQ(address, absent)
		asm.JEQ(operand.LabelRef("done"))
		group := asm.GP32()
		asm.MOVL(cell.As32(), group)
		asm.SHRL(operand.U8(3), group)
		asm.SHLXL(group, one, group)
		asm.ORL(group, operand.Mem{Base: marks, Index: page, Scale: 8})
		asm.SHLQ(operand.U8(6), cell)
		asm.ADDQ(cell, address)

		words, count, masks, size := asm.GP64(), asm.GP64(), asm.GP64(), asm.GP64()
		asm.MOVBQZX(operand.Mem{Base: at, Disp: 2}, words)
		asm.POPCNTQ(words, count)
		asm.MOVQ(count, size)
		asm.SHLQ(operand.U8(3), size)
		asm.BZHIQ(size, operand.Mem{Base: at, Disp: 3}, masks)
		asm.POPCNTQ(masks, size)
		asm.LEAQ(operand.Mem{Base: at, Index: count, Scale: 1, Disp: 3}, at)
		packed, change, mask := get(operand.Mem{Base: at}), asm.ZMM(), asm.K()
		asm.ADDQ(size, at)
		asm.PDEPQ(ones, words, words)
		asm.IMUL3Q(operand.U32(255), words, words)
		asm.PDEPQ(words, masks, masks)
		asm.KMOVQ(masks, mask)
		asm.VPXORQ(change, change, change) // some processors would otherwise wait for its last value
		asm.VPEXPANDB_Z(packed, mask, change)
		cpu.move(do(asm.VPXORQ, change, operand.Mem{Base: address}), operand.Mem{Base: address})
		asm.CMPQ(at, limit)
		asm.JB(operand.LabelRef("entry"))

		asm.Label("done")
		asm.SUBQ(number("entries"), at)
		asm.Store(at, asm.ReturnIndex(0))
	})
}
