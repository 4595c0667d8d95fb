package machine

import (
	"encoding/binary"
	"math/bits"

	"github.com/tidewell/quayside/internal/machine/abi"
	"github.com/tidewell/quayside/internal/machine/riscv"
)

// execute runs instructions until the machine has taken the given number of
// steps, or has trapped or made a host call.
//
//nolint:funlen // the hot loop, with one flat case for each instruction
func (m *machine) execute(to uint32) {
	code, x, pc, step := m.image.code, &m.x, m.pc, m.step
	for step < to {
		step++
		// Rotating sends a misaligned pc out of range, so one comparison checks both.
		at := bits.RotateLeft64(pc-abi.CodeBase, -2)
		if at >= uint64(len(code)) {
			m.step = step
			m.trap("jumped outside the image")
			return
		}
		in := &code[at]
		a, b, imm := x[in.Rs1&31], x[in.Rs2&31], uint64(in.Imm)
		var result uint64
		next := pc + 4
		switch in.Op {
		case riscv.LUI:
			result = imm
		case riscv.AUIPC:
			result = pc + imm
		case riscv.JAL:
			result, next = next, pc+imm
		case riscv.JALR:
			result, next = next, (a+imm)&^1
		case riscv.BEQ:
			if a == b {
				next = pc + imm
			}
		case riscv.BNE:
			if a != b {
				next = pc + imm
			}
		case riscv.BLT:
			if int64(a) < int64(b) {
				next = pc + imm
			}
		case riscv.BGE:
			if int64(a) >= int64(b) {
				next = pc + imm
			}
		case riscv.BLTU:
			if a < b {
				next = pc + imm
			}
		case riscv.BGEU:
			if a >= b {
				next = pc + imm
			}
		case riscv.LB, riscv.LH, riscv.LW, riscv.LD, riscv.LBU, riscv.LHU, riscv.LWU:
			var ok bool
			if result, ok = m.load(in.Op, a+imm); !ok {
				m.step = step
				m.trap("loaded from outside memory")
				return
			}
		case riscv.SB, riscv.SH, riscv.SW, riscv.SD:
			if !m.store(in.Op, a+imm, b) {
				m.step = step
				m.trap("stored outside RAM")
				return
			}
		case riscv.ADDI:
			result = a + imm
		case riscv.SLTI:
			result = flag(int64(a) < int64(imm))
		case riscv.SLTIU:
			result = flag(a < imm)
		case riscv.XORI:
			result = a ^ imm
		case riscv.ORI:
			result = a | imm
		case riscv.ANDI:
			result = a & imm
		case riscv.SLLI:
			result = a << (imm & 63)
		case riscv.SRLI:
			result = a >> (imm & 63)
		case riscv.SRAI:
			result = uint64(int64(a) >> (imm & 63))
		case riscv.ADDIW:
			result = extend(a + imm)
		case riscv.SLLIW:
			result = extend(a << (imm & 31))
		case riscv.SRLIW:
			result = extend(uint64(uint32(a) >> (imm & 31)))
		case riscv.SRAIW:
			result = uint64(int32(a) >> (imm & 31))
		case riscv.ADD:
			result = a + b
		case riscv.SUB:
			result = a - b
		case riscv.SLL:
			result = a << (b & 63)
		case riscv.SLT:
			result = flag(int64(a) < int64(b))
		case riscv.SLTU:
			result = flag(a < b)
		case riscv.XOR:
			result = a ^ b
		case riscv.SRL:
			result = a >> (b & 63)
		case riscv.SRA:
			result = uint64(int64(a) >> (b & 63))
		case riscv.OR:
			result = a | b
		case riscv.AND:
			result = a & b
		case riscv.ADDW:
			result = extend(a + b)
		case riscv.SUBW:
			result = extend(a - b)
		case riscv.SLLW:
			result = extend(a << (b & 31))
		case riscv.SRLW:
			result = extend(uint64(uint32(a) >> (b & 31)))
		case riscv.SRAW:
			result = uint64(int32(a) >> (b & 31))
		case riscv.MUL:
			result = a * b
		case riscv.MULH:
			result = mulHigh(a, b) - ifNegative(a, b) - ifNegative(b, a)
		case riscv.MULHSU:
			result = mulHigh(a, b) - ifNegative(a, b)
		case riscv.MULHU:
			result = mulHigh(a, b)
		case riscv.MULW:
			result = extend(a * b)
		case riscv.DIV:
			result = uint64(quotient(int64(a), int64(b)))
		case riscv.DIVU:
			result = quotient(a, b)
		case riscv.DIVW:
			result = uint64(quotient(int32(a), int32(b)))
		case riscv.DIVUW:
			result = extend(uint64(quotient(uint32(a), uint32(b))))
		case riscv.REM:
			result = uint64(remainder(int64(a), int64(b)))
		case riscv.REMU:
			result = remainder(a, b)
		case riscv.REMW:
			result = uint64(remainder(int32(a), int32(b)))
		case riscv.REMUW:
			result = extend(uint64(remainder(uint32(a), uint32(b))))
		case riscv.FENCE:
		case riscv.ECALL:
			m.pc, m.step = next, step
			m.call()
			return
		default:
			m.step = step
			m.trap("ran a breakpoint or an illegal instruction")
			return
		}
		x[in.Rd&31] = result
		x[riscv.Zero] = 0
		pc = next
	}
	m.pc, m.step = pc, step
}

var accessSize = [riscv.Ops]uint8{
	riscv.LB: 1, riscv.LBU: 1, riscv.SB: 1,
	riscv.LH: 2, riscv.LHU: 2, riscv.SH: 2,
	riscv.LW: 4, riscv.LWU: 4, riscv.SW: 4,
	riscv.LD: 8, riscv.SD: 8,
}

// load reads RAM or the image, at any alignment.
func (m *machine) load(op riscv.Op, address uint64) (value uint64, ok bool) {
	size := uint64(accessSize[op])
	bytes := m.ram.read(address, size)
	if bytes == nil {
		offset := address - abi.CodeBase
		if offset > abi.MaxImage || offset+size > uint64(len(m.image.bytes)) {
			return 0, false
		}
		bytes = m.image.bytes[offset:]
	}
	switch op {
	case riscv.LB:
		return uint64(int8(bytes[0])), true
	case riscv.LBU:
		return uint64(bytes[0]), true
	case riscv.LH:
		return uint64(int16(binary.LittleEndian.Uint16(bytes))), true
	case riscv.LHU:
		return uint64(binary.LittleEndian.Uint16(bytes)), true
	case riscv.LW:
		return uint64(int32(binary.LittleEndian.Uint32(bytes))), true
	case riscv.LWU:
		return uint64(binary.LittleEndian.Uint32(bytes)), true
	default:
		return binary.LittleEndian.Uint64(bytes), true
	}
}

func (m *machine) store(op riscv.Op, address, value uint64) bool {
	bytes := m.ram.edit(address, uint64(accessSize[op]))
	switch len(bytes) {
	case 0:
		return false
	case 1:
		bytes[0] = byte(value)
	case 2:
		binary.LittleEndian.PutUint16(bytes, uint16(value))
	case 4:
		binary.LittleEndian.PutUint32(bytes, uint32(value))
	default:
		binary.LittleEndian.PutUint64(bytes, value)
	}
	return true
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
