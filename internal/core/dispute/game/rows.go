package game

import (
	"cmp"
	"math/bits"
)

// A row is stakes laid end to end.
type row struct {
	places []int
	ends   []uint64
	length uint64
}

func (r *row) lay(place int, length uint64) {
	if length > 0 {
		r.length += length
		r.places, r.ends = append(r.places, place), append(r.ends, r.length)
	}
}

// dealRows lays a list of stakes in two rows, stretches those to one length, and returns the pairs of places that
// overlap (R17). The list runs root by root, and sizes has the stakes behind each root. With roots a, b and c:
//
//	top   a a a a b b
//	low   b c c c c c
//
// Allies never overlap, and n stakes get at most n duels.
func dealRows(sizes []int, weights []uint64) (duels [][2]int) {
	top, low := layRows(sizes, weights)
	for i, j := 0, 0; i < len(top.places); {
		duels = append(duels, [2]int{top.places[i], low.places[j]})
		topHi, topLo := bits.Mul64(top.ends[i], low.length)
		lowHi, lowLo := bits.Mul64(low.ends[j], top.length)
		order := cmp.Or(cmp.Compare(topHi, lowHi), cmp.Compare(topLo, lowLo))
		if order <= 0 {
			i++
		}
		if order >= 0 {
			j++
		}
	}
	return duels
}

// layRows puts on top the root that has over half of the weight, or if none has, the first half of the list.
func layRows(sizes []int, weights []uint64) (top, low row) {
	var total, heaviest uint64
	var from, to int // the heaviest root's places
	start := 0
	for _, size := range sizes {
		var root uint64
		for _, w := range weights[start : start+size] {
			root += w
		}
		if root > heaviest {
			heaviest, from, to = root, start, start+size
		}
		total, start = total+root, start+size
	}
	for place, w := range weights {
		length, above := 2*w, uint64(0) // doubled, so that the list can be halved
		if 2*heaviest <= total {
			above = min(length, total-top.length)
		} else if from <= place && place < to {
			above = length
		}
		top.lay(place, above)
		low.lay(place, length-above)
	}
	return top, low
}
