package machine

import (
	"cmp"
	"encoding/binary"
	"math/bits"

	"github.com/tidewell/quayside/internal/core/machine/abi"
	"github.com/tidewell/quayside/internal/core/machine/riscv"
)

// execute runs instructions until the machine has taken the given number of
// steps, or has trapped or made a host call.
func (m *machine) execute(to uint32) {
	for m.step < to {
		in := m.interpret(to)
		switch {
		case in == none:
		case in == outside:
			m.trap("jumped outside the image")
			return
		case in.op() == riscv.ECALL:
			m.pc += 4
			m.call()
			return
		case accessSize[in.op()] == 0:
			m.trap("ran a breakpoint or an illegal instruction")
			return
		case !m.access(in):
			return
		}
	}
}

// instruction is a [riscv.Inst] in one word, which the compiler keeps in a
// register. What it would write to the zero register goes to discard.
type instruction uint64

// No instruction packs to these, since none has zero as its rd.
const (
	none    instruction = iota
	outside             // stands for the instruction at a pc that has none
)

func pack(in riscv.Inst) instruction {
	return instruction(in.Op) | instruction(cmp.Or(in.Rd, discard))<<8 | instruction(in.Rs1)<<16 | instruction(in.Rs2)<<24 | instruction(in.Imm)<<32
}

func (in instruction) op() riscv.Op { return riscv.Op(in) }
func (in instruction) rd() uint8    { return uint8(in >> 8) }
func (in instruction) rs1() uint8   { return uint8(in >> 16) }
func (in instruction) rs2() uint8   { return uint8(in >> 24) }
func (in instruction) imm() uint64  { return uint64(int64(in) >> 32) }

