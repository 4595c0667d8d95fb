package main

import (
	asm "github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
)

// accumulate adds n rows of eight table points to eight running sums. An index
// is the point's byte offset in the table, plus 1 to subtract it. The row two
// ahead is prefetched, so idx needs two spare rows. Sums are left carried.
func accumulate() {
	asm.TEXT("accumulate", 0, "func(acc, table *uint64, idx *uint32, n int)")
	asm.Pragma("noescape")
	acc, table, idx := ptr("acc"), ptr("table"), ptr("idx")
	tmp := scratch(10 * feSize)
	slot := func(m operand.Mem, i int) operand.Mem { return m.Offset(i * feSize) }
	X, Y, Z, T := slot(acc, 0), slot(acc, 1), slot(acc, 2), slot(acc, 3)
	plus, minus, t2d := slot(tmp, 0), slot(tmp, 1), slot(tmp, 2)
	A, B, E, F, G, H := slot(tmp, 4), slot(tmp, 5), slot(tmp, 6), slot(tmp, 7), slot(tmp, 8), slot(tmp, 9)
	n := asm.Load(asm.Param("n"), asm.GP64())
	asm.Label("loop")
	entry := func(i, off int) operand.Mem {
		r := asm.GP64()
		asm.MOVL(idx.Offset(4*i), r.As32())
		asm.ANDQ(operand.I8(-2), r)
		return table.Idx(r, 1).Offset(off)
	}
	for i := range 8 {
		m := entry(16+i, 0)
		asm.PREFETCHT0(m)
		asm.PREFETCHT0(m.Offset(64))
	}
	negative, wide := asm.K(), asm.ZMM()
	asm.VPMOVZXDQ(idx, wide)
	asm.VPTESTMQ(splat(1), wide, negative)
	limbs := transpose8(func(i int) vec { return get(entry(i, 0)) })
	limbs = append(limbs, transpose8(func(i int) vec { return get(entry(i, 64)) })...)
	for i := range 5 {
		p, m := asm.ZMM(), asm.ZMM()
		asm.VMOVDQA64(limbs[i], p)
		asm.VMOVDQA64(limbs[5+i], negative, p)
		asm.VMOVDQA64(limbs[5+i], m)
		asm.VMOVDQA64(limbs[i], negative, m)
		asm.VPSUBQ(limbs[10+i], splat(2*pLimb(i)), negative, limbs[10+i])
		asm.VMOVDQU64(p, plus.Offset(64*i))
		asm.VMOVDQU64(m, minus.Offset(64*i))
		asm.VMOVDQU64(limbs[10+i], t2d.Offset(64*i))
	}
	// Mixed addition in extended coordinates, in the letters of Hisil, Wong, Carter and Dawson.
	store(A, mul(carry(sub(load(Y), load(X))), load(minus)))
	store(B, mul(carry(add(load(Y), load(X))), load(plus)))
	c := mul(carry(load(T)), load(t2d))
	store(E, carry(sub(load(B), load(A))))
	store(H, carry(add(load(B), load(A))))
	z := load(Z)
	d := add(z, z)
	store(F, carry(sub(d, c)))
	store(G, carry(add(d, c)))
	store(T, mul(load(E), load(H)))
	store(X, mul(load(E), load(F)))
	store(Y, mul(load(G), load(H)))
	store(Z, mul(load(F), load(G)))
	advance(32, idx)
	asm.DECQ(n)
	asm.JNZ(operand.LabelRef("loop"))
	for _, m := range []operand.Mem{X, Y, Z, T} {
		store(m, carry(load(m)))
	}
	asm.VZEROUPPER()
	asm.RET()
}
