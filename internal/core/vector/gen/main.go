// Command gen writes the kernels of package vector. It is a module of its own,
// so that Quayside does not depend on the assembler that it uses.
//
// The curve's formulas and SHA-2 are each written once. What differs between
// processors is an [isa], and the [field] arithmetic that suits it.
package main

import (
	"fmt"

	asm "github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/pass"
	"github.com/mmcloughlin/avo/reg"
)

type (
	vec         = reg.VecVirtual
	instruction = func(...operand.Op)
)

// In memory a vector has eight lanes of 64 bits, whatever a register holds.
const lanes, vectorSize = 8, 64

// cpu is the instruction set that is being written for.
var cpu isa

func main() {
	asm.ConstraintExpr("amd64")
	cpu = avx512
	curveKernels(ifma{})
	sha512x8()
	sha256x16()
	xorEntries()
	cpu = avx2
	curveKernels(fma{})
	sha512x8()
	pass.Compile = pass.Concat(pass.FunctionPass(schedule), pass.Compile)
	asm.Generate()
}

// kernel writes a function for the present instruction set.
func kernel(name, signature string, body func()) {
	asm.TEXT(name+cpu.name, 0, signature)
	asm.Pragma("noescape")
	body()
	asm.VZEROUPPER()
	asm.RET()
}

var pool = map[string]operand.Mem{}

// constant returns the address of some copies of a 64-bit word.
func constant(v uint64, copies int) operand.Mem {
	name := fmt.Sprintf("k%xx%d", v, copies)
	if _, ok := pool[name]; !ok {
		pool[name] = asm.GLOBL(name, asm.RODATA|asm.NOPTR)
		for i := range copies {
			asm.DATA(8*i, operand.U64(v))
		}
	}
	return pool[name]
}

// splat and splat32 fill a register with a constant.
func splat(v uint64) vec { z := cpu.register(); asm.VPBROADCASTQ(constant(v, 1), z); return z }
func splat32(v uint32) vec {
	z := cpu.register()
	asm.VPBROADCASTD(constant(uint64(v), 1), z)
	return z
}

// get copies a vector into a new register.
func get(x operand.Op) vec { z := cpu.register(); cpu.move(x, z); return z }

// inRegister loads x, unless it is a register already.
func inRegister(x operand.Op) vec {
	if z, ok := x.(vec); ok {
		return z
	}
	return get(x)
}

// do emits a three-operand instruction into a new register: a op b.
func do(op instruction, a, b operand.Op) vec { z := cpu.register(); op(b, a, z); return z }

func number(name string) reg.Register { return asm.Load(asm.Param(name), asm.GP64()) }
func ptr(name string) operand.Mem     { return operand.Mem{Base: number(name)} }

// scratch returns stack space aligned to a cache line.
func scratch(size int) operand.Mem {
	p := asm.GP64()
	asm.LEAQ(asm.AllocLocal(size+64).Offset(63), p)
	asm.ANDQ(operand.I8(-64), p)
	return operand.Mem{Base: p}
}

var labels int

// repeat runs body as often as the register says, which must be once or more.
func repeat(count reg.Register, body func()) {
	labels++
	label := fmt.Sprintf("loop%d", labels)
	asm.Label(label)
	body()
	asm.DECQ(count)
	asm.JNZ(operand.LabelRef(label))
}

// allLanes runs body, which handles one register's lanes, until it has seen all
// eight. The pointers move along the lanes meanwhile, and are then put back.
func allLanes(body func(), pointers ...operand.Mem) {
	if cpu.lanes == lanes {
		body()
		return
	}
	count := asm.GP64()
	asm.MOVQ(operand.U32(lanes/cpu.lanes), count)
	repeat(count, func() {
		body()
		advance(8*cpu.lanes, pointers...)
	})
	advance(-vectorSize, pointers...)
}

func advance(bytes int, pointers ...operand.Mem) {
	for _, m := range pointers {
		asm.LEAQ(m.Offset(bytes), m.Base)
	}
}
