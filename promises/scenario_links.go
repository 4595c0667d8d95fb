package main

// Faults that leave a node running and in touch, so that it may pass for a sound one.

import (
	"fmt"
	"slices"
	"time"
)

// linkFault harms some nodes' links until the run heals them.
type linkFault struct {
	name  string
	begin func(r *Run, victims []*Node) (end func())
}

var (
	unreachableNodes = linkFault{"nobody can dial", func(r *Run, victims []*Node) func() {
		for _, n := range victims {
			n.note("unreachable", "")
			r.impose(fmt.Sprintf("ip daddr %s drop", n.Host))
		}
		return func() {
			r.heal()
			each(victims, func(n *Node) { n.note("reachable", "") })
		}
	}}
	diallingFails = linkFault{"no peer can be dialled by", func(r *Run, victims []*Node) func() {
		r.impose(onLinks(victims, r.Nodes, "drop")...)
		return r.heal
	}}
	vanishing = linkFault{"the open connections vanish at", func(r *Run, victims []*Node) func() {
		r.vanish(victims, r.Nodes)
		return func() {
			if !anyVanished() {
				r.unjudged("no connection vanished")
			}
			r.heal()
		}
	}}
)

// playLinks gives each fault to one node of each role, with the leader and then with a follower. At last every node's connections vanish.
func playLinks(r *Run) {
	if !r.canCut {
		r.noteCuts()
		return
	}
	r.begin(steady)
	r.attack(Gang{Lie: "invented-withdrawal", Count: 2, Styles: "slow"})
	r.load(r.options.Rate / 3)
	for _, fault := range shuffled(r.rng, []linkFault{unreachableNodes, diallingFails, vanishing}) {
		for round := range 2 {
			time.Sleep(time.Second)
			leader, follower := r.leader()
			r.holdFault(fault, []*Node{pick(r.rng, r.ledgers()), []*Node{leader, follower}[round], pick(r.rng, r.verifiers())})
		}
	}
	r.holdFault(vanishing, r.Nodes)
	r.awaitLiars()
	r.healthy("NODE-1", "every fault of the links")
	r.finish()
}

func (r *Run) holdFault(fault linkFault, victims []*Node) {
	story := fault.name + " " + names(victims)
	r.during(Span{Kind: "minority", Detail: story}, func() {
		end := fault.begin(r, victims)
		time.Sleep(stallHold)
		end()
		r.rejoined("NODE-1", story, r.Nodes...)
	})
}

func names(nodes []*Node) string {
	var all []string
	for _, n := range nodes {
		all = append(all, n.Name)
	}
	return fmt.Sprint(all)
}

// playBesideDead has nodes enough of each role to bear two faults. The frozen sequencer is the leader, and then a follower.
func playBesideDead(r *Run) {
	if !r.prepareImages(Founding{Validators: 7, Sequencers: 5, Verifiers: 3, BlockTime: 250 * time.Millisecond, Flags: shortWindow}) {
		return
	}
	r.launch()
	r.load(r.options.Rate / 5)
	for round := range 2 {
		time.Sleep(2 * time.Second)
		leader, _ := r.leader()
		followers := slices.DeleteFunc(shuffled(r.rng, r.sequencers()), func(n *Node) bool { return n == leader })
		ledgers, verifiers := shuffled(r.rng, r.ledgers()), shuffled(r.rng, r.verifiers())
		dead, frozen := []*Node{ledgers[0], followers[0], verifiers[0]}, []*Node{ledgers[1], []*Node{leader, followers[1]}[round], verifiers[1]}
		story := fmt.Sprintf("frozen file systems at %s, with %s dead", names(frozen), names(dead))
		r.during(Span{Kind: "minority", Detail: story}, func() {
			each(dead, (*Node).kill)
			time.Sleep(between(r.rng, 0, 4*time.Second))
			frozenDisk.hinder(frozen, func() { time.Sleep(stallHold) })
			each(dead, (*Node).start)
			r.rejoined("NODE-1", story, r.Nodes...)
		})
	}
	r.healthy("STALL-3", "the thaw")
	r.finish()
}
