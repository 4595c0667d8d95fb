package machine

import (
	"crypto/sha512"
	"encoding"
	"sync"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"

	"github.com/tidewell/quayside/internal/frame"
)

// The arithmetic behind the host calls. Buffers have their right lengths and
// may overlap, so each function reads all its input before it writes.

// sha512Block reaches the library's compression function through the saved
// form of a hash, whose layout Go keeps stable: a 4-byte tag, then the state.
func sha512Block(digest, block []byte, first bool) {
	const stateAt = 4
	hash := sha512.New()
	save := func() []byte { return must(hash.(encoding.BinaryMarshaler).MarshalBinary()) }
	if !first {
		saved := save()
		copy(saved[stateAt:], digest)
		must(hash, hash.(encoding.BinaryUnmarshaler).UnmarshalBinary(saved))
	}
	hash.Write(block)
	copy(digest, save()[stateAt:])
}

func scalarMul(product, wide, factor []byte) {
	s := must(scalar.NewFromBytesModOrderWide(wide))
	s.Mul(s, must(scalar.NewFromBytesModOrder(factor)))
	must(s, s.ToBytes(product))
}

func pointMulAdd(sum, factor, point []byte) bool {
	total, term := decodePoint(sum), decodePoint(point)
	if total == nil || term == nil {
		return false
	}
	// Of the library's variable-time products, only this one skips a short scalar's leading zeros.
	product := curve.NewEdwardsPoint().DoubleScalarMulBasepointVartime(must(scalar.NewFromBytesModOrder(factor)), term, scalar.New())
	copy(sum, curve.NewCompressedEdwardsY().SetEdwardsPoint(total.Add(total, product))[:])
	return true
}

// pointMemo remembers the results of pointMulAdd, which are half the cost of
// an ordinary frame and the same on every pass through it.
type pointMemo struct {
	mu   sync.Mutex
	sums map[[3][32]byte][32]byte
}

const (
	maxMemo   = 2 * frame.MaxSignatures // all that one frame's signatures need
	memoBytes = maxMemo * 2 * 128       // a map may be half empty
)

// mulAdd is pointMulAdd. A nil memo remembers nothing.
func (m *pointMemo) mulAdd(sum, factor, point []byte) bool {
	if m == nil {
		return pointMulAdd(sum, factor, point)
	}
	key := [3][32]byte{[32]byte(sum), [32]byte(factor), [32]byte(point)}
	m.mu.Lock()
	defer m.mu.Unlock()
	if known, ok := m.sums[key]; ok {
		copy(sum, known[:])
		return true
	}
	ok := pointMulAdd(sum, factor, point)
	if ok && len(m.sums) < maxMemo {
		m.sums[key] = [32]byte(sum)
	}
	return ok
}

func checkSignature(sum, s []byte) bool {
	total := decodePoint(sum)
	factor, err := scalar.NewFromCanonicalBytes(s)
	if total == nil || err != nil {
		return false
	}
	expected := curve.NewEdwardsPoint().MulBasepoint(curve.ED25519_BASEPOINT_TABLE, factor)
	return total.Sub(expected, total).IsSmallOrder()
}

// decodePoint accepts non-canonical encodings, as ZIP-215 requires. It returns nil for a non-point.
func decodePoint(bytes []byte) *curve.EdwardsPoint {
	point, err := curve.NewEdwardsPoint().SetCompressedY((*curve.CompressedEdwardsY)(bytes))
	if err != nil {
		return nil
	}
	return point
}

// must is for library calls that fail only on a buffer of the wrong length.
func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
