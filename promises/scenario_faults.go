package main

// Faults under load.

import (
	"fmt"
	"slices"
	"time"
)

// load starts all the clients, and sets trading fees with any flags for that command.
func (r *Run) load(rate float64, feeFlags ...string) {
	r.observe()
	r.useCommands()
	r.senders.Go(r.keepPaying)
	trading := traffic(rate)
	trading.Options = true
	r.send(trading, modest, forger)
	if r.edition.Load() >= 2 {
		r.setFees("LAX-USD", 0, feeFlags...)
	}
}

// gangs come at the start, which leaves time for the longest dispute, and twice more.
func (r *Run) gangs() []Gang {
	lie := func(lies ...string) string { return pick(r.rng, lies) }
	return []Gang{
		{Lie: "mixed", Count: 12, Styles: "prompt,slow,jam,silent,cheat", Arrival: lie("last-block", "waves")},
		{Lie: "invented-withdrawal", Count: 2, Styles: "slow", Richer: true, After: 20 * time.Second},
		{Lie: lie("moved-cent", "wrong-fill", "scattered"), Count: 4, Styles: "prompt,slow", Arrival: "challenge", After: 45 * time.Second},
	}
}

func (r *Run) finish() {
	r.drain()
	r.awaitPayouts()
	r.audit()
}

// strike makes one fault on some nodes, holds it, and ends it.
func (r *Run) strike(kind string, hold time.Duration, nodes ...*Node) {
	switch kind {
	case "pause":
		each(nodes, (*Node).pause)
		defer each(nodes, (*Node).resume)
	case "term":
		each(nodes, (*Node).term)
	case "crash loop":
		for i := range 6 {
			each(nodes, (*Node).kill)
			each(nodes, (*Node).start)
			time.Sleep(hold * time.Duration(i*i) / 55) // ever further into its start
		}
		each(nodes, (*Node).kill)
		hold = 0
	case "kill", "empty disk", "old disk":
		each(nodes, (*Node).kill)
	}
	switch kind {
	case "empty disk":
		each(nodes, (*Node).wipe)
	case "old disk":
		each(nodes, (*Node).restore)
	}
	time.Sleep(hold)
	each(nodes, (*Node).start)
}

// backUpLive copies each node's disk as a power cut would leave it, one node at a time.
func backUpLive(nodes ...*Node) {
	for _, n := range nodes {
		n.pause()
		time.Sleep(20 * time.Millisecond) // for the signal to reach every thread
		n.backUp()
		n.resume()
		time.Sleep(200 * time.Millisecond)
	}
}

func (r *Run) noteCuts() {
	if !r.canCut {
		r.note("links were not cut: that needs root, ip and nft")
	}
}

var faultKinds = []string{"kill", "term", "pause", "cut", "empty disk", "old disk", "crash loop"}

// oneOfEach draws a node of each role. The sequencer is the leader half the time.
func (r *Run) oneOfEach() []*Node {
	leader, follower := r.leader()
	return []*Node{pick(r.rng, r.ledgers()), pick(r.rng, []*Node{leader, follower}), pick(r.rng, r.verifiers())}
}

// drawFaults gives each of some victims one of the kinds.
func (r *Run) drawFaults(kinds []string) func(int) string {
	plan := shuffled(r.rng, kinds)
	return func(i int) string { return plan[i%len(plan)] }
}

func playFaults(r *Run) {
	r.begin(steady)
	r.strikeInTurn()
}

func (r *Run) strikeInTurn() {
	r.noteCuts()
	r.attack(r.gangs()...)
	r.load(r.options.Rate)
	time.Sleep(3 * time.Second)
	backUpLive(r.Nodes...)
	kinds := faultKinds
	for pass := range 2 {
		plans := [][]string{shuffled(r.rng, kinds), shuffled(r.rng, kinds), shuffled(r.rng, kinds), shuffled(r.rng, kinds)}
		for round := range kinds {
			leader, follower := r.leader()
			victims := []*Node{pick(r.rng, r.ledgers()), []*Node{leader, follower}[(pass+slices.Index(kinds, plans[1][round]))%2], pick(r.rng, r.verifiers())}
			if others := r.role("gateway", "challenger"); len(others) > 0 {
				victims = append(victims, pick(r.rng, others))
			}
			if !r.strikeMinority(victims, func(i int) string { return plans[i][round] }) {
				break
			}
		}
	}
	r.finish()
}

// strikeMinority gives each victim its own fault, at about the same time.
func (r *Run) strikeMinority(victims []*Node, kind func(int) string) (rejoined bool) {
	return r.strikeEach(Span{Kind: "minority"}, victims, kind)
}

