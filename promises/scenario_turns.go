package main

// A chain with a width, by docs/contributors/turns.md.

import (
	"fmt"
	"slices"
	"time"

	"github.com/tidewell/quayside/internal/lab/audit/model"
)

// playTurns sends nothing whose outcome depends on its block, so the sequencer can foresee them all.
func playTurns(r *Run) {
	founding := steady
	for _, limit := range []string{"width=4", "inbox_items=4", "inbox_work=4096", "block_work=16384"} {
		founding.Flags = append(founding.Flags, "--set", "limits."+limit)
	}
	r.begin(founding)
	r.setFees("LAX-USD", 0)
	r.observe()
	r.useCommands()
	r.send(traffic(r.options.Rate), modest, forger)
	time.Sleep(3 * time.Second)
	backUpLive(r.Nodes...)
	for range 3 {
		r.amidFaults()
	}
	r.drain()
	r.check("TURN-1", "no frame has a turn", !r.hasTurns(), "one has")
	r.audit()
}

// hasTurns looks for a posted frame that a chain with no width would skip.
func (r *Run) hasTurns() bool {
	narrow := newModel(&Start{Chain: r.chain, Accounts: accounts})
	for height := range r.ledger("GetCursors", "").Height {
		narrow.BeginBlock(uint64(height+1), 0)
		block, ok := r.api.download(r.ledgers()[0], fmt.Sprint("/v1/blocks/", height+1))
		if !ok {
			abort("block %d could not be read: %s", height+1, block)
		}
		for _, data := range readBlock(block).frames() {
			if !narrow.Affords(model.DecodeSequenced(data), false) {
				return true
			}
		}
	}
	return false
}

// playEarlyTurn has a stranger name a market whose listing waits behind forced cancels, beside payments and much gas.
func playEarlyTurn(r *Run) {
	const crowd, stranger, busy, payer, inboxItems = 100, 101, 102, 103, 64
	r.begin(Founding{Validators: 5, Verifiers: 1, BlockTime: time.Second, Flags: []string{"--set", "limits.width=4"}})
	r.fund("program", 1000_00)
	repeated := func(key, first Num, count int, orders ...Order) (all []Signed) {
		for i := range Num(count) {
			all = append(all, Signed{Key: key, Sequence: first + i, Orders: orders})
		}
		return all
	}
	pay := Order{Kind: "transfer", To: 4, Amount: 1_00}
	r.shown(r.handIn(repeated(payer, 0, 1, pay)...)[0])

	each(r.sequencers(), (*Node).pause)
	for round := range Num(9) {
		r.force("program", repeated(crowd, round*inboxItems, inboxItems, Order{Kind: "cancel_all"})...)
	}
	added := r.ledger("GetCursors", "").InboxAdded
	together(func() { r.listMarket("RTM-SPOT", "RTM", 2) }, func() {
		r.within(inboxBlocks, func() bool { return r.ledger("GetCursors", "").InboxAdded > added })
		each(r.sequencers(), (*Node).resume)
		r.handIn(repeated(busy, 0, 480, slices.Repeat([]Order{{Kind: "collect_fees"}}, 256)...)...)
		order := Signed{Key: stranger, Orders: []Order{{Kind: "place_order", Market: laneMarket, OrderID: 1, Side: buy, Price: 1, Lots: 1, TimeInForce: "gtc"}}}
		r.handIn(append([]Signed{order}, repeated(payer, 1, 100, pay)...)...)
	})
	r.drain()
	r.handIn(repeated(payer, 101, 1, pay)...)
	r.drain()
	r.owe("TURN-2", "payments were accepted beside and after an order in a market that was being listed", 102, 102, Payment{"transfer", payer, 4, pay.Amount})
	r.audit()
}
