package data

import (
	"slices"
	"time"
)

// A validator is near if its round trip is at most twice the shortest and nearSlack. So all those of one site are.
const nearSlack = 10 * time.Millisecond

// Share reports whether a sequencer sends chunks to a validator at once. It is given the
// round trip to each, which is 0 until it has been measured.
type Share func(node int, trips []time.Duration) bool

// Nearest is the share of the sequencer in that place, from 0, of so many: the validators of
// its own site, divided among as many sequencers as a site of that size is likely to have.
func Nearest(place, of int) Share { return Sparing(place, of, func() int { return NoLeader }) }

// NoLeader stands for the leader's place while none is known.
const NoLeader = -1

// Sparing is [Nearest] for sequencers whose leader has already sent each chunk to the others. Where they
// share one site, it feeds so many fewer validators. Of three and seven, each then sends three copies.
func Sparing(place, of int, leader func() int) Share {
	return func(node int, trips []time.Duration) bool {
		shortest := time.Hour
		for _, trip := range trips {
			if trip > 0 {
				shortest = min(shortest, trip)
			}
		}
		var near []int
		for i, trip := range trips {
			if trip <= 2*shortest+nearSlack {
				near = append(near, i)
			}
		}
		neighbours := max(1, (2*len(near)*of+len(trips))/(2*len(trips))) // rounded to the nearest
		at := slices.Index(near, node)
		if leads := leader(); at >= 0 && neighbours == of && leads != NoLeader {
			return dealt(at, of, leads) == place
		}
		return at >= 0 && at%neighbours == place%neighbours
	}
}

// dealt gives validators in turn to the sequencer that sends least, and returns who gets the one at that place.
func dealt(at, of, leader int) (owner int) {
	copies := make([]int, of)
	copies[leader] = of - 1
	for range at + 1 {
		owner = slices.Index(copies, slices.Min(copies))
		copies[owner]++
	}
	return owner
}

// roundTrips are the last few to one validator. The shortest shows its distance, and not its load.
type roundTrips struct {
	last  [32]time.Duration
	count int
}

func (r *roundTrips) add(trip time.Duration) {
	r.last[r.count%len(r.last)] = trip
	r.count++
}

func (r *roundTrips) shortest() time.Duration {
	return slices.Min(r.last[:min(max(r.count, 1), len(r.last))])
}
