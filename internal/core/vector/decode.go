package vector

import "slices"

// niels is an affine point as y+x, y−x and 2·d·x·y, padded to two cache lines.
type niels [16]uint64

// maxPoints keeps a point's offset in the table within 32 bits.
const maxPoints = 1<<25 - 1

// Curve is a table of points, and working memory for sums of their multiples.
type Curve struct {
	// Pause is called after each bundle that is decoded, and every few thousand additions of a sum.
	Pause func()

	decoder decoder
	summer  summer
	table   []niels // point i is at i+1, after the identity
}

// NewCurve returns a Curve with no points.
func (k *Kernels) NewCurve() *Curve {
	return &Curve{Pause: func() {}, decoder: decoder{k, new(decoderVectors)}, summer: summer{Kernels: k, summerVectors: new(summerVectors)}}
}

// Hint is a point's x, of either sign. Finding it is nearly all the work of decoding. A wrong one costs only that time.
type Hint [32]byte

// Decode replaces the table with the given points, read under ZIP-215's rules, and says
// which are on the curve. A sum must not use the others. Hints are for the first few, and may be nil.
func (c *Curve) Decode(onCurve []bool, encodings [][32]byte, hints []Hint) {
	if len(encodings) > maxPoints {
		panic("vector: too many points for one table")
	}
	c.table = resize(c.table, 1+len(encodings))
	d := &c.decoder
	c.table[0].set(&d.one[0], &d.one[0], &d.zero[0], 0)
	for i := 0; i < len(encodings); i += bundleLanes {
		end := min(i+bundleLanes, len(encodings))
		if d.load(encodings[i:end]); end <= len(hints) && d.accept(hints[i:end]) {
			copy(onCurve[i:end], allTrue)
		} else {
			d.solve(onCurve[i:end])
		}
		d.store(c.table[1+i:], encodings[i:end])
		c.Pause()
	}
}

var allTrue = slices.Repeat([]bool{true}, bundleLanes)

// FindHints sets the hint of each encoding that is on the curve.
func (c *Curve) FindHints(hints []Hint, encodings [][32]byte) {
	d := &c.decoder
	var onCurve [bundleLanes]bool
	for first := 0; first < len(encodings); first += bundleLanes {
		some := encodings[first:min(first+bundleLanes, len(encodings))]
		d.load(some)
		d.solve(onCurve[:len(some)])
		d.freeze(&d.n, &d.x)
		for i := range some {
			hints[first+i] = d.n.bytes(i)
		}
	}
}

func (n *niels) set(plus, minus, product *elements, lane int) {
	for k := range limbs {
		n[k], n[limbs+k], n[2*limbs+k] = plus[k][lane], minus[k][lane], product[k][lane]
	}
}

// resize returns n elements with any contents, and leaves some room to spare if it needs new memory.
func resize[T any](s []T, n int) []T {
	if cap(s) < n {
		return make([]T, n, n+n/8)
	}
	return s[:n]
}

type decoder struct {
	*Kernels
	*decoderVectors
}

// decoderVectors is allocated alone. Go aligns an object of this size to a cache
// line only if it holds no pointers, and a vector across two lines loads slowly.
type decoderVectors struct {
	x, y, u, v, w, a, b, c bundle
	m, n                   integers
}

// load takes one bundle's y, and sets u/v = (y² − 1)/(d·y² + 1), which is x².
// Lanes past the end of in keep old values, which do no harm.
func (d *decoder) load(in [][32]byte) {
	for i := range in {
		d.n.setBytes(i, &in[i])
	}
	d.thaw(&d.y, &d.n)
	d.mul(&d.a, &d.y, &d.y)
	d.sub(&d.u, &d.a, d.one)
	d.mul(&d.v, &d.a, d.d)
	d.add(&d.v, &d.v, d.one)
}

// accept sets x from hints, and reports whether all are square roots of u/v.
func (d *decoder) accept(hints []Hint) bool {
	for i := range hints {
		d.n.setBytes(i, (*[32]byte)(&hints[i]))
	}
	d.thaw(&d.x, &d.n)
	d.mul(&d.w, &d.x, &d.x)
	d.mul(&d.w, &d.w, &d.v)
	d.sub(&d.a, &d.w, &d.u)
	d.freeze(&d.m, &d.a)
	for i := range hints {
		if !d.m.isZero(i) {
			return false
		}
	}
	return true
}

// store writes the bundle's points, each with the sign of x that its encoding names.
func (d *decoder) store(out []niels, in [][32]byte) {
	d.freeze(&d.n, &d.x)
	plus, minus, product, negated := &d.a, &d.b, &d.c, &d.w
	d.add(plus, &d.y, &d.x)
	d.sub(minus, &d.y, &d.x)
	d.mul(product, &d.x, &d.y)
	d.mul(product, product, d.twiceD)
	d.sub(negated, d.zero, product)
	for i := range in {
		if vector, lane := i/lanes, i%lanes; d.n.isOdd(i) == (in[i][31]>>7 != 0) {
			out[i].set(&plus[vector], &minus[vector], &product[vector], lane)
		} else { // the encoding names −x
			out[i].set(&minus[vector], &plus[vector], &negated[vector], lane)
		}
	}
}

// solve sets x to a square root of u/v, where there is one.
func (d *decoder) solve(exists []bool) {
	d.mul(&d.w, &d.u, &d.v)
	d.power()
	d.mul(&d.x, &d.a, &d.u)

	// If v·x² is u, then x is a root. If it is −u, then x·√−1 is.
	difference, sum, rotated := &d.m, &d.n, &d.c
	d.mul(&d.w, &d.x, &d.x)
	d.mul(&d.w, &d.w, &d.v)
	d.sub(&d.a, &d.w, &d.u)
	d.freeze(difference, &d.a)
	d.add(&d.a, &d.w, &d.u)
	d.freeze(sum, &d.a)
	d.mul(rotated, &d.x, d.sqrtMinusOne)
	for i := range exists {
		if exists[i] = difference.isZero(i); !exists[i] {
			exists[i] = sum.isZero(i)
			d.x[i/lanes].copyLane(i%lanes, &rotated[i/lanes], i%lanes)
		}
	}
}

// power sets a to w^(2^252 − 3), and overwrites b, c and x.
func (d *decoder) power() {
	a, b, c, w := &d.a, &d.b, &d.c, &d.w
	step := func(out, high, low *bundle, squarings int) {
		d.x = *high
		d.square(&d.x, squarings)
		d.mul(out, &d.x, low)
	}
	// A comment's k means that the result is w^(2^k − 1).
	step(a, w, w, 1)   // 2
	step(a, a, a, 2)   // 4
	step(a, a, w, 1)   // 5
	step(a, a, a, 5)   // 10
	step(b, a, a, 10)  // 20
	step(b, b, b, 20)  // 40
	step(b, b, a, 10)  // 50
	step(c, b, b, 50)  // 100
	step(c, c, c, 100) // 200
	step(c, c, b, 50)  // 250
	step(a, c, w, 2)
}
