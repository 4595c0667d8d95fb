package vector

import (
	"encoding/binary"
	"math/big"
	"slices"
	"testing"

	"filippo.io/edwards25519"
	"github.com/stretchr/testify/require"
)

// edgeScalars has each power of two and its neighbours, and the largest that there is.
func edgeScalars() (scalars [][32]byte) {
	largest := edwards25519.NewScalar()
	one, _ := edwards25519.NewScalar().SetCanonicalBytes([]byte{0: 1, 31: 0})
	scalars = append(scalars, [32]byte(largest.Negate(one).Bytes()))
	for bit := range uint(253) {
		for step := range int64(3) {
			n := new(big.Int).Lsh(big.NewInt(1), bit)
			b := n.Add(n, big.NewInt(step-1)).FillBytes(make([]byte, 32))
			slices.Reverse(b)
			scalars = append(scalars, [32]byte(b))
		}
	}
	return scalars
}

// With one scalar for all, a lane has a single size of digit, and its notes fall on each row of a trail in turn.
func TestEdgeScalarsOfEdgePointsSumRightlyWhateverTheirHints(t *testing.T) {
	eachKernels(t, func(t *testing.T, k *Kernels) {
		c := k.NewCurve()
		var points []*edwards25519.Point
		encodings := slices.DeleteFunc(edgeEncodings(), func(encoding [32]byte) bool {
			point, err := new(edwards25519.Point).SetBytes(encoding[:])
			if err == nil {
				points = append(points, point)
			}
			return err != nil
		})
		hints, onCurve := make([]Hint, len(encodings)), make([]bool, len(encodings))
		for round, b := range edgeScalars() {
			c.FindHints(hints, encodings)
			for i := range hints {
				switch round % 4 {
				case 1: // the other root, which for 0 is past the prime
					x := slices.Clone(hints[i][:])
					slices.Reverse(x)
					x = new(big.Int).Sub(prime, new(big.Int).SetBytes(x)).FillBytes(x)
					slices.Reverse(x)
					hints[i] = Hint(x)
				case 2:
					hints[i][31] |= 0x80
				case 3:
					hints[i] = hints[0]
				}
			}
			c.Decode(onCurve, encodings, hints)
			require.NotContains(t, onCurve, false)
			terms, total := make([]Term, 1+round%(3*trailRows+1)), edwards25519.NewIdentityPoint()
			for i := range terms {
				terms[i].Point = uint32((round + i*(round%3)) % len(points))
				_, _ = binary.Decode(b[:], binary.LittleEndian, &terms[i].Scalar)
				total.Add(total, points[terms[i].Point])
			}
			scalar, err := edwards25519.NewScalar().SetCanonicalBytes(b[:])
			require.NoError(t, err)
			require.Equal(t, 1, c.Sum(terms).Equal(total.ScalarMult(scalar, total)), "%d terms with the scalar %x", len(terms), b)
		}
	})
}
