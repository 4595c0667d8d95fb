package sig

import (
	"crypto/sha512"

	"github.com/oasisprotocol/curve25519-voi/curve"
	voi "github.com/oasisprotocol/curve25519-voi/curve/scalar"

	"github.com/tidewell/quayside/internal/core/vector"
)

// arithmetic is the costly part of a check. An implementation keeps a table of
// points, from one decode to the next.
type arithmetic interface {
	// hash sets digests[i] to the SHA-512 of messages[i].
	hash(digests []Challenge, messages [][]byte)
	// decode fills the table, and says which encodings are points on the curve. The first few have hints.
	decode(onCurve []bool, encodings [][32]byte, hints []Hint)
	// findHints sets those of some encodings, if it can.
	findHints(hints []Hint, encodings [][32]byte)
	// vanishes reports whether eight times the sum of the terms is the identity.
	vanishes(terms []term) bool
	// pauseWith gives it something to call between the steps of decoding and of a sum, if it has any.
	pauseWith(pause func())
}

// term is a multiple of a point in the table.
type term = vector.Term

// library is the arithmetic of curve25519-voi, which runs on any processor.
type library struct {
	table    []curve.EdwardsPoint
	scalars  []voi.Scalar
	toPoint  []*curve.EdwardsPoint
	toScalar []*voi.Scalar
}

func (*library) pauseWith(func()) {}

func (*library) findHints([]Hint, [][32]byte) {}

func (*library) hash(digests []Challenge, messages [][]byte) {
	for i, message := range messages {
		digests[i] = sha512.Sum512(message)
	}
}

func (l *library) decode(onCurve []bool, encodings [][32]byte, _ []Hint) {
	l.table = resize(l.table, len(encodings))
	for i := range encodings {
		_, err := l.table[i].SetCompressedY((*curve.CompressedEdwardsY)(&encodings[i]))
		onCurve[i] = err == nil
	}
}

func (l *library) vanishes(terms []term) bool {
	n := len(terms)
	l.scalars, l.toScalar, l.toPoint = resize(l.scalars, n), resize(l.toScalar, n), resize(l.toPoint, n)
	for i, t := range terms {
		encoded := scalar(t.Scalar).bytes()
		l.toScalar[i], _ = l.scalars[i].SetBits(encoded[:]) // fails only on a wrong length
		l.toPoint[i] = &l.table[t.Point]
	}
	return new(curve.EdwardsPoint).MultiscalarMulVartime(l.toScalar, l.toPoint).IsSmallOrder()
}

// resize returns a slice of n elements that reuses s, whose contents may remain.
func resize[T any](s []T, n int) []T { return emptied(s, n)[:n] }

// emptied returns s with no elements, and room for n. Growing by appends would leave four times that as garbage.
func emptied[T any](s []T, n int) []T {
	if cap(s) < n {
		return make([]T, 0, n+n/8)
	}
	return s[:0]
}
