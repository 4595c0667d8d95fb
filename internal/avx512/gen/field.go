package main

import (
	asm "github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
)

// A field element is five limbs in radix 2^51. IFMA needs limbs under 2^52
// ("carried"). Products come out "raw", with limbs under 2^61.
type fe [5]vec

const feSize, mask51 = 320, 1<<51 - 1

func load(m operand.Mem) (x fe) {
	for i := range x {
		x[i] = get(m.Offset(64 * i))
	}
	return
}

func store(m operand.Mem, x fe) {
	for i := range x {
		asm.VMOVDQU64(x[i], m.Offset(64*i))
	}
}

// fold reduces ten columns to five with 2^255 = 19.
func fold(col func(k int) vec) (r fe) {
	for k := range r {
		hi, lo := col(k+5), col(k)
		x3 := do(asm.VPADDQ, do(asm.VPADDQ, hi, hi), hi)
		r[k] = do(asm.VPADDQ, do(asm.VPADDQ, lo, do(asm.VPSLLQ, hi, operand.U8(4))), x3)
	}
	return
}

// pairs calls f for each pair of limbs whose product lies in column k, and counts them.
func pairs(k int, f func(i, j int)) (n int) {
	for i := max(0, k-4); i <= min(4, k); i++ {
		f(i, k-i)
		n++
	}
	return
}

func mul(a, b fe) fe {
	return fold(func(k int) vec {
		z := zero()
		if pairs(k-1, func(i, j int) { asm.VPMADD52HUQ(a[i], b[j], z) }) > 0 {
			asm.VPADDQ(z, z, z) // high halves weigh 2^52, twice the radix
		}
		pairs(k, func(i, j int) { asm.VPMADD52LUQ(a[i], b[j], z) })
		return z
	})
}

func square(a fe) fe {
	return fold(func(k int) vec {
		z, used := zero(), false
		madd := func(op func(...operand.Op), k int, diagonal bool) {
			pairs(k, func(i, j int) {
				if i <= j && (i == j) == diagonal {
					op(a[i], a[j], z)
					used = true
				}
			})
		}
		double := func() {
			if used {
				asm.VPADDQ(z, z, z)
			}
		}
		madd(asm.VPMADD52HUQ, k-1, false)
		double()
		madd(asm.VPMADD52LUQ, k, false)
		madd(asm.VPMADD52HUQ, k-1, true)
		double()
		madd(asm.VPMADD52LUQ, k, true)
		return z
	})
}

// carry takes a raw element to limbs a little over 2^51.
func carry(x fe) (r fe) {
	m := splat(mask51)
	r[0] = do(asm.VPANDQ, x[0], m)
	asm.VPMADD52LUQ(splat(19), do(asm.VPSRLQ, x[4], operand.U8(51)), r[0])
	for i := 1; i < 5; i++ {
		r[i] = do(asm.VPADDQ, do(asm.VPANDQ, x[i], m), do(asm.VPSRLQ, x[i-1], operand.U8(51)))
	}
	return
}

func add(a, b fe) (r fe) {
	for i := range r {
		r[i] = do(asm.VPADDQ, a[i], b[i])
	}
	return
}

// pLimb returns a limb of the prime p = 2^255 - 19.
func pLimb(i int) uint64 {
	if i == 0 {
		return mask51 - 18
	}
	return mask51
}

// sub adds 2^11 * p first, so b may be raw.
func sub(a, b fe) (r fe) {
	for i := range r {
		r[i] = do(asm.VPSUBQ, do(asm.VPADDQ, a[i], splat(pLimb(i)<<11)), b[i])
	}
	return
}

// freeze gives the unique representative below p of a carried element.
func freeze(x fe) fe {
	q := splat(19)
	for i := range x {
		q = do(asm.VPSRLQ, do(asm.VPADDQ, x[i], q), operand.U8(51))
	}
	asm.VPMADD52LUQ(splat(19), q, x[0])
	for i := range x {
		if i < 4 {
			asm.VPADDQ(do(asm.VPSRLQ, x[i], operand.U8(51)), x[i+1], x[i+1])
		}
		x[i] = do(asm.VPANDQ, x[i], splat(mask51))
	}
	return x
}

func fieldKernels() {
	binary := func(name string, f func(a, b fe) fe) {
		asm.TEXT(name, asm.NOSPLIT, "func(out, a, b *uint64, n int)")
		asm.Pragma("noescape")
		out, a, b := ptr("out"), ptr("a"), ptr("b")
		loop(func() { store(out, carry(f(load(a), load(b)))); advance(feSize, out, a, b) })
	}
	unary := func(name string, f func(a fe) fe) {
		asm.TEXT(name, asm.NOSPLIT, "func(out, a *uint64, n int)")
		asm.Pragma("noescape")
		out, a := ptr("out"), ptr("a")
		loop(func() { store(out, f(load(a))); advance(feSize, out, a) })
	}
	binary("feMul", mul)
	binary("feAdd", add)
	binary("feSub", sub)
	unary("feSquare", func(a fe) fe { return carry(square(a)) })
	unary("feFreeze", freeze)
}
