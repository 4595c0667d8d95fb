package machine

import (
	"crypto/sha512"
	"encoding"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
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
