package sig

import (
	"encoding/binary"
	"math/bits"
)

type (
	// scalar is an integer below the group order, in little-endian words.
	scalar [4]uint64
	// factor is a coefficient times a weight: at most 192 bits.
	factor [3]uint64
	// wide is a sum of products of a factor and a 512-bit number. A key that
	// signs many times pays for one reduction, not one each time.
	wide [12]uint64
)

// order is the group order, 2^252 + 27742317777372353535851937790883648493.
var order = scalar{0x5812631a5cf5d3ed, 0x14def9dea2f79cd6, 0, 1 << 60}

func scalarOf(b *[32]byte) (s scalar) {
	for i := range s {
		s[i] = binary.LittleEndian.Uint64(b[8*i:])
	}
	return s
}

func (s scalar) bytes() (b [32]byte) {
	for i, word := range s {
		binary.LittleEndian.PutUint64(b[8*i:], word)
	}
	return b
}

// minus returns s − t modulo 2^256, and whether t was the larger.
func (s scalar) minus(t scalar) (difference scalar, negative bool) {
	var borrow uint64
	for i := range s {
		difference[i], borrow = bits.Sub64(s[i], t[i], borrow)
	}
	return difference, borrow != 0
}

func (s scalar) canonical() bool {
	_, below := s.minus(order)
	return below
}

// times returns f·weight, for an f of at most 128 bits.
func (f factor) times(weight uint64) factor {
	carry, low := bits.Mul64(f[0], weight)
	high, middle := mulAdd(f[1], weight, 0, carry)
	return factor{low, middle, high}
}

// mulAdd returns a·b + c + d, which always fits two words.
func mulAdd(a, b, c, d uint64) (high, low uint64) {
	high, low = bits.Mul64(a, b)
	low, carry := bits.Add64(low, c, 0)
	high, _ = bits.Add64(high, 0, carry)
	low, carry = bits.Add64(low, d, 0)
	high, _ = bits.Add64(high, 0, carry)
	return high, low
}

// addProduct adds f·n to x. The top word leaves room for 2^64 such products.
func (x *wide) addProduct(f factor, n *[8]uint64) {
	var over uint64
	for i, a := range f {
		if a|over == 0 { // a whole signature's factor is one word
			continue
		}
		row := (*[9]uint64)(x[i:])
		var carry uint64
		carry, row[0] = mulAdd(a, n[0], row[0], carry)
		carry, row[1] = mulAdd(a, n[1], row[1], carry)
		carry, row[2] = mulAdd(a, n[2], row[2], carry)
		carry, row[3] = mulAdd(a, n[3], row[3], carry)
		carry, row[4] = mulAdd(a, n[4], row[4], carry)
		carry, row[5] = mulAdd(a, n[5], row[5], carry)
		carry, row[6] = mulAdd(a, n[6], row[6], carry)
		carry, row[7] = mulAdd(a, n[7], row[7], carry)
		row[8], over = bits.Add64(row[8], carry, over)
	}
	x[11] += over
}

// reduce returns x modulo the group order, taking in one word at a time.
func (x *wide) reduce() scalar {
	r0, r1, r2, r3 := x[9], x[10], x[11], uint64(0)
	for i := 8; i >= 0; i-- {
		// Write r·2^64 + x[i] as q·2^252 + rest. The order is 2^252 + c with c
		// below 2^125, so that is rest − q·c, plus the order if negative.
		// As r is below the order, q is at most 2^64: qTop is its 65th bit.
		q, qTop := r3<<4|r2>>60, -(r3 >> 60)
		carry, p0 := bits.Mul64(q, order[0])
		p2, p1 := mulAdd(q, order[1], carry, order[0]&qTop)
		p2 += order[1] & qTop

		d0, borrow := bits.Sub64(x[i], p0, 0)
		d1, borrow := bits.Sub64(r0, p1, borrow)
		d2, borrow := bits.Sub64(r1, p2, borrow)
		d3, borrow := bits.Sub64(r2&(1<<60-1), 0, borrow)

		r0, carry = bits.Add64(d0, order[0]&-borrow, 0)
		r1, carry = bits.Add64(d1, order[1]&-borrow, carry)
		r2, carry = bits.Add64(d2, 0, carry)
		r3, _ = bits.Add64(d3, order[3]&-borrow, carry)
	}
	return scalar{r0, r1, r2, r3}
}
