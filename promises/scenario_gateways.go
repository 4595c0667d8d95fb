package main

// Traffic through gateways, while they and the leader fail.

import (
	"regexp"
	"time"
)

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

var vouchedTotal = regexp.MustCompile(`(?m)^quayside_sequencer_vouched_total (\d+)$`)

// vouched counts the signatures for which the sequencers have vouched since each started.
func (r *Run) vouched() (total Num) {
	for _, n := range r.sequencers() {
		metrics, _ := r.api.get(n, "/metrics")
		total += lastNumber(vouchedTotal, metrics)
	}
	return total
}

func playVouchers(r *Run) {
	founding := steady
	founding.Verifiers, founding.Flags = 2, []string{"--gateways", r.addresses(2)}
	r.begin(founding)
	r.noteCuts()
	r.observe()
	r.useCommands()
	r.senders.Go(r.keepPaying)
	honest := traffic(r.options.Rate)
	honest.Senders, honest.Pause, honest.Options, honest.Gated = 8, 100*time.Millisecond, true, true // a gateway asks for no fewer than 16
	lapsing := honest
	lapsing.Name, lapsing.FirstKey, lapsing.Keys, lapsing.Senders, lapsing.Rate, lapsing.Lapses = "lapsing", 16_000, 2000, 2, honest.Rate/4, true
	r.send(honest, lapsing, modest)
	r.setFees("LAX-USD", 0)
	time.Sleep(3 * time.Second)
	backUpLive(r.sequencers()...)
	var vouched Num
	for _, kind := range shuffled(r.rng, []string{"kill", "pause", "cut", "empty disk", "old disk"}) {
		for which := range 2 {
			vouched = max(vouched, r.vouched())
			leader, follower := r.leader()
			kinds := []string{kind, pick(r.rng, []string{"kill", "term", "pause"})}
			if !r.strikeMinority([]*Node{[]*Node{leader, follower}[which], pick(r.rng, r.role("gateway"))}, func(i int) string { return kinds[i] }) {
				abort("the cluster did not recover")
			}
		}
	}
	if r.note("the sequencers had vouched for up to %d signatures since they started", vouched); vouched == 0 {
		r.unjudged("no voucher was given")
	}
	r.drain()
	r.audit()
}
