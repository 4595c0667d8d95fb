//go:build ignore

// Command dispute-designs plays four dispute games under the same attacks and
// the same block space, and then varies the numbers of the one that ships.
// It prints tables, and writes plots into the current folder.
//
//	cd journal/dispute-designs && go run . > results.md
//
// Run it at commit a1dfb71, the last that can play the ranked game.
//
// Ranked duels are the production code, in its simulator. The other three are
// models of slots and clocks, with no hashes.
package main

import (
	"fmt"
	"log"
	"strings"

	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/core/parallel"
	"github.com/tidewell/quayside/internal/lab/gamesim"
	"github.com/tidewell/quayside/internal/lab/liar/cast"
)

type outcome struct {
	safe                   bool
	blocks, moves, capital int // capital is in minimum bonds
}

type design struct {
	name string
	play func(liars int, style cast.Style) outcome
}

var (
	designs = []design{{"in turn", inTurn}, {"tournament", tournament}, {"shared tree", sharedTree}, {"ranked duels", ranked}}
	counts  = []int{1, 10, 50, 200, 1000, 2000, 5000, 10000, 20000}
	styles  = []cast.Style{cast.Prompt, cast.Slow, cast.Jam, cast.Ambush}
)

func ranked(liars int, style cast.Style) outcome {
	sc := gamesim.StandardRanked(liars, min(liars, 63))
	sc.Batches, sc.Attack.Styles = 1, []cast.Style{style}
	r, err := gamesim.Run(sc)
	// The same money in 64 stakes must not outrank the honest one.
	return outcome{err == nil, int(r.Decided), r.HonestMoves, liars/sc.Params.Cover + 1}
}

func main() {
	compare()
	uncover()
	vary()
}

func compare() {
	all := make([]outcome, len(designs)*len(counts)*len(styles))
	parallel.For(len(all), func(i int) {
		all[i] = designs[i/len(styles)/len(counts)].play(counts[i/len(styles)%len(counts)], styles[i%len(styles)])
	})
	fmt.Print("# Results\n\n## Four designs\n\nThe worst of four styles of liar, for each figure.\n\n")
	fmt.Println("| design | liars | true root final | blocks to decide | honest moves | honest bonds |\n| --- | --- | --- | --- | --- | --- |")
	plots := []*plot{
		{file: "blocks.svg", title: "Blocks to decide"}, {file: "moves.svg", title: "Honest moves"}, {file: "capital.svg", title: "Honest capital, in bonds"},
	}
	for _, d := range designs {
		for _, liars := range counts {
			worst, verdict := outcome{safe: true}, "yes"
			for _, style := range styles {
				o := all[0]
				if all = all[1:]; !o.safe {
					verdict = strings.Replace(verdict, "yes", "**no**:", 1) + " " + string(style)
				}
				worst = outcome{worst.safe && o.safe, max(worst.blocks, o.blocks), max(worst.moves, o.moves), max(worst.capital, o.capital)}
			}
			fmt.Printf("| %s | %d | %s | %d | %d | %d |\n", d.name, liars, verdict, worst.blocks, worst.moves, worst.capital)
			for i, y := range []int{worst.blocks, worst.moves, worst.capital} {
				plots[i].add(d.name, point{liars, y, !worst.safe})
			}
		}
	}
	for _, p := range plots {
		if err := p.save(); err != nil {
			log.Fatal(err)
		}
	}
}

// uncover finds the fewest richer liars that beat ranked duels.
func uncover() {
	fmt.Print("\n## Where ranked duels fail\n\nLiars that each stake more than the verifier, in the window's last block.\n\n")
	fmt.Println("| richer liars | styles that win |\n| --- | --- |")
	for _, richer := range []int{63, 64, 65, 66, 70, 80, 128} {
		wins := make([]string, len(styles))
		parallel.For(len(styles), func(i int) {
			sc := gamesim.StandardRanked(richer, richer)
			sc.Batches, sc.Attack.Styles, sc.Attack.Arrival = 1, styles[i:i+1], cast.LastBlock
			if _, err := gamesim.Run(sc); err != nil && strings.Contains(err.Error(), "GAME-4") {
				wins[i] = string(styles[i]) + " "
			}
		})
		fmt.Printf("| %d | %s|\n", richer, strings.Join(wins, ""))
	}
}

func vary() {
	type variant struct {
		cover, parts, splits int
		clock                uint64
	}
	variants := []variant{
		{32, 64, 7, 130}, {48, 64, 7, 130}, {64, 64, 7, 130}, {64, 64, 7, 100}, {64, 64, 7, 149}, {64, 8, 14, 130}, {64, 128, 6, 130},
		{64, 256, 5, 130}, {70, 64, 7, 149}, {80, 64, 7, 149}, {80, 256, 5, 149}, {100, 64, 7, 130}, {100, 64, 7, 149}, {100, 256, 5, 149}, {100, 64, 7, 316},
	}
	rows := make([]string, len(variants))
	parallel.For(len(variants), func(i int) {
		v := variants[i]
		sc := gamesim.StandardRanked(6000, v.cover-1)
		p := &sc.Params
		p.Cover, p.Parts, p.Splits, p.Clock = v.cover, v.parts, v.splits, v.clock
		sc.Faulty, sc.Batches, sc.Attack.Batches, sc.Attack.Styles = 2, 12, 12, []cast.Style{cast.Ambush}
		r, err := gamesim.Run(sc)
		used := fmt.Sprint(r.HonestClock)
		if err != nil {
			used = "**all: it lost**"
		}
		need := uint64(p.MovesPerSide()) * (game.Reaction + p.MaxWait(sc.Ledger))
		rows[i] = fmt.Sprintf("| %d | %d^%d | %d | %d | %d | %d | %d | %s |",
			v.cover, v.parts, v.splits, v.clock, p.Bound(), p.MaxDuels(), need, int(v.clock)-int(need), used)
	})
	fmt.Print("\n## Cover, parts and clock\n\n6,000 liars in ambush on 12 batches, all but one place of the cover taken, and 2 of 7 validators censoring.\n\n")
	fmt.Println("| cover | steps | clock | bound | most duels | clock needed, by the argument | slack | clock used |\n| --- | --- | --- | --- | --- | --- | --- | --- |")
	fmt.Println(strings.Join(rows, "\n"))
}
