package vector

import (
	"math/bits"

	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"
)

const (
	scalarBits = 253
	// The accumulate kernel reads this many indexes past its last, to prefetch.
	prefetchIndexes = 2 * lanes
	nielsShift      = 7 // from a point's number to its offset
)

// Term is a multiple of a point in the table. Its scalar is little-endian, and below 2^253.
type Term struct {
	Scalar [4]uint64
	Point  uint32
}

// points is eight points in extended coordinates: X, Y, Z and T.
type points [4]elements

func (p *points) base() *uint64 { return &p[0][0][0] }

func (k *Kernels) setIdentity(p *points) { *p = points{1: k.one[0], 2: k.one[0]} }

// summer is working memory for the bucket method. A scalar is cut into signed
// digits of a few bits, its windows. For each window, the points are sorted
// into buckets by digit, and eight buckets of similar size are added up at a
// time, one in each lane. Then eight windows, one in each lane, weigh their
// buckets by digit. Last, the windows are joined by doubling.
type summer struct {
	filling, running, total points
	frozen                  integers
	*Kernels

	buckets []points // by digit − 1, with one window in each lane
	digits  []int16  // of each term, in this window
	carries []uint8  // of each term, into the next
	sizes   []uint32 // by digit
	next    []uint32 // by digit: where its next point goes in indexes
	order   []uint32 // the digits, by size of bucket
	indexes []uint32 // rows of eight points, each an offset in the table, plus 1 to subtract
	windows []edwards25519.Point
}

// Sum returns the sum of the terms. It is fastest with the longest scalars first.
func (c *Curve) Sum(terms []Term) *edwards25519.Point {
	return c.summer.sum(c.table, terms, windowBits(len(terms)))
}

// windowBits balances adding each term once for each window against weighing
// 2^(bits−1) buckets. The thresholds are measured, by BenchmarkWindows.
func windowBits(terms int) int {
	switch {
	case terms < 300:
		return 5
	case terms < 2500:
		return 6
	case terms < 12000:
		return 8
	default:
		return 9
	}
}

func (s *summer) sum(table []niels, terms []Term, width int) *edwards25519.Point {
	windows, digits := scalarBits/width+1, 1<<(width-1)
	s.buckets, s.order = resize(s.buckets, digits), resize(s.order, digits)
	s.sizes, s.next = resize(s.sizes, digits+1), resize(s.next, digits+1)
	s.digits, s.carries = resize(s.digits, len(terms)), resize(s.carries, len(terms))
	s.windows = resize(s.windows, windows)
	clear(s.carries)
	for w := range windows {
		for len(terms) > 0 && terms[len(terms)-1].bitLen() < w*width { // too short even to carry this far
			terms = terms[:len(terms)-1]
		}
		s.cutDigits(terms, w*width, width)
		s.sortIntoRows(terms)
		s.fillBuckets(table, w%lanes)
		if w%lanes == lanes-1 || w == windows-1 {
			s.weighBuckets(s.windows[w/lanes*lanes : w+1])
		}
	}
	result := edwards25519.NewIdentityPoint()
	for w := windows - 1; w >= 0; w-- {
		for range width {
			result.Double(result)
		}
		result.Add(result, &s.windows[w])
	}
	return result
}

func (t *Term) bitLen() int {
	word := len(t.Scalar) - 1
	for word > 0 && t.Scalar[word] == 0 {
		word--
	}
	return 64*word + bits.Len64(t.Scalar[word])
}

// cutDigits takes each term's digit at a bit, from −2^(width−1) to 2^(width−1), and counts them.
func (s *summer) cutDigits(terms []Term, bit, width int) {
	clear(s.sizes)
	word, shift, half := bit/64&3, uint(bit%64), 1<<(width-1)
	above, aboveMask := (word+1)&3, ^uint64(0)
	if above == 0 {
		aboveMask = 0
	}
	digits, carries, sizes := s.digits[:len(terms)], s.carries[:len(terms)], s.sizes
	for i := range terms {
		scalar := &terms[i].Scalar
		digit := int(scalar[word]>>shift|scalar[above]&aboveMask<<1<<(63-shift))&(2*half-1) + int(carries[i])
		over := (half - digit) >> 63
		digit -= 2 * half & over
		digits[i], carries[i] = int16(digit), uint8(over&1)
		sizes[(digit^digit>>63)-digit>>63]++
	}
}

// rows returns the size of the largest among eight buckets.
func (s *summer) rows(digits []uint32) (rows uint32) {
	for _, digit := range digits[:lanes] {
		rows = max(rows, s.sizes[digit])
	}
	return rows
}

// sortIntoRows gives each bucket a column of indexes. A short column is padded with the identity.
func (s *summer) sortIntoRows(terms []Term) {
	const large = 255 // sizes from here on count as equal
	var starts [large + 2]uint32
	for _, size := range s.sizes[1:] {
		starts[min(size, large)+1]++
	}
	for i := range large {
		starts[i+1] += starts[i]
	}
	for i, size := range s.sizes[1:] {
		at := &starts[min(size, large)]
		s.order[*at] = uint32(i + 1)
		*at++
	}

	total := uint32(0)
	for group := s.order; len(group) > 0; group = group[lanes:] {
		for lane, digit := range group[:lanes] {
			s.next[digit] = total + uint32(lane)
		}
		total += lanes * s.rows(group)
	}
	s.indexes = resize(s.indexes, int(total)+prefetchIndexes)
	clear(s.indexes)
	indexes, next := s.indexes, s.next
	for i, digit := range s.digits[:len(terms)] {
		if digit != 0 {
			at := &next[(digit^digit>>15)-digit>>15]
			indexes[*at] = (terms[i].Point+1)<<nielsShift | uint32(digit>>15&1)
			*at += lanes
		}
	}
}

// fillBuckets adds up each bucket's points, into the given lane of s.buckets.
func (s *summer) fillBuckets(table []niels, to int) {
	indexes := s.indexes
	for group := s.order; len(group) > 0; group = group[lanes:] {
		s.setIdentity(&s.filling)
		if rows := s.rows(group); rows > 0 {
			s.accumulate(s.filling.base(), &table[0][0], &indexes[0], int(rows))
			indexes = indexes[lanes*rows:]
		}
		for lane, digit := range group[:lanes] {
			bucket := &s.buckets[digit-1]
			for i := range bucket {
				bucket[i].copyLane(to, &s.filling[i], lane)
			}
		}
	}
}

// weighBuckets sets each window to the sum of its buckets, each times its digit.
func (s *summer) weighBuckets(windows []edwards25519.Point) {
	s.setIdentity(&s.running)
	s.setIdentity(&s.total)
	for i := len(s.buckets) - 1; i >= 0; i-- {
		s.addPoints(s.running.base(), s.buckets[i].base(), s.twiceD.base())
		s.addPoints(s.total.base(), s.running.base(), s.twiceD.base())
	}
	s.freeze(&s.frozen, (*bundle)(&s.total))
	for lane := range windows {
		var e [4]field.Element
		for i := range e {
			s.frozen.get(&e[i], i*lanes+lane)
		}
		if _, err := windows[lane].SetExtendedCoordinates(&e[0], &e[1], &e[2], &e[3]); err != nil {
			panic("vector: a sum of points is not on the curve")
		}
	}
}
