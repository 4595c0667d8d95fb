package main

// "Holds" of docs/contributors/ledger-rules.md, under a short window.

import (
	"fmt"
	"slices"
)

// playHold lengthens the window, with slow liars in the last batch of the old game and others in the first of the new.
func playHold(r *Run) {
	founding := split
	founding.BlockTime, founding.Flags = quickish.BlockTime, shortWindow
	r.begin(founding)
	r.load(r.options.Rate / 5)
	at := r.soonestPause()
	r.need("decree", "send", r.votedDecree("game", "--at", fmt.Sprint(at), "--set", "game.window=120"))
	r.reach(at - 20)
	r.attack(Gang{Lie: "invented-withdrawal", Count: 2, Styles: "slow", Batch: r.ledger("GetCursors", "").SealedBatch})
	r.reach(at - 8)
	r.strikeEach(Span{Kind: "minority", Promise: "HOLD-1"}, append(r.oneOfEach(), pick(r.rng, r.role("challenger"))), r.drawFaults([]string{"kill", "empty disk", "crash loop"}),
		func() { r.reach(at + r.chain.WindowBlocks) })
	var old Batch // the last of the old game
	var batches []Batch
	list := func() {
		batches = zeroIfNil(r.ask("", r.verifiers()[0], "ListBatches", Query{From: new(Num(1)), Limit: 1000})).Batches
		for _, b := range batches {
			if b.SealedHeight <= at && b.Number >= old.Number {
				old = b
			}
		}
	}
	if !r.within(2*rankedBound(r.chain), func() bool { list(); return old.FinalHeight > 0 }) {
		abort("the old batches did not become final")
	}
	r.reach(old.FinalHeight + 10)
	r.recordSwitch(at)
	r.check("HOLD-1", "the new game is in force once the old batches are final", r.chain.WindowBlocks == 120, r.chain.WindowBlocks)
	r.attack(Gang{Lie: "moved-cent", Count: 2, Styles: "prompt", Batch: old.Number + 1})
	r.awaitLiars()
	list()
	for _, b := range batches {
		early := b.Number > old.Number && slices.ContainsFunc(b.Roots, func(c Claim) bool { return c.ClaimedHeight < old.FinalHeight })
		r.check("HOLD-1", fmt.Sprintf("no later batch is backed before block %d", old.FinalHeight), !early, lazy{b})
	}
	r.finish()
}
