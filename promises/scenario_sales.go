package main

// Fast withdrawals, by docs/users/fast-withdrawals.md and docs/users/providing.md.

import (
	"crypto/ed25519"
	"encoding/binary"
	"fmt"
	"path/filepath"
	"slices"
	"syscall"
	"time"
)

const firstSeller, sellers = 20, 8 // the last two sell step by step

func playSales(r *Run) {
	r.begin(quickish)
	r.load(r.options.Rate / 4)
	done := r.sellFast(firstSeller, 0, 77_00, 20*time.Second)
	r.check("SALE-6", "with no provider, withdraw --fast exits with 3", done.Exit == 3, done)

	own := r.watcher("own")
	own.start()
	r.rejoined("NODE-1", "its start", own)
	// The cheaper key runs twice, and soon meets its limits.
	providers := slices.Concat(r.provide("cheap", own, 2, "0.2%", Amounts{300_00, 400}), r.provide("dear", r.verifiers()[0], 1, "2%", Amounts{50_000_00, 50_000}))
	r.rejoined("NODE-1", "their start", providers...)
	r.readers.Go(r.readSales)
	backUpLive(r.Nodes...)
	r.offerFalseSales()
	r.sellTwice()
	for seller := range Num(sellers - 2) {
		r.senders.Go(func() { r.keepSelling(firstSeller + seller) })
	}
	for _, victim := range shuffled(r.rng, append(providers, own)) {
		kind := pick(r.rng, []string{"kill", "pause", "crash loop"})
		r.amidFaults(func() { r.strike(kind, 4*time.Second, victim) })
	}
	r.strike("pause", 12*time.Second, providers...) // their quotes stand for a while, and nobody buys
	time.Sleep(2 * time.Second)
	r.strike("kill", time.Second, r.Nodes...)
	r.rejoined("NODE-1", "a kill of every node", slices.Concat(r.Nodes, providers)...)
	time.Sleep(3 * time.Second)
	r.drain()

	count := Num(0)
	for r.ask("", own, "GetWithdrawal", Query{Number: count}) != nil {
		count++
	}
	paid := r.within(rankedBound(r.chain), func() bool { return r.ledger("GetCursors", "").PaidWithdrawals >= count })
	r.check("SALE-3", "every withdrawal is paid after its window, sold or not", paid && count > 0, count)
	time.Sleep(2 * time.Second) // for the last balances to be read
	r.audit()
	for number := range count {
		if r.ask(auditor, r.nodes[len(r.nodes)-1], "GetWithdrawal", Query{Number: number}) == nil {
			abort("the auditor did not show withdrawal %d", number)
		}
	}
}

// provide funds a key, and starts some copies of its provider.
func (r *Run) provide(name string, verifier *Node, copies int, fee string, limits Amounts) (nodes []*Node) {
	p := &Provider{Address: address(deriveKey(r.seed, name)), Funds: Amounts{100_000_00, 100_000}, Limits: limits}
	key := r.fund(name, p.Funds[0])
	r.need("send", "--key", filepath.Join(r.Dir, "faucet.key"), "--to", p.Address, fmt.Sprint(p.Funds[1]), "LAX")
	r.rec.add(Event{Provider: p})
	for i := range copies {
		listen := r.addresses(1)
		n := &Node{Name: fmt.Sprint(name, i), Role: "provider", URL: "http://" + listen, rec: r.rec}
		n.Home = filepath.Join(r.dir, n.Name)
		n.Args = []string{r.options.Binary, "provide", "--network", r.Dir, "--key", key, "--verifier", verifier.address(), "--listen", listen,
			"--fee", fee, "--limit", dollars(limits[0]) + " USD", "--limit", fmt.Sprint(limits[1], " LAX")}
		nodes = append(nodes, n)
	}
	r.nodes = append(r.nodes, nodes...)
	each(nodes, (*Node).start)
	return nodes
}

func (r *Run) readSales() {
	rng, known := r.random("sales"), 1
	parties := []any{"cheap", "dear"}
	for i := range sellers {
		parties = append(parties, firstSeller+i)
	}
	together(func() {
		for rest(r.readers.ctx, 300*time.Millisecond) {
			each(parties, func(name any) { r.onLedger(name) })
		}
	}, func() {
		for rest(r.readers.ctx, 40*time.Millisecond) {
			number := pick(rng, []int{known, rng.IntN(known)})
			if r.ask("", pick(rng, r.verifiers()), "GetWithdrawal", Query{Number: Num(number)}) != nil {
				known = max(known, number+1)
			}
		}
	})
}

