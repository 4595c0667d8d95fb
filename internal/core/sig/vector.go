package sig

import (
	"filippo.io/edwards25519"

	"github.com/tidewell/quayside/internal/core/vector"
)

func fastest() arithmetic {
	if vector.Best == nil {
		return new(library)
	}
	return newVectored(vector.Best, vector.Best.MinTerms)
}

// vectored is the arithmetic of package vector. It leaves small sums to the library.
type vectored struct {
	hasher    *vector.SHA512
	curve     *vector.Curve
	encodings [][32]byte

	minTerms int
	small    library
	// A small sum from a large table has its points decoded again, by the library.
	picked     [][32]byte
	onCurve    []bool
	renumbered []term
}

func newVectored(kernels *vector.Kernels, minTerms int) *vectored {
	return &vectored{hasher: kernels.NewSHA512(), curve: kernels.NewCurve(), minTerms: minTerms}
}

func (v *vectored) pauseWith(pause func()) { v.curve.Pause = pause }

func (v *vectored) hash(digests []Challenge, messages [][]byte) { v.hasher.Sum(digests, messages) }

func (v *vectored) findHints(hints []Hint, encodings [][32]byte) { v.curve.FindHints(hints, encodings) }

// few reports whether every sum will be small, so that the library holds the whole table.
func (v *vectored) few() bool { return len(v.encodings) < v.minTerms }

func (v *vectored) decode(onCurve []bool, encodings [][32]byte, hints []Hint) {
	if v.encodings = encodings; v.few() {
		v.small.decode(onCurve, encodings, nil)
	} else {
		v.curve.Decode(onCurve, encodings, hints)
	}
}

func (v *vectored) vanishes(terms []term) bool {
	if v.few() {
		return v.small.vanishes(terms)
	}
	if len(terms) >= v.minTerms {
		sum := v.curve.Sum(terms)
		return sum.MultByCofactor(sum).Equal(edwards25519.NewIdentityPoint()) == 1
	}
	v.picked, v.renumbered, v.onCurve = v.picked[:0], v.renumbered[:0], resize(v.onCurve, len(terms))
	for i, t := range terms {
		v.picked, v.renumbered = append(v.picked, v.encodings[t.Point]), append(v.renumbered, term{Scalar: t.Scalar, Point: uint32(i)})
	}
	v.small.decode(v.onCurve, v.picked, nil)
	return v.small.vanishes(v.renumbered)
}
