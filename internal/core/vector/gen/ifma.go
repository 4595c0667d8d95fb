package main

import (
	asm "github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/x86"
)

// ifma is the field on AVX-512's 52-bit multiply-add. A carried element has
// limbs a little over 2^51 at most. Products come out with limbs under 2^61.
type ifma struct{}

func (ifma) load(m operand.Mem) integers      { return loadIntegers(m) }
func (ifma) store(m operand.Mem, x integers)  { storeIntegers(m, x) }
func (ifma) fromIntegers(x integers) integers { return x }
func (ifma) toIntegers(x integers) integers   { return x }

// zero tells avo that x^x does not read x; otherwise it runs out of registers.
func zero() vec {
	z := asm.ZMM()
	i, _ := x86.VPXORQ(z, z, z)
	i.CancellingInputs = true
	asm.Instruction(i)
	return z
}

// foldColumns reduces ten columns to five with 2^255 = 19.
func foldColumns(col func(k int) vec) (r integers) {
	nineteen := splat(19)
	for k := range r {
		hi, lo := col(k+5), col(k)
		r[k] = do(asm.VPADDQ, lo, do(asm.VPMULLQ, hi, nineteen))
	}
	return r
}

func (ifma) mul(a, b integers) integers {
	return foldColumns(func(k int) vec {
		z := zero()
		if pairs(k-1, func(i, j int) { asm.VPMADD52HUQ(a[i], b[j], z) }) > 0 {
			asm.VPADDQ(z, z, z) // high halves weigh 2^52, twice the radix
		}
		pairs(k, func(i, j int) { asm.VPMADD52LUQ(a[i], b[j], z) })
		return z
	})
}

func (ifma) square(a integers) integers {
	return foldColumns(func(k int) vec {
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

// carry takes any element to limbs a little over 2^51.
func (ifma) carry(x integers) (r integers) {
	m := splat(mask51)
	r[0] = do(asm.VPANDQ, x[0], m)
	asm.VPMADD52LUQ(splat(19), do(asm.VPSRLQ, x[4], operand.U8(51)), r[0])
	for i := 1; i < 5; i++ {
		r[i] = do(asm.VPADDQ, do(asm.VPANDQ, x[i], m), do(asm.VPSRLQ, x[i-1], operand.U8(51)))
	}
	return r
}

func (ifma) add(a, b integers) (r integers) {
	for i := range r {
		r[i] = do(asm.VPADDQ, a[i], b[i])
	}
	return r
}

// sub adds 2^11 * p first, so b may be a product.
func (ifma) sub(a, b integers) (r integers) {
	for i := range r {
		r[i] = do(asm.VPSUBQ, do(asm.VPADDQ, a[i], splat(pLimb(i)<<11)), b[i])
	}
	return r
}

func (ifma) gather(to, table, idx operand.Mem) {
	negative, wide := asm.K(), asm.ZMM()
	asm.VPMOVZXDQ(idx, wide)
	asm.VPTESTMQ(splat(1), wide, negative)
	var words []vec
	for line := range 2 {
		words = append(words, cpu.loadColumns(func(lane int) operand.Mem { return entry(table, idx, lane).Offset(64 * line) })...)
	}
	for i := range limbs {
		plus, minus, t2d := get(words[i]), get(words[limbs+i]), words[2*limbs+i]
		asm.VMOVDQA64(words[limbs+i], negative, plus)
		asm.VMOVDQA64(words[i], negative, minus)
		asm.VPSUBQ(t2d, splat(2*pLimb(i)), negative, t2d)
		cpu.move(plus, to.Offset(atPlus+vectorSize*i))
		cpu.move(minus, to.Offset(atMinus+vectorSize*i))
		cpu.move(t2d, to.Offset(atT2d+vectorSize*i))
	}
}
