package main

// Owners end their keys from a state that has moved on. Whoever holds such a key then signs for itself, and asks no command.

import (
	"encoding/hex"
	"fmt"
	"time"
)

// addedKey has the secret that is derived from the number with which it was first added.
type addedKey struct{ owner, number, secret Num }

func (r *Run) publicKey(k addedKey) string { return address(deriveKey(r.seed, int(k.secret))) }

// keyAdder gives each key the chain's next number.
type keyAdder struct {
	*Run
	added Num
}

func (a *keyAdder) next(owner Num) addedKey {
	a.added++
	return addedKey{owner, accounts + a.added - 1, accounts + a.added - 1}
}

func (a *keyAdder) add(owner Num, flags ...string) addedKey {
	k := a.next(owner)
	a.need(append(a.as(owner, "key", "add", a.publicKey(k)), flags...)...)
	return k
}

// attemptWith reports whether a key's first transaction had its effect.
func (r *Run) attemptWith(k addedKey, order Order) (worked bool, story string) {
	a := &attempt{Key: k.number, Orders: []Order{order}}
	a.bytes, a.ID = a.sign(deriveKey(r.seed, int(k.secret)), r.chainID)
	s := &sender{Name: "once", run: r, api: r.api}
	var receipt Receipt
	if !until(rejoinLimit, func() bool {
		s.node++
		receipt = s.submit([]*attempt{a})[0]
		return receipt.ticketed() || receipt.Refusal.Code == "REVOKED_KEY"
	}) {
		abort("key %d's transaction was neither taken nor called revoked: %s", k.number, lazy{receipt})
	}
	if !receipt.ticketed() {
		return false, receipt.Refusal.Code
	}
	tx := r.shown(a)
	return tx.applied() && tx.Operations[0].Outcome == "ok", fmt.Sprint(lazy{tx})
}

var (
	theft       = Order{Kind: "transfer", To: 4, Amount: 900_00}
	restingSale = Order{Kind: "place_order", OrderID: 1, Side: sell, Price: 1, Lots: 1000, TimeInForce: "gtc"} // in LAX-USD, far below any fair price
)

func (r *Run) expectEnded(promise, story string, k addedKey, order Order) {
	worked, got := r.attemptWith(k, order)
	r.check(promise, "a key does nothing "+story, !worked, got)
}

// expectLive shows that the same attempt works with a key that nobody has ended.
func (r *Run) expectLive(promise string, k addedKey, order Order) {
	worked, got := r.attemptWith(k, order)
	r.check(promise, "a key that its owner has kept still works", worked, got)
}

var (
	wideLimit   = []string{"--max-loss", "100000 USD", "--at", "LAX-USD=1.00"}
	narrowLimit = []string{"--max-loss", "1 USD", "--at", "RTM-USD=1.00"}
)

func playRevoked(r *Run) {
	const mistaken, limiting, readding, robbed, content = 100, 101, 102, 103, 104
	r.begin(Founding{Validators: 5, Verifiers: 2, BlockTime: 400 * time.Millisecond})
	for _, payer := range []any{"program", mistaken, limiting, readding} {
		r.fund(payer, 100_00)
	}
	keys := &keyAdder{Run: r}
	bot, first := keys.add(limiting, narrowLimit...), keys.add(readding, "--full-rights")
	stolen, spare, trusted := keys.add(robbed, "--full-rights"), keys.add(robbed, "--full-rights"), keys.add(content, wideLimit...)
	r.need(r.as(readding, "key", "revoke", r.publicKey(first))...)
	again := keys.next(readding)
	again.secret = first.secret
	r.need(r.as(readding, "key", "add", r.publicKey(again), "--full-rights")...)

	each(r.sequencers(), (*Node).kill)
	wrong, thiefs := keys.next(mistaken), keys.next(robbed)
	r.force("program",
		Signed{Key: mistaken, Orders: []Order{{Kind: "add_key", PublicKey: r.publicKey(wrong)}}},
		Signed{Key: stolen.number, Orders: []Order{{Kind: "add_key", PublicKey: r.publicKey(thiefs)}}},
		Signed{Key: limiting, Orders: []Order{{Kind: "grant", Key: bot.number, Price: 100, Lots: 100_000, Amount: 100_000_00}}},
		Signed{Key: robbed, Orders: []Order{{Kind: "keep_key", PublicKey: r.publicKey(spare), Key: spare.number}, {Kind: "revoke_other_keys"}}})
	each([][]string{
		r.as(mistaken, "key", "revoke", r.publicKey(wrong), "--force"),
		append(r.as(limiting, "key", "limit", r.publicKey(bot), "--force"), narrowLimit...),
	}, func(args []string) {
		r.exits("KEY-4", "with no sequencer, a forced change of a key is done", true, args...)
	})

	each(r.verifiers(), (*Node).kill)
	blind := r.command(r.as(readding, "key", "revoke", r.publicKey(again), "--force", "--timeout", r.blocks(4*inboxBlocks).String())...)
	r.check("KEY-4", "with no verifier either, key revoke exits with 4", blind.Exit == 4, blind)
	each(r.Nodes, (*Node).start)
	r.rejoined("NODE-1", "a kill of every sequencer and verifier", r.Nodes...)
	r.drain()

	r.expectEnded("KEY-4", "that was revoked while it waited to be added", wrong, theft)
	r.expectEnded("KEY-4", "under a grant that waited while it was limited", bot, restingSale)
	r.expectEnded("KEY-4", "under its second number, once it is revoked with no verifier", again, theft)
	r.expectEnded("KEY-4", "that its owner did not keep", stolen, theft)
	r.expectEnded("KEY-4", "that a thief added just before the owner named those to keep", thiefs, theft)
	r.expectLive("KEY-4", spare, theft)
	r.expectLive("KEY-4", trusted, restingSale)
	r.audit()
}

// playRevokedRestored loses every validator's disk, and with it the blocks in which owners ended their keys.
func playRevokedRestored(r *Run) {
	const robbed, limiting, content = 100, 101, 102
	r.prepare(steady)
	each(r.ledgers(), func(n *Node) { copyFolder(n.Home, n.Home+".founded") })
	r.launch()
	keys := &keyAdder{Run: r}
	stolen, bot, spare := keys.add(robbed, "--full-rights"), keys.add(limiting, wideLimit...), keys.add(content, "--full-rights")
	r.advance(5)
	backup, operator := r.backUpBlocks(), r.ledger("GetCursors", "").Operator
	r.lose(func() Act {
		r.need(r.as(robbed, "key", "revoke", r.publicKey(stolen))...)
		r.need(append(r.as(limiting, "key", "limit", r.publicKey(bot)), narrowLimit...)...)
		each(r.ledgers(), func(n *Node) { n.kill(); n.note("wipe", ""); copyFolder(n.Home+".founded", n.Home) })
		return r.act("DATA-4", shuffled(r.rng, r.ledgers()), "--backup", backup, "--posting-key", hex.EncodeToString(operator))
	})
	r.expectEnded("KEY-5", "that was revoked in the lost blocks", stolen, theft)
	r.expectEnded("KEY-5", "under a limit that the lost blocks had lowered", bot, restingSale)
	r.expectLive("KEY-5", spare, theft)
	r.drain()
	r.audit()
}
