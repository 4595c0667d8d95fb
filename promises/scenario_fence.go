package main

// Most sequencers lose their disks while the ledger's nodes hold their chunks, and are struck again at the fence.

import (
	"context"
	"fmt"
	"time"
)

const (
	firstRival = 16_000 // above the keys of traffic
	rivalKeys  = 40     // in each round
)

func playFence(r *Run) { r.begin(steady); r.strikeFences() }

func playFenceOfFive(r *Run) {
	founding := steady
	founding.Sequencers = 5
	r.begin(founding)
	r.strikeFences()
}

func (r *Run) strikeFences() {
	r.load(r.options.Rate / 3)
	time.Sleep(3 * time.Second)
	backUpLive(r.sequencers()...)
	for round, again := range shuffled(r.rng, []string{"nothing", "kill", "kill", "pause", "crash loop", "all", "disks", "disks"}) {
		time.Sleep(between(r.rng, time.Second, 3*time.Second))
		if !r.loseAtFence(Num(firstRival+round*rivalKeys), again) {
			break
		}
		all := shuffled(r.rng, r.sequencers())
		backUpLive(all[:len(all)/2]...) // so that the backups are of different logs
	}
	r.drain()
	r.audit()
}

// loseAtFence has some keys sign two payments under one number: one for the log that is lost, and one for the next.
// The judges then see to it that the second has its effect if it was accepted.
func (r *Run) loseAtFence(firstKey Num, again string) (rejoined bool) {
	halted := shuffled(r.rng, r.ledgers())[:2] // the other three take chunks, and can make no block
	each(halted, (*Node).pause)
	s := &sender{Name: "rival", run: r, api: r.api}
	for _, a := range r.firstPayments(firstKey, 1) { // over several chunks
		s.submit([]*attempt{a})
		time.Sleep(20 * time.Millisecond)
	}
	time.Sleep(2 * r.blocks(1))
	all := shuffled(r.rng, r.sequencers())
	victims := all[:len(all)-r.rng.IntN(len(all)/2+1)]
	story := r.loseDisks(victims)

	ctx, stop := context.WithCancel(r.ctx)
	defer stop()
	rejoin, halt, delay := make(chan bool, 1), between(r.rng, 0, 6*time.Second), between(r.rng, 0, 4*time.Second)
	together(func() {
		for second := r.firstPayments(firstKey, 2); rest(ctx, 50*time.Millisecond); s.node++ {
			var open []*attempt
			for i, receipt := range s.submit(second) {
				if !receipt.ticketed() && receipt.Status != "USED" {
					open = append(open, second[i])
				}
			}
			if second = open; len(second) == 0 {
				return
			}
		}
	}, func() {
		time.Sleep(halt)
		each(halted, (*Node).resume)
	}, func() {
		defer stop()
		time.Sleep(delay)
		leader, _ := r.leader()
		switch again {
		case "nothing":
		case "all":
			r.strike("kill", 0, r.sequencers()...)
		case "disks":
			story += "and then " + r.loseDisks(victims) // the same, since the judges let only the first loss excuse a ticket
		default:
			r.strike(again, 2*time.Second, leader)
		}
		rejoin <- r.rejoined("NODE-1", story+"at the fence: "+again, r.Nodes...)
		time.Sleep(time.Second)
	})
	return <-rejoin
}

// firstPayments has a payment of the amount for each of some keys, under its first number.
func (r *Run) firstPayments(firstKey, amount Num) (attempts []*attempt) {
	for i := range Num(rivalKeys) {
		attempts = append(attempts, r.attempt(Signed{Key: firstKey + i, Orders: []Order{{Kind: "transfer", To: firstTrader, Amount: amount}}}))
	}
	return attempts
}

// playLostChunk has one validator keep a lost log's chunk until the next log has accepted its rivals, and cannot post them.
func playLostChunk(r *Run) {
	r.begin(steady)
	if !r.canCut {
		r.noteCuts()
		return
	}
	r.observe()
	r.pass(5)
	backUpLive(r.sequencers()...)
	s := &sender{Name: "rival", run: r, api: r.api}
	offer := func(attempts []*attempt) {
		if receipt := s.submit(attempts)[0]; !receipt.ticketed() && receipt.Status != "USED" {
			abort("a payment was not taken: %s", lazy{receipt})
		}
	}
	for round := range Num(3) {
		all, firstKey := shuffled(r.rng, r.ledgers()), firstRival+round*rivalKeys
		keeper, others := all[0], all[1:]
		r.cut(append(r.sequencers(), keeper), others)
		offer(r.firstPayments(firstKey, 1))
		time.Sleep(r.blocks(3))
		keeper.pause()
		story := r.loseDisks(r.sequencers())
		r.heal()
		r.rejoined("NODE-1", story, r.sequencers()...)
		r.cut(r.sequencers(), all)
		offer(r.firstPayments(firstKey, 2))
		keeper.resume()
		r.rejoined("NODE-1", "a pause", keeper)
		r.pass(15)
		r.heal()
		r.rejoined("NODE-1", "a cut between the sequencers and the ledger", r.Nodes...)
	}
	r.drain()
	r.audit()
}

// loseDisks gives each sequencer an old or an empty one.
func (r *Run) loseDisks(victims []*Node) (story string) {
	each(victims, (*Node).kill)
	r.noteLoss(victims)
	for _, n := range victims {
		if r.rng.IntN(3) == 0 {
			n.wipe()
			story += fmt.Sprintf("%s: empty disk; ", n.Name)
		} else {
			n.restore()
			story += fmt.Sprintf("%s: old disk; ", n.Name)
		}
	}
	each(victims, (*Node).start)
	return story
}

// playBusyLeader strikes one leader after another, under traffic with near deadlines.
func playBusyLeader(r *Run) {
	r.begin(steady)
	load := traffic(2 * r.options.Rate)
	load.Dated, load.Options = true, true
	r.observe()
	r.send(load, modest)
	for _, kind := range shuffled(r.rng, []string{"kill", "kill", "kill", "pause", "pause", "pause", "term", "term", "empty disk", "cut"}) {
		time.Sleep(between(r.rng, time.Second, 2*time.Second))
		leader, _ := r.leader()
		if !r.strikeMinority([]*Node{leader}, func(int) string { return kind }) {
			break
		}
	}
	r.drain()
	r.audit()
}

// playFenceUpgrade has the sequencers start together at each step of an upgrade, and later gives one a disk of the earlier release.
func playFenceUpgrade(r *Run) {
	if r.options.Released == "" {
		r.note("give -released to check a fence among two releases")
		return
	}
	r.commands.Store(&r.options.Released)
	r.begin(quickish)
	r.load(r.options.Rate / 3)
	time.Sleep(3 * time.Second)
	backUpLive(r.sequencers()...)
	for _, n := range shuffled(r.rng, r.sequencers()) {
		n.term()
		n.Args[0] = r.options.Binary
		n.start()
		r.rejoined("DATA-1", "an upgrade of "+n.Name, r.Nodes...)
		for range 2 {
			time.Sleep(time.Second)
			r.strike("kill", 0, r.sequencers()...)
			time.Sleep(between(r.rng, 0, 2*time.Second))
			leader, _ := r.leader()
			r.strike("kill", time.Second, leader)
			r.rejoined("DATA-1", "a joint start, and a kill of its leader, after an upgrade of "+n.Name, r.Nodes...)
		}
		r.strike("old disk", 0, n)
		r.rejoined("DATA-1", "a disk of the earlier release on "+n.Name, r.Nodes...)
	}
	r.loseAtFence(firstRival, "kill") // the ledger is still of the earlier release
	r.drain()
	r.audit()
}
