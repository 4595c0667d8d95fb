package sig

import (
	"filippo.io/edwards25519"

	"github.com/tidewell/quayside/internal/avx512"
)

// minVectorTerms is where the vector path's fixed cost for a sum starts to pay.
const minVectorTerms = 20

func fastest() arithmetic {
	if avx512.Enabled {
		return &vector{curve: new(avx512.Curve), minTerms: minVectorTerms}
	}
	return new(library)
}

// vector is the arithmetic of package avx512. It leaves small sums to the library.
type vector struct {
	hasher    avx512.SHA512
	curve     *avx512.Curve
	encodings [][32]byte

	minTerms int
	small    library
}

func (v *vector) hash(digests []Challenge, messages [][]byte) { v.hasher.Sum(digests, messages) }

func (v *vector) decode(onCurve []bool, encodings [][32]byte) {
	v.encodings = encodings
	v.curve.Decode(onCurve, encodings)
}

func (v *vector) vanishes(terms []term) bool {
	if len(terms) >= v.minTerms {
		sum := v.curve.Sum(terms)
		return sum.MultByCofactor(sum).Equal(edwards25519.NewIdentityPoint()) == 1
	}
	var (
		encodings  [minVectorTerms][32]byte
		onCurve    [minVectorTerms]bool
		renumbered [minVectorTerms]term
	)
	for i, t := range terms {
		encodings[i], renumbered[i] = v.encodings[t.Point], term{Scalar: t.Scalar, Point: uint32(i)}
	}
	v.small.decode(onCurve[:], encodings[:len(terms)])
	return v.small.vanishes(renumbered[:len(terms)])
}
