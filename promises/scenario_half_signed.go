package main

// Offers and votes, by "Acts" in docs/operators/ledger-node.md.

import (
	"fmt"
	"slices"
	"time"
)

// playHalfSigned has one validator away, so that each of the other four is needed, for a block or for an act.
func playHalfSigned(r *Run) {
	const promise = "RESTORE-7"
	r.begin(quickish)
	r.load(r.options.Rate / 10)
	time.Sleep(2 * time.Second)
	order := shuffled(r.rng, r.ledgers())
	order[0].kill()
	r.advance(3) // all four have voted for these, so they stop at most a block apart
	signers := r.stopFurthestFirst(order[1:])
	first, refusal := r.tryAct(signers[:1])
	block := first.Cut + 1
	if refusal != nil {
		block = lastNumber(mustFinish, refusal.Result)
	}
	r.finishBlock(promise, signers, block) // so that none has voted for a later one

	signers = r.stopFurthestFirst(signers)
	r.act(promise, signers[:3])
	each(signers, (*Node).start)
	r.check(promise, "three offers open no era", r.staysAt(block, signers), "a block was made")
	block++
	r.finishBlock(promise, r.stopFurthestFirst(signers), block)

	signers = r.stopFurthestFirst(signers)
	r.act(promise, signers) // the last sees enough offers, and so casts its vote
	done := r.command("act", "--finish", fmt.Sprint(block+1), "--home", signers[3].Home)
	r.check(promise, "--finish refuses a key that has cast its vote", done.Exit > 0, done)
	for _, n := range signers[:3] {
		r.need("act", "--finish", fmt.Sprint(block+1), "--home", n.Home)
	}
	each(signers, (*Node).start)
	r.check(promise, "a key that has cast its vote helps to finish no block", r.staysAt(block, signers), "a block was made")

	r.actLosingNothing(promise, signers, nil)
	each(order, (*Node).start)
	r.rejoined(promise, "an abandoned act is followed by another", r.Nodes...)
	r.reach(block + 30)
	r.drain()
	r.audit()
}

// staysAt reports whether the ledger halts with these nodes up, and at that block.
func (r *Run) staysAt(block Num, nodes []*Node) bool {
	there := func() bool {
		return !slices.ContainsFunc(nodes, func(n *Node) bool { return zeroIfNil(r.askLedger(n, "GetStatus", "")).Height != block })
	}
	return until(rejoinLimit, there) && r.halted() && there()
}
