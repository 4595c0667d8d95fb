package machine

import (
	"cmp"
	"encoding/binary"
	"slices"
	"sync"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"

	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/machine/abi"
	"github.com/tidewell/quayside/internal/core/vector"
)

const (
	pointSize = 32
	// maxPendingTerms is all that one frame's signatures need.
	maxPendingTerms = 2 * frame.MaxSignatures
	// minVectorTerms is where the vector kernels start to pay. A ledger's step has one term, and never uses them.
	minVectorTerms = 12
)

// pendingSum is a point in RAM whose bytes are out of date. The guest adds 512
// multiples to one sum and looks only at the last result. One multi-scalar
// product gives that in a fraction of the time, so the terms wait here until
// something reads, writes or hashes the sum's bytes. No program can tell.
type pendingSum struct {
	offset  uint64
	start   *curve.EdwardsPoint // what the bytes hold
	factors []*scalar.Scalar
	points  [][pointSize]byte
	decoded []*curve.EdwardsPoint // nil for those that were known to be points
}

func (s *pendingSum) isPending() bool { return len(s.points) > 0 }

func (s *pendingSum) overlaps(offset, size uint64) bool {
	return s.isPending() && offset < s.offset+pointSize && s.offset < offset+size
}

// pointMulAdd is the host call of that name. It is ok if all three buffers are in RAM.
func (m *memory) pointMulAdd(sumAt, factorAt, pointAt uint64) (verdict, ok bool) {
	s := &m.sum
	if s.offset != sumAt-abi.RAMBase || len(s.points) == maxPendingTerms {
		m.settle()
	}
	if !s.isPending() {
		m.read(sumAt, pointSize) // a proof holds pages in the order of the arguments
	}
	factor, point := m.read(factorAt, pointSize), m.read(pointAt, pointSize) // either may settle the sum
	if factor == nil || point == nil {
		return false, false
	}
	if !s.isPending() {
		sum := m.read(sumAt, pointSize)
		if sum == nil {
			return false, false
		}
		s.offset, s.start = sumAt-abi.RAMBase, decodePoint(sum)
	}
	if s.start == nil {
		return false, true
	}
	var decoded *curve.EdwardsPoint
	if !m.knowsPoint(pointAt - abi.RAMBase) {
		if decoded = decodePoint(point); decoded == nil {
			return false, true
		}
	}
	s.factors = append(s.factors, must(scalar.NewFromBytesModOrder(factor)))
	s.points, s.decoded = append(s.points, [pointSize]byte(point)), append(s.decoded, decoded)
	m.placeGuard()
	return true, true
}

var curves = sync.Pool{New: func() any { return vector.Best.NewCurve() }}

// knowsPoint reports true only if the bytes at an offset are a point. The
// vector kernels test 32 encodings in the time that the library takes for
// four, so it tests those that the guest will ask about next. A wrong guess costs only time.
func (m *memory) knowsPoint(offset uint64) bool {
	const together, termSize = 32, 128 // a term starts with two points
	if vector.Best == nil || m.open != nil {
		return false
	}
	point := [pointSize]byte(m.bytes[offset:])
	if slices.Contains(m.knownPoints, point) {
		return true
	}
	guesses := make([][pointSize]byte, 0, together)
	for n := range uint64(together) {
		if at := offset + n/2*termSize + n%2*pointSize; at <= abi.RAMSize-pointSize {
			guesses = append(guesses, [pointSize]byte(m.bytes[at:]))
		}
	}
	table, onCurve := curves.Get().(*vector.Curve), make([]bool, len(guesses))
	defer curves.Put(table)
	table.Decode(onCurve, guesses, nil)
	m.knownPoints = guesses[:0]
	for n, guess := range guesses {
		if onCurve[n] {
			m.knownPoints = append(m.knownPoints, guess)
		}
	}
	return onCurve[0]
}

// settle writes the pending sum, if there is one.
func (m *memory) settle() {
	s := m.sum
	if !s.isPending() {
		return
	}
	m.sum = pendingSum{}
	m.placeGuard()
	total := s.product()
	copy(m.edit(abi.RAMBase+s.offset, pointSize), curve.NewCompressedEdwardsY().SetEdwardsPoint(total.Add(total, s.start))[:])
}

func (s *pendingSum) product() *curve.EdwardsPoint {
	if vector.Best == nil || len(s.points) < minVectorTerms {
		for i := range s.decoded {
			if s.decoded[i] == nil {
				s.decoded[i] = decodePoint(s.points[i][:])
			}
		}
		return curve.NewEdwardsPoint().MultiscalarMulVartime(s.factors, s.decoded)
	}
	terms := make([]vector.Term, len(s.points))
	for i, factor := range s.factors {
		var bytes [32]byte
		must(factor, factor.ToBytes(bytes[:]))
		must(binary.Decode(bytes[:], binary.LittleEndian, terms[i].Scalar[:]))
		terms[i].Point = uint32(i)
	}
	// The kernels want the longest scalars first.
	slices.SortFunc(terms, func(a, b vector.Term) int { return cmp.Compare(b.Scalar[3], a.Scalar[3]) })
	table := curves.Get().(*vector.Curve)
	defer curves.Put(table)
	table.Decode(make([]bool, len(terms)), s.points, nil)
	return decodePoint(table.Sum(terms).Bytes())
}
