// Command gen writes the kernels of package avx512. It is a module of its own,
// so that Quayside does not depend on the assembler that it uses.
package main

import (
	"fmt"

	asm "github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
	"github.com/mmcloughlin/avo/x86"
)

type vec = reg.VecVirtual

func main() {
	asm.ConstraintExpr("amd64")
	fieldKernels()
	accumulate()
	sha256x16()
	sha512x8()
	asm.Generate()
}

var pool = map[uint64]operand.Mem{}

// lit returns the address of a 64-bit constant.
func lit(v uint64) operand.Mem {
	if _, ok := pool[v]; !ok {
		pool[v] = asm.GLOBL(fmt.Sprintf("k%x", v), asm.RODATA|asm.NOPTR)
		asm.DATA(0, operand.U64(v))
	}
	return pool[v]
}

// splat and splat32 fill a register with a constant.
func splat(v uint64) vec          { z := asm.ZMM(); asm.VPBROADCASTQ(lit(v), z); return z }
func splat32(v uint32) vec        { z := asm.ZMM(); asm.VPBROADCASTD(lit(uint64(v)), z); return z }
func get(m operand.Mem) vec       { z := asm.ZMM(); asm.VMOVDQU64(m, z); return z }
func ptr(name string) operand.Mem { return operand.Mem{Base: asm.Load(asm.Param(name), asm.GP64())} }

// zero tells avo that x^x does not read x; otherwise it runs out of registers.
func zero() vec {
	z := asm.ZMM()
	i, _ := x86.VPXORQ(z, z, z)
	i.CancellingInputs = true
	asm.Instruction(i)
	return z
}

// do emits a three-operand instruction into a new register: a op b.
func do(op func(...operand.Op), a, b operand.Op) vec { z := asm.ZMM(); op(b, a, z); return z }

// scratch returns stack space aligned to a cache line.
func scratch(size int) operand.Mem {
	p := asm.GP64()
	asm.LEAQ(asm.AllocLocal(size+64).Offset(63), p)
	asm.ANDQ(operand.I8(-64), p)
	return operand.Mem{Base: p}
}

// loop repeats body n times (n >= 1) and then returns from the function.
func loop(body func()) {
	n := asm.Load(asm.Param("n"), asm.GP64())
	asm.Label("loop")
	body()
	asm.DECQ(n)
	asm.JNZ(operand.LabelRef("loop"))
	asm.VZEROUPPER()
	asm.RET()
}

func advance(bytes int, ms ...operand.Mem) {
	for _, m := range ms {
		asm.ADDQ(operand.U32(bytes), m.Base)
	}
}