// interpret runs plain instructions up to the given step. At any other it counts
// the step and returns the instruction, for the caller to run. It calls no
// function that is not inlined, so that its variables stay in registers.
//
//nolint:funlen,gocognit // the hot loop, with one flat case for each instruction
func (m *machine) interpret(to uint32) (unusual instruction) {
	code, x, ram, pc, left := m.image.packed, &m.x, m.ram, m.pc, to-m.step
loop:
	for left > 0 {
		left--
		// Rotating sends a misaligned pc out of range, so one comparison checks both.
		at := bits.RotateLeft64(pc-abi.CodeBase, -2)
		if at >= uint64(len(code)) {
			unusual = outside
			break
		}
		in := code[at]
		a := x[in.rs1()]
		switch in.op() {
		case riscv.LUI:
			x[in.rd()] = in.imm()
		case riscv.AUIPC:
			x[in.rd()] = pc + in.imm()
		case riscv.JAL:
			x[in.rd()], pc = pc+4, pc+in.imm()
			continue
		case riscv.JALR:
			x[in.rd()], pc = pc+4, (a+in.imm())&^1
			continue
		case riscv.BEQ:
			if a == x[in.rs2()] {
				pc += in.imm()
				continue
			}
		case riscv.BNE:
			if a != x[in.rs2()] {
				pc += in.imm()
				continue
			}
		case riscv.BLT:
			if int64(a) < int64(x[in.rs2()]) {
				pc += in.imm()
				continue
			}
		case riscv.BGE:
			if int64(a) >= int64(x[in.rs2()]) {
				pc += in.imm()
				continue
			}
		case riscv.BLTU:
			if a < x[in.rs2()] {
				pc += in.imm()
				continue
			}
		case riscv.BGEU:
			if a >= x[in.rs2()] {
				pc += in.imm()
				continue
			}
		case riscv.LB:
			offset := a + in.imm() - abi.RAMBase
			if !ram.isPlain(offset) {
				unusual = in
				break loop
			}
			x[in.rd()] = load(riscv.LB, ram.word(offset))
		case riscv.LH:
			offset := a + in.imm() - abi.RAMBase
			if !ram.isPlain(offset) {
				unusual = in
				break loop
			}
			x[in.rd()] = load(riscv.LH, ram.word(offset))
		case riscv.LW:
			offset := a + in.imm() - abi.RAMBase
			if !ram.isPlain(offset) {
				unusual = in
				break loop
			}
			x[in.rd()] = load(riscv.LW, ram.word(offset))
		case riscv.LD:
			offset := a + in.imm() - abi.RAMBase
			if !ram.isPlain(offset) {
				unusual = in
				break loop
			}
			x[in.rd()] = load(riscv.LD, ram.word(offset))
		case riscv.LBU:
			offset := a + in.imm() - abi.RAMBase
			if !ram.isPlain(offset) {
				unusual = in
				break loop
			}
			x[in.rd()] = load(riscv.LBU, ram.word(offset))
		case riscv.LHU:
			offset := a + in.imm() - abi.RAMBase
			if !ram.isPlain(offset) {
				unusual = in
				break loop
			}
			x[in.rd()] = load(riscv.LHU, ram.word(offset))
		case riscv.LWU:
			offset := a + in.imm() - abi.RAMBase
			if !ram.isPlain(offset) {
				unusual = in
				break loop
			}
			x[in.rd()] = load(riscv.LWU, ram.word(offset))
		case riscv.SB:
			offset := a + in.imm() - abi.RAMBase
			if !ram.isPlain(offset) {
				unusual = in
				break loop
			}
			store(riscv.SB, ram.editWord(offset), x[in.rs2()])
		case riscv.SH:
			offset := a + in.imm() - abi.RAMBase
			if !ram.isPlain(offset) {
				unusual = in
				break loop
			}
			store(riscv.SH, ram.editWord(offset), x[in.rs2()])
		case riscv.SW:
			offset := a + in.imm() - abi.RAMBase
			if !ram.isPlain(offset) {
				unusual = in
				break loop
			}
			store(riscv.SW, ram.editWord(offset), x[in.rs2()])
		case riscv.SD:
			offset := a + in.imm() - abi.RAMBase
			if !ram.isPlain(offset) {
				unusual = in
				break loop
			}
			store(riscv.SD, ram.editWord(offset), x[in.rs2()])
		case riscv.ADDI:
			x[in.rd()] = a + in.imm()
		case riscv.SLTI:
			x[in.rd()] = flag(int64(a) < int64(in.imm()))
		case riscv.SLTIU:
			x[in.rd()] = flag(a < in.imm())
		case riscv.XORI:
			x[in.rd()] = a ^ in.imm()
		case riscv.ORI:
			x[in.rd()] = a | in.imm()
		case riscv.ANDI:
			x[in.rd()] = a & in.imm()
		case riscv.SLLI:
			x[in.rd()] = a << (in.imm() & 63)
		case riscv.SRLI:
			x[in.rd()] = a >> (in.imm() & 63)
		case riscv.SRAI:
			x[in.rd()] = uint64(int64(a) >> (in.imm() & 63))
		case riscv.ADDIW:
			x[in.rd()] = extend(a + in.imm())
		case riscv.SLLIW:
			x[in.rd()] = extend(a << (in.imm() & 31))
		case riscv.SRLIW:
			x[in.rd()] = extend(uint64(uint32(a) >> (in.imm() & 31)))
		case riscv.SRAIW:
			x[in.rd()] = uint64(int32(a) >> (in.imm() & 31))
		case riscv.ADD:
			x[in.rd()] = a + x[in.rs2()]
		case riscv.SUB:
			x[in.rd()] = a - x[in.rs2()]
		case riscv.SLL:
			x[in.rd()] = a << (x[in.rs2()] & 63)
		case riscv.SLT:
			x[in.rd()] = flag(int64(a) < int64(x[in.rs2()]))
		case riscv.SLTU:
			x[in.rd()] = flag(a < x[in.rs2()])
		case riscv.XOR:
			x[in.rd()] = a ^ x[in.rs2()]
		case riscv.SRL:
			x[in.rd()] = a >> (x[in.rs2()] & 63)
		case riscv.SRA:
			x[in.rd()] = uint64(int64(a) >> (x[in.rs2()] & 63))
		case riscv.OR:
			x[in.rd()] = a | x[in.rs2()]
		case riscv.AND:
			x[in.rd()] = a & x[in.rs2()]
		case riscv.ADDW:
			x[in.rd()] = extend(a + x[in.rs2()])
		case riscv.SUBW:
			x[in.rd()] = extend(a - x[in.rs2()])
		case riscv.SLLW:
			x[in.rd()] = extend(a << (x[in.rs2()] & 31))
		case riscv.SRLW:
			x[in.rd()] = extend(uint64(uint32(a) >> (x[in.rs2()] & 31)))
		case riscv.SRAW:
			x[in.rd()] = uint64(int32(a) >> (x[in.rs2()] & 31))
		case riscv.MUL:
			x[in.rd()] = a * x[in.rs2()]
		case riscv.MULH:
			x[in.rd()] = mulHigh(a, x[in.rs2()]) - ifNegative(a, x[in.rs2()]) - ifNegative(x[in.rs2()], a)
		case riscv.MULHSU:
			x[in.rd()] = mulHigh(a, x[in.rs2()]) - ifNegative(a, x[in.rs2()])
		case riscv.MULHU:
			x[in.rd()] = mulHigh(a, x[in.rs2()])
		case riscv.MULW:
			x[in.rd()] = extend(a * x[in.rs2()])
		case riscv.DIV:
			x[in.rd()] = uint64(quotient(int64(a), int64(x[in.rs2()])))
		case riscv.DIVU:
			x[in.rd()] = quotient(a, x[in.rs2()])
		case riscv.DIVW:
			x[in.rd()] = uint64(quotient(int32(a), int32(x[in.rs2()])))
		case riscv.DIVUW:
			x[in.rd()] = extend(uint64(quotient(uint32(a), uint32(x[in.rs2()]))))
		case riscv.REM:
			x[in.rd()] = uint64(remainder(int64(a), int64(x[in.rs2()])))
		case riscv.REMU:
			x[in.rd()] = remainder(a, x[in.rs2()])
		case riscv.REMW:
			x[in.rd()] = uint64(remainder(int32(a), int32(x[in.rs2()])))
		case riscv.REMUW:
			x[in.rd()] = extend(uint64(remainder(uint32(a), uint32(x[in.rs2()]))))
		case riscv.FENCE:
		default:
			unusual = in
			break loop
		}
		pc += 4
	}
	m.pc, m.step = pc, to-left
	return unusual
}

