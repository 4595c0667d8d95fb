package machine

import (
	"bytes"
	"crypto/sha256"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/machine/abi"
	"github.com/tidewell/quayside/internal/core/machine/riscv"
	"github.com/tidewell/quayside/internal/core/merkle"
	"github.com/tidewell/quayside/internal/core/state"
)

// straddle returns an address from which any buffer crosses a page boundary.
func straddle(page uint64) uint64 { return abi.RAMBase + page*pageSize - 3 }

// writesCell changes the state, so that a void frame can be told from a finished one.
var writesCell = program{}.call(abi.LoadFrameInfo, abi.RAMBase).call(abi.StoreCell, 7, abi.RAMBase)

// everyCall makes each host call with buffers that need the most proof.
var everyCall = program{}.
	call(abi.Label, 3).
	call(abi.LoadFrameInfo, straddle(1)).
	call(abi.LoadFramePage, 15, straddle(10)).
	call(abi.LoadFramePage, 0, straddle(10)).
	call(abi.LoadCell, 7, straddle(20)).
	call(abi.StoreCell, 7, straddle(11)).
	call(abi.SHA512Block, straddle(30), straddle(12), 1).
	call(abi.SHA512Block, straddle(30), straddle(30), 0).
	call(abi.ScalarMul, straddle(40), straddle(30), straddle(12)).
	call(abi.PointMulAdd, straddle(50), straddle(40), straddle(60)).
	call(abi.CheckSignature, straddle(50), straddle(40)).
	call(abi.CheckKey, straddle(50)).
	call(abi.Halt)

func randomBytes(rng *rand.Rand, n int) []byte {
	data := make([]byte, n)
	for i := range data {
		data[i] = byte(rng.Uint32())
	}
	return data
}

// everyStep returns a claim for the boot, each host call, the padding and the
// last step of the largest frame in the largest batch.
func everyStep(t testing.TB) (claims []claim) {
	f := everyCall.runOn(randomBytes(rand.New(rand.NewPCG(1, 2)), frame.MaxFrameSize-1)).Frame()
	f.Placed.Height = 1
	leaves := make([]merkle.Hash, MaxFrames)
	f.Index, leaves[MaxFrames-1] = MaxFrames-1, f.Placed.Leaf()
	tree := merkle.NewTree(leaves)
	f.Batch.Frames, f.Batch.Count, f.Path = tree.Root(), MaxFrames, tree.Prove(MaxFrames-1)
	run := must(everyCall.image().NewRun(f))
	end := must(run.Result())
	require.Empty(t, end.Void)
	steps := []uint32{0, 1, end.Steps, lastStep}
	for _, call := range must(run.Calls()) {
		steps = append(steps, call.Step)
	}
	for _, step := range steps {
		claims = append(claims, agree(t, run, step))
	}
	return claims
}

func TestEveryKindOfStepHasOneSmallProof(t *testing.T) { // fault V7
	largest := 0
	for _, c := range everyStep(t) {
		onlyEncoding(t, c)
		largest = max(largest, len(c.proof))
	}
	require.Equal(t, 5211, largest, "the figure beside MaxProof")

	p := program{}.set(rs1, straddle(9)).op(riscv.SD, 0, rs1, rs1, 0).op(riscv.LD, rd, rs1, 0, 0)
	for _, step := range []int{len(p) - 1, len(p)} {
		onlyEncoding(t, agree(t, p.runOn(nil), uint32(step)))
	}
}

func TestAProofHoldsOnlyInItsPlace(t *testing.T) {
	run := program{}.call(abi.LoadFramePage, 0, abi.RAMBase).runOn([]byte("frame"))
	good := agree(t, run, must(run.Calls())[0].Step)
	for name, change := range map[string]func(*claim){
		"another frame":     func(c *claim) { c.position += FrameSteps },
		"a frame boundary":  func(c *claim) { c.position = Position(2, 0) },
		"past the trace":    func(c *claim) { c.position += BatchSteps },
		"another batch":     func(c *claim) { c.batch.Frames[0]++ },
		"another count":     func(c *claim) { c.batch.Count++ },
		"another state":     func(c *claim) { c.pre[0]++ },
		"a boot's proof":    func(c *claim) { c.proof = []byte{byte(atBoundary)} },
		"no proof":          func(c *claim) { c.proof = nil },
		"an oversize proof": func(c *claim) { c.proof = append(slices.Clone(c.proof), make([]byte, MaxProof)...) },
	} {
		c := good
		change(&c)
		_, err := c.check()
		require.ErrorIs(t, err, ErrBadProof, name)
	}
}

