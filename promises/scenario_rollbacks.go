package main

// The ledger loses blocks, and goes on by an act.

import (
	"encoding/hex"
	"fmt"
	"path/filepath"
	"slices"
	"syscall"
	"time"
)

// keysToAPhase gives each stretch of traffic keys of its own, so that all of it would be good on any history.
const keysToAPhase = 1500

// trade sends a new stretch of traffic for some seconds, and returns its first key. The readers go on.
func (r *Run) trade(meanwhile func()) Num {
	load := traffic(r.options.Rate / 5)
	load.Name, load.FirstKey, load.Keys = fmt.Sprint("phase", r.phases), firstTrader+r.phases*keysToAPhase, keysToAPhase
	r.phases++
	r.senders.begin(r.ctx)
	r.readers.begin(r.ctx)
	r.observe()
	r.send(load)
	together(meanwhile, func() { time.Sleep(3 * time.Second) })
	r.drain()
	r.readers.stop()
	r.lastID.Store(nil)
	return Num(load.FirstKey)
}

// lose records that an act has taken back all that its function did, and starts the ledger under the new signing id.
func (r *Run) lose(do func() Act) {
	before := r.ledger("GetCursors", "").Height
	at := r.rec.now()
	act := do()
	act.Before = before
	r.rec.add(Event{At: at, Restore: &act})
	r.rec.add(Event{Voided: &Voided{Cut: act.Cut, Until: act.Cut}})
	r.goOnAfterLoss(act)
}

func (r *Run) goOnAfterLoss(act Act) {
	for _, n := range shuffled(r.rng, r.Nodes) {
		n.start()
	}
	old := r.chainID
	changed := until(rejoinLimit, func() bool {
		cursors := r.ledger("GetCursors", "") // until the act's block, a node still has the backup's id
		r.chainID = cursors.SigningID
		return cursors.Height > act.Cut && !slices.Equal(r.chainID, old)
	})
	if !r.check("DATA-4", "the ledger goes on under a new signing id", changed, r.ledgers()[0].lastWords()) {
		abort("the act did not take effect")
	}
	act.Skip = r.skipOf(act)
	r.rec.add(Event{Skipped: &act})
	// A node that has yet to hear of the act may still say that it is ready.
	until(rejoinLimit, func() bool {
		return !slices.ContainsFunc(r.verifiers(), func(n *Node) bool {
			var chain Chain
			return r.api.call(n, "VerifierService/GetChain", time.Second, struct{}{}, &chain) != nil || chain.SigningID != hex.EncodeToString(r.chainID)
		})
	})
	r.rejoined("DATA-4", "an act that loses blocks", r.Nodes...)
	r.tryLostCursors(old)
}

// lostStretch is what a stranger has kept of blocks that were lost.
type lostStretch struct {
	signingID []byte
	firstKey  Num
	account   Num // that was opened there
	blocks    []ledgerBlock
}

// playRestoredLedger loses every validator's machine three times, and restores one backup each time.
// Nobody remembers the first restore, and only the readers remember the second.
func playRestoredLedger(r *Run) {
	r.prepare(quickish)
	each(r.Nodes, func(n *Node) { copyFolder(n.Home, n.Home+".founded") })
	r.launch()
	before, after := r.payFile("before.csv", 6, rows(20, 2, "first")), r.payFile("after.csv", 7, rows(30, 2, "second"))
	bank, liar := r.fund("bank", 1000_00), r.fund("lost liar", 3*r.chain.MinimumBond)
	r.trade(func() { r.need(before.args()...) })
	archive := r.backUpBlocks()
	funds, operator := r.ledger("GetAccount", address(deriveKey(r.seed, "bank"))), r.ledger("GetCursors", "").Operator

	var lost []lostStretch
	restore := func(stopped, wiped []*Node) Act {
		each(stopped, (*Node).kill)
		each(wiped, func(n *Node) { n.note("wipe", ""); copyFolder(n.Home+".founded", n.Home) })
		return r.act("DATA-4", shuffled(r.rng, r.ledgers()), "--backup", archive, "--posting-key", hex.EncodeToString(operator))
	}
	r.lose(func() Act {
		lost = append(lost, r.doomedStretch(after, bank, liar))
		r.goOnAfterLoss(restore(r.Nodes, r.ledgers()))
		lost = append(lost, r.doomedStretch(after, bank, liar))
		r.goOnAfterLoss(restore(r.Nodes, r.Nodes))
		lost = append(lost, r.doomedStretch(after, bank, liar))
		return restore(r.ledgers(), r.ledgers()) // the others are left running this time
	})
	for i, stretch := range lost {
		r.check("RESTORE-2", "restores of one backup give out different numbers", stretch.account != lost[(i+1)%len(lost)].account, stretch.account)
	}

	for _, stretch := range lost {
		r.sendAgain(stretch)
	}
	r.advance(inboxBlocks + 5)
	now := r.ledger("GetAccount", address(deriveKey(r.seed, "bank")))
	r.check("RESTORE-1", "no lost deposit or payment on the ledger is made again", slices.Equal(now.Balances, funds.Balances), fmt.Sprint(funds.Balances, now.Balances))
	r.check("RESTORE-1", "no lost decree is enacted again", slices.Equal(r.ledger("GetCursors", "").Operator, operator), "the posting key has changed")
	r.check("RESTORE-1", "no lost backing locks a stake again", r.disputed(r.verifiers()[0]).Number == 0, "a batch has a false root")
	r.tryLostNumbers(lost, bank)

	r.owe("DATA-4", "a file was paid before the backup", 1, 1, before.payments...)
	done := r.command(after.args("--timeout", "20s")...)
	r.owe("PAY-8", fmt.Sprint("after a restore that lost its payments, ", done), paidIfDone(done), 1, after.payments...)
	r.attack(Gang{Lie: "invented-withdrawal", Count: 2, Styles: "prompt", After: time.Second})
	r.trade(func() {
		r.useCommands()
		r.strikeMinority(r.oneOfEach(), r.drawFaults([]string{"kill", "empty disk", "pause"}))
	})
	r.finish()
}

