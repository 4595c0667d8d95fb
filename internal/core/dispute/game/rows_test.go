package game

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

// strife is the argument's V.
func strife(roots []int, weights []float64) float64 {
	sums := make([]float64, slices.Max(roots)+1)
	var total float64
	for i, w := range weights {
		sums[roots[i]] += w
		total += w
	}
	if heaviest := slices.Max(sums); 2*heaviest > total {
		return 2 * math.Sqrt(heaviest*(total-heaviest))
	}
	return total
}

// The weights that are kept are convex in the charges, so the worst is when one side of each duel pays all.
func TestEveryWayForARoundInRowsToStallShrinksV(t *testing.T) { // GAME-11
	r := rand.New(rand.NewPCG(1, 1))
	for range 2000 {
		var sizes, roots []int
		var weights []uint64
		for root := 0; root < 2 || len(roots) < 7 && r.IntN(4) > 0; root++ {
			sizes = append(sizes, 1+r.IntN(4))
			for range sizes[root] {
				roots, weights = append(roots, root), append(weights, 1+r.Uint64N(1<<r.IntN(12)))
			}
		}
		duels := dealRows(sizes, weights)
		if len(duels) > len(roots) || slices.ContainsFunc(duels, func(d [2]int) bool { return roots[d[0]] == roots[d[1]] }) {
			t.Fatalf("roots %v with weights %v: duels %v are too many, or between allies", roots, weights, duels)
		}
		kept := func(payers int) float64 {
			left := make([]float64, len(weights))
			for i, w := range weights {
				left[i] = math.Ldexp(float64(w), -2*(payers>>i&1))
			}
			return strife(roots, left)
		}
		for payers := range 1 << len(roots) {
			unpaid := slices.ContainsFunc(duels, func(d [2]int) bool { return payers>>d[0]&1+payers>>d[1]&1 == 0 })
			if !unpaid && kept(payers) > kept(0)*5/8*(1+1e-9) {
				t.Fatalf("roots %v with weights %v: payers %b keep %.3f", roots, weights, payers, kept(payers)/kept(0))
			}
		}
	}
}
