package main

// Any subset of the disks goes back to a backup, or is lost, under load.

import (
	"fmt"
	"slices"
	"time"
)

func playRestoredSome(r *Run) { r.restoreSubsets(1, 1, 1, 1) }
func playRestoredMost(r *Run) { r.restoreSubsets(2, 2, 3, 3) }

// restoreSubsets has a round for each count of validators but all, in which so many sequencers go with them.
func (r *Run) restoreSubsets(sequencers ...int) {
	r.begin(steady)
	r.load(r.options.Rate / 3)
	time.Sleep(3 * time.Second)
	backUpLive(r.Nodes...)
	sequencers = shuffled(r.rng, sequencers)
	for round, ledgers := range shuffled(r.rng, []int{1, 2, 3, 4}) {
		time.Sleep(between(r.rng, 2*time.Second, 4*time.Second))
		story := r.restoreAtOnce(shuffled(r.rng, r.ledgers())[:ledgers],
			slices.Concat(shuffled(r.rng, r.sequencers())[:sequencers[round]], shuffled(r.rng, r.verifiers())[r.rng.IntN(4):]))
		if !r.rejoined("NODE-1", story, r.Nodes...) {
			break
		}
		backUpLive(shuffled(r.rng, r.Nodes)[:len(r.Nodes)/2]...) // so that the backups are of different ages
	}
	time.Sleep(2 * time.Second)
	r.drain()
	r.audit()
}

// restoreAtOnce also kills the other nodes half the time, and starts all in any order.
func (r *Run) restoreAtOnce(ledgers, others []*Node) (story string) {
	// Two halt the ledger. A block that only four lost disks hold is lost by any design, so the fifth gets a moment to fetch it.
	each(slices.Concat(ledgers[:min(2, len(ledgers))], others), (*Node).kill)
	time.Sleep(time.Second)
	r.noteLoss(others)
	victims := slices.Concat(ledgers, others)
	stopped := victims
	if r.rng.IntN(2) == 0 {
		stopped, story = r.Nodes, "a kill of every node; "
	}
	each(stopped, (*Node).kill)
	for _, n := range victims {
		if r.rng.IntN(3) == 0 {
			n.wipe()
			story += fmt.Sprintf("%s: empty disk; ", n.Name)
		} else {
			n.restore()
			story += fmt.Sprintf("%s: old disk; ", n.Name)
		}
	}
	for _, n := range shuffled(r.rng, stopped) {
		n.start()
		time.Sleep(between(r.rng, 0, time.Second))
	}
	return story
}

// noteLoss records it if most sequencers are among some killed nodes that are to lose their disks.
func (r *Run) noteLoss(victims []*Node) {
	switch left := slices.DeleteFunc(r.sequencers(), func(n *Node) bool { return slices.Contains(victims, n) }); {
	case len(left) == 0:
		r.rec.add(Event{Loss: &Mark{}})
	case len(left) <= len(r.sequencers())/2:
		status := r.sequencerStatus(left[0])
		r.rec.add(Event{Loss: &Mark{Ticket: status.AcceptedTicket, LogID: status.Posted.LogID}})
	}
}
