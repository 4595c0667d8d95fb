package machine

import (
	"bytes"
	"debug/elf"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/machine/abi"
	"github.com/tidewell/quayside/internal/core/machine/riscv"
)

// A random program keeps two registers for itself, and logs every result.
const (
	windowRegister = 31 // the middle of the 4 KiB that loads and stores may touch
	logRegister    = 30
	windowSize     = 4096 + 8
	randomLength   = 8000
)

var edgeValues = []int64{0, 1, -1, 2, 31, 32, 63, 64, 65, math.MinInt64, math.MaxInt64, math.MinInt32, math.MaxInt32, 1 << 31, 1 << 32, 1<<32 - 1}

// randomProgram ends by writing its RAM to standard output, as a Linux program.
func randomProgram(rng *rand.Rand) program {
	register := func() uint8 { return uint8(rng.IntN(logRegister)) }
	p := program{}.set(windowRegister, abi.RAMBase+2048).set(logRegister, abi.RAMBase+windowSize).set(riscv.SP, 0)
	for range randomLength {
		var block program
		if rng.IntN(4) == 0 {
			block = block.set(register(), uint64(edgeValues[rng.IntN(len(edgeValues))]))
		}
		// Decoding makes the operands legal. The tests of package riscv cover the encoder.
		op := riscv.LUI + riscv.Op(rng.IntN(int(riscv.ECALL-riscv.LUI)))
		in := riscv.Decode(riscv.Inst{Op: op, Imm: int32(rng.Uint32())}.Encode())
		result, a, b := register(), register(), register()
		skipped := riscv.Inst{Op: riscv.XORI, Rd: result, Rs1: result, Imm: 0x555}
		switch op.Format() {
		case riscv.Upper:
			block = block.op(op, result, 0, 0, in.Imm)
		case riscv.Jump:
			block = append(block.op(op, result, 0, 0, 8), skipped)
		case riscv.Indirect:
			a = max(a, 1)
			block = append(block.op(riscv.AUIPC, a, 0, 0, 0).op(op, result, a, 0, 12+rng.Int32N(2)), skipped)
		case riscv.Branch:
			block = append(block.op(op, 0, a, b, 8), skipped)
		case riscv.Load:
			block = block.op(op, result, windowRegister, 0, in.Imm)
		case riscv.Store:
			block = block.op(op, 0, windowRegister, b, in.Imm)
		case riscv.Immediate, riscv.Shift:
			block = block.op(op, result, a, 0, in.Imm)
		case riscv.Register:
			block = block.op(op, result, a, b, 0)
		case riscv.Bare:
			block = append(block, in)
		}
		p = append(p, block.op(riscv.SD, 0, logRegister, result, 0).op(riscv.ADDI, logRegister, logRegister, 0, 8)...)
	}
	const linuxWrite, linuxExit = 64, 93
	return p.call(linuxWrite, 1, abi.RAMBase, abi.RAMSize).call(linuxExit, 0)
}

// executable wraps code in an ELF file with the machine's memory map.
func executable(code []byte) []byte {
	const codeAt = 4096
	header := elf.Header64{
		Ident: [16]byte{0x7f, 'E', 'L', 'F', byte(elf.ELFCLASS64), byte(elf.ELFDATA2LSB), 1},
		Type:  uint16(elf.ET_EXEC), Machine: uint16(elf.EM_RISCV), Version: 1,
		Entry: abi.CodeBase, Phoff: 64, Ehsize: 64, Phentsize: 56, Phnum: 2,
	}
	size := uint64(len(code))
	segments := []elf.Prog64{
		{Type: uint32(elf.PT_LOAD), Flags: uint32(elf.PF_R | elf.PF_X), Off: codeAt, Vaddr: abi.CodeBase, Filesz: size, Memsz: size, Align: 4096},
		{Type: uint32(elf.PT_LOAD), Flags: uint32(elf.PF_R | elf.PF_W), Vaddr: abi.RAMBase, Memsz: abi.RAMSize, Align: 4096},
	}
	file := must(binary.Append(must(binary.Append(nil, binary.LittleEndian, header)), binary.LittleEndian, segments))
	return append(append(file, make([]byte, codeAt-len(file))...), code...)
}

func TestRandomProgramsAgreeWithQEMU(t *testing.T) { // fault V5
	qemu, err := exec.LookPath("qemu-riscv64")
	if err != nil && os.Getenv("CI") == "" {
		t.Skip("qemu-riscv64 is not installed (Debian's qemu-user), so the interpreter is not compared with it")
	}
	require.NoError(t, err, "CI must install qemu-user")
	for seed := range uint64(25) {
		rng := rand.New(rand.NewPCG(seed, 0))
		p := randomProgram(rng)
		path := filepath.Join(t.TempDir(), "random")
		require.NoError(t, os.WriteFile(path, executable(p.bytes()), 0o700))
		want, err := exec.CommandContext(t.Context(), qemu, path).Output()
		require.NoError(t, err, "seed %d", seed)

		// Our machine knows no Linux calls, so it stops at the write.
		run := p.runOn(nil)
		pass := run.start()
		require.NoError(t, pass.seek(lastStep))
		require.Equal(t, uint64(abi.RAMBase+windowSize+8*randomLength), pass.x[logRegister], "seed %d", seed)
		require.True(t, bytes.Equal(want, pass.ram.bytes[:]), "seed %d: RAM differs from QEMU's", seed)
		for range 40 {
			agree(t, run, rng.Uint32N(pass.end.Steps))
		}
	}
}
