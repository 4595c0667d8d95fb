package main

// "A long window" of docs/watchers/protocol.md, on short blocks.

import (
	"encoding/json"
	"fmt"
	"path/filepath"
	"time"
)

// playLongWindow keeps the only verifier away for nine tenths of its allowance. Catching up counts as lost too, and gets the rest.
func playLongWindow(r *Run) {
	const window = 1260
	r.begin(Founding{Validators: 5, Verifiers: 1, BlockTime: quick.BlockTime, Flags: []string{"--window", fmt.Sprint(window)}})
	chain, verifier := r.chain, r.verifiers()[0]
	// A period is longer than a seventh only by the whole batches with which the 12 that can be backed outlast a window and a round.
	const batchBlocks, backedAtOnce = 15, 12
	period := max(window/7, ((window+6*chain.ClockBlocks+2)/backedAtOnce/batchBlocks+1)*batchBlocks)
	r.check("WEEK-2", fmt.Sprintf("the allowance is 3/7 of the window, and a period %d blocks", period),
		chain.AllowanceBlocks == 3*window/7 && chain.PeriodBlocks == period, []Num{chain.AllowanceBlocks, chain.PeriodBlocks})
	first, second := chain.AllowanceBlocks*6/10, chain.AllowanceBlocks*3/10
	if first <= chain.ClockBlocks {
		abort("an outage of %d blocks needs no allowance, with a clock of %d", first, chain.ClockBlocks)
	}
	// The liars share one root, so every duel is the verifier's. The slow ones keep theirs open through both outages.
	r.attack(Gang{Lie: "invented-withdrawal", Count: 12, Styles: "prompt,slow"})
	r.load(r.options.Rate / 10)
	if !r.within(2*chain.PeriodBlocks, func() bool { return r.defence(verifier).Duels > 0 }) {
		abort("the verifier had no duel")
	}
	away := func(stop func(), blocks Num) {
		stop()
		r.advance(blocks)
	}

	away(verifier.kill, first)
	verifier.start()
	// A duel that is won within its round costs no allowance, so the loss shows only until then.
	const liarsMove = 10
	left := chain.AllowanceBlocks
	shown := until(rejoinLimit, func() bool {
		if d := r.defence(verifier); d.Duels > 0 {
			left = min(left, d.AllowanceBlocks)
		}
		return left <= chain.AllowanceBlocks+chain.ClockBlocks-(first-liarsMove)
	})
	r.check("WEEK-2", fmt.Sprintf("after %d lost blocks in a duel, the verifier shows that it has less allowance, and enough", first), shown && left > second, left)
	r.rejoined("NODE-1", "a long outage", verifier)

	away(verifier.pause, second)
	verifier.resume()
	r.rejoined("NODE-1", "a long freeze", verifier)
	r.finish()
	r.checkWeek()
}

// checkWeek founds a chain with the real window, whose terms are exact shares of it.
func (r *Run) checkWeek() {
	const day = 43_200
	week, done := r.found("week", Founding{Validators: 7, Verifiers: 1, BlockTime: 2 * time.Second, Flags: []string{"--window", "7d"}}, r.accountKeys()[:1])
	if week == nil {
		abort("%v", done)
	}
	var genesis struct {
		Game struct {
			Window, Clock Num
			Long          struct{ Period, Allowance Num }
		}
	}
	must(json.Unmarshal([]byte(readFile(filepath.Join(week.Dir, "genesis.json"))), &genesis))
	game := genesis.Game
	r.check("WEEK-2", "a week has periods of a day, an allowance of three, and a clock of two hours",
		game.Window == 7*day && game.Long.Period == day && game.Long.Allowance == 3*day && game.Clock == day/12, lazy{game})
}

// Defence is a challenger's account of itself. It is zero if the node does not answer.
type Defence struct {
	Duels           Num `json:"duels"`
	AllowanceBlocks Num `json:"allowanceBlocks"`
}

func (r *Run) defence(n *Node) Defence {
	var status struct{ Challenger Defence }
	_ = r.api.call(n, "VerifierService/GetVerifierStatus", time.Second, Query{}, &status)
	return status.Challenger
}
