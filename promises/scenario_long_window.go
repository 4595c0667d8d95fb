package main

// "A long window" of docs/protocol.md, on short blocks.

import (
	"fmt"
	"time"
)

// playLongWindow keeps the only verifier away for nine tenths of its allowance. Catching up counts as lost too, and gets the rest.
func playLongWindow(r *Run) {
	const window = 1260
	r.begin(Founding{Validators: 5, Verifiers: 1, BlockTime: quick.BlockTime, Flags: []string{"--window", fmt.Sprint(window)}})
	chain, verifier := r.chain, r.verifiers()[0]
	r.check("WEEK-2", "the allowance is 3/7 of the window, and a period 1/7 or, with so long a clock, more",
		chain.AllowanceBlocks == 3*window/7 && chain.PeriodBlocks >= window/7, []Num{chain.AllowanceBlocks, chain.PeriodBlocks})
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
		r.reach(r.ledger("GetCursors", "").Height + blocks)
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
