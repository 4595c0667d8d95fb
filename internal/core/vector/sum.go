package vector

import (
	"slices"

	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"
)

const (
	// The accumulate kernel reads this many rows past its last, to prefetch.
	prefetchRows = 2
	// The sums after trailRows fit the nearest cache, beside the points that pass through it.
	trailRows  = 12
	pauseRows  = 128 * trailRows
	nielsShift = 7 // from a point's number to its offset
)

// Term is a multiple of a point in the table. Its scalar is little-endian, and below 2^253.
type Term struct {
	Scalar [4]uint64
	Point  uint32
}

// points is eight points in extended coordinates: X, Y, Z and T.
type points [4]elements

func (p *points) base() *uint64 { return &p[0][0][0] }

func (p *points) copyLane(from *points, lane int) {
	lane &= lanes - 1 // which spares bounds checks
	for i := range p {
		p[i].copyLane(lane, &from[i], lane)
	}
}

func (k *Kernels) setIdentity(p *points) { *p = points{1: k.one[0], 2: k.one[0]} }

// summer is working memory for the bucket method. A scalar is cut into signed digits of a
// few bits, its windows, and eight windows are summed at a time, one in each lane.
//
// A lane adds its points to one running sum, from the largest digit down, and notes that sum
// after each digit. A point whose digit is d is then in d of the notes, so their total is the
// window's sum. No bucket is kept apart, and no lane waits for a fuller bucket in another.
// Last, the windows are joined by doubling.
type summer struct {
	*Kernels
	*summerVectors

	windows []window
	sums    []edwards25519.Point // of each window

	// The terms are kept by column, so that a window reads only what it needs.
	words   [4][]uint64 // twice the scalar
	offsets []uint32    // of the point, in the table
	digits  []uint16    // in this window: twice the digit's size, plus 1 if it is negative

	// Each lane has its points by size of digit, the largest first, and for each size where they end.
	// A point is an offset in the table, plus 1 to subtract it.
	sorted, ends [lanes][]uint32
	rows         [trailRows + prefetchRows][lanes]uint32 // the next few of those, side by side
	notes        []points                                // by size of digit, less 1
}

// summerVectors is allocated alone, like decoderVectors.
type summerVectors struct {
	trail  [1 + trailRows]points // the running sums, before some rows and after each
	total  points
	frozen integers
}

// Sum returns the sum of the terms. It is fastest with the longest scalars first.
func (c *Curve) Sum(terms []Term) *edwards25519.Point { return c.sum(terms, bucketCost) }

func (c *Curve) sum(terms []Term, bucketCost float64) *edwards25519.Point {
	s := &c.summer
	s.setTerms(terms)
	s.windows = planWindows(s.windows[:0], terms, bucketCost)
	s.sums = resize(s.sums, len(s.windows))
	for first := 0; first < len(s.windows); first += lanes {
		group := s.windows[first:][:lanes]
		for lane, w := range group {
			s.sort(lane, w, group[0].buckets())
		}
		s.takeNotes(c.table, c.Pause)
		s.addNotes(s.sums[first:][:lanes])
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

// sort takes each term's digit in a window, and orders a lane's points by that. As in Booth's
// method, the window's top bit counts as negative and the bit below the window is
// added. That gives −2^(width−1) to 2^(width−1), with no carry between windows.
func (s *summer) sort(lane int, w window, largest int) {
	s.digits, s.sorted[lane], s.ends[lane] = resize(s.digits, w.terms), resize(s.sorted[lane], w.terms+len(s.rows)), resize(s.ends[lane], largest+1)
	digits, sorted, ends := s.digits, s.sorted[lane], s.ends[lane]
	clear(ends)
	low, high := s.words[w.bit/64][:len(digits)], s.words[(w.bit+w.width)/64][:len(digits)]
	shift, width, mask := uint(w.bit)&63, uint(w.width)&63, uint64(2)<<w.width-1
	for i := range digits {
		v := (low[i]>>shift | high[i]<<1<<(63-shift)) & mask
		negative := v >> width
		size := ((v^-negative)&mask + 1) >> 1
		digits[i] = uint16(2*size + negative)
		ends[size]++
	}
	var start uint32
	for size, count := range slices.Backward(ends) {
		ends[size], start = start, start+count
	}
	for i, offset := range s.offsets[:len(digits)] {
		at := &ends[digits[i]>>1]
		sorted[*at] = offset | uint32(digits[i]&1)
		*at++
	}
}

// takeNotes adds up each lane's points. Those whose digit is 0 come after its last note, and so count for nothing.
func (s *summer) takeNotes(table []niels, pause func()) {
	var left [lanes]int // each lane's notes
	count := 0
	for lane, ends := range s.ends {
		left[lane], count = len(ends)-1, max(count, int(ends[1]))
	}
	s.notes = resize(s.notes, left[0])
	s.setIdentity(&s.trail[0])
	for first := 0; first <= count; first += trailRows {
		if first%pauseRows == 0 {
			pause()
		}
		if first < count {
			for lane, sorted := range &s.sorted {
				for i, point := range (*[len(s.rows)]uint32)(sorted[first:]) {
					s.rows[i][lane] = point
				}
			}
			s.accumulate(s.trail[0].base(), &table[0][0], &s.rows[0][0], min(trailRows, count-first))
		}
		for lane := range left {
			size, ends := left[lane], s.ends[lane]
			for ; size > 0 && int(ends[size]) <= first+trailRows; size-- {
				s.notes[size-1].copyLane(&s.trail[int(ends[size])-first], lane)
			}
			left[lane] = size
		}
		s.trail[0] = s.trail[trailRows]
	}
}

// addNotes sets each window to the total of its lane's notes.
func (s *summer) addNotes(windows []edwards25519.Point) {
	s.setIdentity(&s.total)
	for i := range s.notes {
		s.addPoints(s.total.base(), s.notes[i].base(), s.twiceD.base())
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
