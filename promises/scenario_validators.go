package main

// Validators come and go, and nothing is lost.

import (
	"os"
	"path/filepath"
	"time"
)

func (r *Run) keyOf(n *Node) string {
	return result[struct{ Address string }](r.need("key", "show", filepath.Join(n.Home, "node.key"))).Address
}

// playLostKey loses a validator's key and disk for good, and then restarts two others, which would wait for it for ever.
func playLostKey(r *Run) {
	r.begin(quickish)
	kept := r.makeKeepsake()
	r.attack(Gang{Lie: "mixed", Count: 4, Styles: "slow"})
	r.load(r.options.Rate / 3)
	r.awaitLie(r.verifiers()[0])
	for round := range 2 {
		order := shuffled(r.rng, r.ledgers())
		gone, old := order[0], r.keyOf(order[0])
		gone.kill()
		gone.wipe()
		must(os.Remove(filepath.Join(gone.Home, "node.key")))
		r.need("key", "new", filepath.Join(gone.Home, "node.key"))
		time.Sleep(time.Second)
		r.strike("kill", 0, order[1:3+2*round]...)
		time.Sleep(2 * time.Second)
		r.actLosingNothing("RESTORE-4", order[1:], order[:1], "--replace", old+"="+r.keyOf(gone))
		each(order, (*Node).start)
		r.rejoined("RESTORE-4", "an act that replaces a lost key", r.Nodes...)
		r.strikeMinority(r.oneOfEach(), r.drawFaults([]string{"kill", "empty disk", "pause"}))
	}
	r.keepProof(kept)
	r.askKeepsake("RESTORE-4", "after two acts", kept)
	r.healthy("RESTORE-4", "two acts")
	r.finish()
}