// strikeEach does so in a span of any kind, and runs the steps meanwhile.
func (r *Run) strikeEach(span Span, victims []*Node, kind func(int) string, steps ...func()) (rejoined bool) {
	story, longest := "", time.Duration(0)
	for i, n := range victims {
		story += fmt.Sprintf("%s: %s; ", n.Name, kind(i))
		delay, hold := between(r.rng, 0, time.Second), between(r.rng, time.Second, 5*time.Second)
		if kind(i) == "pause" || kind(i) == "cut" {
			hold *= 2
		}
		longest = max(longest, delay+hold)
		if kind(i) == "cut" {
			r.cut([]*Node{n}, r.Nodes)
		} else {
			steps = append(steps, func() { time.Sleep(delay); r.strike(kind(i), hold, n) })
		}
	}
	span.Detail = story
	r.during(span, func() {
		together(append(steps, func() { time.Sleep(longest); r.heal() })...)
		nodes := r.Nodes
		if span.Kind == "pause" { // of a decree, in which no sequencer is ready
			nodes = r.role("ledger", "verifier")
		}
		rejoined = r.rejoined("NODE-1", story, nodes...)
	})
	return rejoined
}

type outagePlan struct {
	story string
	do    func(hold time.Duration)
}

func (r *Run) outagePlans() []outagePlan {
	on := func(kind string, nodes []*Node) func(time.Duration) {
		return func(hold time.Duration) { r.strike(kind, hold, nodes...) }
	}
	apart := func(side func() []*Node, others []*Node) func(time.Duration) {
		return func(hold time.Duration) { r.cut(side(), others); time.Sleep(2 * hold); r.heal() }
	}
	ledgers := shuffled(r.rng, r.ledgers())
	return []outagePlan{
		{"a kill of every ledger node", on("kill", ledgers)},
		{"a kill of every sequencer", on("kill", r.sequencers())},
		{"a kill of every verifier", on("kill", r.replayers())},
		{"a kill of every node", on("kill", r.Nodes)},
		{"a freeze of every node", on("pause", r.Nodes)},
		{"a freeze of every sequencer", on("pause", r.sequencers())},
		{"a kill of three validators", on("kill", ledgers[:3])},
		{"empty disks on every verifier", on("empty disk", r.replayers())},
		{"old disks on every verifier", on("old disk", r.replayers())},
		{"a split of the ledger", apart(func() []*Node { return ledgers[:3] }, ledgers[3:])},
		{"cuts between all sequencers", apart(r.sequencers, r.sequencers())},
		{"a cut between the leader and the ledger", apart(func() []*Node { leader, _ := r.leader(); return []*Node{leader} }, ledgers)},
		{"an empty disk on one sequencer while another is dead", func(hold time.Duration) {
			order := shuffled(r.rng, r.sequencers())
			order[0].kill()
			time.Sleep(4 * time.Second) // docs/operators/sequencer.md allows this after about 2 s
			r.strike("empty disk", 0, order[1])
			r.strike("kill", hold, order[0])
		}},
		{"an empty and an old disk on validators while a third is dead", func(hold time.Duration) {
			together(func() { r.strike("kill", 2*hold, ledgers[3]) }, func() { r.strike("empty disk", hold/2, ledgers[4]) }, func() { r.strike("old disk", hold/2, ledgers[5]) })
		}},
		{"a kill of every node, with one disk lost in each role", func(hold time.Duration) {
			each(r.Nodes, (*Node).kill)
			each([]*Node{ledgers[6], pick(r.rng, r.sequencers()), pick(r.rng, r.verifiers())}, (*Node).wipe)
			r.strike("kill", hold, r.Nodes...)
		}},
	}
}

func playOutages(r *Run) {
	r.begin(Founding{Validators: 7, Verifiers: 2, BlockTime: 250 * time.Millisecond, TLS: true})
	r.strikeWholeRoles()
}

func (r *Run) strikeWholeRoles() {
	r.noteCuts()
	r.attack(r.gangs()...)
	r.load(r.options.Rate)
	time.Sleep(3 * time.Second)
	backUpLive(r.role("ledger", "verifier", "challenger")...)
	for _, plan := range shuffled(r.rng, r.outagePlans()) {
		plan.do(between(r.rng, time.Second, 5*time.Second))
		if !r.rejoined("NODE-1", plan.story, r.Nodes...) {
			break
		}
		time.Sleep(between(r.rng, time.Second, 4*time.Second))
	}
	r.finish()
}

func playCalm(r *Run) {
	r.begin(quick)
	r.attack(Gang{Lie: "invented-withdrawal", Count: 1, Styles: "slow"})
	r.load(r.options.Rate / 3)
	verifiers := r.verifiers()
	r.awaitLie(verifiers[0])
	time.Sleep(r.blocks(10))
	r.strike("kill", time.Second, verifiers...)
	r.rejoined("NODE-1", "a kill of every verifier", verifiers...)
	leader, _ := r.leader()
	r.strikeMinority([]*Node{leader}, func(int) string { return "kill" })
	time.Sleep(10 * time.Second)
	r.finish()
	r.check("NODE-5", "verifiers that were killed in a duel win it", !r.falseFinal.Load(), "a false root is final")
}
