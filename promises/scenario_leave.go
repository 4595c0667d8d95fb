package main

// `quayside leave`, with nothing running but the ledger.

import (
	"fmt"
	"syscall"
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
	holds := func(owner string) (has Amounts) {
		copy(has[:], r.ledger("GetAccount", owner).Balances)
		return has
	}

	args := []string{"leave", "--key", key, "--to", r.payees[0]}
	done := r.command(args...)
	r.check("LEAVE-2", "with nothing for the ledger's fee, leave exits with 10", done.Exit == 10, done)
	args = append(args, "--from", friend)
	for _, signal := range []syscall.Signal{syscall.SIGKILL, syscall.SIGINT, syscall.SIGKILL} {
		r.commandFor(between(r.rng, r.blocks(5), r.blocks(70)), signal, args...)
	}
	done = r.commandFor(r.blocks(2*rankedBound(r.chain)), syscall.SIGINT, args...)
	want := opening
	want[0] -= assets * r.chain.WithdrawalFee
	got := holds(r.payees[0])
	r.check("LEAVE-1", fmt.Sprintf("after three interruptions, leave pays out %v", want), done.Exit == 0 && got == want, fmt.Sprint(got, "; ", done))
	back := holds(address(deriveKey(r.seed, "friend")))[0]
	r.check("LEAVE-2", "the friend has the bond back", back >= r.chain.MinimumBond, fmt.Sprintf("%d of %d; %v", back, lent, done))
	r.audit()
}