var accessSize = [riscv.Ops]uint8{
	riscv.LB: 1, riscv.LBU: 1, riscv.SB: 1,
	riscv.LH: 2, riscv.LHU: 2, riscv.SH: 2,
	riscv.LW: 4, riscv.LWU: 4, riscv.SW: 4,
	riscv.LD: 8, riscv.SD: 8,
}

// access runs any load or store, and reports whether it did so without a trap.
func (m *machine) access(in instruction) bool {
	address, size := m.x[in.rs1()]+in.imm(), uint64(accessSize[in.op()])
	var word [8]byte
	if in.op().Format() == riscv.Store {
		store(in.op(), &word, m.x[in.rs2()])
		if copy(m.ram.edit(address, size), word[:]) == 0 {
			m.trap("stored outside RAM")
			return false
		}
	} else {
		if copy(word[:], m.ram.read(address, size)) == 0 && copy(word[:], m.image.read(address, size)) == 0 {
			m.trap("loaded from outside memory")
			return false
		}
		m.x[in.rd()] = load(in.op(), &word)
	}
	m.pc += 4
	return true
}

// load reads the start of a word. Given a constant op, it compiles to one instruction.
func load(op riscv.Op, word *[8]byte) uint64 {
	switch op {
	case riscv.LB:
		return uint64(int8(word[0]))
	case riscv.LBU:
		return uint64(word[0])
	case riscv.LH:
		return uint64(int16(binary.LittleEndian.Uint16(word[:])))
	case riscv.LHU:
		return uint64(binary.LittleEndian.Uint16(word[:]))
	case riscv.LW:
		return uint64(int32(binary.LittleEndian.Uint32(word[:])))
	case riscv.LWU:
		return uint64(binary.LittleEndian.Uint32(word[:]))
	default:
		return binary.LittleEndian.Uint64(word[:])
	}
}

func store(op riscv.Op, word *[8]byte, value uint64) {
	switch op {
	case riscv.SB:
		word[0] = byte(value)
	case riscv.SH:
		binary.LittleEndian.PutUint16(word[:], uint16(value))
	case riscv.SW:
		binary.LittleEndian.PutUint32(word[:], uint32(value))
	default:
		binary.LittleEndian.PutUint64(word[:], value)
	}
}

func flag(set bool) uint64 {
	if set {
		return 1
	}
	return 0
}

// extend sign-extends the low 32 bits, as every W instruction does.
func extend(value uint64) uint64 { return uint64(int32(value)) }

func mulHigh(a, b uint64) uint64 {
	high, _ := bits.Mul64(a, b)
	return high
}

// ifNegative returns value if sign is negative as a signed number, or else
// zero. Read as unsigned, a negative factor is 2^64 too large, which adds the
// other factor to the product's high half.
func ifNegative(sign, value uint64) uint64 { return uint64(int64(sign)>>63) & value }

type integer interface {
	int32 | uint32 | int64 | uint64
}

// quotient and remainder follow RISC-V, in which nothing traps. The minimum
// divided by -1 wraps in Go just as it does there.
func quotient[T integer](a, b T) T {
	if b == 0 {
		return ^T(0)
	}
	return a / b
}

func remainder[T integer](a, b T) T {
	if b == 0 {
		return a
	}
	return a % b
}
