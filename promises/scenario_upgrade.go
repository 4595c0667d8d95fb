package main

// A loaded chain of an earlier release goes all the way to this build's rules, by docs/operators/operating.md and the changelog's steps.

import (
	"fmt"
	"path/filepath"
	"strings"
	"syscall"
	"time"
)

// shortWindow is for scenarios with a decree, which takes three windows.
var shortWindow = []string{"--set", "game.window=100"}

// newForms has, for each edition, some operations that the one before cannot read.
var newForms = map[Num][]Order{
	2: {
		{Kind: "transfer", To: 81, Amount: 1, Reference: "INV-7", Aliases: [3]Num{1}},
		{Kind: "replace", Price: 1, Lots: 1}, {Kind: "sweep"}, {Kind: "grant", Price: 1},
	},
	3: {{Kind: "revoke_public_key", PublicKey: address(deriveKey(0, "nobody"))}, {Kind: "revoke_grants"}, {Kind: "revoke_other_keys"}},
	4: {
		{Kind: "earmark", To: 81, Amount: 1, Reference: "LOAD-7", LastBlock: 1 << 20}, {Kind: "return_earmark", Payer: 81, Reference: "LOAD-7", Remaining: 1},
		{Kind: "add_paying_key", PublicKey: address(deriveKey(0, "nobody")), Amount: 1}, {Kind: "unguard"},
	},
}

const latestEdition = 4

func playUpgrade(r *Run)      { r.upgradeFrom("-released", r.options.Released) }
func playUpgradeTwice(r *Run) { r.upgradeFrom("-older", r.options.Older) }

// upgradeFrom keeps the earlier release for the users' commands and the liar, whose duel spans the change, until every node has this build.
func (r *Run) upgradeFrom(flag, release string) {
	if release == "" {
		r.note("give %s to check DATA-1 on that release", flag)
		return
	}
	r.commands.Store(&release)
	founding := quickish
	founding.Flags = shortWindow
	r.begin(founding)
	kept := r.makeKeepsake()
	r.attack(Gang{Lie: "invented-withdrawal", Count: 2, Styles: "slow"})
	r.load(r.options.Rate / 3)
	time.Sleep(5 * time.Second)
	for _, n := range shuffled(r.rng, r.Nodes) {
		r.during(Span{Kind: "minority", Detail: "an upgrade of " + n.Name}, func() {
			n.term()
			n.Args[0] = r.options.Binary
			n.start()
			r.rejoined("DATA-1", "an upgrade of "+n.Name, r.Nodes...)
		})
		time.Sleep(time.Second)
	}
	r.awaitLiars()
	r.keepProof(kept)
	r.commands.Store(&r.options.Binary)
	r.askKeepsake("DATA-1", "on this build", kept)
	r.takeEachEdition("DATA-1", kept, Gang{Lie: "moved-cent", Count: 2, Styles: "prompt", After: time.Second})
	r.useOldCommands(release, kept)
	r.healthy("DATA-1", "the upgrade")
	r.finish()
}

// takeEachEdition passes one decree after another. The gang attacks under each new edition.
func (r *Run) takeEachEdition(promise string, kept keepsake, gang Gang) {
	for edition := r.chain.RulesEdition + 1; edition <= latestEdition; edition++ {
		for later := edition; later <= latestEdition; later++ {
			r.refuseNewForms(promise, newForms[later]...)
		}
		r.upgradeRules()
		r.check(promise, fmt.Sprint("the chain has edition ", edition), r.chain.RulesEdition == edition, lazy{r.chain})
		r.attack(gang)
		r.askKeepsake(promise, fmt.Sprint("under edition ", edition), kept)
	}
}

// refuseNewForms sends what only a later edition can read.
func (r *Run) refuseNewForms(promise string, orders ...Order) {
	s := &sender{Name: "once", run: r, api: r.api}
	for _, order := range orders {
		var receipt Receipt
		until(readLimit, func() bool {
			s.node++
			receipt = s.submit([]*attempt{r.attempt(Signed{Key: 80, Orders: []Order{order}})})[0]
			return receipt.ticketed() || receipt.Refusal.Code == "OLD_RULES"
		})
		r.check(promise, fmt.Sprint("the old rules refuse ", lazy{order}), receipt.Refusal.Code == "OLD_RULES", lazy{receipt})
	}
}

// upgradeRules passes the decree. One node of each role is killed in its pause, and again as that ends.
func (r *Run) upgradeRules() {
	pause := r.soonestPause()
	r.need("decree", "send", r.votedDecree("upgrade", "--at", fmt.Sprint(pause)))
	r.sitOutPause(pause)
}