func TestMidFrameHashesAreNotRoots(t *testing.T) {
	run := writesCell.call(abi.Halt).runOn(nil)
	end := must(run.Result())
	for _, step := range []uint32{1, end.Steps, lastStep} {
		pass := run.start()
		require.NoError(t, pass.seek(step))
		preimage := pass.appendTo([]byte(hashTag))
		require.Equal(t, merkle.Hash(sha256.Sum256(preimage)), pass.hash())
		require.NotEqual(t, 2*sha256.Size, len(preimage), "that is the length of a node of the state")
	}
}

func TestPaddingChangesNothing(t *testing.T) { // fault G3
	// The store after the halt would show if the machine ran on.
	run := writesCell.call(abi.Halt).call(abi.StoreCell, 7, abi.RAMBase+512).call(abi.Halt).runOn(nil)
	end := must(run.Result())
	hashes := must(run.Hashes([]uint32{0, end.Steps - 1, end.Steps, end.Steps + 1, lastStep, FrameSteps}))
	require.NotEqual(t, hashes[0], end.Root)
	require.NotEqual(t, hashes[1], hashes[2])
	require.Equal(t, []merkle.Hash{hashes[2], hashes[2], end.Root}, hashes[3:])

	for _, step := range []uint32{end.Steps - 1, end.Steps, lastStep} {
		exposes(t, run, WriteCell(step, 7, state.Cell{9}))
	}

	past := PastEnd(end.Root)
	require.Equal(t, end.Root, must(past.Result()).Root)
	for _, position := range []uint64{Position(5, 0), Position(5, 1), Position(5, lastStep), BatchSteps - 1} {
		_, step := Split(position)
		hashes := must(past.Hashes([]uint32{step, step + 1}))
		require.Equal(t, hashes[1], must(Guest().Check(run.frame.Batch, position, hashes[0], must(past.Prove(step)))))
	}
}

// exposes checks that a lie first shows after its step, and that the ledger then sides with the truth.
func exposes(t *testing.T, honest *Run, lie Patch) {
	t.Helper()
	steps := []uint32{lie.step, lie.step + 1, FrameSteps}
	truth, told := must(honest.Hashes(steps)), must(honest.Tampered(lie).Hashes(steps))
	require.Equal(t, truth[0], told[0])
	require.NotEqual(t, truth[1], told[1])
	require.NotEqual(t, truth[2], told[2])
	agree(t, honest, lie.step)
}

