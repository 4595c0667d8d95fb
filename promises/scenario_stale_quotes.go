package main

// After each kind of outage, a taker is quicker than the maker. By "Cancels go first" in docs/users/exchange.md, it gets nothing.

import (
	"fmt"
	"time"
)

// quoter has one maker's quote of the moment, and the nonces of the maker and the taker.
type quoter struct {
	*Run
	id           Num
	next, forced map[Num]Num
}

const quoteMaker, quoteTaker, quoteCrowd = 100, 101, 102

var takeOne = Order{Kind: "place_order", OrderID: 1, Side: buy, Price: 100, Lots: 1, TimeInForce: "ioc"}

func (q *quoter) cancel() Order { return Order{Kind: "cancel", OrderID: q.id} }

func (q *quoter) send(key Num, order Order) *attempt {
	q.next[key]++
	return q.handIn(Signed{Key: key, Sequence: q.next[key] - 1, Orders: []Order{order}})[0]
}

func (q *quoter) forceOne(key Num, order Order) *attempt {
	q.forced[key]++
	return q.force("program", Signed{Key: key, Sequence: q.forced[key] - 1, Orders: []Order{order}})[0]
}

// quote rests a new one, and waits until it can be taken, so that no earlier hold is what saves it.
func (q *quoter) quote() {
	q.id++
	q.send(quoteMaker, Order{Kind: "place_order", OrderID: q.id, Side: sell, Price: 100, Lots: 100, TimeInForce: "gtc"})
	var taken Op
	trades := q.within(2*inboxBlocks, func() bool { taken = q.shown(q.send(quoteTaker, takeOne)).Operations[0]; return len(taken.Trades) > 0 })
	if !q.check("ORDER-11", "trade goes on once the hold is over", trades, lazy{taken}) {
		abort("no quote can be taken")
	}
}

func (q *quoter) expectSaved(after string, cancel *attempt, takes ...*attempt) {
	pulled := q.shown(cancel)
	q.check("ORDER-11", "the maker's cancel works after "+after, pulled.Operations[0].Outcome == "ok", lazy{pulled})
	for _, a := range takes {
		tx := q.shown(a)
		q.check("ORDER-11", "nothing is taken ahead of the maker's cancel after "+after, len(tx.Operations[0].Trades) == 0, fmt.Sprint(lazy{tx}, "; the cancel is in block ", pulled.Height))
	}
}

// playStaleQuotes has slow blocks and a narrow inbox, so that what was forced in an outage can outlast the hold's own length.
func playStaleQuotes(r *Run) {
	r.begin(Founding{Validators: 5, Verifiers: 1, BlockTime: time.Second, Flags: []string{"--set", "limits.inbox_items=1"}})
	r.fund("program", 1000_00)
	q, outage := &quoter{Run: r, next: map[Num]Num{}, forced: map[Num]Num{}}, r.blocks(holdBlocks(r.chain)+3)
	plans := []outagePlan{
		{"a halt of the ledger", func(hold time.Duration) { r.strike("pause", hold, r.ledgers()[3:]...) }},
		{"a freeze of every sequencer", func(hold time.Duration) { r.strike("pause", hold, r.sequencers()...) }},
	}
	if r.noteCuts(); r.canCut {
		plans = append(plans, outagePlan{"a time in which nobody could dial a sequencer", func(hold time.Duration) {
			defer unreachableNodes.begin(r, r.sequencers())()
			time.Sleep(hold)
		}})
	}
	for _, plan := range shuffled(r.rng, plans) {
		q.quote()
		plan.do(outage)
		take := q.send(quoteTaker, takeOne)
		q.expectSaved(plan.story, q.send(quoteMaker, q.cancel()), take)
	}
	q.quote()
	q.cancelBehindACrowd()
	r.drain()
	r.audit()
}

// cancelBehindACrowd has a forced order ahead of the cancel, and a taker who keeps trying until that is posted.
func (q *quoter) cancelBehindACrowd() {
	each(q.sequencers(), (*Node).kill)
	takes := []*attempt{q.forceOne(quoteTaker, takeOne)}
	for gone := q.ledger("GetCursors", "").Height; q.ledger("GetCursors", "").Height < gone+inboxBlocks-5; {
		q.forceOne(quoteCrowd, Order{Kind: "cancel", OrderID: 1})
	}
	cancel := q.forceOne(quoteMaker, q.cancel())
	each(q.sequencers(), (*Node).start)
	q.within(2*inboxBlocks, func() bool {
		takes = append(takes, q.send(quoteTaker, takeOne))
		cursors := q.ledger("GetCursors", "")
		return cursors.InboxPlaced == cursors.InboxAdded
	})
	q.expectSaved("an outage in which it was forced, behind others", cancel, takes...)
}
