package game

import (
	"math/bits"
	"slices"
)

func (p Params) mostRankedDuels() int { return pairsOf(p.Cover) + p.Heard - p.Cover }

// match keeps exactly the duels that the ranking calls for.
func (s ranked) match() {
	pairs := s.pairings()
	missing := make(map[pair]bool, len(pairs))
	for _, p := range pairs {
		missing[p] = true
	}
	s.duels = slices.DeleteFunc(s.duels, func(d *duel) bool {
		if missing[d.stakes] {
			delete(missing, d.stakes)
			return false
		}
		s.drop(d)
		return true
	})
	for _, p := range pairs {
		if missing[p] {
			s.startDuel(p)
		}
	}
}

// pairings goes down the top stakes. Each duels every higher one that disagrees
// with it while the budget of all pairs lasts, and after that only the highest.
// The first Cover stakes cannot exhaust that budget, so they get all their duels.
func (s ranked) pairings() []pair {
	heard := s.ranking[:min(len(s.ranking), s.params.Heard)]
	above := backerSets{words: ceilDiv(len(heard), 64), inFork: map[*fork][]uint64{}, inClaim: map[*claim][]uint64{}}
	rivals := make([]uint64, above.words)
	var pairs []pair
	for place, low := range heard {
		above.add(low, place, rivals)
		for high := first(rivals); high >= 0; high = first(rivals) {
			if len(pairs) == s.params.mostRankedDuels() {
				return pairs
			}
			if pairs = append(pairs, pair{heard[high], low}); len(pairs) >= pairsOf(s.params.Cover) {
				break
			}
			rivals[high/64] &^= 1 << (high % 64)
		}
	}
	return pairs
}

// backerSets holds, as bit sets of places in the ranking, who backs each fork
// and each root. Comparing stakes two by two would cost Heard^2 * Open a block.
type backerSets struct {
	words   int
	inFork  map[*fork][]uint64
	inClaim map[*claim][]uint64
}

// add enters a stake at its place, and sets rivals to the places entered
// before it that disagree with it.
func (sets backerSets) add(k *stake, place int, rivals []uint64) {
	clear(rivals)
	for _, b := range k.backings {
		if b.claim.fork.liveRoots < 2 {
			continue
		}
		all, allies := setOf(sets.inFork, b.claim.fork, sets.words), setOf(sets.inClaim, b.claim, sets.words)
		for w := range rivals {
			rivals[w] |= all[w] &^ allies[w]
		}
		all[place/64] |= 1 << (place % 64)
		allies[place/64] |= 1 << (place % 64)
	}
}

func setOf[K comparable](sets map[K][]uint64, key K, words int) []uint64 {
	set, ok := sets[key]
	if !ok {
		set = make([]uint64, words)
		sets[key] = set
	}
	return set
}

// first returns the lowest member of a bit set, or -1.
func first(set []uint64) int {
	for w, word := range set {
		if word != 0 {
			return w*64 + bits.TrailingZeros64(word)
		}
	}
	return -1
}

// startDuel starts a duel on the earliest batch where the pair disagrees.
func (s ranked) startDuel(p pair) {
	for _, high := range p[0].backings {
		if low := p[1].backingOf(high.batch()); low != nil && low.claim.fork == high.claim.fork && low.claim != high.claim {
			s.begin(high, low)
			return
		}
	}
}
