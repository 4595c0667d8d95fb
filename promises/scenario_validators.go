package main

// Validators come and go, and nothing is lost.

import (
	"encoding/hex"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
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

// changeBlocks is how long the ledger takes no other change of its validators.
const changeBlocks = 300

// playNewValidators replaces each validator in turn, and destroys the old one. Liars play throughout, and nodes are struck at each change.
func playNewValidators(r *Run) {
	r.begin(quickish)
	kept, founders := r.makeKeepsake(), r.ledgers()
	newcomers := r.addNodes("--add-ledger", len(founders))
	r.restartInTurn(r.Nodes) // so that each learns where the newcomers are
	each(newcomers, (*Node).start)
	r.setNodes(slices.Concat(r.Nodes, newcomers))
	r.load(r.options.Rate / 10)
	serving, changed := slices.Clone(founders), Num(0)
	for i, old := range founders {
		if i == 1 {
			r.keepProof(kept)
		}
		r.within(2*changeBlocks, func() bool { return i == 0 || r.ledger("GetCursors", "").Height > changed+changeBlocks-40 })
		r.attack(Gang{Lie: "mixed", Count: 2, Styles: "slow", After: time.Millisecond})
		r.within(2*changeBlocks, func() bool { return i == 0 || r.ledger("GetCursors", "").Height > changed+changeBlocks })
		r.within(changeBlocks, func() bool { // a newcomer votes only once it is in step
			return r.ledger("GetCursors", "").Height <= zeroIfNil(r.askLedger(newcomers[i], "GetStatus", "")).Height
		})
		decree := filepath.Join(r.dir, fmt.Sprintf("change%d.json", i))
		r.need("decree", "validator", decree, "--add", r.keyOf(newcomers[i]), "--remove", r.keyOf(old))
		for _, n := range append(slices.Clone(serving), newcomers[i]) {
			r.need("decree", "vote", decree, "--home", n.Home)
		}
		serving[i] = newcomers[i]
		leader, _ := r.leader()
		r.replaceUnderFaults(decree, old, serving, []*Node{leader, pick(r.rng, r.verifiers())})
		changed = r.ledger("GetCursors", "").Height
	}
	r.askKeepsake("SET-2", "with every validator replaced", kept)
	fresh := filepath.Join(r.dir, "fresh.json")
	r.need("proof", "get", "--account", "12", "--out", fresh)
	done := r.command("proof", "check", fresh, "--genesis", filepath.Join(r.Dir, "genesis.json"))
	r.check("SET-2", "a proof by the new validators needs only the genesis", done.Exit == 0, done)
	r.drain()
	r.awaitPayouts()
	r.readers.stop()
	r.Nodes = slices.DeleteFunc(r.Nodes, func(n *Node) bool { return slices.Contains(founders, n) })
	r.audit()
}

func (r *Run) replaceUnderFaults(decree string, old *Node, serving, victims []*Node) {
	kinds := r.drawFaults([]string{"kill", "pause", "empty disk", "crash loop"})
	steps := []func(){func() { r.insistOn("SET-1", "decree", "send", decree) }}
	for i, n := range victims {
		hold := between(r.rng, time.Second, 3*time.Second)
		steps = append(steps, func() { r.strike(kinds(i), hold, n) })
	}
	r.during(Span{Kind: "minority", Detail: "the replacement of " + old.Name}, func() {
		together(steps...)
		old.kill()
		old.wipe()
		r.rejoined("SET-1", "the replacement of "+old.Name, slices.Concat(serving, r.role("sequencer", "verifier"))...)
	})
	var want, got []string
	for _, n := range serving {
		want = append(want, strings.ToLower(r.keyOf(n)))
	}
	for _, key := range r.ledger("GetCursors", "").Validators {
		got = append(got, hex.EncodeToString(key))
	}
	r.check("SET-1", fmt.Sprint("the validators are ", want), slices.Equal(got, want), got)
}

// addNodes has `configure` make homes for more nodes, and returns them.
func (r *Run) addNodes(flag string, count int) (added []*Node) {
	r.need("configure", r.Dir, flag, r.addresses(count))
	homes, _ := filepath.Glob(filepath.Join(r.Dir, "*", "node.toml"))
	for _, config := range homes {
		known := slices.ContainsFunc(r.nodes, func(n *Node) bool { return n.Home == filepath.Dir(config) })
		if !known && !strings.Contains(config, "/retired-") {
			added = append(added, r.discover(r.Cluster, filepath.Dir(config)))
		}
	}
	return added
}
