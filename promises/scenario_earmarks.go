package main

// Earmarks, paying keys and a guarded account under faults, by docs/users/earmarks.md and docs/users/spending-controls.md.

import (
	"crypto/sha512"
	"encoding/hex"
	"fmt"
	"time"
)

const (
	// The busiest traders are the parties to all earmarks. The first few have a clerk each, whose keys follow those of genesis.
	parties, clerks = 32, 6
	clerksLimit     = 300_00
	// An earmark is of three parts, so a sender can guess what remains. Its last block is at most longestEarmark ahead.
	earmarkPart, longestEarmark = 50, 80

	guarded, secondOwner = 130, accounts + clerks
)

func playEarmarks(r *Run) {
	r.begin(steady)
	r.noteCuts()
	r.fund("program", 1000_00)
	for i := range Num(clerks) { // forced, which leaves the traders their first nonces
		add := Order{Kind: "add_paying_key", PublicKey: address(deriveKey(r.seed, int(accounts+i))), Amount: clerksLimit}
		r.shown(r.force("program", Signed{Key: firstTrader + i, Orders: []Order{add}})[0])
	}
	owners := r.guard()
	r.observe()
	r.useCommands()
	r.readers.Go(r.readEarmarks)
	trading := traffic(r.options.Rate / 2)
	trading.Options, trading.Earmarks, trading.Repeats = true, true, true
	paying := trading
	paying.Name, paying.FirstKey, paying.Keys, paying.Senders, paying.Rate = "clerks", accounts, clerks, clerks, 60
	r.send(trading, paying)
	r.advance(2 * holdBlocks(r.chain)) // no fault is near enough to excuse a change of the first outcomes
	backUpLive(r.Nodes...)
	for range 4 {
		r.amidFaults(owners.pay)
	}
	r.strike("kill", 3*time.Second, r.sequencers()...)
	r.rejoined("NODE-1", "a kill of every sequencer", r.Nodes...)
	owners.pay()
	r.drain()
	r.awaitReturns()
	r.awaitPayouts()
	r.audit()
}

// drawEarmark has a payer, its clerk, the payee, the arbiter and strangers race for the few earmarks of the moment.
func (s *sender) drawEarmark(key *signer) Order {
	own, height := key.index, Num(s.run.height.Load())
	if own >= accounts {
		own -= accounts - firstTrader
	}
	party := func(ahead int) Num { return firstTrader + (own-firstTrader+Num(parties+ahead))%parties }
	reference := fmt.Sprint("LOAD-", height/10+Num(s.rng.IntN(4)))
	payer, remaining := party(-s.rng.IntN(4)), earmarkPart*Num(1+s.rng.IntN(3))
	switch chance := s.rng.IntN(20); {
	case chance < 6:
		return Order{Kind: "earmark", Asset: s.rng.IntN(8) / 7, To: party(1), Arbiter: party(2) * Num(s.rng.IntN(2)), Amount: 3 * earmarkPart,
			Reference: reference, LastBlock: height + Num(s.rng.IntN(longestEarmark))}
	case chance < 7:
		return Order{Kind: "transfer", To: party(1), Amount: 3 * earmarkPart, Reference: reference}
	case chance < 9:
		return Order{Kind: "return_earmark", Payer: payer, Reference: reference, Remaining: remaining}
	}
	return Order{Kind: "release_earmark", Payer: payer, Reference: reference, Remaining: remaining, Amount: earmarkPart * Num(1+s.rng.IntN(4)/3)}
}

func (r *Run) openEarmarks(node *Node, payer Num) *Answer {
	return r.ask("", node, "ListEarmarks", Query{Account: &payer, Role: "payer", Open: true, Limit: 1000})
}

func (r *Run) readEarmarks() {
	for rng := r.random("earmarks"); rest(r.readers.ctx, 100*time.Millisecond); {
		r.openEarmarks(pick(rng, r.verifiers()), firstTrader+Num(rng.IntN(parties)))
	}
}

// awaitReturns follows the senders' last transaction.
func (r *Run) awaitReturns() {
	r.advance(longestEarmark)
	for payer := Num(firstTrader); payer < firstTrader+parties; payer++ {
		var open *Answer
		returned := r.within(2*holdBlocks(r.chain), func() bool {
			open = r.openEarmarks(r.verifiers()[0], payer)
			return open != nil && len(open.Earmarks) == 0
		})
		if !r.check("EARMARK-4", "the sequencer returns what has run out", returned, lazy{open}) {
			return
		}
	}
}

// coOwners has the nonces of a guarded account's first two owners, and the number of their last step.
type coOwners struct {
	*Run
	next map[Num]Num
	step Num
}

func (r *Run) guard() *coOwners {
	o := &coOwners{Run: r, next: map[Num]Num{}}
	o.shown(o.send(guarded, Order{Kind: "add_key", PublicKey: address(deriveKey(r.seed, secondOwner))}))
	step := o.approve(Order{Kind: "guard", PublicKey: address(deriveKey(r.seed, "third owner"))})
	if ops := o.shown(o.send(guarded, step...)).Operations; ops[1].Outcome != "ok" {
		abort("the account was not guarded: %s", lazy{ops})
	}
	return o
}

func (o *coOwners) send(key Num, orders ...Order) *attempt {
	o.next[key]++
	return o.handIn(Signed{Key: key, Sequence: o.next[key] - 1, Orders: orders})[0]
}

// approve returns the step, for the first owner to send.
func (o *coOwners) approve(order Order) []Order {
	o.step++
	step := []Order{{Kind: "use_approval", Key: secondOwner, Step: o.step, StepHash: hex.EncodeToString(make([]byte, 32))}, order}
	hash := sha512.Sum512(Signed{Orders: step}.body()[len(varints(nil, 0, 0, 0, secondOwner)):]) // past the key, the nonce, the tag and the approver
	o.send(secondOwner, Order{Kind: "approve", Key: guarded, LastBlock: 100_000, StepHash: hex.EncodeToString(hash[:32])})
	return step
}

// pay makes one approved payment. The first owner also tries to pay alone, to change the step, and to run it again under a new approval.
func (o *coOwners) pay() {
	const payee = guarded + 1
	payment := func(cents Num) Order { return Order{Kind: "transfer", To: payee, Amount: cents} }
	agreed, alone := 100+o.step, 200+o.step
	step := o.approve(payment(agreed))
	o.send(guarded, payment(alone))
	o.send(guarded, step[0], payment(alone))
	o.send(guarded, step...)
	o.step--
	o.send(guarded, o.approve(payment(agreed))...)
	o.owe("GUARD-1", "an owner paid alone, and under the approval of another payment", 0, 0, Payment{"transfer", guarded, payee, alone})
	o.owe("GUARD-2", "a step was approved and sent twice", 1, 1, Payment{"transfer", guarded, payee, agreed})
}