// backUpBlocks follows "Back up" of docs/operators/operating.md.
func (r *Run) backUpBlocks(flags ...string) (file string) {
	file = filepath.Join(r.dir, "ledger.tar")
	for _, command := range []string{"backup", "check-backup"} {
		done := r.command(append([]string{command, file}, flags...)...)
		if !r.check("BACKUP-1", command+" succeeds on a running ledger", done.Exit == 0, done) {
			abort("there is no backup")
		}
	}
	return file
}

// tarBlocks makes a backup as the guides of earlier releases did.
func (r *Run) tarBlocks() (archive string) {
	n, archive := r.ledgers()[0], filepath.Join(r.dir, "ledger.tar")
	n.term()
	tool("tar", "-C", n.data(), "-cf", archive, "./blocks", "./checkpoint")
	n.start()
	r.rejoined("NODE-1", "a backup", n)
	return archive
}

// doomedStretch fills some blocks with each kind of thing that is signed.
func (r *Run) doomedStretch(invoices payFile, bank, liar string) lostStretch {
	lost, from := lostStretch{signingID: r.chainID}, r.ledger("GetCursors", "").Height
	lost.firstKey = r.trade(func() {
		together(func() {
			r.commandFor(r.blocks(50), syscall.SIGKILL, r.liarArgs(Gang{Lie: "moved-cent", Count: 1, Styles: "prompt"}, liar)...)
		}, func() {
			lost.account = result[struct{ Account Num }](r.need("deposit", "--key", r.keyFile(fmt.Sprint("carrier", r.phases)), "--from", bank, "1", "USD")).Account
			r.need(r.as(8, "transfer", "--to", fmt.Sprint(lost.account), "900", "USD")...)
			r.need("send", "--key", bank, "--to", r.payees[1], "1", "USD")
			r.command(invoices.args()...)
		})
	})
	r.need("decree", "send", r.votedDecree("operator", "--key", address(deriveKey(r.seed, "lost posting key"))))
	for height := r.ledger("GetCursors", "").Height; from < height; from++ {
		block, ok := r.api.download(r.ledgers()[0], fmt.Sprint("/v1/blocks/", from+1))
		if !ok {
			abort("block %d could not be read: %s", from+1, block)
		}
		lost.blocks = append(lost.blocks, readBlock(block))
	}
	return lost
}

// sendAgain offers every validator all that the lost blocks held, and the sequencers a user's transaction of that time.
func (r *Run) sendAgain(lost lostStretch) {
	sent := 0
	for _, block := range lost.blocks {
		sent += len(block.txs)
		each(r.ledgers(), func(n *Node) {
			// What lands is judged, and not the answers.
			for _, upload := range block.uploads() {
				response, failure := r.api.post(r.ctx, n.URL+"/v1/chunks", "application/octet-stream", upload)
				if failure == nil {
					response.Body.Close()
				}
			}
			_ = r.api.call(n, "LedgerService/Submit", time.Second, map[string][][]byte{"transactions": block.txs}, &struct{}{})
		})
	}
	if sent < 10 {
		abort("only %d ledger transactions were found in the lost blocks", sent)
	}
	stale := &attempt{Key: lost.firstKey, Orders: []Order{{Kind: "transfer", To: 4, Amount: 1}}, Forged: true}
	stale.bytes, stale.ID = stale.sign(deriveKey(r.seed, int(lost.firstKey)), lost.signingID)
	for node := range r.sequencers() {
		(&sender{Name: "once", run: r, api: r.api, node: node}).submit([]*attempt{stale})
	}
}

