package main

import (
	asm "github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
)

// isa is what AVX-512 and AVX2 spell differently.
type isa struct {
	name      string
	lanes     int // of 64 bits in a register
	registers int
	register  func() vec
	move, and instruction

	// choose takes y where x has a bit set, and z elsewhere.
	choose, majority func(x, y, z vec) vec
	// mix is the XOR of three rotations of x to the right. The last may be a shift.
	mix func(s sha2, x vec, by [3]operand.U8, shiftLast bool) vec

	// loadColumns reads the same few words from each lane's row, and gives a
	// register for each word. storeColumns does the reverse.
	columns      int
	loadColumns  func(row func(lane int) operand.Mem) []vec
	storeColumns func(row func(lane int) operand.Mem, columns []vec)
}

var avx512 = isa{
	name: "AVX512", lanes: 8, registers: 32, register: asm.ZMM, move: asm.VMOVDQU64, and: asm.VPANDQ,
	choose: ternary(0xca), majority: ternary(0xe8),
	mix: func(s sha2, x vec, by [3]operand.U8, shiftLast bool) vec {
		first, last := do(s.ror, x, by[0]), s.ror
		if shiftLast {
			last = s.shr
		}
		asm.VPTERNLOGD(operand.U8(0x96), do(s.ror, x, by[1]), do(last, x, by[2]), first)
		return first
	},
	columns: 8,
	loadColumns: func(row func(int) operand.Mem) []vec {
		return transpose8(func(lane int) vec { return get(row(lane)) })
	},
	storeColumns: func(row func(int) operand.Mem, columns []vec) {
		for lane, words := range transpose8(func(i int) vec { return columns[i] }) {
			cpu.move(words, row(lane))
		}
	},
}

// ternary returns the bitwise function with the given truth table.
func ternary(table operand.U8) func(x, y, z vec) vec {
	return func(x, y, z vec) vec {
		result := get(x)
		asm.VPTERNLOGD(table, z, y, result)
		return result
	}
}

var avx2 = isa{
	name: "AVX2", lanes: 4, registers: 16, register: asm.YMM, and: ops3(asm.VPAND),
	move:     func(ops ...operand.Op) { asm.VMOVDQU(ops[0], ops[1]) },
	choose:   func(x, y, z vec) vec { return xor(do(cpu.and, x, y), do(ops3(asm.VPANDN), x, z)) },
	majority: func(x, y, z vec) vec { return xor(do(cpu.and, x, xor(y, z)), do(cpu.and, y, z)) },
	mix: func(_ sha2, x vec, by [3]operand.U8, shiftLast bool) vec {
		rotate := func(n operand.U8) vec { return xor(do(asm.VPSRLQ, x, n), do(asm.VPSLLQ, x, 64-n)) }
		if shiftLast {
			return xor(xor(rotate(by[0]), rotate(by[1])), do(asm.VPSRLQ, x, by[2]))
		}
		return xor(xor(rotate(by[0]), rotate(by[1])), rotate(by[2]))
	},
	columns: 2,
	loadColumns: func(row func(int) operand.Mem) []vec {
		even, odd := asm.YMM(), asm.YMM()
		for i, z := range []vec{even, odd} {
			asm.VBROADCASTI128(row(i), z)
			asm.VINSERTI128(operand.U8(1), row(i+2), z, z)
		}
		return []vec{do(asm.VPUNPCKLQDQ, even, odd), do(asm.VPUNPCKHQDQ, even, odd)}
	},
	storeColumns: func(row func(int) operand.Mem, columns []vec) {
		for i, unpack := range []instruction{asm.VPUNPCKLQDQ, asm.VPUNPCKHQDQ} {
			z := do(unpack, columns[0], columns[1])
			asm.VMOVDQU(z.AsX(), row(i))
			asm.VEXTRACTI128(operand.U8(1), z, row(i+2))
		}
	},
}

// ops3 adapts an instruction that has no masked form.
func ops3(op func(a, b, out operand.Op)) instruction {
	return func(ops ...operand.Op) { op(ops[0], ops[1], ops[2]) }
}

func xor(x, y operand.Op) vec { return do(ops3(asm.VPXOR), x, y) }