func (r *Run) sitOutPause(pause Num) {
	for _, height := range []Num{pause - 10, pause + r.chain.WindowBlocks - 10} {
		r.within(4*r.chain.WindowBlocks, func() bool { return r.ledger("GetCursors", "").Height >= height })
		r.strikeEach(Span{Kind: "pause"}, r.oneOfEach(), r.drawFaults([]string{"kill"}))
	}
	resumed := r.within(2*rankedBound(r.chain), func() bool { return r.sealedAfter(pause + r.chain.WindowBlocks/2) })
	if !r.check("DATA-5", "data goes on after an upgrade of the rules", resumed, "no batch was sealed after its pause") {
		abort("the chain did not switch")
	}
	r.rejoined("NODE-1", "the pause of an upgrade", r.Nodes...)
	r.recordSwitch(pause)
}

// recordSwitch gives the judges the terms after a decree's pause.
func (r *Run) recordSwitch(pause Num) {
	r.chain, r.bound = r.terms()
	r.rec.add(Event{Switch: &Switch{Paused: pause, Chain: r.chain, DisputeBlocks: r.bound}})
}

// keepsake is what users got from the earlier release, and must still have.
type keepsake struct {
	invoice   payFile
	id, proof string
	orderKey  string
}

func (r *Run) makeKeepsake() keepsake {
	k := keepsake{invoice: r.payFile("march/invoice.csv", 6, rows(40, 5, "invoice")), proof: filepath.Join(r.dir, "proof.json"), orderKey: r.keyFile(7)}
	r.need(k.invoice.args()...)
	k.id = r.latestID(k.invoice.payer)
	r.need("order", "place", "--key", k.orderKey, "buy", "771", "LAX-USD", "--price", "0.50")
	r.need("withdraw", "--key", k.orderKey, "--to", r.payees[0], "1", "USD")
	return k
}

func (r *Run) keepProof(k keepsake) {
	r.within(2*rankedBound(r.chain), func() bool { return r.ledger("GetCursors", "").FinalBatch > 0 })
	r.need("proof", "get", "--account", "12", "--out", k.proof)
}

func (r *Run) askKeepsake(promise, when string, k keepsake) {
	shows := func(what, text string, args ...string) {
		done := r.command(args...)
		r.check(promise, when+", "+what, done.Exit == 0 && strings.Contains(strings.ToLower(done.Result), text), done)
	}
	shows("an order still rests", "771", "order", "list", "--key", k.orderKey)
	shows("a payment is found", k.id, "tx", k.id)
	shows("the first withdrawal is found", r.payees[0], "withdrawal", "0")
	alone := r.write("stranger/genesis.json", readFile(filepath.Join(r.Dir, "genesis.json")))
	shows("an old proof holds by the genesis alone", dollars(opening[0]), "proof", "check", k.proof, "--genesis", alone)
	shows("an old proof holds against the ledger", dollars(opening[0]), "proof", "check", k.proof, "--network", r.Dir)
	copied := r.payFile(when+"/invoice.csv", k.invoice.payer, rows(40, 5, "invoice"))
	for _, file := range []payFile{k.invoice, copied} {
		r.owe(promise, fmt.Sprint(when, ", a paid file was run again: ", r.command(file.args("--timeout", "20s")...)), 1, 1, k.invoice.payments...)
	}
}

// useOldCommands is a user who has not installed this build.
func (r *Run) useOldCommands(release string, k keepsake) {
	const user = 19
	f, proof := r.payFile("old/invoice.csv", user, rows(40, 3, "old")), filepath.Join(r.dir, "old/proof.json")
	for _, args := range [][]string{
		r.as(user, "balance"),
		r.as(user, "transfer", "--to", "4", "1", "USD"),
		r.as(user, "withdraw", "--to", r.payees[0], "1", "USD"),
		r.as(user, "order", "place", "buy", "1", "LAX-USD", "--price", "0.50"),
		r.as(user, "order", "cancel-all"),
		r.as(user, "statement", "--out", filepath.Join(r.dir, "old/statement.csv")),
		f.args(), f.args(), k.invoice.args(),
		{"proof", "get", "--account", "12", "--out", proof},
		{"proof", "check", proof, "--genesis", filepath.Join(r.Dir, "genesis.json")},
	} {
		done := r.execute(release, nil, commandLimit, syscall.SIGKILL, args)
		r.check("DATA-7", "the earlier release's command works", done.Exit == 0, done)
	}
	r.owe("DATA-7", "the earlier release paid a file twice over", 1, 1, f.payments...)
}
