package main

// What sequencers take while the ledger stands still, by docs/operators/sequencer.md.

import (
	"fmt"
	"time"
)

func playHalt(r *Run) {
	const maker, firstDated, firstPayer = 90, 100, 120
	r.begin(steady)
	r.observe()
	r.send(traffic(r.options.Rate / 10))
	quote := Order{Kind: "place_order", Market: 1, OrderID: 1, Side: sell, Price: 1000, Lots: 1, TimeInForce: "gtc"}
	r.shown(r.handIn(Signed{Key: maker, Orders: []Order{quote}})[0])
	payment := []Order{{Kind: "transfer", To: firstTrader, Amount: 1}}
	s := &sender{Name: "once", run: r, api: r.api}
	offer := func(tx Signed) Receipt { // to the next node
		s.node++
		return s.submit([]*attempt{r.attempt(tx)})[0]
	}

	halted := r.ledgers()[3:]
	each(halted, (*Node).pause)
	time.Sleep(3 * time.Second)
	height := r.ledger("GetStatus", "").Height
	for i, near := range []bool{false, true, true, false} {
		soon := near && r.chain.RulesEdition < clockEdition
		last, order := height-1+Num(i), quote
		order.LastBlock = last
		for j, tx := range []Signed{{LastBlock: last, Orders: payment}, {Orders: []Order{order}}} {
			tx.Key = firstDated + Num(2*i+j)
			receipt := offer(tx)
			r.check("SOON-1", fmt.Sprintf("in block %d, a last block of %d is too soon: %v", height, last, soon),
				soon && receipt.Refusal.Code == "TOO_SOON" || !soon && receipt.ticketed(), lazy{receipt})
		}
	}

	payer := Num(firstPayer)
	closed := until(rejoinLimit, func() bool {
		time.Sleep(time.Second)
		payer++
		return offer(Signed{Key: payer, Orders: payment}).Refusal.Code == "UNAVAILABLE"
	})
	r.check("HALT-1", "payments are refused in a long halt", closed, "they were not")
	cancel := Signed{Key: maker, Sequence: 1, Orders: []Order{{Kind: "cancel_all", Market: 1}}}
	for range r.sequencers() {
		receipt := offer(cancel)
		r.check("HALT-1", "each node takes a cancel in a long halt", receipt.ticketed(), lazy{receipt})
	}
	leader, _ := r.leader()
	r.strike("empty disk", 0, leader)
	each(halted, (*Node).resume)
	r.rejoined("NODE-1", "a halt of the ledger, in which the leader lost its disk", r.Nodes...)
	r.drain()
	r.audit()
}
