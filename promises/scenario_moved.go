package main

// A chain from before 0.2.0 is moved by an act, by docs/operators/operating.md and the changelog's steps.

import (
	"path/filepath"
	"syscall"
	"time"
)

func playMoved(r *Run) {
	if r.options.Ranked == "" {
		r.note("give -ranked, the binary of b792e2f, to check DATA-6")
		return
	}
	r.commands.Store(&r.options.Ranked)
	founding := quickish
	founding.Flags = shortWindow
	r.begin(founding)
	const carrier, cents = 17, 12_34
	kept, key := r.makeKeepsake(), r.fund(carrier, 10_00)
	r.load(r.options.Rate / 5)
	r.keepProof(kept)
	r.stopInADuel()

	r.commands.Store(&r.options.Binary)
	r.need("configure", r.Dir)
	for _, n := range r.Nodes {
		n.Args[0] = r.options.Binary
	}
	each(r.Nodes, (*Node).start)
	r.check("DATA-6", "this build makes no block under the ranked game", r.halted(), "it makes blocks")
	each(r.Nodes, (*Node).term)
	cut := result[Act](r.need("act", "--all", r.Dir, "--yes", "--treasury", filepath.Join(r.Dir, "faucet.key"))).Cut
	each(r.Nodes, (*Node).start)
	r.rejoined("DATA-6", "the act", r.role("ledger", "verifier")...)
	notice := cut + 2*r.chain.WindowBlocks
	r.rankedUntil = notice
	r.rec.add(Event{Voided: &Voided{Cut: cut, Until: notice}})
	// Nodes are ready before the act's own block.
	r.ask("", r.verifiers()[0], "GetEscrow", Query{AtLeast: &Position{Height: cut + 1}})
	r.recordSwitch(cut)
	r.check("DATA-6", "the act begins the open game", r.chain.openGame(), lazy{r.chain})
	r.askKeepsake("DATA-6", "during the notice", kept)

	var exit *Command
	together(func() {
		exit = r.commandFor(scenarioLimit, syscall.SIGINT, "withdraw", "--key", key, "--to", r.payees[1], dollars(cents), "USD", "--force", "--wait", "--timeout", "5m")
	}, func() { r.sitOutPause(notice) })
	r.check("DATA-6", "a user who leaves during the notice is paid", exit.Exit == 0, exit)
	r.oweByExit("EXIT-1", exit, Payment{Kind: "withdraw", Account: carrier, Amount: cents})
	r.check("DATA-6", "the chain has edition 1", r.chain.RulesEdition == 1, lazy{r.chain})
	r.askKeepsake("DATA-6", "under edition 1", kept)
	gang := Gang{Lie: "invented-withdrawal", Count: 2, Styles: "prompt", After: time.Second}
	r.attack(gang)
	r.takeEachEdition("DATA-6", kept, gang)
	r.healthy("DATA-6", "the act and the decrees")
	r.finish()
}

// stopInADuel kills every node while a liar plays. The senders go on trying.
func (r *Run) stopInADuel() {
	args := r.liarArgs(Gang{Lie: "invented-withdrawal", Count: 1, Styles: "slow"}, r.fund("ranked liar", 4*r.chain.MinimumBond))
	r.liars.Go(func() { r.commandFor(r.blocks(r.chain.WindowBlocks), syscall.SIGKILL, args...) })
	r.awaitLie(r.verifiers()[0])
	each(r.Nodes, (*Node).kill)
}
