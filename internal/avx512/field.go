package avx512

import (
	"encoding/binary"

	"filippo.io/edwards25519/field"
)

const (
	limbs    = 5
	limbMask = 1<<51 - 1
)

// elements is eight field elements, by limb and then by lane. Every operation
// takes and leaves limbs below 2^52, which is what IFMA can multiply.
type elements [limbs][lanes]uint64

// bundle is four independent vectors, enough to hide the multiplier's latency.
type bundle [4]elements

const bundleLanes = len(bundle{}) * lanes

func (x *elements) base() *uint64      { return &x[0][0] }
func (x *elements) mul(a, b *elements) { feMul(x.base(), a.base(), b.base(), 1) }
func (x *elements) add(a, b *elements) { feAdd(x.base(), a.base(), b.base(), 1) }
func (x *elements) sub(a, b *elements) { feSub(x.base(), a.base(), b.base(), 1) }

func (x *bundle) base() *uint64    { return x[0].base() }
func (x *bundle) mul(a, b *bundle) { feMul(x.base(), a.base(), b.base(), len(x)) }
func (x *bundle) add(a, b *bundle) { feAdd(x.base(), a.base(), b.base(), len(x)) }
func (x *bundle) sub(a, b *bundle) { feSub(x.base(), a.base(), b.base(), len(x)) }
func (x *bundle) square(a *bundle) { feSquare(x.base(), a.base(), len(x)) }

// freeze reduces x to the one form below the prime, which can be compared.
func (x *bundle) freeze() { feFreeze(x.base(), x.base(), len(x)) }

// isZero needs a frozen x.
func (x *elements) isZero(lane int) bool {
	return x[0][lane]|x[1][lane]|x[2][lane]|x[3][lane]|x[4][lane] == 0
}

func (x *elements) copyLane(to int, from *elements, lane int) {
	x[0][to], x[1][to], x[2][to], x[3][to], x[4][to] = from[0][lane], from[1][lane], from[2][lane], from[3][lane], from[4][lane]
}

// setBytes ignores the top bit, and accepts values past the prime, as ZIP-215 requires.
func (x *elements) setBytes(lane int, b *[32]byte) {
	x[0][lane] = binary.LittleEndian.Uint64(b[0:]) & limbMask
	x[1][lane] = binary.LittleEndian.Uint64(b[6:]) >> 3 & limbMask
	x[2][lane] = binary.LittleEndian.Uint64(b[12:]) >> 6 & limbMask
	x[3][lane] = binary.LittleEndian.Uint64(b[19:]) >> 1 & limbMask
	x[4][lane] = binary.LittleEndian.Uint64(b[24:]) >> 12 & limbMask
}

// get copies one lane of a frozen x into e.
func (x *elements) get(e *field.Element, lane int) {
	var b [32]byte
	for i := range 4 {
		binary.LittleEndian.PutUint64(b[8*i:], x[i][lane]>>(13*i)|x[i+1][lane]<<(51-13*i))
	}
	_, _ = e.SetBytes(b[:]) // fails only on a wrong length
}

func inEveryLane(e *field.Element) *bundle {
	x, encoded := new(bundle), (*[32]byte)(e.Bytes())
	for i := range bundleLanes {
		x[i/lanes].setBytes(i%lanes, encoded)
	}
	return x
}

// The curve is −x² + y² = 1 + d·x²·y², with d = −121665/121666.
var zero, one, curveD, twiceD, sqrtMinusOne = func() (_, _, _, _, _ *bundle) {
	var unit, d, t field.Element
	unit.One()
	d.Multiply(d.Negate(d.Mult32(&unit, 121665)), t.Invert(t.Mult32(&unit, 121666)))
	root, _ := new(field.Element).SqrtRatio(t.Negate(&unit), &unit)
	return new(bundle), inEveryLane(&unit), inEveryLane(&d), inEveryLane(t.Add(&d, &d)), inEveryLane(root)
}()
