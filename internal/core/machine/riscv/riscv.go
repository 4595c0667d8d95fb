// Package riscv decodes, encodes and prints RV64IM instructions.
//
// One table describes the instruction set. The interpreter, the image builder
// and the dispute viewer all read it, so they cannot disagree on what a word
// means. For example, 0x00a58633 decodes to Inst{Op: ADD, Rd: 12, Rs1: 11,
// Rs2: 10} and prints as "add a2, a1, a0".
package riscv

import "fmt"

// Op names an instruction.
type Op uint8

// The instructions of RV64IM. Every other word is Illegal.
const (
	Illegal Op = iota
	LUI
	AUIPC
	JAL
	JALR
	BEQ
	BNE
	BLT
	BGE
	BLTU
	BGEU
	LB
	LH
	LW
	LD
	LBU
	LHU
	LWU
	SB
	SH
	SW
	SD
	ADDI
	SLTI
	SLTIU
	XORI
	ORI
	ANDI
	SLLI
	SRLI
	SRAI
	ADDIW
	SLLIW
	SRLIW
	SRAIW
	ADD
	SUB
	SLL
	SLT
	SLTU
	XOR
	SRL
	SRA
	OR
	AND
	ADDW
	SUBW
	SLLW
	SRLW
	SRAW
	MUL
	MULH
	MULHSU
	MULHU
	DIV
	DIVU
	REM
	REMU
	MULW
	DIVW
	DIVUW
	REMW
	REMUW
	FENCE
	ECALL
	EBREAK
	Ops // the number of Op values
)

// Registers with a fixed role.
const (
	Zero = 0
	RA   = 1
	SP   = 2
	A0   = 10 // a host call's first argument, and its result
	A7   = 17 // a host call's number
)

// Format says which operands an instruction has, and where their bits are.
type Format uint8

// The formats.
const (
	Bare      Format = iota // no operands
	Upper                   // rd, upper 20 bits
	Jump                    // rd, offset
	Indirect                // rd, offset(rs1): JALR
	Branch                  // rs1, rs2, offset
	Load                    // rd, offset(rs1)
	Store                   // rs2, offset(rs1)
	Immediate               // rd, rs1, 12 bits
	Shift                   // rd, rs1, count
	Register                // rd, rs1, rs2
)

// The bits of a word that identify its instruction.
const (
	byOpcode = 0x0000007f
	byFunct3 = 0x0000707f
	byFunct6 = 0xfc00707f
	byFunct7 = 0xfe00707f
	byWord   = 0xffffffff
)

