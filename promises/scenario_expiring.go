package main

// Transactions that expire between their acceptance and their block, so that the posted state is not the one that was foreseen.

import (
	"fmt"
	"slices"
	"time"
)

func playExpiring(r *Run) {
	r.begin(steady)
	if r.chain.RulesEdition == 0 || !r.canCut {
		r.note("nothing was made to expire: that needs edition 1, root, ip and nft")
		return
	}
	r.sweepPastExpiredCancel()
	load := traffic(r.options.Rate / 2)
	load.Dated, load.Options = true, true
	r.observe()
	r.send(load)
	for range 4 {
		time.Sleep(2 * time.Second)
		leader, _ := r.leader()
		r.cut(r.sequencers(), r.ledgers())
		if time.Sleep(between(r.rng, time.Second, 4*time.Second)); r.rng.IntN(2) == 0 {
			r.strike("kill", 0, leader)
		}
		r.heal()
		r.rejoined("NODE-1", "a cut between the sequencers and the ledger", r.Nodes...)
	}
	r.drain()
	r.audit()
}

// sweepPastExpiredCancel has an order meet 200 others that the sequencer saw cancelled, with bystanders behind it in the request.
func (r *Run) sweepPastExpiredCancel() {
	const maker, taker, firstBystander, bystanders, asks, price = 90, 91, 100, 20, 200, 1000
	var offers []Order
	for id := range Num(asks) {
		offers = append(offers, Order{Kind: "place_order", Market: 1, OrderID: 1 + id, Side: sell, Price: price, Lots: 1, TimeInForce: "gtc"})
	}
	r.shown(r.handIn(Signed{Key: maker, Orders: offers})[0])
	last := r.ledger("GetCursors", "").Height + 25
	request := []Signed{
		{Key: maker, Sequence: 1, LastBlock: last, Orders: []Order{{Kind: "cancel_all", Market: 1}}},
		{Key: taker, Orders: []Order{{Kind: "place_order", Market: 1, OrderID: 1, Side: buy, Price: price, Lots: asks, TimeInForce: "ioc"}}},
	}
	for i := range Num(bystanders) {
		request = append(request, Signed{Key: firstBystander + i, Orders: []Order{
			{Kind: "transfer", To: taker, Amount: 1}, {Kind: "withdraw", Amount: 1, PublicKey: r.payees[0]}, {Kind: "cancel", OrderID: 1}}})
	}
	r.cut(r.sequencers(), r.ledgers())
	var sent []*attempt
	if r.chain.RulesEdition >= clockEdition { // a fill is so cheap that, in one frame, the gas that the cancel leaves would pay for them all
		sent = r.handIn(request[0])
		time.Sleep(r.blocks(1))
	}
	sent = append(sent, r.handIn(request[len(sent):]...)...)
	r.within(50, func() bool { return r.ledger("GetCursors", "").Height > last })
	r.heal()
	for _, a := range sent[2:] {
		ops := r.shown(a).Operations
		starved := slices.ContainsFunc(ops, func(op Op) bool { return op.Outcome == "out_of_work" })
		r.check("WORK-1", "a transfer, a withdrawal and a cancel run behind a trade that needs more work than was foreseen", !starved, lazy{ops})
	}
	if cancel, sweep := r.shown(sent[0]).Operations[0], r.shown(sent[1]).Operations[0]; cancel.Outcome != "expired" || sweep.Outcome != "cut_short" {
		abort("no trade ran out of work: the cancel answered %s, and the order %s", cancel.Outcome, sweep.Outcome)
	}
}

// date gives some transactions a near last block or a salt, and some transfers one of a few references, with aliases.
func (s *sender) date(tx *Signed) {
	if s.rng.IntN(3) == 0 {
		tx.LastBlock = Num(s.run.height.Load()) + 8 + Num(s.rng.IntN(10))
	}
	if s.rng.IntN(3) == 0 {
		tx.Salt = Num(s.rng.Uint64())
	}
	for i := range tx.Orders {
		o := &tx.Orders[i]
		if o.Kind == "transfer" && s.rng.IntN(4) == 0 {
			o.Reference, o.To, o.Amount = fmt.Sprint("INV-", s.rng.IntN(50)), firstTrader+Num(s.rng.IntN(2)), 1+Num(s.rng.IntN(2))
			for n := range s.rng.IntN(4) * int(min(1, s.run.edition.Load()/2)) {
				o.Aliases[n], o.After = 1+Num(s.rng.IntN(20)), Num(s.rng.IntN(2)*s.rng.IntN(1000))
			}
		}
	}
}
