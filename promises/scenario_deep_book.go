package main

// One listed market takes all the reserve, by "Limits" of docs/operators/listings.md, in a room 256 times smaller.

import (
	"fmt"
	"slices"
	"time"
)

func playDeepBook(r *Run) {
	const share, firstMaker, makers, rounds, perRound = 1024, 100, 40, 16, 8
	founding := quickish
	founding.Flags = []string{"--set", fmt.Sprint("room.orders=", 16*share)}
	r.begin(founding)
	r.load(r.options.Rate / 10)
	r.listMarket("SPOT-USD", "LAX", 1)
	backUpLive(r.Nodes...)
	s := r.newSender(Load{Name: "deep", Senders: 1, FirstKey: firstMaker, Keys: makers, Batch: 1000, Backoff: 200 * time.Millisecond}, 0)
	r.amidFaults(func() {
		for range rounds {
			for _, key := range s.keys {
				orders := slices.Repeat([]Order{{Kind: "place_order", Market: laneMarket, Side: buy, Lots: 1, TimeInForce: "gtc"}}, perRound)
				for i := range orders {
					key.orders++
					orders[i].OrderID, orders[i].Price = key.orders, 1+Num(s.rng.IntN(50))
				}
				s.sign(key, orders)
			}
			if !until(rejoinLimit, func() bool { s.flush(); return len(s.waiting) == 0 }) {
				abort("the makers' orders were not taken")
			}
			time.Sleep(r.blocks(2))
		}
	})
	r.drain()
	r.strike("empty disk", 0, r.verifiers()...)
	r.rejoined("NODE-1", "empty disks on every verifier", r.verifiers()...)
	open := 0
	for _, key := range s.keys {
		open += int(r.account(key.index).OpenOrders)
	}
	r.check("LIST-7", "one listed market holds 4¾ shares of orders, and no more", open == share*19/4, open)
	r.audit()
}