func TestATrapVoidsTheFrame(t *testing.T) { // fault G8
	const ramEnd = abi.RAMBase + abi.RAMSize
	for name, p := range map[string]program{
		"illegal instruction":  writesCell.op(riscv.Illegal, 0, 0, 0, 0),
		"breakpoint":           writesCell.op(riscv.EBREAK, 0, 0, 0, 0),
		"running off the end":  writesCell,
		"misaligned jump":      writesCell.op(riscv.JAL, 0, 0, 0, -2),
		"jump into RAM":        writesCell.set(rs1, abi.RAMBase).op(riscv.JALR, 0, rs1, 0, 0),
		"nil load":             writesCell.op(riscv.LB, rd, 0, 0, 0),
		"load that wraps":      writesCell.op(riscv.LD, rd, 0, 0, -4),
		"load before the code": writesCell.set(rs1, abi.CodeBase).op(riscv.LD, rd, rs1, 0, -4),
		"load past RAM":        writesCell.set(rs1, ramEnd-7).op(riscv.LD, rd, rs1, 0, 0),
		"stack overflow":       writesCell.set(rs1, abi.RAMBase).op(riscv.SD, 0, rs1, 0, -4),
		"store to the code":    writesCell.set(rs1, abi.CodeBase).op(riscv.SB, 0, rs1, 0, 0),
		"unknown call":         writesCell.call(99),
		"cell past the state":  writesCell.call(abi.LoadCell, state.Cells+7, abi.RAMBase),
		"cell past RAM":        writesCell.call(abi.StoreCell, 7, ramEnd-63),
		"info past RAM":        writesCell.call(abi.LoadFrameInfo, ramEnd-1),
		"page past the frame":  writesCell.call(abi.LoadFramePage, 1, abi.RAMBase),
		"page past any frame":  writesCell.call(abi.LoadFramePage, 1<<63, abi.RAMBase),
		"page past RAM":        writesCell.call(abi.LoadFramePage, 0, ramEnd-4),
		"nil block":            writesCell.call(abi.SHA512Block, abi.RAMBase, 0),
		"nil scalar":           writesCell.call(abi.ScalarMul, abi.RAMBase, abi.RAMBase, 0),
		"nil point":            writesCell.call(abi.PointMulAdd, abi.RAMBase, abi.RAMBase, 0),
		"nil s":                writesCell.call(abi.CheckSignature, abi.RAMBase, 0),
		"nil key":              writesCell.call(abi.CheckKey, 0),
	} {
		t.Run(name, func(t *testing.T) {
			if name != "running off the end" {
				p = p.call(abi.Halt)
			}
			run := p.runOn([]byte("frame"))
			end := must(run.Result())
			require.NotEmpty(t, end.Void)
			require.Equal(t, run.root, end.Root)
			onlyEncoding(t, agree(t, run, end.Steps-1))
			exposes(t, run, WriteCell(end.Steps-1, 7, state.Cell{9}))
			agree(t, run, end.Steps)
			agree(t, run, lastStep)
		})
	}
}

func TestAnEndlessFrameIsVoid(t *testing.T) { // fault G8
	run := writesCell.op(riscv.ADDI, rd, rd, 0, 1).op(riscv.JAL, 0, 0, 0, -4).runOn(nil)
	require.Equal(t, End{Root: run.root, Steps: lastStep, Void: "ran out of steps"}, must(run.Result()))
	agree(t, run, lastStep-1)
	onlyEncoding(t, agree(t, run, lastStep))
}

func TestRunRefusesWhatItCannotProve(t *testing.T) {
	run := program{}.call(abi.LoadCell, 8, abi.RAMBase).runOn(nil)
	_, err := run.Result()
	require.Equal(t, &MissingCellError{8}, err)
	_, err = run.Hashes([]uint32{FrameSteps + 1})
	require.ErrorContains(t, err, "past the end")

	f := run.Frame()
	f.Placed.Paid++
	_, err = NewRun(f)
	require.ErrorContains(t, err, "not number 2")

	_, err = LoadImage([]byte("QSIMAGE2"))
	require.ErrorContains(t, err, "newer version")
}

// FuzzCheck also gives Check the hash of whatever machine a proof starts with,
// as two liars in a duel with each other could.
func FuzzCheck(f *testing.F) {
	claims := everyStep(f)
	for i, c := range claims {
		f.Add(uint8(i), c.position, c.proof)
	}
	f.Fuzz(func(t *testing.T, which uint8, position uint64, proof []byte) {
		original := claims[int(which)%len(claims)]
		c := original
		c.proof = proof
		if _, err := c.check(); (err == nil) != bytes.Equal(proof, original.proof) {
			t.Fatalf("a step has other than one proof: %v", err)
		}
		r := reader{rest: proof}
		decode(&r)
		c.position, c.pre = position, hashOf(proof[:len(proof)-len(r.rest)])
		for _, c.image = range []*Image{original.image, Guest()} {
			if _, err := c.check(); err != nil {
				require.ErrorIs(t, err, ErrBadProof)
			}
		}
		if _, err := Guest().Describe(position, proof); err != nil {
			require.ErrorIs(t, err, ErrBadProof)
		}
	})
}

func BenchmarkCheck(b *testing.B) {
	for _, c := range everyStep(b) {
		name := "no instruction"
		if phase(c.proof[0]) == running {
			name = "instruction"
			if at, _, _ := decode(&reader{rest: c.proof}); c.image.code[(at.pc-abi.CodeBase)/4].Op == riscv.ECALL {
				name = callDetail(abi.Call(at.x[riscv.A7]), at.x[riscv.A0])
			}
		}
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				must(c.check())
			}
			b.ReportMetric(float64(len(c.proof)), "bytes")
		})
	}
}
