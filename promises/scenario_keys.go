package main

// A key table that fills, and the fees on the way.

import (
	"fmt"
	"slices"
)

// lotPer keys in a full table earn it one lot of spare ones.
const lotPer = 65_536

func playFullKeys(r *Run) {
	const opened, firstPayer, perPayer, perTx = 36, 100, 50, 100
	f := steady
	f.Flags = []string{"--set", fmt.Sprint("room.new_keys=", lotPer-accounts)}
	r.begin(f)
	post := func(key, sequence Num, kind string, count int, highestFee Num) {
		order := Order{Kind: kind, Amount: highestFee, PublicKey: address(deriveKey(r.seed, "filler"))}
		if !until(rejoinLimit, func() bool {
			return slices.ContainsFunc(r.sequencers(), func(n *Node) bool {
				receipts := r.sendOnce(n, key, sequence, false, slices.Repeat([]Order{order}, count))
				return receipts[0].ticketed() || receipts[0].Status == "USED"
			})
		}) {
			abort("key %d's number %d was not taken", key, sequence)
		}
	}
	post(1, 0, "open_account", opened, 0)
	payers := []Num{0, 1}
	for n := range Num(lotPer-accounts-opened)/perTx + 4 { // through the first lot of spare keys
		if post(firstPayer+n/perPayer, n%perPayer, "add_key", perTx, 0); n%perPayer == 0 {
			payers = append(payers, firstPayer+n/perPayer)
		}
	}
	post(1, 1, "open_account", 1, 0)
	if r.chain.RulesEdition > 0 { // the second lot costs twice the fee, and only those who agree to that pay it
		for i, highest := range []Num{2*r.chain.AddKeyFee - 1, 2 * r.chain.AddKeyFee, 5 * r.chain.AddKeyFee, 0} {
			post(1, Num(2+i), "add_key", perTx/2, highest)
		}
	}
	r.drain()
	r.readAccounts(payers...)

	if r.chain.RulesEdition > 0 {
		add := []string{"key", "add", "--key", r.keyFile(1), "--full-rights", address(deriveKey(r.seed, "spare"))}
		done := r.command(add...)
		r.check("RULE-1", "key add pays more than the listed fee only when told to", done.Exit == 2, done)
		r.need(append(add, "--max-fee", dollars(2*r.chain.AddKeyFee))...)
		r.readAccounts(0, 1)
	}
	r.audit()
}

// readAccounts has every verifier show some accounts, as of the ledger's newest block.
func (r *Run) readAccounts(numbers ...Num) {
	least := &Position{Height: r.ledger("GetCursors", "").Height}
	for _, n := range r.verifiers() {
		for _, account := range numbers {
			if !until(readLimit, func() bool { return r.ask("", n, "GetAccount", Query{Account: &account, AtLeast: least}) != nil }) {
				abort("%s did not show account %d", n.Name, account)
			}
		}
	}
}
