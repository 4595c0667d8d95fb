package main

// "A long window" of docs/protocol.md, on short blocks.

import (
	"encoding/json"
	"fmt"
	"regexp"
)

var allowanceLeft = regexp.MustCompile(`"allowanceBlocks":\s*"?(\d+)`)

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
	// A duel that is won within its round costs no allowance, so slow liars keep theirs open through both outages.
	r.attack(Gang{Lie: "invented-withdrawal", Count: 2, Styles: "slow"}, Gang{Lie: "mixed", Count: 10, Styles: "prompt,silent,cheat"})
	r.load(r.options.Rate / 10)
	r.awaitLie(verifier)
	r.reach(r.ledger("GetCursors", "").Height + 8)
	away := func(stop func(), blocks Num) {
		stop()
		r.reach(r.ledger("GetCursors", "").Height + blocks)
	}

	away(verifier.kill, first)
	verifier.start()
	r.rejoined("NODE-1", "a long outage", verifier)
	var status json.RawMessage
	_ = r.api.call(verifier, "VerifierService/GetVerifierStatus", readLimit, Query{}, &status)
	left := lastNumber(allowanceLeft, string(status))
	r.check("WEEK-2", fmt.Sprintf("after %d lost blocks in a duel, the verifier shows that it has less allowance, and enough", first),
		second < left && left <= chain.AllowanceBlocks+chain.ClockBlocks-first, left)

	away(verifier.pause, second)
	verifier.resume()
	r.rejoined("NODE-1", "a long freeze", verifier)
	r.finish()
}