var table = [Ops]struct {
	name        string
	format      Format
	mask, match uint32
}{
	Illegal: {"illegal", Bare, byWord, 0},
	LUI:     {"lui", Upper, byOpcode, 0x37},
	AUIPC:   {"auipc", Upper, byOpcode, 0x17},
	JAL:     {"jal", Jump, byOpcode, 0x6f},
	JALR:    {"jalr", Indirect, byFunct3, 0x67},
	BEQ:     {"beq", Branch, byFunct3, 0x0063},
	BNE:     {"bne", Branch, byFunct3, 0x1063},
	BLT:     {"blt", Branch, byFunct3, 0x4063},
	BGE:     {"bge", Branch, byFunct3, 0x5063},
	BLTU:    {"bltu", Branch, byFunct3, 0x6063},
	BGEU:    {"bgeu", Branch, byFunct3, 0x7063},
	LB:      {"lb", Load, byFunct3, 0x0003},
	LH:      {"lh", Load, byFunct3, 0x1003},
	LW:      {"lw", Load, byFunct3, 0x2003},
	LD:      {"ld", Load, byFunct3, 0x3003},
	LBU:     {"lbu", Load, byFunct3, 0x4003},
	LHU:     {"lhu", Load, byFunct3, 0x5003},
	LWU:     {"lwu", Load, byFunct3, 0x6003},
	SB:      {"sb", Store, byFunct3, 0x0023},
	SH:      {"sh", Store, byFunct3, 0x1023},
	SW:      {"sw", Store, byFunct3, 0x2023},
	SD:      {"sd", Store, byFunct3, 0x3023},
	ADDI:    {"addi", Immediate, byFunct3, 0x0013},
	SLTI:    {"slti", Immediate, byFunct3, 0x2013},
	SLTIU:   {"sltiu", Immediate, byFunct3, 0x3013},
	XORI:    {"xori", Immediate, byFunct3, 0x4013},
	ORI:     {"ori", Immediate, byFunct3, 0x6013},
	ANDI:    {"andi", Immediate, byFunct3, 0x7013},
	SLLI:    {"slli", Shift, byFunct6, 0x00001013},
	SRLI:    {"srli", Shift, byFunct6, 0x00005013},
	SRAI:    {"srai", Shift, byFunct6, 0x40005013},
	ADDIW:   {"addiw", Immediate, byFunct3, 0x001b},
	SLLIW:   {"slliw", Shift, byFunct7, 0x0000101b},
	SRLIW:   {"srliw", Shift, byFunct7, 0x0000501b},
	SRAIW:   {"sraiw", Shift, byFunct7, 0x4000501b},
	ADD:     {"add", Register, byFunct7, 0x00000033},
	SUB:     {"sub", Register, byFunct7, 0x40000033},
	SLL:     {"sll", Register, byFunct7, 0x00001033},
	SLT:     {"slt", Register, byFunct7, 0x00002033},
	SLTU:    {"sltu", Register, byFunct7, 0x00003033},
	XOR:     {"xor", Register, byFunct7, 0x00004033},
	SRL:     {"srl", Register, byFunct7, 0x00005033},
	SRA:     {"sra", Register, byFunct7, 0x40005033},
	OR:      {"or", Register, byFunct7, 0x00006033},
	AND:     {"and", Register, byFunct7, 0x00007033},
	ADDW:    {"addw", Register, byFunct7, 0x0000003b},
	SUBW:    {"subw", Register, byFunct7, 0x4000003b},
	SLLW:    {"sllw", Register, byFunct7, 0x0000103b},
	SRLW:    {"srlw", Register, byFunct7, 0x0000503b},
	SRAW:    {"sraw", Register, byFunct7, 0x4000503b},
	MUL:     {"mul", Register, byFunct7, 0x02000033},
	MULH:    {"mulh", Register, byFunct7, 0x02001033},
	MULHSU:  {"mulhsu", Register, byFunct7, 0x02002033},
	MULHU:   {"mulhu", Register, byFunct7, 0x02003033},
	DIV:     {"div", Register, byFunct7, 0x02004033},
	DIVU:    {"divu", Register, byFunct7, 0x02005033},
	REM:     {"rem", Register, byFunct7, 0x02006033},
	REMU:    {"remu", Register, byFunct7, 0x02007033},
	MULW:    {"mulw", Register, byFunct7, 0x0200003b},
	DIVW:    {"divw", Register, byFunct7, 0x0200403b},
	DIVUW:   {"divuw", Register, byFunct7, 0x0200503b},
	REMW:    {"remw", Register, byFunct7, 0x0200603b},
	REMUW:   {"remuw", Register, byFunct7, 0x0200703b},
	FENCE:   {"fence", Bare, byFunct3, 0x0f},
	ECALL:   {"ecall", Bare, byWord, 0x00000073},
	EBREAK:  {"ebreak", Bare, byWord, 0x00100073},
}

// String returns the instruction's mnemonic.
func (op Op) String() string { return table[op].name }

// Format returns the layout of the instruction's operands.
func (op Op) Format() Format { return table[op].format }

// Inst is a decoded instruction. Operands that its format lacks are zero, so
// an instruction without a result names the zero register as Rd.
type Inst struct {
	Op           Op
	Rd, Rs1, Rs2 uint8
	Imm          int32 // sign-extended, and already shifted for the Upper format
}

