package main

// Payments that name a reference or a last block.

import (
	"fmt"
	"slices"
	"time"
)

func playReferences(r *Run) {
	r.begin(steady)
	if !r.offers("transfer", "--reference") {
		r.note("this build has no references")
		return
	}
	r.load(r.options.Rate / 3)
	tryReferences(r)
	tryExpiry(r)
	r.drain()
	r.audit()
}

// outcome posts one operation, and returns the transaction as a verifier shows it.
func (r *Run) outcome(key, sequence, lastBlock Num, order Order, meanwhile func()) *Tx {
	sent := r.handIn(Signed{Key: key, Sequence: sequence, LastBlock: lastBlock, Orders: []Order{order}})
	meanwhile()
	return r.shown(sent[0])
}

func (r *Run) attempt(s Signed) *attempt {
	a := &attempt{Signed: s}
	a.bytes, a.ID = s.sign(deriveKey(r.seed, int(s.Key)), r.chainID)
	return a
}

// handIn sends transactions in one request, to each sequencer in turn until all are taken.
func (r *Run) handIn(transactions ...Signed) (attempts []*attempt) {
	for _, s := range transactions {
		attempts = append(attempts, r.attempt(s))
	}
	s := &sender{Name: "once", run: r, api: r.api}
	var receipts []Receipt
	if !until(rejoinLimit, func() bool {
		s.node++
		receipts = s.submit(attempts)
		return !slices.ContainsFunc(receipts, func(receipt Receipt) bool { return !receipt.ticketed() && receipt.Status != "USED" })
	}) {
		abort("key %d's number %d, or one sent with it, was not taken: %s", attempts[0].Key, attempts[0].Sequence, lazy{receipts})
	}
	return attempts
}

func (r *Run) shown(a *attempt) *Tx {
	var found Answer
	if !until(rejoinLimit, func() bool { // not recorded, since it may ask before the transaction is posted
		return r.api.call(r.verifiers()[0], "VerifierService/GetTransaction", readLimit, Query{ID: a.ID}, &found) == nil
	}) {
		abort("key %d's number %d was taken, and no verifier shows it", a.Key, a.Sequence)
	}
	return found.Transaction
}

// tryReferences follows the table of docs/users/exchange.md, and has nodes forget what they can in between.
func tryReferences(r *Run) {
	const payer, payee = 60, 61
	sequence := Num(0)
	pay := func(to, cents Num, reference, want string) {
		order := Order{Kind: "transfer", To: to, Amount: cents, Reference: reference}
		got := r.outcome(payer, sequence, 0, order, func() {}).Operations[0].Outcome
		r.check("REF-1", fmt.Sprintf("%+v comes out as %s", order, want), got == want, got)
		sequence++
	}
	pay(payee, 2*opening[0], "INV-7", "insufficient_funds")
	pay(payee, 50, "INV-7", "ok")
	each(r.Nodes, (*Node).kill)
	each(append(r.verifiers(), r.sequencers()[0]), (*Node).wipe)
	each(r.Nodes, (*Node).start)
	r.rejoined("NODE-1", "a kill of every node, with the verifiers' disks lost", r.Nodes...)
	pay(payee, 50, "INV-7", "duplicate_reference")
	pay(payee, 60, "INV-7", "reference_conflict")
	pay(payee+1, 50, "INV-7", "reference_conflict")
	pay(payee, 51, "INV-8", "ok")

	r.need("key", "add", "--key", r.keyFile(payer), "--full-rights", address(deriveKey(r.seed, "second")))
	time.Sleep(r.blocks(3))
	done := r.command("transfer", "--key", r.keyFile("second"), "--account", fmt.Sprint(payer), "--to", fmt.Sprint(payee), dollars(50), "USD", "--reference", "INV-7")
	r.owe("REF-1", fmt.Sprint("INV-7 was sent again, also with another key: ", done), 1, 1, Payment{"transfer", payer, payee, 50})

	for _, n := range r.verifiers() {
		type use struct {
			Reference  string
			To, Amount Num
		}
		var found struct{ Used []use }
		failure := r.api.call(n, "VerifierService/FindReferences", readLimit, map[string]any{"account": payer, "references": []string{"INV-6", "INV-7"}}, &found)
		r.check("REF-2", n.Name+" names the payment under INV-7, and no other", len(found.Used) == 1 && found.Used[0] == use{"INV-7", payee, 50}, fmt.Sprint(found, failure))
	}
}

// clockOf is the height at which a transaction ran. RULE-1 holds that to its bounds.
func (r *Run) clockOf(tx *Tx) Num {
	list := r.ask("", r.verifiers()[0], "ListBlocks", Query{From: &tx.Height, Limit: 1})
	if list == nil || len(list.Blocks) == 0 {
		abort("no verifier listed block %d", tx.Height)
	}
	clock := tx.Height
	for _, c := range list.Blocks[0].Clocks {
		if c.Transaction <= tx.Number {
			clock = c.Clock
		}
	}
	return clock
}

// tryExpiry names last blocks on both sides of the one that will take the payment, and holds some up.
func tryExpiry(r *Run) {
	const payer, payee = 63, 64
	seen := map[string]bool{}
	for sequence, ahead := range []Num{0, 1, 2, 3, 4, 5, 10, 10, 1000} {
		meanwhile := func() {}
		if ahead == 10 {
			meanwhile = func() { r.strike("kill", r.blocks(15), r.sequencers()...) }
		}
		last, cents := r.ledger("GetCursors", "").Height+ahead, Num(1+sequence)
		tx := r.outcome(payer, Num(sequence), last, Order{Kind: "transfer", To: payee, Amount: cents}, meanwhile)
		want, times := "ok", 1
		clock := r.clockOf(tx)
		if clock > last {
			want, times = "expired", 0
		}
		seen[want] = true
		story := fmt.Sprintf("a payment with the last block %d, posted in %d and run as in %d, comes out as %s", last, tx.Height, clock, want)
		r.check("EXPIRY-1", story, tx.Operations[0].Outcome == want, tx.Operations[0].Outcome)
		r.owe("EXPIRY-1", story, times, times, Payment{"transfer", payer, payee, cents})
	}
	if len(seen) < 2 {
		abort("the payments did not fall on both sides of their last blocks")
	}
}
