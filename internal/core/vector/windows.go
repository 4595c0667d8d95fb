package vector

import "math/bits"

const (
	// A window's digits fit 16 bits with their sign.
	maxWidth = 13
	// windowCost is what it costs to join a window to the others, in additions of one term.
	windowCost = 12
	// bucketCost is what it costs to note a size of digit, likewise. BenchmarkWindows compares values.
	bucketCost = 2
)

// reaches are the bits that scalars commonly need, with one more for a sign: a weight, a coefficient, their product,
// and any. Windows end there, so that the shorter terms can be left out of the rest. Any other length is summed rightly too.
var reaches = [...]int{64, 129, 192, 254}

// window is some bits of the first few terms. The later terms are too short to reach it.
type window struct{ bit, width, terms int }

func (w window) buckets() int { return 1 << (w.width - 1) }

// planWindows appends windows that cover every scalar, from the lowest bit up. Each eight have the same terms, and their first is the widest.
func planWindows(windows []window, terms []Term, bucketCost float64) []window {
	for i, bit := 0, 0; i < len(reaches) && len(terms) > 0; i++ {
		longer := len(terms)
		for longer > 0 && terms[longer-1].bitLen() < reaches[i] {
			longer--
		}
		if longer < len(terms) || i == len(reaches)-1 {
			for left := cheapestCount(reaches[i]-bit, len(terms), bucketCost); left > 0; left-- {
				width := (reaches[i] - bit + left - 1) / left
				windows, bit = append(windows, window{bit, width, len(terms)}), bit+width
			}
			terms = terms[:longer]
		}
	}
	return windows
}

// cheapestCount says into how many windows to cut a span of bits. With more, each
// term is added more often. With fewer, there are many more buckets to note.
func cheapestCount(span, terms int, bucketCost float64) (best int) {
	least := 0.0
	for count := wholeVectors((span + maxWidth - 1) / maxWidth); count <= span; count += lanes {
		buckets := (count + wholeVectors(span%count)) << (span/count - 1)
		if cost := float64(count*(terms+windowCost)) + bucketCost*float64(buckets); best == 0 || cost < least {
			best, least = count, cost
		}
	}
	return best
}

func wholeVectors(count int) int { return (count + lanes - 1) / lanes * lanes }

func (t *Term) bitLen() int {
	word := len(t.Scalar) - 1
	for word > 0 && t.Scalar[word] == 0 {
		word--
	}
	return 64*word + bits.Len64(t.Scalar[word])
}
