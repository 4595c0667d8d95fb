package vector

import (
	"encoding/binary"

	"filippo.io/edwards25519/field"
)

const (
	limbs    = 5
	limbMask = 1<<51 - 1
)

// elements is eight field elements, by limb and then by lane. What a limb's bits
// mean is up to the kernels, but zero bits are zero, and a lane can be moved.
type elements [limbs][lanes]uint64

// bundle is four independent vectors, enough to hide the multiplier's latency.
type bundle [4]elements

// integers is a bundle in the form that Go code reads and writes: limbs below 2^51.
type integers bundle

const bundleLanes = len(bundle{}) * lanes

// fieldKernels work on whole bundles.
type fieldKernels struct {
	mul, add, sub func(out, a, b *uint64)
	square        func(x *uint64, times int)
	thaw, freeze  func(out, a *uint64)
}

func (x *bundle) base() *uint64 { return &x[0][0][0] }

func (k *Kernels) mul(out, a, b *bundle) { k.field.mul(out.base(), a.base(), b.base()) }
func (k *Kernels) add(out, a, b *bundle) { k.field.add(out.base(), a.base(), b.base()) }
func (k *Kernels) sub(out, a, b *bundle) { k.field.sub(out.base(), a.base(), b.base()) }

// square squares x in place, once or more.
func (k *Kernels) square(x *bundle, times int) { k.field.square(x.base(), times) }

func (k *Kernels) thaw(out *bundle, a *integers) { k.field.thaw(out.base(), &a[0][0][0]) }

// freeze gives the one form of a that is below the prime, which can be compared.
func (k *Kernels) freeze(out *integers, a *bundle) { k.field.freeze(&out[0][0][0], a.base()) }

func (x *elements) copyLane(to int, from *elements, lane int) {
	x[0][to], x[1][to], x[2][to], x[3][to], x[4][to] = from[0][lane], from[1][lane], from[2][lane], from[3][lane], from[4][lane]
}

func (n *integers) isZero(i int) bool {
	x, lane := &n[i/lanes], i%lanes
	return x[0][lane]|x[1][lane]|x[2][lane]|x[3][lane]|x[4][lane] == 0
}

func (n *integers) isOdd(i int) bool { return n[i/lanes][0][i%lanes]&1 != 0 }

// setBytes ignores the top bit, and accepts values past the prime, as ZIP-215 requires.
func (n *integers) setBytes(i int, b *[32]byte) {
	x, lane := &n[i/lanes], i%lanes
	x[0][lane] = binary.LittleEndian.Uint64(b[0:]) & limbMask
	x[1][lane] = binary.LittleEndian.Uint64(b[6:]) >> 3 & limbMask
	x[2][lane] = binary.LittleEndian.Uint64(b[12:]) >> 6 & limbMask
	x[3][lane] = binary.LittleEndian.Uint64(b[19:]) >> 1 & limbMask
	x[4][lane] = binary.LittleEndian.Uint64(b[24:]) >> 12 & limbMask
}

func (n *integers) bytes(i int) (b [32]byte) {
	x, lane := &n[i/lanes], i%lanes
	for w := range 4 {
		binary.LittleEndian.PutUint64(b[8*w:], x[w][lane]>>(13*w)|x[w+1][lane]<<(51-13*w))
	}
	return b
}

func (n *integers) get(e *field.Element, i int) {
	b := n.bytes(i)
	_, _ = e.SetBytes(b[:]) // fails only on a wrong length
}

// constants are in every lane. The curve is −x² + y² = 1 + d·x²·y², with d = −121665/121666.
type constants struct{ zero, one, d, twiceD, sqrtMinusOne *bundle }

func (k *Kernels) setConstants() {
	inEveryLane := func(e *field.Element) *bundle {
		n, x, encoded := new(integers), new(bundle), (*[32]byte)(e.Bytes())
		for i := range bundleLanes {
			n.setBytes(i, encoded)
		}
		k.thaw(x, n)
		return x
	}
	var unit, d, t field.Element
	unit.One()
	d.Multiply(d.Negate(d.Mult32(&unit, 121665)), t.Invert(t.Mult32(&unit, 121666)))
	root, _ := new(field.Element).SqrtRatio(t.Negate(&unit), &unit)
	k.constants = constants{new(bundle), inEveryLane(&unit), inEveryLane(&d), inEveryLane(t.Add(&d, &d)), inEveryLane(root)}
}
