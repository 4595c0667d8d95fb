package machine

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/machine/abi"
	"github.com/tidewell/quayside/internal/core/machine/riscv"
)

// The registers that one-instruction tests use.
const rd, rs1, rs2 = 5, 6, 7

// expect runs p and checks what its last instruction leaves in rd, in the
// emulator and in the ledger's step.
func expect(t *testing.T, p program, want int64) {
	t.Helper()
	run := p.runOn(nil)
	pass := run.start()
	require.NoError(t, pass.seek(uint32(len(p))+1))
	require.Equal(t, running, pass.phase)
	require.Equal(t, want, int64(pass.x[rd]), "%s with %#x and %#x", p[len(p)-1], pass.x[rs1], pass.x[rs2])
	agree(t, run, uint32(len(p)))
}

func TestArithmeticOnEdgeValues(t *testing.T) { // fault V5
	const min64, max64, min32, max32 = math.MinInt64, math.MaxInt64, math.MinInt32, math.MaxInt32
	for _, c := range []struct {
		op         riscv.Op
		a, b, want int64
	}{
		{riscv.ADD, max64, 1, min64}, {riscv.SUB, min64, 1, max64},
		{riscv.ADDW, max32, 1, min32}, {riscv.SUBW, min32, 1, max32}, {riscv.ADDW, 1 << 32, 0, 0},
		{riscv.ADDI, 0, -2048, -2048}, {riscv.ADDIW, max32, 1, min32},
		{riscv.SLT, -1, 0, 1}, {riscv.SLTU, -1, 0, 0}, {riscv.SLTI, -2, -1, 1}, {riscv.SLTIU, 5, -1, 1},
		{riscv.XOR, -1, 5, -6}, {riscv.OR, 4, 1, 5}, {riscv.AND, -1, 5, 5},
		{riscv.XORI, 5, -1, -6}, {riscv.ORI, 1, -2048, -2047}, {riscv.ANDI, min64 + 7, -4, min64 + 4},
		{riscv.SLL, 1, 32, 1 << 32}, {riscv.SLL, 1, 63, min64}, {riscv.SLL, 1, 64, 1}, {riscv.SLL, 1, 65, 2},
		{riscv.SRL, min64, 63, 1}, {riscv.SRL, -1, 64, -1}, {riscv.SRL, -1, -1, 1},
		{riscv.SRA, min64, 63, -1}, {riscv.SRA, min64, 64, min64}, {riscv.SRA, min64, 96, min32},
		{riscv.SLLI, 1, 63, min64}, {riscv.SRLI, -1, 32, 1<<32 - 1}, {riscv.SRAI, min64, 32, min32},
		{riscv.SLLW, 1, 31, min32}, {riscv.SLLW, 1, 32, 1}, {riscv.SLLW, 1, 33, 2},
		{riscv.SRLW, -1, 1, max32}, {riscv.SRLW, 1 << 31, 32, min32},
		{riscv.SRAW, 1 << 31, 31, -1}, {riscv.SRAW, 1 << 31, 64, min32},
		{riscv.SLLIW, 3, 31, min32}, {riscv.SRLIW, -1, 0, -1}, {riscv.SRLIW, -1, 31, 1}, {riscv.SRAIW, 1 << 31, 1, min32 / 2},
		{riscv.MUL, min64, -1, min64}, {riscv.MULW, 1 << 16, 1 << 15, min32},
		{riscv.MULH, -1, -1, 0}, {riscv.MULH, min64, min64, 1 << 62}, {riscv.MULH, min64, 2, -1},
		{riscv.MULHU, -1, -1, -2}, {riscv.MULHSU, -1, -1, -1}, {riscv.MULHSU, 2, -1, 1},
		{riscv.DIV, 7, 0, -1}, {riscv.DIV, min64, -1, min64}, {riscv.DIV, -7, 2, -3},
		{riscv.REM, 7, 0, 7}, {riscv.REM, min64, -1, 0}, {riscv.REM, -7, 2, -1},
		{riscv.DIVU, 7, 0, -1}, {riscv.DIVU, -1, 2, max64}, {riscv.REMU, -7, 0, -7}, {riscv.REMU, -1, 10, 5},
		{riscv.DIVW, 7, 1 << 32, -1}, {riscv.DIVW, min32, -1, min32},
		{riscv.REMW, 1 << 31, 0, min32}, {riscv.REMW, min32, -1, 0},
		{riscv.DIVUW, 7, 0, -1}, {riscv.DIVUW, 1 << 31, 1, min32},
		{riscv.REMUW, 1 << 31, 0, min32}, {riscv.REMUW, -1, 10, 5},
	} {
		p := program{}.set(rs1, uint64(c.a))
		if c.op.Format() == riscv.Register {
			p = p.set(rs2, uint64(c.b)).op(c.op, rd, rs1, rs2, 0)
		} else {
			p = p.op(c.op, rd, rs1, 0, int32(c.b))
		}
		expect(t, p, c.want)
	}
	expect(t, program{}.op(riscv.LUI, rd, 0, 0, min32), min32)
	expect(t, program{}.op(riscv.AUIPC, rd, 0, 0, -4096), abi.CodeBase-4096)
	expect(t, program{}.op(riscv.JAL, rd, 0, 0, 64), abi.CodeBase+4)
	expect(t, program{}.op(riscv.ADDI, riscv.Zero, 0, 0, 1).op(riscv.ADD, rd, riscv.Zero, riscv.Zero, 0), 0)
}