// Decode returns the instruction that word encodes.
func Decode(word uint32) Inst {
	op := Ops - 1
	for op != Illegal && word&table[op].mask != table[op].match {
		op--
	}
	rd, rs1, rs2 := uint8(word>>7&31), uint8(word>>15&31), uint8(word>>20&31)
	w := int32(word)
	switch op.Format() {
	case Upper:
		return Inst{op, rd, 0, 0, w &^ 0xfff}
	case Jump:
		return Inst{op, rd, 0, 0, w>>31<<20 | w&0xff000 | w>>9&0x800 | w>>20&0x7fe}
	case Branch:
		return Inst{op, 0, rs1, rs2, w>>31<<12 | w<<4&0x800 | w>>20&0x7e0 | w>>7&0x1e}
	case Store:
		return Inst{op, 0, rs1, rs2, w>>25<<5 | w>>7&0x1f}
	case Indirect, Load, Immediate:
		return Inst{op, rd, rs1, 0, w >> 20}
	case Shift:
		return Inst{op, rd, rs1, 0, w >> 20 & 63}
	case Register:
		return Inst{op, rd, rs1, rs2, 0}
	default:
		return Inst{Op: op}
	}
}

// Encode returns the instruction's word. It cuts Imm to the format's width.
func (in Inst) Encode() uint32 {
	word := table[in.Op].match | uint32(in.Rd)<<7 | uint32(in.Rs1)<<15 | uint32(in.Rs2)<<20
	imm := uint32(in.Imm)
	switch in.Op.Format() {
	case Upper:
		return word | imm&^0xfff
	case Jump:
		return word | imm>>20<<31 | imm&0xff000 | imm&0x800<<9 | imm&0x7fe<<20
	case Branch:
		return word | imm>>12<<31 | imm&0x800>>4 | imm&0x7e0<<20 | imm&0x1e<<7
	case Store:
		return word | imm>>5<<25 | imm&0x1f<<7
	case Indirect, Load, Immediate:
		return word | imm<<20
	case Shift:
		return word | imm<<20&^table[in.Op].mask
	default:
		return word
	}
}

var registerNames = [32]string{
	"zero", "ra", "sp", "gp", "tp", "t0", "t1", "t2", "s0", "s1", "a0", "a1", "a2", "a3", "a4", "a5",
	"a6", "a7", "s2", "s3", "s4", "s5", "s6", "s7", "s8", "s9", "s10", "s11", "t3", "t4", "t5", "t6",
}

// RegisterName returns a register's name in the standard calling convention.
func RegisterName(register uint8) string { return registerNames[register] }

// String disassembles the instruction. Jumps are relative: ".+8" skips one.
func (in Inst) String() string {
	rd, rs1, rs2 := registerNames[in.Rd], registerNames[in.Rs1], registerNames[in.Rs2]
	switch in.Op.Format() {
	case Upper:
		return fmt.Sprintf("%s %s, %#x", in.Op, rd, uint32(in.Imm)>>12)
	case Jump:
		return fmt.Sprintf("%s %s, .%+d", in.Op, rd, in.Imm)
	case Branch:
		return fmt.Sprintf("%s %s, %s, .%+d", in.Op, rs1, rs2, in.Imm)
	case Indirect, Load:
		return fmt.Sprintf("%s %s, %d(%s)", in.Op, rd, in.Imm, rs1)
	case Store:
		return fmt.Sprintf("%s %s, %d(%s)", in.Op, rs2, in.Imm, rs1)
	case Immediate, Shift:
		return fmt.Sprintf("%s %s, %s, %d", in.Op, rd, rs1, in.Imm)
	case Register:
		return fmt.Sprintf("%s %s, %s, %s", in.Op, rd, rs1, rs2)
	default:
		return in.Op.String()
	}
}
