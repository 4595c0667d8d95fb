package main

import (
	asm "github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
)

// lanes4 transposes the 128-bit lanes of four registers.
func lanes4(a, b, c, d vec) [4]vec {
	shuf := func(x, y vec, imm operand.U8) vec { z := asm.ZMM(); asm.VSHUFI64X2(imm, y, x, z); return z }
	u0, u1, u2, u3 := shuf(a, b, 0x88), shuf(a, b, 0xdd), shuf(c, d, 0x88), shuf(c, d, 0xdd)
	return [4]vec{shuf(u0, u2, 0x88), shuf(u1, u3, 0x88), shuf(u0, u2, 0xdd), shuf(u1, u3, 0xdd)}
}

// words4 transposes 32-bit words inside each lane of four registers.
func words4(r []vec) [4]vec {
	a, b := do(asm.VPUNPCKLDQ, r[0], r[1]), do(asm.VPUNPCKHDQ, r[0], r[1])
	c, d := do(asm.VPUNPCKLDQ, r[2], r[3]), do(asm.VPUNPCKHDQ, r[2], r[3])
	return [4]vec{do(asm.VPUNPCKLQDQ, a, c), do(asm.VPUNPCKHQDQ, a, c), do(asm.VPUNPCKLQDQ, b, d), do(asm.VPUNPCKHQDQ, b, d)}
}

// transpose8 turns eight rows of eight 64-bit words into eight columns.
func transpose8(row func(int) vec) []vec {
	var t [2][4]vec
	for i := range 4 {
		a, b := row(2*i), row(2*i+1)
		t[0][i], t[1][i] = do(asm.VPUNPCKLQDQ, a, b), do(asm.VPUNPCKHQDQ, a, b)
	}
	out := make([]vec, 8)
	for j, v := range t {
		for l, z := range lanes4(v[0], v[1], v[2], v[3]) {
			out[2*l+j] = z
		}
	}
	return out
}

// loadBlocks16 loads sixteen 64-byte blocks, with word i of each in register i.
func loadBlocks16(in operand.Mem) []vec {
	var t [4][4]vec
	for g := range t {
		m := in.Offset(256 * g)
		t[g] = words4([]vec{get(m), get(m.Offset(64)), get(m.Offset(128)), get(m.Offset(192))})
	}
	out := make([]vec, 16)
	for j := range 4 {
		for l, z := range lanes4(t[0][j], t[1][j], t[2][j], t[3][j]) {
			out[4*l+j] = z
		}
	}
	return out
}

// storeDigests16 stores sixteen 32-byte digests, from word i of each in register i.
func storeDigests16(out operand.Mem, h []vec) {
	lo, hi := words4(h[:4]), words4(h[4:8])
	for j := 0; j < 4; j += 2 {
		for l, z := range lanes4(lo[j], hi[j], lo[j+1], hi[j+1]) {
			asm.VMOVDQU64(z, out.Offset(32*(4*l+j)))
		}
	}
}
