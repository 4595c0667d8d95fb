package machine

import (
	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"

	"github.com/tidewell/quayside/internal/frame"
	"github.com/tidewell/quayside/internal/machine/abi"
)

const (
	pointSize = 32
	// maxPendingTerms is all that one frame's signatures need.
	maxPendingTerms = 2 * frame.MaxSignatures
)

// pendingSum is a point in RAM whose bytes are out of date. The guest adds 512
// multiples to one sum and looks only at the last result. One multi-scalar
// product gives that in a third of the time, so the terms wait here until
// something reads, writes or hashes the sum's bytes. No program can tell.
type pendingSum struct {
	offset  uint64
	start   *curve.EdwardsPoint // what the bytes hold
	factors []*scalar.Scalar
	points  []*curve.EdwardsPoint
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
	term := decodePoint(point)
	if s.start == nil || term == nil {
		return false, true
	}
	s.factors, s.points = append(s.factors, must(scalar.NewFromBytesModOrder(factor))), append(s.points, term)
	m.placeGuard()
	return true, true
}

// settle writes the pending sum, if there is one.
func (m *memory) settle() {
	s := m.sum
	if !s.isPending() {
		return
	}
	m.sum = pendingSum{}
	m.placeGuard()
	total := curve.NewEdwardsPoint().MultiscalarMulVartime(s.factors, s.points)
	copy(m.edit(abi.RAMBase+s.offset, pointSize), curve.NewCompressedEdwardsY().SetEdwardsPoint(total.Add(total, s.start))[:])
}
