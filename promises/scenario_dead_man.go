package main

// Orders that must end by themselves.

import (
	"time"
)

// addOptions sets the switch of every fourth account alone, so that most orders can still rest.
func (s *sender) addOptions(key *signer, orders []Order) []Order {
	soon := func() Num { return Num(s.run.height.Load()) + 1 + Num(s.rng.IntN(25)) }
	for i := range orders {
		o := &orders[i]
		switch chance := s.rng.IntN(8); {
		case o.TimeInForce == "ioc" && chance < 5:
			o.TimeInForce = pick(s.rng, []string{"ioc", "fok"})
			if chance < 3 {
				o.Slippage = Slippage{true, pick(s.rng, []Num{0, 99, 100, 300, 10_000})}
				o.Lots *= 4
			}
		case o.TimeInForce != "" && chance == 0:
			o.LastBlock = soon()
		}
	}
	if key.index%4 == 3 && s.rng.IntN(10) == 0 {
		orders = append(orders, Order{Kind: "cancel_after", LastBlock: soon() * Num(s.rng.IntN(2))})
	}
	return orders
}

func playDeadMan(r *Run) {
	r.begin(quickish)
	const switched, dated, lasting, taker, name = 80, 81, 82, 83, "RTM-SPOT"
	r.listMarket(name, "RTM", 2)
	r.fund(taker, 100_00)
	r.load(r.options.Rate / 3)
	life := r.blocks(3 * inboxBlocks).String()
	sell := func(maker Num, price string, flags ...string) {
		r.need(append(r.as(maker, "order", "place", "sell", "10", name, "--price", price), flags...)...)
	}
	sell(lasting, "3.00")
	sell(switched, "1.00")
	together(func() { r.need(r.as(switched, "order", "cancel-after", life)...) }, func() { sell(dated, "2.00", "--expires", life) })
	r.need(r.as(taker, "order", "place", "buy", "4", name, "--price", "1.00", "--type", "ioc")...)
	each(r.sequencers(), (*Node).kill)
	killed, gone := r.rec.now(), r.ledger("GetCursors", "").Height
	take := func() *Command {
		return r.command(r.as(taker, "order", "place", "buy", "5", name, "--price", "3.00", "--type", "ioc", "--force")...)
	}
	sold := func(maker Num) Num { return opening[2] - r.account(maker).total()[2] }

	done := take()
	r.check("ORDER-9", "with no sequencer, a forced order takes no quote", done.Exit == 5 && sold(switched) == 4, done)
	r.check("ORDER-6", "an order is open until its switch trips", r.account(switched).OpenOrders == 1, lazy{r.account(switched)})
	r.strike("empty disk", 0, r.verifiers()[0])
	r.reach(gone + max(3*inboxBlocks, holdBlocks(r.chain)) + 10)
	r.check("ORDER-6", "with no sequencer, a tripped account shows no open order", r.account(switched).OpenOrders == 0, lazy{r.account(switched)})
	done = take()
	r.check("ORDER-6", "with no sequencer, a forced order takes none of a tripped account's", done.Exit == 5 && sold(switched) == 4, done)
	r.check("ORDER-5", "with no sequencer, a forced order takes none that has ended, or is behind one", sold(dated) == 0 && sold(lasting) == 0, done)

	r.rec.add(Event{At: killed, Unattended: r.ledger("GetCursors", "").Height})
	each(r.sequencers(), (*Node).start)
	r.rejoined("NODE-1", "a long outage of every sequencer", r.Nodes...)
	for maker, promise := range map[Num]string{dated: "ORDER-5", switched: "ORDER-6"} {
		freed := r.within(inboxBlocks, func() bool { return r.account(maker).holdings().Held == Amounts{} })
		r.check(promise, "the sequencer frees an ended order's funds unasked", freed, lazy{r.account(maker)})
	}
	done = r.command(r.as(switched, "order", "place", "sell", "1", name, "--price", "9.00")...)
	r.check("ORDER-6", "no order rests while the switch is tripped", done.Exit == 5, done)
	time.Sleep(r.blocks(holdBlocks(r.chain)))
	r.within(4*inboxBlocks, func() bool {
		done = r.command(r.as(taker, "order", "place", "buy", "5", name, "--price", "3.00", "--type", "ioc")...)
		return done.Exit != 5 // which is while cancels go first
	})
	r.check("ORDER-6", "an order passes over a tripped account's", sold(switched) == 4 && sold(lasting) == 5, done)
	r.check("ORDER-5", "an order passes over one that has ended", sold(dated) == 0 && sold(lasting) == 5, done)
	r.drain()
	r.audit()
}
