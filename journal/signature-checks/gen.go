//go:build ignore

// These are the field kernels that lost in journal/signature-checks.md: ten limbs
// on AVX2's 32-bit multiplier, and four words on MULX and ADX. run.sh times them.
// Like the winner, each call works on 32 independent elements.
package main

import (
	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

func main() {
	for _, name := range []string{"Mul", "Square"} {
		kernel("limbs"+name, 8, 320, func(out, a, b Mem) { tenLimbs(out, a, b, name == "Square") })
		kernel("words"+name, 32, 32, func(out, a, b Mem) { fourWords(out, a, b, name == "Square") })
	}
	Generate()
}

func kernel(name string, count, stride int, body func(out, a, b Mem)) {
	TEXT(name, 0, "func(x, y *uint64)")
	x, y, n := Mem{Base: Load(Param("x"), GP64())}, Mem{Base: Load(Param("y"), GP64())}, AllocLocal(8)
	MOVQ(U32(count), n)
	Label("loop")
	body(x, x, y)
	ADDQ(U32(stride), x.Base)
	ADDQ(U32(stride), y.Base)
	DECQ(n)
	JNZ(LabelRef("loop"))
	VZEROUPPER()
	RET()
}

var constants = map[uint64]Mem{}

func splat(v uint64) Mem {
	if _, ok := constants[v]; !ok {
		constants[v] = GLOBL("k"+string(rune('a'+len(constants))), RODATA|NOPTR)
		for i := range 4 {
			DATA(8*i, U64(v))
		}
	}
	return constants[v]
}

func tenLimbs(out, a, b Mem, square bool) {
	if square {
		b = a
	}
	stack := Mem{Base: GP64()}
	LEAQ(AllocLocal(32*22).Offset(31), stack.Base)
	ANDQ(I8(-32), stack.Base)
	scaled := map[[2]int]Mem{}
	right := func(j, by int) Mem {
		if by == 1 {
			return b.Offset(32 * j)
		}
		if _, ok := scaled[[2]int{j, by}]; !ok {
			z, slot := YMM(), stack.Offset(32*len(scaled))
			VMOVDQU(b.Offset(32*j), z)
			if by == 2 {
				VPADDQ(z, z, z)
			} else {
				VPMULUDQ(splat(uint64(by)), z, z)
			}
			VMOVDQU(z, slot)
			scaled[[2]int{j, by}] = slot
		}
		return scaled[[2]int{j, by}]
	}
	var h [10]reg.VecVirtual
	for i := range 10 {
		once, twice := YMM(), reg.VecVirtual(nil)
		VMOVDQU(a.Offset(32*i), once)
		for j := range 10 {
			if square && j < i {
				continue
			}
			doublings, by := i&j&1, 1
			if square && i != j {
				doublings++
			}
			if i+j >= 10 {
				by = 19
			}
			if square && (doublings == 2 || doublings == 1 && by == 19 && j%2 == 1) {
				doublings, by = doublings-1, 2*by
			}
			left, z := once, YMM()
			if doublings == 1 {
				if twice == nil {
					twice = YMM()
					VPADDQ(once, once, twice)
				}
				left = twice
			}
			VPMULUDQ(right(j, by), left, z)
			if k := (i + j) % 10; h[k] == nil {
				h[k] = z
			} else {
				VPADDQ(z, h[k], h[k])
			}
		}
	}
	for _, k := range []int{0, 4, 1, 5, 2, 6, 3, 7, 4, 8, 9, 0} {
		carry, width := YMM(), 26-k%2
		VPSRLQ(U8(width), h[k], carry)
		VPAND(splat(1<<width-1), h[k], h[k])
		VPADDQ(carry, h[(k+1)%10], h[(k+1)%10])
		if k == 9 {
			VPADDQ(carry, carry, carry)
			VPADDQ(carry, h[0], h[0])
			VPSLLQ(U8(3), carry, carry)
			VPADDQ(carry, h[0], h[0])
		}
	}
	for k := range h {
		VMOVDQU(h[k], out.Offset(32*k))
	}
}

func fourWords(out, a, b Mem, square bool) {
	var r [8]reg.GPVirtual
	for i := range r {
		r[i] = GP64()
	}
	low, high := GP64(), GP64()
	// row adds RDX times some words to r, from the given place up. The top word is new.
	row := func(place int, first bool, words ...Op) {
		top := r[place+len(words)]
		if first {
			MULXQ(words[0], r[place], r[place+1])
			for j, word := range words[1:] {
				MULXQ(word, low, r[place+j+2])
				[]func(a, b Op){ADDQ, ADCQ, ADCQ}[j](low, r[place+j+1])
			}
			ADCQ(U8(0), top)
			return
		}
		XORL(top.As32(), top.As32())
		for j, word := range words {
			MULXQ(word, low, high)
			ADOXQ(low, r[place+j])
			ADCXQ(high, r[place+j+1])
		}
		MOVL(U32(0), low.As32())
		ADOXQ(low, top)
	}
	if square {
		for i := range 3 {
			MOVQ(a.Offset(8*i), reg.RDX)
			row(2*i+1, i == 0, []Op{a.Offset(8), a.Offset(16), a.Offset(24)}[i:]...)
		}
		XORL(r[7].As32(), r[7].As32())
		for i := range 4 {
			MOVQ(a.Offset(8*i), reg.RDX)
			if i == 0 {
				MULXQ(reg.RDX, r[0], high)
			} else {
				MULXQ(reg.RDX, low, high)
				ADCXQ(r[2*i], r[2*i])
				ADOXQ(low, r[2*i])
			}
			ADCXQ(r[2*i+1], r[2*i+1])
			ADOXQ(high, r[2*i+1])
		}
	} else {
		for i := range 4 {
			MOVQ(a.Offset(8*i), reg.RDX)
			row(i, i == 0, b, b.Offset(8), b.Offset(16), b.Offset(24))
		}
	}
	MOVQ(U32(38), reg.RDX)
	XORL(low.As32(), low.As32())
	for i := range 4 {
		MULXQ(r[4+i], low, r[4+i])
		ADOXQ(low, r[i])
		if i > 0 {
			ADCXQ(r[3+i], r[i])
		}
	}
	MOVL(U32(0), low.As32())
	ADOXQ(low, r[7])
	ADCXQ(low, r[7])
	SHLQ(U8(1), r[3], r[7])
	BTRQ(U8(63), r[3])
	IMUL3Q(U8(19), r[7], r[7])
	ADDQ(r[7], r[0])
	for i := range 4 {
		if i > 0 {
			ADCQ(U8(0), r[i])
		}
		MOVQ(r[i], out.Offset(8*i))
	}
}
