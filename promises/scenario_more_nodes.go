package main

// A running cluster gets another verifier, a gateway and other sequencers, by docs/operators/operating.md.

import (
	"path/filepath"
	"slices"
	"strings"
	"time"
)

func playMoreNodes(r *Run) {
	r.begin(quickish)
	r.load(r.options.Rate / 5)
	time.Sleep(2 * time.Second)

	founders, added := r.verifiers(), slices.Concat(r.addNodes("--add-verifiers", 1), r.addNodes("--add-gateways", 1))
	r.need("send", "--key", filepath.Join(r.Dir, "faucet.key"), "--to", r.keyOf(added[0]), dollars(2*r.chain.MinimumBond), "USD")
	each(added, (*Node).start)
	r.restartInTurn(r.Nodes)
	r.rejoined("SET-3", "they were added", added...)
	r.setNodes(slices.Concat(r.Nodes, added))

	each(founders, (*Node).term)
	r.attack(Gang{Lie: "invented-withdrawal", Count: 1, Styles: "prompt", After: time.Second})
	r.awaitLie(added[0])
	beaten := r.within(r.chain.WindowBlocks/2, func() bool {
		return slices.ContainsFunc(r.rivals(added[0], r.disputed(added[0]).Number), func(v Rival) bool { return v.Forfeited })
	})
	r.check("SET-3", "the new verifier beats a liar by itself", beaten, added[0].lastWords())
	each(founders, (*Node).start)

	r.changeSequencers(5)
	r.strikeMinority(r.oneOfEach(), r.drawFaults([]string{"kill", "pause", "empty disk"}))
	r.healthy("SET-3", "every change")
	r.finish()
}

func (r *Run) restartInTurn(nodes []*Node) {
	for _, n := range nodes {
		r.strike("term", 0, n)
		r.rejoined("NODE-1", "a restart", n)
	}
}

// changeSequencers kills the old leader while it posts the last of its log.
func (r *Run) changeSequencers(count int) {
	old := r.sequencers()
	r.need("configure", r.Dir, "--close-sequencers")
	for _, n := range old {
		r.strike("term", 0, n)
	}
	leader, _ := r.leader()
	r.strike("kill", time.Second, leader)
	var done *Command
	closed := until(rejoinLimit, func() bool {
		done = r.command("status")
		return strings.Contains(done.Result, "has posted all that it accepted")
	})
	if !r.check("SET-3", "closed sequencers post all that they accepted", closed, statusOf(leader, done)) {
		abort("the sequencers did not close")
	}
	fresh := r.addNodes("--sequencers", count)
	each(old, (*Node).kill)
	r.setNodes(slices.Concat(r.role("ledger", "verifier", "gateway"), fresh))
	each(fresh, (*Node).start)
	r.strike("term", 0, r.role("gateway")...)
	r.rejoined("SET-3", "a change of the sequencers", r.Nodes...)
	for _, n := range fresh {
		r.readers.Go(func() { r.followMarks(n) })
	}
}
