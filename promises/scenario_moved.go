package main

// A chain of the earlier release goes all the way to this build's terms, by docs/operating.md and the changelog's steps.

import (
	"fmt"
	"path/filepath"
	"strings"
	"time"
)

// keepsake is what users got from the earlier release, and must still have.
type keepsake struct {
	invoice   payFile
	id, proof string
	orderKey  string
}

func playMoved(r *Run) {
	if r.options.Released == "" {
		r.note("give -released, the binary of an earlier release, to check DATA-6")
		return
	}
	r.commands = r.options.Released
	founding := steady
	founding.BlockTime, founding.Flags = quick.BlockTime, []string{"--set", "game.window=100"} // each of three decrees takes three windows
	r.begin(founding)
	kept := r.makeKeepsake()
	r.attack(Gang{Lie: "invented-withdrawal", Count: 2, Styles: "prompt"})
	r.load(r.options.Rate / 5)
	r.within(2*rankedBound(r.chain), func() bool { return r.ledger("GetCursors", "").FinalBatch > 0 })
	r.need("proof", "get", "--account", "12", "--out", kept.proof)

	r.commands = r.options.Binary
	r.need("configure", r.Dir)
	for _, n := range r.Nodes {
		n.kill() // the earlier release answers nothing more at a SIGTERM either, which `upgrade` reports
		n.Args[0] = r.options.Binary
		n.start()
		r.rejoined("DATA-1", "an upgrade of "+n.Name, r.Nodes...)
	}
	r.askKeepsake("on this build", kept)
	r.tryNewForms()
	for _, action := range []string{"upgrade", "game", "caps"} {
		r.enact(action)
		r.askKeepsake("after the decree "+action, kept)
		if action == "game" {
			r.attack(Gang{Lie: "invented-withdrawal", Count: 2, Styles: "prompt", After: time.Second})
		}
	}
	r.check("DATA-6", "the chain has edition 1 and the open game", r.chain.RulesEdition == 1 && r.chain.openGame(), lazy{r.chain})
	r.healthy("DATA-6", "the three decrees")
	r.finish()
}

// tryNewForms sends what only edition 1 can read, while the chain runs edition 0.
func (r *Run) tryNewForms() {
	pay, s := Order{Kind: "transfer", To: 81, Amount: 1}, &sender{Load: Load{Name: "once"}, run: r, api: r.api}
	for _, form := range []Signed{
		{Key: 80, LastBlock: 1 << 30, Orders: []Order{pay}},
		{Key: 80, Salt: 1, Orders: []Order{pay}},
		{Key: 80, Orders: []Order{{Kind: "transfer", To: 81, Amount: 1, Reference: "INV-7"}}},
		{Key: 80, Orders: []Order{{Kind: "add_key", PublicKey: r.payees[0], Amount: 1}}},
	} {
		var receipt Receipt
		until(readLimit, func() bool {
			s.node++
			receipt = s.submit([]*attempt{r.attempt(form)})[0]
			return receipt.ticketed() || receipt.Refusal.Code == "OLD_RULES"
		})
		r.check("DATA-6", fmt.Sprint("edition 0 refuses ", lazy{form}), receipt.Refusal.Code == "OLD_RULES", lazy{receipt})
	}
}

// enact passes a decree that pauses data. One node of each role is killed in the pause, and again as it ends.
func (r *Run) enact(action string) {
	if action == "game" {
		r.fundVerifiers()
	}
	pause := r.soonestPause()
	r.need("decree", "send", r.votedDecree(action, "--at", fmt.Sprint(pause)))
	for _, height := range []Num{pause - 10, pause + r.chain.WindowBlocks - 10} {
		r.within(3*r.chain.WindowBlocks, func() bool { return r.ledger("GetCursors", "").Height >= height })
		r.strikeEach(Span{Kind: "pause"}, r.oneOfEach(), r.drawFaults([]string{"kill"}))
	}
	resumed := r.within(2*rankedBound(r.chain), func() bool { return r.sealedAfter(pause) })
	if !r.check("DATA-5", "data goes on after the decree "+action, resumed, "no batch was sealed after its pause") {
		abort("the chain did not switch")
	}
	r.rejoined("NODE-1", "the pause of the decree "+action, r.Nodes...)
	if action == "game" {
		r.rankedUntil = pause
	}
	r.recordSwitch(pause)
}

// recordSwitch gives the judges the terms after a decree's pause.
func (r *Run) recordSwitch(pause Num) {
	r.chain, r.bound = r.terms()
	r.rec.add(Event{Switch: &Switch{Paused: pause, Chain: r.chain, DisputeBlocks: r.bound}})
}

// fundVerifiers sends each two of the open game's bonds, as the guide says to. The earlier release gave them less than one.
func (r *Run) fundVerifiers() {
	const moneyOverBond = 20_480
	bond := dollars(2 * supplyCents / moneyOverBond)
	for _, n := range r.verifiers() {
		key := result[struct{ Address string }](r.need("key", "show", filepath.Join(n.Home, "node.key")))
		r.need("send", "--key", filepath.Join(r.Dir, "faucet.key"), "--to", key.Address, bond, "USD")
	}
}

func (r *Run) makeKeepsake() keepsake {
	k := keepsake{invoice: r.payFile("march/invoice.csv", 6, rows(40, 5, "invoice")), proof: filepath.Join(r.dir, "proof.json"), orderKey: r.keyFile(7)}
	r.need(k.invoice.args()...)
	k.id = r.latestID(k.invoice.payer)
	r.need("order", "place", "--key", k.orderKey, "buy", "771", "LAX-USD", "--price", "0.50")
	r.need("withdraw", "--key", k.orderKey, "--to", r.payees[0], "1", "USD")
	return k
}

func (r *Run) askKeepsake(when string, k keepsake) {
	shows := func(what, text string, args ...string) {
		done := r.command(args...)
		r.check("DATA-6", when+", "+what, done.Exit == 0 && strings.Contains(done.Result, text), done)
	}
	shows("an order still rests", "771", "order", "list", "--key", k.orderKey)
	shows("a payment is found", k.id, "tx", k.id)
	shows("the first withdrawal is found", r.payees[0], "withdrawal", "0")
	shows("an old proof holds", dollars(opening[0]), "proof", "check", k.proof, "--genesis", filepath.Join(r.Dir, "genesis.json"))
	copied := r.payFile(when+"/invoice.csv", k.invoice.payer, rows(40, 5, "invoice"))
	for _, file := range []payFile{k.invoice, copied} {
		r.owe("DATA-6", fmt.Sprint(when, ", a paid file was run again: ", r.command(file.args("--timeout", "20s")...)), 1, 1, k.invoice.payments...)
	}
}
