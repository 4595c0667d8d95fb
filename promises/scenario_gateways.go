package main

// Traffic through gateways, while they and the leader fail.

import "time"

func playGateways(r *Run) {
	if !r.offers("init", "--gateways") {
		r.note("this build has no gateways")
		return
	}
	founding := steady
	founding.Flags = []string{"--gateways", r.addresses(2)}
	r.begin(founding)
	r.noteCuts()
	r.load(r.options.Rate)
	time.Sleep(3 * time.Second)
	gateways, kinds := r.role("gateway"), []string{"kill", "term", "pause", "cut", "crash loop"}
	plans := [][]string{shuffled(r.rng, kinds), shuffled(r.rng, kinds)}
	for round := range kinds {
		leader, _ := r.leader()
		if !r.strikeMinority([]*Node{pick(r.rng, gateways), leader}, func(i int) string { return plans[i][round] }) {
			break
		}
	}
	for _, victims := range [][]*Node{gateways, r.sequencers()} {
		r.strike("kill", 3*time.Second, victims...)
		r.rejoined("NODE-1", "a kill of every "+victims[0].Role, r.Nodes...)
		time.Sleep(2 * time.Second)
	}
	for i, n := range gateways {
		receipt := r.sendOnce(n, Num(70+i), 0, true, []Order{{Kind: "transfer", To: 72, Amount: 1}})[0]
		r.check("GATE-2", n.Name+" has a transaction posted after the faults", receipt.Status == "POSTED", receipt)
		receipt = r.sendOnce(n, Num(70+i), 0, false, []Order{{Kind: "transfer", To: 72, Amount: 2}})[0]
		r.check("POST-5", n.Name+" calls that number used when another transaction has it", receipt.Status == "USED", receipt)
	}
	r.drain()
	r.audit()
}
