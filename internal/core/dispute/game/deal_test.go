package game

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// checkRound fails unless a round left one root, put out half of a small room, or shrank n×m by a quarter (GAME-5).
func checkRound(t *testing.T, sizes []int, room int, survives func(place int) bool) {
	var n, left, largestLeft int
	for _, size := range sizes {
		kept := 0
		for range size {
			if survives(n) {
				kept++
			}
			n++
		}
		left, largestLeft = left+kept, max(largestLeft, kept)
	}
	before, after := n*(n-sizes[0]), left*(left-largestLeft)
	if 2*(n-left) < room && 4*after > 3*before || before <= room && after > 0 {
		t.Fatalf("roots %v in a room of %d: %d left, and n×m went from %d to %d", sizes, room, left, before, after)
	}
}

// checkedDeal also checks that only rivals meet, and within both limits (GAME-6).
func checkedDeal(t *testing.T, sizes []int, room, each int) [][2]int {
	var roots []int
	for root, size := range sizes {
		roots = append(roots, slices.Repeat([]int{root}, size)...)
	}
	duels, _ := deal(sizes, room, each)
	own := make([]int, len(roots))
	for _, d := range duels {
		own[d[0]]++
		own[d[1]]++
		if roots[d[0]] == roots[d[1]] {
			t.Fatalf("roots %v: allies %v meet", sizes, d)
		}
	}
	if len(duels) == 0 || len(duels) > room || slices.Max(own) > each {
		t.Fatalf("roots %v: %d duels in a room of %d, and %d for a stake that may have %d", sizes, len(duels), room, slices.Max(own), each)
	}
	return duels
}

// Every list of up to 12 stakes with the largest root first, and every way for its duels to end.
func TestEverySmallRound(t *testing.T) {
	for n := 2; n <= 12; n++ {
		for cuts := 1; cuts < 1<<(n-1); cuts++ {
			sizes := []int{1}
			for i := range n - 1 {
				if cuts>>i&1 == 1 {
					sizes = append(sizes, 0)
				}
				sizes[len(sizes)-1]++
			}
			if !slices.IsSortedFunc(sizes, func(a, b int) int { return b - a }) {
				continue
			}
			for _, room := range []int{1, 2, 4, 5, 6, 10, 16, 30} {
				for _, each := range []int{2, 3, 5, 30} {
					duels := checkedDeal(t, sizes, room, each)
					for alive := range 1 << n {
						if !slices.ContainsFunc(duels, func(d [2]int) bool { return alive>>d[0]&alive>>d[1]&1 == 1 }) {
							checkRound(t, sizes, min(room, each), func(place int) bool { return alive>>place&1 == 1 })
						}
					}
				}
			}
		}
	}
}

func TestLargeRounds(t *testing.T) {
	r, tables := rand.New(rand.NewPCG(1, 1)), DefaultParams().Tables
	for range 2000 {
		sizes := make([]int, 2+r.IntN(1<<r.IntN(10)))
		n, scale := 0, 1<<r.IntN(7)
		for i := range sizes {
			sizes[i] = 1 + r.IntN(scale)
		}
		slices.SortFunc(sizes, func(a, b int) int { return b - a })
		sizes[0] += r.IntN(2) * r.IntN(1<<r.IntN(15))
		for _, size := range sizes {
			n += size
		}
		duels := checkedDeal(t, sizes, roomFor(n, tables.largeRoom()), tables.Duels)
		out, firstLoses := make([]bool, n), r.IntN(5)
		r.Shuffle(len(duels), func(i, j int) { duels[i], duels[j] = duels[j], duels[i] })
		for _, d := range duels {
			if !out[d[0]] && !out[d[1]] {
				out[d[bit(r.IntN(4) >= firstLoses)]] = true
			}
		}
		checkRound(t, sizes, tables.Duels, func(place int) bool { return !out[place] })
	}
}

func TestStakesOnDifferentRootsTakeOneRoundOrTwo(t *testing.T) {
	p := DefaultParams().Tables
	left := func(n int) int {
		_, tables := deal(slices.Repeat([]int{1}, n), roomFor(n, p.largeRoom()), p.Duels)
		return tables
	}
	require.Equal(t, []int{1, 2}, []int{left(211), left(212)})
	require.LessOrEqual(t, left(2600), 211)
}

// A round in the large room puts out at least fewestOut stakes, if it leaves two roots.
const fewestOut = 57

// It tries every size of the largest root, of the second and of the rest, but for those that plainly put out more.
func TestFewestOut(t *testing.T) {
	p := DefaultParams().Tables
	least := p.Stakes
	for m, room := 1, p.largeRoom()/ProofLoad; m < room; m++ { // the duels did not fit: one of the m beats its share, and the rest go out
		least = min(least, m-1+min(room/m, p.Duels))
	}
	for m := 2; m < 3*fewestOut; m++ { // they fitted: a third of m goes out, and one at each table
		for largest := 1; largest < min(m, fewestOut)*fewestOut; largest++ { // some table loses its share of it
			n := largest + m
			for tables := 2; tables <= min(m, n/2, fewestOut); tables++ {
				if tables-1+largest/tables > fewestOut { // that share, and one at each other table
					continue
				}
				for second := 1; second <= min(largest, m); second++ {
					// One table fewer did not fit. Other roots of one stake each make the most duels.
					if countDuels([]int{largest, second}, n, tables-1) > roomFor(n, p.largeRoom()) || ceilDiv(n, tables-1)-1 > p.Duels {
						least = min(least, fewestAtTables(largest, second, n, tables))
					}
				}
			}
		}
	}
	require.GreaterOrEqual(t, least, fewestOut)
}

// fewestAtTables keeps the most that each table can, and lets a smaller root win where that costs the least.
func fewestAtTables(largest, second, n, tables int) int {
	out, upset := 0, n
	for table := range tables {
		seated, first := ceilDiv(n-table, tables), ceilDiv(largest-table, tables)
		other := min(seated-first, ceilDiv(second, tables))
		out += seated - max(first, other)
		upset = min(upset, max(first-other, 0))
	}
	return out + upset
}

// All who are not on the winning root go out, and so do those on it whom the unheard backer was dealt.
func TestNoRetrialCostsLessThanHalfATable(t *testing.T) { // GAME-5
	for _, seats := range []int{4, 5, 7, 8, 12, 16, 33} {
		p := Tables{Seats: seats, Duels: seats - 1}
		checkRetrialCost(t, p, 1)
	}
	checkRetrialCost(t, DefaultParams().Tables, 997)
}

func checkRetrialCost(t *testing.T, p Tables, step int) {
	for m := 1; m < p.RetrialCost(); m++ {
		for n := p.Seats + 1; n < p.Seats+m*p.RetrialCost(); n += step {
			for _, losers := range [][]int{{m}, slices.Repeat([]int{1}, m)} {
				duels, _ := deal(append([]int{n - m}, losers...), roomFor(n, p.largeRoom()), p.Duels)
				met := make([]int, m)
				for _, d := range duels {
					if d[0] < n-m {
						met[d[1]-(n-m)]++
					}
				}
				if out := m + slices.Min(met); out < p.RetrialCost() {
					t.Fatalf("with %d seats, %d stakes of which %d lose buy a retrial for %d", p.Seats, n, m, out)
				}
			}
		}
	}
}
