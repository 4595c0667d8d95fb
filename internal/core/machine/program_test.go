package machine

import (
	"encoding/binary"
	"errors"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/machine/abi"
	"github.com/tidewell/quayside/internal/core/machine/riscv"
	"github.com/tidewell/quayside/internal/core/merkle"
	"github.com/tidewell/quayside/internal/core/state"
)

var testChain = frame.ChainID{1, 2, 3, 19: 20}

// program is a small assembler for test programs.
type program []riscv.Inst

func (p program) op(op riscv.Op, rd, rs1, rs2 uint8, imm int32) program {
	return append(slices.Clip(p), riscv.Inst{Op: op, Rd: rd, Rs1: rs1, Rs2: rs2, Imm: imm})
}

// set loads any constant, a byte at a time.
func (p program) set(register uint8, value uint64) program {
	if value < 256 {
		return p.op(riscv.ADDI, register, riscv.Zero, 0, int32(value))
	}
	return p.set(register, value>>8).op(riscv.SLLI, register, register, 0, 8).op(riscv.ORI, register, register, 0, int32(value&255))
}

func (p program) call(call abi.Call, arguments ...uint64) program {
	for i, argument := range arguments {
		p = p.set(riscv.A0+uint8(i), argument)
	}
	return p.set(riscv.A7, uint64(call)).op(riscv.ECALL, 0, 0, 0, 0)
}

func (p program) bytes() (code []byte) {
	for _, in := range p {
		code = binary.LittleEndian.AppendUint32(code, in.Encode())
	}
	return code
}

func (p program) image() *Image {
	return must(LoadImage(append([]byte(abi.ImageHeader), p.bytes()...)))
}

// runOn runs a program on a state of which only cell 7 is in the witness.
func (p program) runOn(data []byte) *Run {
	store := state.New()
	store.Set(7, &state.Cell{7})
	store.Set(state.Outbox, &state.Cell{15})
	return must(p.image().NewRun(inBatch(frame.Placed{First: true, Paid: 9, Bytes: data}, store.Witness([]state.Index{7}))))
}

// inBatch makes a frame the third of five.
func inBatch(placed frame.Placed, witness *state.Partial) Frame {
	tree := merkle.NewTree([]merkle.Hash{{1}, {2}, placed.Leaf(), {3}, {4}})
	return Frame{Batch: Batch{testChain, tree.Root(), 5}, Index: 2, Placed: placed, Path: tree.Prove(2), State: witness}
}

// claim is what the ledger is given to check one step.
type claim struct {
	image    *Image
	batch    Batch
	position uint64
	pre      merkle.Hash
	proof    []byte
}

func (c claim) check() (merkle.Hash, error) {
	return c.image.Check(c.batch, c.position, c.pre, c.proof)
}

// agree checks that running, proving and checking agree on a step.
func agree(t testing.TB, run *Run, step uint32) claim {
	t.Helper()
	hashes, err := run.Hashes([]uint32{step, step + 1})
	require.NoError(t, err)
	proof, err := run.Prove(step)
	require.NoError(t, err)
	c := claim{run.image, run.frame.Batch, Position(run.frame.Index, step), hashes[0], proof}
	post, err := c.check()
	require.NoError(t, err, "step %d", step)
	require.Equal(t, hashes[1], post, "step %d", step)
	return c
}

// onlyEncoding checks that no changed, shortened or lengthened proof passes.
func onlyEncoding(t *testing.T, c claim) {
	t.Helper()
	proof := c.proof
	refused := func(changed []byte, how string, at int) {
		c.proof = changed
		if _, err := c.check(); !errors.Is(err, ErrBadProof) {
			t.Fatalf("position %d: the proof of %d bytes, %s at %d, gave %v", c.position, len(proof), how, at, err)
		}
	}
	for i := range proof {
		changed := slices.Clone(proof)
		changed[i] ^= 1 << (i % 8)
		refused(changed, "changed", i)
		if i%32 < 2 || i == len(proof)-1 {
			refused(proof[:i], "cut", i)
		}
	}
	refused(append(slices.Clone(proof), 0), "lengthened", len(proof))
}
