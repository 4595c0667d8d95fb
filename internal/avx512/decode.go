package avx512

import "slices"

// niels is an affine point as y+x, y−x and 2·d·x·y, padded to two cache lines.
type niels [16]uint64

// maxPoints keeps a point's offset in the table within 32 bits.
const maxPoints = 1<<25 - 1

// Curve is a table of points, and working memory for sums of their multiples.
// Make one with new, which aligns it.
type Curve struct {
	decoder decoder
	summer  summer
	table   []niels // point i is at i+1, after the identity
}

// Decode replaces the table with the given points, read under ZIP-215's rules,
// and says which are on the curve. A sum must not use the others.
func (c *Curve) Decode(onCurve []bool, encodings [][32]byte) {
	if len(encodings) > maxPoints {
		panic("avx512: too many points for one table")
	}
	c.table = resize(c.table, 1+len(encodings))
	c.table[0] = niels{0: 1, limbs: 1}
	for i := 0; i < len(encodings); i += bundleLanes {
		c.decoder.decode(c.table[1+i:], onCurve[i:], encodings[i:min(i+bundleLanes, len(encodings))])
	}
}

func resize[T any](s []T, n int) []T { return slices.Grow(s[:0], n)[:n] }

type decoder struct{ x, y, u, v, w, a, b, c bundle }

// decode handles one bundle. Lanes past the end of in keep old values, which do no harm.
func (d *decoder) decode(out []niels, onCurve []bool, in [][32]byte) {
	for i := range in {
		d.y[i/lanes].setBytes(i%lanes, &in[i])
	}
	d.solve(onCurve[:len(in)])

	plus, minus, product, negated := &d.a, &d.b, &d.c, &d.w
	plus.add(&d.y, &d.x)
	minus.sub(&d.y, &d.x)
	product.mul(&d.x, &d.y)
	product.mul(product, twiceD)
	negated.sub(zero, product)
	for i := range in {
		vector, lane := i/lanes, i%lanes
		p, m, t := &plus[vector], &minus[vector], &product[vector]
		if byte(d.x[vector][0][lane]&1) != in[i][31]>>7 { // the encoding names −x
			p, m, t = m, p, &negated[vector]
		}
		point := &out[i]
		for k := range limbs {
			point[k], point[limbs+k], point[2*limbs+k] = p[k][lane], m[k][lane], t[k][lane]
		}
	}
}

// solve sets x to a square root of u/v = (y² − 1)/(d·y² + 1), frozen, where there is one.
func (d *decoder) solve(exists []bool) {
	d.a.square(&d.y)
	d.u.sub(&d.a, one)
	d.v.mul(&d.a, curveD)
	d.v.add(&d.v, one)
	d.w.mul(&d.u, &d.v)
	d.power()
	d.x.mul(&d.a, &d.u)

	// If v·x² is u, then x is a root. If it is −u, then x·√−1 is.
	difference, sum, rotated := &d.a, &d.b, &d.c
	d.w.square(&d.x)
	d.w.mul(&d.w, &d.v)
	difference.sub(&d.w, &d.u)
	difference.freeze()
	sum.add(&d.w, &d.u)
	sum.freeze()
	rotated.mul(&d.x, sqrtMinusOne)
	for i := range exists {
		vector, lane := i/lanes, i%lanes
		if exists[i] = difference[vector].isZero(lane); !exists[i] {
			exists[i] = sum[vector].isZero(lane)
			d.x[vector].copyLane(lane, &rotated[vector], lane)
		}
	}
	d.x.freeze()
}

// power sets a to w^(2^252 − 3), and overwrites b, c and x.
func (d *decoder) power() {
	a, b, c, w := &d.a, &d.b, &d.c, &d.w
	step := func(out, high, low *bundle, squarings int) {
		d.x.square(high)
		for range squarings - 1 {
			d.x.square(&d.x)
		}
		out.mul(&d.x, low)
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