func TestLoadsAndStoresAcrossPages(t *testing.T) { // fault V5
	stored := program{}.set(rs1, abi.RAMBase+3*pageSize-1).set(rs2, 0xf1f2f3f4f5f6f7f8)
	for op, want := range map[riscv.Op]int64{riscv.SB: 0xf8, riscv.SH: 0xf7f8, riscv.SW: 0xf5f6f7f8, riscv.SD: -0x0e0d0c0b0a090808} {
		p := stored.op(op, 0, rs1, rs2, 0)
		expect(t, p, 0)
		expect(t, p.op(riscv.LD, rd, rs1, 0, 0), want)
	}
	for op, want := range map[riscv.Op]int64{
		riscv.LB: -8, riscv.LBU: 0xf8, riscv.LH: -0x0808, riscv.LHU: 0xf7f8, riscv.LW: -0x0a090808, riscv.LWU: 0xf5f6f7f8,
	} {
		expect(t, stored.op(riscv.SD, 0, rs1, rs2, 0).op(op, rd, rs1, 0, 0), want)
	}
	// The image can be read: this loads its own first word.
	expect(t, program{}.op(riscv.AUIPC, rd, 0, 0, 0).op(riscv.LWU, rd, rd, 0, 0), rd<<7|0x17)
}

// A runner takes a short way to most of RAM, and the ledger never does.
func FuzzAccessesAtEdgesAgreeWithTheLedger(f *testing.F) {
	for seed := range uint64(40) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		rng := rand.New(rand.NewPCG(seed, 0))
		edge := []uint64{abi.RAMBase + 8, abi.RAMBase + pageSize, abi.RAMBase + abi.RAMSize - 12, abi.CodeBase + 8}[rng.IntN(4)]
		p := program{}.set(rs1, edge).set(rs2, rng.Uint64())
		first := uint32(len(p))
		for range 12 {
			if offset := rng.Int32N(20) - 9; rng.IntN(2) == 0 {
				p = p.op(riscv.LB+riscv.Op(rng.IntN(7)), uint8(rng.IntN(rs1)), rs1, 0, offset)
			} else {
				p = p.op(riscv.SB+riscv.Op(rng.IntN(4)), 0, rs1, rs2, offset)
			}
		}
		run := p.runOn(nil)
		for step := first; step <= uint32(len(p))+1; step++ {
			agree(t, run, step)
		}
	})
}
