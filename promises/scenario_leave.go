package main

// `quayside leave`, with nobody to rely on but the ledger.

import (
	"fmt"
	"syscall"
	"time"
)

func playLeave(r *Run) {
	r.begin(quick)
	if !r.offers("", "leave") {
		r.note("this build has no command leave")
		return
	}
	const carrier, fees = 5, 10_00
	key, lent := r.keyFile(carrier), r.chain.MinimumBond+fees
	friend := r.fund("friend", lent)
	r.need("order", "place", "--key", key, "sell", "1500", "LAX-USD", "--price", "9.00")
	r.need("order", "place", "--key", key, "buy", "9900", "RTM-USD", "--price", "1.00")
	each(r.role("sequencer", "verifier"), (*Node).kill)

	args := []string{"leave", "--key", key, "--to", r.payees[0]}
	done := r.command(args...)
	r.check("LEAVE-2", "with nothing for the ledger's fee, leave exits with 10", done.Exit == 10, done)
	args = append(args, "--from", friend)
	for _, signal := range []syscall.Signal{syscall.SIGKILL, syscall.SIGINT, syscall.SIGKILL} {
		r.commandFor(between(r.rng, r.blocks(5), r.blocks(70)), signal, args...)
	}
	done = r.commandFor(r.blocks(2*rankedBound(r.chain)), syscall.SIGINT, args...)
	r.expectLeft("LEAVE-1", "after three interruptions", done)
	r.audit()
}

// playLeaveLiar has a liar assert the true root of the leaver's batch, so that nobody need stake for that, and a theft in the next.
func playLeaveLiar(r *Run) {
	founding := steady
	founding.Verifiers, founding.Flags = 1, shortWindow
	r.begin(founding)
	const carrier, payer, fees = 5, 6, 10_00
	friend, liar := r.fund("friend", r.chain.MinimumBond+fees), r.fund("liar", 2*r.chain.MinimumBond)
	each(r.verifiers(), (*Node).kill)
	var done *Command
	together(func() {
		done = r.commandFor(r.blocks(4*rankedBound(r.chain)), syscall.SIGINT, r.as(carrier, "leave", "--to", r.payees[0], "--from", friend)...)
	}, func() {
		if !until(commandLimit, func() bool { return r.ledger("GetCursors", "").InboxPlaced > 0 }) {
			abort("leave forced nothing")
		}
		gang := Gang{Lie: "invented-withdrawal", Count: 1, Styles: "prompt", Batch: 2}
		args := r.liarArgs(gang, liar)
		r.rec.add(Event{Stakes: gang.stakes()})
		r.liars.Go(func() { r.lie(gang, args) })
		for sequence := Num(0); r.ledger("GetCursors", "").SealedBatch < gang.Batch; sequence++ {
			r.handIn(Signed{Key: payer, Sequence: sequence, Orders: []Order{{Kind: "transfer", To: 4, Amount: 1}}})
			time.Sleep(r.blocks(1))
		}
	})
	r.awaitLiars()
	r.expectLeft("LEAVE-3", "against a liar", done)
	r.audit()
}

// expectLeft wants the first payee to have all of an account, and the friend its bond.
func (r *Run) expectLeft(promise, story string, done *Command) {
	holds := func(owner string) (has Amounts) {
		copy(has[:], r.ledger("GetAccount", owner).Balances)
		return has
	}
	want := opening
	want[0] -= assets * r.chain.WithdrawalFee
	got := holds(r.payees[0])
	r.check(promise, fmt.Sprintf("%s, leave pays out %v", story, want), done.Exit == 0 && got == want, fmt.Sprint(got, "; ", done))
	back := holds(address(deriveKey(r.seed, "friend")))[0]
	r.check("LEAVE-2", "the friend has the bond back", back >= r.chain.MinimumBond, fmt.Sprintf("it has %d; %v", back, done))
}
