package main

// Crowds that give up, and crowds that would keep a maker from its cancels.

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	recoveryLimit = 10 * time.Second       // NODE-12
	promptLimit   = 100 * time.Millisecond // NODE-11
)

// playImpatient first has refusals to give, and then every client give up at once and connect again.
func playImpatient(r *Run) {
	const spell, spells = 2 * time.Second, 10
	r.begin(Founding{Validators: 5, Verifiers: 1, BlockTime: 500 * time.Millisecond, TLS: true})
	r.observe()
	var taken atomic.Int64
	crowd, rate := min(r.options.Crowd, accounts-firstTrader-4), r.options.Rate
	r.send(modest, Load{Name: "impatient", Senders: crowd, FirstKey: firstTrader, Keys: crowd, Rate: rate, Batch: 1,
		Pause: 250 * time.Millisecond, Patience: time.Second, Heeds: true, Stays: true, Pays: true, Taken: &taken})
	// slowest returns the lowest rate of some spells.
	slowest := func(count int) float64 {
		var rates []float64
		for range count {
			before, began := taken.Load(), time.Now()
			time.Sleep(spell)
			rates = append(rates, float64(taken.Load()-before)/time.Since(began).Seconds())
		}
		return slices.Min(rates)
	}
	if !until(time.Minute, func() bool { return taken.Load() >= int64(crowd) && slowest(2) >= 0.9*rate }) {
		abort("these cores cannot carry %d clients at %.0f a second, even with no fault", crowd, rate)
	}
	for _, fault := range []struct {
		story string
		hold  time.Duration
		nodes []*Node
	}{{"a stall of the ledger", 20 * time.Second, r.ledgers()}, {"a freeze of every sequencer", 3 * time.Second, r.sequencers()}} {
		r.strike("pause", fault.hold, fault.nodes...)
		time.Sleep(recoveryLimit)
		r.during(Span{Kind: "after a storm"}, func() {
			least := slowest(spells)
			r.check("NODE-12", "the crowd has 90% of its rate from 10 s after "+fault.story, least >= 0.9*rate, fmt.Sprintf("%.0f a second, of %.0f", least, rate))
		})
	}
	r.drain()
	r.audit()
}

// puller is a maker who goes on quoting, and takes its old quotes off one by one.
type puller struct {
	*Run
	key, next, quoted, pulled Num
	cancels, refusals         []time.Duration
}

func (p *puller) quote() Order {
	p.quoted++
	return Order{Kind: "place_order", OrderID: p.quoted, Side: sell, Price: 10_000 + p.quoted%50, Lots: 1, TimeInForce: "gtc"}
}

// pull tries a new quote. If that is refused, a cancel of nothing takes its number, as in the clients.
func (p *puller) pull(node *Node) {
	p.pulled++
	txs, began := [][]Order{{{Kind: "cancel", OrderID: p.pulled}}}, time.Now()
	if receipt := p.sendOnce(node, p.key, p.next, false, []Order{p.quote()})[0]; receipt.ticketed() {
		p.next++
	} else {
		p.refusals, txs = append(p.refusals, time.Since(began)), append([][]Order{{{Kind: "cancel", OrderID: 1 << 30}}}, txs...)
	}
	began = time.Now()
	for slices.ContainsFunc(p.sendOnce(node, p.key, p.next, false, txs...), func(r Receipt) bool { return !r.ticketed() && r.Status != "USED" }) {
		if !rest(p.senders.ctx, promptLimit) || time.Since(began) > answerLimit {
			break
		}
	}
	p.next, p.cancels = p.next+Num(len(txs)), append(p.cancels, time.Since(began))
}

// prompt checks that so many in a thousand of some waits are within promptLimit.
func (r *Run) prompt(what string, waits []time.Duration, inAThousand int) {
	late := slices.DeleteFunc(slices.Clone(waits), func(wait time.Duration) bool { return wait <= promptLimit })
	r.check("NODE-11", what, len(waits) > 0 && 1000*len(late) <= (1000-inAThousand)*len(waits),
		fmt.Sprintf("%d of %d took longer, and the longest %v", len(late), len(waits), slices.Max(append(waits, 0))))
}

func playCancels(r *Run) {
	const perBlock, inboxItems, makers, pulls = 2000, 32, 10, 100
	founding := Founding{Validators: 5, Verifiers: 1, BlockTime: time.Second, Flags: []string{"--gateways", r.addresses(1),
		"--set", fmt.Sprint("limits.inbox_items=", inboxItems), "--set", fmt.Sprint("limits.block_signatures=", perBlock+2*inboxItems)}}
	r.begin(founding)
	r.observe()
	doors, pullers := r.role("sequencer", "gateway"), make([]puller, makers)
	for i := range pullers {
		p := &pullers[i]
		p.Run, p.key, p.next = r, Num(100+i), 1
		var quotes []Order
		for range 2 * pulls {
			quotes = append(quotes, p.quote())
		}
		r.sendOnce(doors[0], p.key, 0, true, quotes)
	}
	// With their retries, the senders offer five blocks' worth in each block time. An eighth of that cancels, mostly nothing.
	flood := Load{Senders: 24, Rate: 5 * perBlock, Batch: 50, Pause: 120 * time.Millisecond, Even: true}
	for round, keys := range [][2]int{{firstTrader, 48}, {firstTrader + 48, accounts - firstTrader - 100}} {
		flood.Name, flood.FirstKey, flood.Keys = fmt.Sprint(keys[1], " keys"), keys[0], keys[1]
		user := modest
		user.Rate, user.FirstKey = 1.5, modest.FirstKey-round*modest.Keys
		r.senders.begin(r.ctx)
		r.send(flood, user)
		time.Sleep(4 * time.Second)
		r.during(Span{Kind: "flood", Capacity: perBlock, Promise: "NODE-11"}, func() {
			var all sync.WaitGroup
			for i := range pullers {
				all.Go(func() {
					for n := range pulls {
						pullers[i].pull(doors[(i+n)%len(doors)])
						time.Sleep(150 * time.Millisecond)
					}
				})
			}
			all.Wait()
		})
		var cancels, refusals []time.Duration
		for i := range pullers {
			p := &pullers[i]
			cancels, refusals, p.cancels, p.refusals = append(cancels, p.cancels...), append(refusals, p.refusals...), nil, nil
		}
		r.prompt("99.9% of cancels are accepted within 100 ms, beside "+flood.Name, cancels, 999)
		if len(refusals) > 0 || round > 0 {
			r.prompt("99.9% of refusals come within 100 ms, beside "+flood.Name, refusals, 999)
		}
		r.drain()
	}
	r.audit()
}
