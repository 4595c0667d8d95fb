package vector

import "slices"

// niels is an affine point as y+x, y−x and 2·d·x·y, padded to two cache lines.
type niels [16]uint64

// maxPoints keeps a point's offset in the table within 32 bits.
const maxPoints = 1<<25 - 1

// Curve is a table of points, and working memory for sums of their multiples.
type Curve struct {
	decoder decoder
	summer  summer
	table   []niels // point i is at i+1, after the identity
}

// NewCurve returns a Curve with no points.
func (k *Kernels) NewCurve() *Curve {
	return &Curve{decoder: decoder{k, new(decoderVectors)}, summer: summer{Kernels: k, summerVectors: new(summerVectors)}}
}

// Decode replaces the table with the given points, read under ZIP-215's rules,
// and says which are on the curve. A sum must not use the others.
func (c *Curve) Decode(onCurve []bool, encodings [][32]byte) {
	if len(encodings) > maxPoints {
		panic("vector: too many points for one table")
	}
	c.table = resize(c.table, 1+len(encodings))
	one := &c.decoder.one[0]
	c.table[0].set(one, one, &c.decoder.zero[0], 0)
	for i := 0; i < len(encodings); i += bundleLanes {
		c.decoder.decode(c.table[1+i:], onCurve[i:], encodings[i:min(i+bundleLanes, len(encodings))])
	}
}

func (n *niels) set(plus, minus, product *elements, lane int) {
	for k := range limbs {
		n[k], n[limbs+k], n[2*limbs+k] = plus[k][lane], minus[k][lane], product[k][lane]
	}
}

func resize[T any](s []T, n int) []T { return slices.Grow(s[:0], n)[:n] }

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

// decode handles one bundle. Lanes past the end of in keep old values, which do no harm.
func (d *decoder) decode(out []niels, onCurve []bool, in [][32]byte) {
	for i := range in {
		d.n.setBytes(i, &in[i])
	}
	d.thaw(&d.y, &d.n)
	d.solve(onCurve[:len(in)])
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

// solve sets x to a square root of u/v = (y² − 1)/(d·y² + 1), where there is one.
func (d *decoder) solve(exists []bool) {
	d.mul(&d.a, &d.y, &d.y)
	d.sub(&d.u, &d.a, d.one)
	d.mul(&d.v, &d.a, d.d)
	d.add(&d.v, &d.v, d.one)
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
