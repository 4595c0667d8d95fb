package machine

import (
	"math/rand/v2"
	"slices"
	"testing"

	ed "filippo.io/edwards25519"
	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/machine/abi"
	"github.com/tidewell/quayside/internal/core/machine/riscv"
)

// somePoints returns encodings of every kind: of small order, with torsion, and of no point.
func somePoints() (data []byte) {
	for _, signer := range edgeSigners()[190:222] {
		data = append(append(data, signer.key[:]...), signer.r[:]...)
	}
	return data[:1024]
}

// meddling adds to a few sums, and between the calls reads and writes in and around them.
func meddling(rng *rand.Rand) program {
	const sums = abi.RAMBase + 1024 - 3*pointSize
	near := func() uint64 { return sums - 12 + rng.Uint64N(3*pointSize) }
	p := program{}.call(abi.LoadFramePage, 0, abi.RAMBase)
	for sum := uint64(sums); len(p) < 1500; {
		anywhere := func() uint64 { return abi.RAMBase + pointSize*rng.Uint64N(32) }
		switch rng.IntN(24) {
		case 0:
			sum = []uint64{sums, sums + pointSize, near()}[rng.IntN(3)]
		case 1, 2:
			p = p.set(rs1, near()).op(riscv.LB+riscv.Op(rng.IntN(7)), rd, rs1, 0, 0).op(riscv.ADD, 20, 20, rd, 0)
		case 3:
			p = p.set(rs1, near()).op(riscv.SB+riscv.Op(rng.IntN(4)), 0, rs1, 20, 0)
		case 4:
			p = p.call(abi.StoreCell, 7, near())
		case 5:
			p = p.call(abi.LoadFramePage, 0, abi.RAMBase)
		default:
			p = p.call(abi.PointMulAdd, sum, anywhere(), anywhere()).op(riscv.ADD, 21, 21, riscv.A0, 0)
		}
	}
	return p
}

// Hashing settles a sum, so a run that is hashed at every step defers nothing.
func FuzzNoProgramCanTellThatASumIsPending(f *testing.F) {
	for seed := range uint64(30) {
		f.Add(seed)
	}
	points := somePoints()
	f.Fuzz(func(t *testing.T, seed uint64) {
		p := meddling(rand.New(rand.NewPCG(seed, 0)))
		steps := make([]uint32, len(p)+2)
		for i := range steps {
			steps[i] = uint32(i)
		}
		run := p.runOn(points)
		eager := must(run.Hashes(steps))
		for _, step := range []int{len(p) / 3, len(p) / 2, len(p) + 1} {
			require.Equal(t, eager[step], must(run.Hashes([]uint32{uint32(step)}))[0], "step %d", step)
		}
	})
}

func TestLongSumsMatchAnotherLibrary(t *testing.T) {
	rng, points := rand.New(rand.NewPCG(4, 0)), somePoints()
	for _, terms := range []int{1, 2, 100, maxPendingTerms, maxPendingTerms + 200} {
		ram, want := *zeroMemory(), ed.NewIdentityPoint()
		copy(ram.edit(abi.RAMBase, pointSize), want.Bytes())
		for range terms {
			factor, point := randomBytes(rng, 32), points[pointSize*rng.IntN(32):][:pointSize]
			clear(factor[rng.IntN(33):])
			copy(ram.edit(abi.RAMBase+pointSize, 64), slices.Concat(factor, point))
			verdict, _ := ram.pointMulAdd(abi.RAMBase, abi.RAMBase+pointSize, abi.RAMBase+2*pointSize)
			term, err := new(ed.Point).SetBytes(point)
			if require.Equal(t, err == nil, verdict); verdict {
				want.Add(want, term.ScalarMult(must(ed.NewScalar().SetUniformBytes(append(factor, make([]byte, 32)...))), term))
			}
		}
		require.Equal(t, want.Bytes(), ram.read(abi.RAMBase, pointSize), "%d terms", terms)
	}
}