// sellFast accepts a fee of a tenth, and is interrupted when its patience ends.
func (r *Run) sellFast(seller Num, asset int, amount Num, patience time.Duration) *Command {
	text := [][]string{{dollars(amount), "USD"}, {fmt.Sprint(amount), "LAX"}}[asset]
	done := r.commandFor(patience, syscall.SIGINT, r.as(seller, "withdraw", text[0], text[1], "--fast", "--max-fee", "10%")...)
	r.rec.add(Event{Selling: &Selling{Payout{To: address(deriveKey(r.seed, int(seller))), Asset: asset, Amount: amount}, amount / 10, done.Exit}})
	return done
}

func (r *Run) keepSelling(seller Num) {
	rng := r.random(fmt.Sprint("seller", seller))
	for n := Num(0); rest(r.senders.ctx, 500*time.Millisecond); n++ {
		asset, patience := rng.IntN(2), 20*time.Second
		if rng.IntN(4) == 0 {
			patience = between(rng, r.blocks(1)/2, r.blocks(6))
		}
		r.sellFast(seller, asset, []Num{20_00, 20}[asset]+n, patience)
	}
}

// withdrawToSelf returns a posted withdrawal that is not for sale yet.
func (r *Run) withdrawToSelf(seller, sequence, units Num) Payout {
	order := Order{Kind: "withdraw", Asset: 1, Amount: units, PublicKey: address(deriveKey(r.seed, int(seller)))}
	return zeroIfNil(r.outcome(seller, sequence, 0, order, func() {}).Operations[0].Withdrawal)
}

// signSale follows "Sales" in docs/programmers/signing.md.
func signSale(secret ed25519.PrivateKey, chain []byte, w Payout, price, lastBlock Num) []byte {
	payee := key32(w.To)
	terms := append(binary.LittleEndian.AppendUint64(nil, uint64(w.Number)), payee[:]...)
	terms = binary.LittleEndian.AppendUint32(terms, uint32(w.Asset))
	for _, field := range []Num{w.Amount, price, lastBlock} {
		terms = binary.LittleEndian.AppendUint64(terms, uint64(field))
	}
	return append(terms, ed25519.Sign(secret, slices.Concat([]byte{'L'}, chain, []byte{0xfc}, terms))...)
}

// offer gives every verifier the sales until a block. Balances judge what came of them, and not the answers.
func (r *Run) offer(last Num, sales ...[]byte) {
	each(sales, func(sale []byte) {
		each(r.verifiers(), func(n *Node) {
			until(rejoinLimit, func() bool {
				_ = r.api.call(n, "VerifierService/OfferSale", time.Second, map[string][]byte{"sale": sale}, &struct{}{})
				return Num(r.height.Load()) > last
			})
		})
	})
}

// offerFalseSales misstates a withdrawal that is never for sale, and offers another truly, at two prices.
func (r *Run) offerFalseSales() {
	const seller = firstSeller + sellers - 1
	secret, stranger := deriveKey(r.seed, seller), deriveKey(r.seed, firstSeller)
	kept, sold := r.withdrawToSelf(seller, 0, 100), r.withdrawToSelf(seller, 1, 101)
	last := r.ledger("GetCursors", "").Height + 25
	r.offer(last,
		signSale(stranger, r.chainID, kept, 90, last),
		signSale(stranger, r.chainID, Payout{kept.Number, address(stranger), kept.Asset, kept.Amount}, 90, last),
		signSale(secret, make([]byte, len(r.chainID)), kept, 90, last),
		signSale(secret, r.chainID, kept, 90, last-26),
		signSale(secret, r.chainID, kept, kept.Amount+1, last),
		signSale(secret, r.chainID, Payout{kept.Number, kept.To, kept.Asset, 200}, 180, last),
		signSale(secret, r.chainID, Payout{kept.Number, kept.To, 0, kept.Amount}, 10, last),
		signSale(secret, r.chainID, Payout{kept.Number + 100_000, kept.To, kept.Asset, kept.Amount}, 90, last),
		signSale(secret, r.chainID, sold, 95, last),
		signSale(secret, r.chainID, sold, 96, last))
	r.rec.add(Event{Selling: &Selling{kept, 0, exitUnsold}})
	r.rec.add(Event{Selling: &Selling{sold, 6, 0}})
}

// sellTwice sells an earlier withdrawal by two commands at once, and then by a third.
func (r *Run) sellTwice() {
	const seller = firstSeller + sellers - 2
	w := r.withdrawToSelf(seller, 0, 100)
	sell := func() {
		r.exits("SALE-1", "withdrawal --fast is safe to repeat", true, r.as(seller, "withdrawal", fmt.Sprint(w.Number), "--fast", "--max-fee", "2 LAX")...)
	}
	together(sell, sell)
	sell()
	r.rec.add(Event{Selling: &Selling{w, 2, 0}})
}
