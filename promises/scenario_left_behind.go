package main

// A sequencer that misses blocks, and a client that was told of a block that does not exist.

import (
	"fmt"
	"slices"
	"time"
)

// blindLimit is the 5 s of docs/operators/sequencer.md, and a feed's silence.
const blindLimit = 5*time.Second + feedSilence

func playLeftBehind(r *Run) {
	r.begin(split)
	r.noteCuts()
	r.load(r.options.Rate / 5)
	backUpLive(r.Nodes...)
	for range 2 {
		if r.canCut {
			r.blindFollower()
		}
		r.amidFaults()
		each(r.verifiers(), r.readPastFalseHeight)
	}
	r.drain()
	r.audit()
}

// blindFollower cuts one off from the ledger alone, so that it still hears what the leader accepts.
func (r *Run) blindFollower() {
	_, n := r.leader()
	var cut time.Time
	var failure *Failure
	if !until(rejoinLimit, func() bool {
		failure = watchFor(r.ctx, blindLimit, r.api, n, "SequencerService/WatchProvisional", map[string][]Num{"accounts": {provisionalAccount}}, func(update Provisional) bool {
			if cut.IsZero() && len(update.Transactions) > 0 {
				r.cut([]*Node{n}, r.ledgers())
				cut = time.Now()
			}
			return cut.IsZero() || time.Since(cut) < blindLimit
		})
		return !cut.IsZero()
	}) {
		abort("%s showed nothing provisional: %v", n.Name, failure)
	}
	ended := time.Since(cut) < blindLimit && !slices.Contains([]string{"", unanswered}, zeroIfNil(failure).Code)
	r.check("POST-9", n.Name+" ends its provisional feed when it misses blocks", ended, fmt.Sprint(lazy{failure}, " after ", time.Since(cut)))
	r.heal()
	r.rejoined("NODE-1", "a cut between a follower and the ledger", r.Nodes...)
}

func (r *Run) readPastFalseHeight(n *Node) {
	var answer Answer
	last := r.ledger("GetCursors", "").Height
	query := map[string]any{"account": firstTrader, "atLeast": map[string]Num{"height": last + 1_000_000, "verifiedHeight": 1}}
	failure := r.api.call(n, "VerifierService/GetAccount", readLimit, query, &answer)
	r.check("READ-9", fmt.Sprintf("%s answers past a false height, from block %d or later", n.Name, last), failure == nil && answer.Position.Height >= last, fmt.Sprint(lazy{failure}, answer.Position))
}