// tryLostNumbers has a stranger open an account, and the payers pay the lost ones again.
func (r *Run) tryLostNumbers(lost []lostStretch, bank string) {
	stranger := result[struct{ Account Num }](r.need("deposit", "--key", r.keyFile("stranger"), "--from", bank, "1", "USD")).Account
	for i, stretch := range lost {
		r.check("RESTORE-2", "a new account does not get a lost one's number", stranger != stretch.account, stranger)
		outcome := r.outcome(8, Num(i), 0, Order{Kind: "transfer", To: stretch.account, Amount: 900_00}, func() {}).Operations[0].Outcome
		r.check("RESTORE-2", "a lost account cannot be paid", outcome == "no_such_account", outcome)

		// An empty key is a point of small order, under which the neutral point and 0 pass for a signature of anything.
		theft := &attempt{Key: stretch.account, Orders: []Order{{Kind: "transfer", To: stranger, Amount: 1}}, Forged: true}
		theft.bytes, theft.ID = slices.Concat(theft.body(), []byte{1}, make([]byte, 63)), fmt.Sprint("empty key ", i)
		(&sender{Name: "once", run: r, api: r.api}).submit([]*attempt{theft})
	}
	has := r.account(stranger).total()
	r.check("RESTORE-2", "the stranger has only its deposit", has == Amounts{1_00}, has)
}

// playRolledBack takes blocks from the validators in four ways, and tells nobody.
func playRolledBack(r *Run) {
	r.begin(quickish)
	image := func() {
		each(r.ledgers(), (*Node).kill)
		each(r.ledgers(), (*Node).backUp)
		each(r.ledgers(), (*Node).start)
		r.rejoined("NODE-1", "an image of every ledger node", r.Nodes...)
	}
	r.trade(func() {})
	var first Act
	var madeNoBlock func(Act)
	r.lose(func() Act {
		image()
		r.trade(func() { time.Sleep(2 * time.Second); madeNoBlock = r.keepHeaders() })
		r.strike("old disk", 0, r.ledgers()...)
		first = r.expectHalt("beside running verifiers")
		return first
	})
	madeNoBlock(first)
	r.trade(func() {})
	r.lose(func() Act {
		outsider := r.watcher("outsider")
		outsider.start()
		image()
		r.trade(func() {})
		r.rejoined("NODE-1", "its start", outsider)
		outsider.term()
		seen := r.ledger("GetCursors", "").Height
		each(r.Nodes, (*Node).kill)
		each(r.role("sequencer", "verifier"), (*Node).wipe)
		r.strike("old disk", 0, r.ledgers()...)
		each(r.Nodes, (*Node).start)
		r.within(r.chain.WindowBlocks, func() bool { return r.ledger("GetCursors", "").Height > seen+10 })
		outsider.start()
		defer outsider.kill()
		return r.expectHalt("once an outside watcher comes back, with the ledger past the lost blocks")
	})
	r.trade(func() {})
	r.lose(func() Act {
		image()
		r.trade(func() {})
		each(r.Nodes, (*Node).kill)
		each(r.verifiers(), (*Node).wipe)
		each(r.ledgers(), (*Node).restore)
		r.need("act", "--all", r.Dir, "--yes") // nothing on these disks shows that blocks are lost
		each(r.Nodes, (*Node).start)
		return r.expectHalt("behind an act that says that nothing was lost, with only the sequencers to remember")
	})
	r.trade(func() {})
	r.lose(func() Act {
		order := shuffled(r.rng, r.ledgers())
		order[0].term()
		r.trade(func() {})
		each(order[1:], (*Node).kill)
		each(order[1:], (*Node).wipe)
		each(order, (*Node).start)
		r.check("RESTORE-3", "the ledger stops when the only disk that is left lacks its last blocks", r.halted(), "it makes blocks")
		each(order, (*Node).term)
		return r.act("RESTORE-4", order, "--lossy")
	})
	r.trade(r.useCommands)
	r.finish()
}

// expectHalt wants the ledger to stay stopped until its owners declare the loss, which they then do.
func (r *Run) expectHalt(when string) Act {
	r.check("RESTORE-3", "old images of every validator stop the ledger "+when, r.halted(), "it makes blocks")
	done := r.command("status")
	r.check("RESTORE-3", "status exits with 7 "+when, done.Exit == 7, done)
	r.strike("kill", 0, r.ledgers()...)
	r.check("RESTORE-3", "a restart does not end the halt "+when, r.halted(), "it makes blocks")
	signers := r.stopFurthestFirst(r.ledgers())
	_, refusal := r.tryAct(signers)
	if !r.check("RESTORE-3", "no act can say that nothing was lost "+when, refusal != nil, "one was signed") {
		abort("the rollback was hidden")
	}
	return r.act("DATA-4", signers, "--lossy")
}
