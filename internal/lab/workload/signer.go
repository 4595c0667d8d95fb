package workload

import (
	"crypto/sha512"

	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"

	"github.com/tidewell/quayside/internal/user/devkeys/seeded"
)

// pointBatch is how many points share one field inversion.
const pointBatch = 256

// compressAll encodes up to pointBatch points with one inversion, by Montgomery's trick.
func compressAll(encoded [][32]byte, points []edwards25519.Point) {
	var before [pointBatch]field.Element // the product of the earlier points' Z
	var product, zInverse, x, y field.Element
	product.One()
	for i := range points {
		_, _, z, _ := points[i].ExtendedCoordinates()
		before[i] = product
		product.Multiply(&product, z)
	}
	product.Invert(&product)
	for i := len(points) - 1; i >= 0; i-- {
		px, py, z, _ := points[i].ExtendedCoordinates()
		zInverse.Multiply(&product, &before[i])
		product.Multiply(&product, z)
		copy(encoded[i][:], y.Multiply(py, &zInverse).Bytes())
		encoded[i][31] |= byte(x.Multiply(px, &zInverse).IsNegative() << 7)
	}
}

// secretScalar sets s to the scalar that RFC 8032 derives from an account's private key.
func (p *Population) secretScalar(s *edwards25519.Scalar, account uint64) *edwards25519.Scalar {
	secret := seeded.Derive("key", p.seed, account)
	digest := sha512.Sum512(secret[:])
	return must(s.SetBytesWithClamping(digest[:32]))
}

// must is for calls that fail only on input that this package never makes.
func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// nonces yields pairs (r, R = [r]B) for one point addition each, where a proper
// signer pays for a scalar multiplication: r steps by a fixed amount. Every R
// is distinct, and a verifier has the same work as for any other signature.
// Related nonces give away the keys, so this is only for throwaway ones.
type nonces struct {
	scalar, step     edwards25519.Scalar // scalar belongs to encoded[used-1]
	point, stepPoint edwards25519.Point  // point is the last in encoded
	encoded          [pointBatch][32]byte
	used             int
}

func newNonces(seed [32]byte) *nonces {
	n := &nonces{used: pointBatch}
	start := sha512.Sum512(seed[:])
	step := sha512.Sum512(start[:])
	n.point.ScalarBaseMult(must(n.scalar.SetUniformBytes(start[:])))
	n.stepPoint.ScalarBaseMult(must(n.step.SetUniformBytes(step[:])))
	return n
}

// next returns a pair that is good until the next call.
func (n *nonces) next() (*edwards25519.Scalar, *[32]byte) {
	if n.used == pointBatch {
		n.refill()
	}
	n.used++
	return n.scalar.Add(&n.scalar, &n.step), &n.encoded[n.used-1]
}

func (n *nonces) refill() {
	var points [pointBatch]edwards25519.Point
	for i := range points {
		points[i].Set(n.point.Add(&n.point, &n.stepPoint))
	}
	compressAll(n.encoded[:], points[:])
	n.used = 0
}
