package vector

import (
	"slices"

	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"
)

const (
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

// point is one lane of those, in three cache lines where they take twenty.
type point [len(points{})][limbs]uint64

func (p *points) get(to *point, lane int) {
	lane &= lanes - 1 // which spares bounds checks
	for i := range p {
		e, t := &p[i], &to[i]
		t[0], t[1], t[2], t[3], t[4] = e[0][lane], e[1][lane], e[2][lane], e[3][lane], e[4][lane]
	}
}

func (p *points) set(lane int, from *point) {
	lane &= lanes - 1
	for i := range p {
		e, f := &p[i], &from[i]
		e[0][lane], e[1][lane], e[2][lane], e[3][lane], e[4][lane] = f[0], f[1], f[2], f[3], f[4]
	}
}

func (k *Kernels) setIdentity(p *points) { *p = points{1: k.one[0], 2: k.one[0]} }

// summer is working memory for the bucket method. A scalar is cut into signed
// digits of a few bits, its windows. For each window, the points are sorted
// into buckets by digit, and eight buckets of similar size are added up at a
// time, one in each lane. Then eight windows, one in each lane, weigh their
// buckets by digit. Last, the windows are joined by doubling.
type summer struct {
	*Kernels
	*summerVectors

	windows []window
	sums    []edwards25519.Point // of each window
	buckets [lanes][]point       // of eight windows, by digit − 1

	// The terms are kept by column, so that a window reads only what it needs.
	words   [4][]uint64 // twice the scalar
	offsets []uint32    // of the point, in the table
	digits  []uint16    // in this window: twice the digit's size, plus 1 if it is negative

	sizes   []uint32 // by digit
	next    []uint32 // by digit: where its next point goes in indexes
	order   []uint32 // the digits, by size of bucket
	indexes []uint32 // rows of eight points, each an offset in the table, plus 1 to subtract
}

// summerVectors is allocated alone, like decoderVectors.
type summerVectors struct {
	filling, running, total points
	frozen                  integers
}

// Sum returns the sum of the terms. It is fastest with the longest scalars first.
func (c *Curve) Sum(terms []Term) *edwards25519.Point { return c.sum(terms, bucketCost) }

func (c *Curve) sum(terms []Term, bucketCost float64) *edwards25519.Point {
	s := &c.summer
	s.setTerms(terms)
	s.windows = planWindows(s.windows[:0], terms, bucketCost)
	s.sums = resize(s.sums, len(s.windows))
	for first := 0; first < len(s.windows); first += lanes {
		group := s.windows[first:min(first+lanes, len(s.windows))]
		for lane, w := range group {
			s.cutDigits(w)
			s.sortIntoRows()
			s.fillBuckets(c.table, lane)
			c.Pause()
		}
		s.weighBuckets(s.sums[first:][:len(group)])
	}
	result := edwards25519.NewIdentityPoint()
	for i, w := range slices.Backward(s.windows) {
		for range w.width {
			result.Double(result)
		}
		result.Add(result, &s.sums[i])
	}
	return result
}

func (s *summer) setTerms(terms []Term) {
	s.offsets = resize(s.offsets, len(terms))
	for w := range s.words {
		s.words[w] = resize(s.words[w], len(terms))
	}
	for i := range terms {
		s.offsets[i] = (terms[i].Point + 1) << nielsShift
		below := uint64(0)
		for w, word := range terms[i].Scalar {
			s.words[w][i], below = word<<1|below>>63, word
		}
	}
}

// cutDigits takes each term's digit in a window, and counts them. As in Booth's
// method, the window's top bit counts as negative and the bit below the window is
// added. That gives −2^(width−1) to 2^(width−1), with no carry between windows.
func (s *summer) cutDigits(w window) {
	s.digits, s.sizes = resize(s.digits, w.terms), resize(s.sizes, w.buckets()+1)
	clear(s.sizes)
	digits, sizes := s.digits, s.sizes
	low, high := s.words[w.bit/64][:len(digits)], s.words[(w.bit+w.width)/64][:len(digits)]
	shift, width, mask := uint(w.bit)&63, uint(w.width)&63, uint64(2)<<w.width-1
	for i := range digits {
		v := (low[i]>>shift | high[i]<<1<<(63-shift)) & mask
		negative := v >> width
		size := ((v^-negative)&mask + 1) >> 1
		digits[i] = uint16(2*size + negative)
		sizes[size]++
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
func (s *summer) sortIntoRows() {
	s.order, s.next = resize(s.order, len(s.sizes)-1), resize(s.next, len(s.sizes))
	const large = 255 // sizes from here on count as equal
	var starts [large + 2]uint32
	for _, size := range s.sizes[1:] {
		starts[min(size, large)+1]++
	}
	for i := range min(large, len(s.digits)) {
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
	indexes, next, offsets := s.indexes, s.next, s.offsets[:len(s.digits)]
	for i, digit := range s.digits {
		if digit >= 2 {
			at := &next[digit>>1]
			indexes[*at] = offsets[i] | uint32(digit&1)
			*at += lanes
		}
	}
}

// fillBuckets adds up each bucket's points, as the window of the given lane.
func (s *summer) fillBuckets(table []niels, to int) {
	s.buckets[to] = resize(s.buckets[to], len(s.order))
	indexes := s.indexes
	for group := s.order; len(group) > 0; group = group[lanes:] {
		s.setIdentity(&s.filling)
		if rows := s.rows(group); rows > 0 {
			s.accumulate(s.filling.base(), &table[0][0], &indexes[0], int(rows))
			indexes = indexes[lanes*rows:]
		}
		for lane, digit := range group[:lanes] {
			s.filling.get(&s.buckets[to][digit-1], lane)
		}
	}
}

// weighBuckets sets each window to the sum of its buckets, each times its digit.
func (s *summer) weighBuckets(windows []edwards25519.Point) {
	s.setIdentity(&s.running)
	s.setIdentity(&s.total)
	s.setIdentity(&s.filling) // which a narrow window keeps until its buckets begin
	widest := 0
	for lane := range windows {
		widest = max(widest, len(s.buckets[lane]))
	}
	for i := widest - 1; i >= 0; i-- {
		for lane, buckets := range s.buckets[:len(windows)] {
			if i < len(buckets) {
				s.filling.set(lane, &buckets[i])
			}
		}
		s.addPoints(s.total.base(), s.running.base(), s.twiceD.base()) // while those stores settle
		s.addPoints(s.running.base(), s.filling.base(), s.twiceD.base())
	}
	s.addPoints(s.total.base(), s.running.base(), s.twiceD.base())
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
