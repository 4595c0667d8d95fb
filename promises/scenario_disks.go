package main

// Lost, restored, pruned and damaged disks.

import (
	"bytes"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"
)

func playRestoredSequencers(r *Run) {
	r.begin(steady)
	r.observe()
	sequencers, payment := r.sequencers(), []Order{{Kind: "transfer", To: firstTrader, Amount: 53}}
	leader, _ := r.leader()
	r.sendOnce(leader, firstTrader, 0, true, payment, payment, payment)
	time.Sleep(time.Second)
	each(sequencers, (*Node).term)
	each(sequencers, (*Node).backUp)
	each(sequencers, (*Node).start)
	r.rejoined("NODE-1", "a backup of every sequencer", sequencers...)

	// This client is told a ticket, watches the posted mark, and has no reason to send again.
	leader, _ = r.leader()
	each(r.ledgers(), (*Node).kill)
	if receipt := r.sendOnce(leader, 10, 0, false, payment)[0]; !receipt.ticketed() {
		r.note("nothing was accepted while the ledger was down, so no ticket could be given twice")
	}
	each(sequencers, (*Node).kill)
	r.noteLoss(sequencers)
	each(sequencers, (*Node).restore)
	each(r.Nodes, (*Node).start)
	r.rejoined("NODE-1", "a restore of every sequencer", r.Nodes...)

	load := traffic(r.options.Rate / 3)
	load.FirstKey++
	r.send(load)
	time.Sleep(4 * time.Second)
	for _, kind := range []string{"old disk", "old disk", "empty disk"} {
		each(sequencers, (*Node).kill)
		r.noteLoss(sequencers)
		r.strike(kind, time.Second, sequencers...)
		r.rejoined("NODE-1", "an "+kind+" on every sequencer", sequencers...)
		time.Sleep(4 * time.Second)
	}
	r.drain()
	r.audit()
}

func playHistory(r *Run) {
	r.begin(quick)
	invoice := r.payFile("march/invoice.csv", 6, rows(20, 1, "invoice"))
	r.need(invoice.args()...)
	id := r.latestID(invoice.payer)
	r.need("withdraw", "--key", invoice.key, "--to", r.payees[0], "1", "USD")
	r.observe()
	r.send(traffic(r.options.Rate / 10))
	if !r.within(2*rankedBound(r.chain), func() bool { return r.ledger("GetCursors", "").FinalBatch >= 3 }) {
		abort("no root became final")
	}
	for i, n := range r.verifiers() {
		r.strike("empty disk", 0, n)
		r.rejoined("NODE-1", "an empty disk", n)
		r.askHistory(fmt.Sprintf("with %d of 2 verifiers rebuilt", i+1), id, invoice.payer)
	}
	copied := r.payFile("april/invoice.csv", 6, rows(20, 1, "invoice"))
	done := r.command(copied.args("--timeout", "20s")...)
	r.owe("PAY-7", fmt.Sprint("a copy of a paid file, once every verifier was rebuilt: ", done), 1, 1, invoice.payments...)
	r.finish()
}

func (r *Run) latestID(account Num) string {
	var found struct{ Transaction Tx }
	if !until(readLimit, func() bool {
		return r.api.call(r.verifiers()[0], "VerifierService/GetTransaction", readLimit, map[string]any{"keySequence": map[string]Num{"key": account, "sequence": 0}}, &found) == nil
	}) {
		abort("account %d's first transaction was not found", account)
	}
	return found.Transaction.ID
}

// askHistory allows a command to fail, and does not allow it to say that a final payment never happened.
func (r *Run) askHistory(when, id string, account Num) {
	r.command("status", "--wait", "30s")
	out := filepath.Join(r.dir, "statement.csv")
	for range 10 {
		done := r.command("tx", id, "--timeout", "5s")
		r.check("HIST-2", when+", tx does not deny a final payment", done.Exit != 8, done)
		done = r.command("withdrawal", "0", "--timeout", "5s")
		r.check("HIST-2", when+", withdrawal does not deny a paid one", done.Exit != 8, done)
		_ = os.Remove(out) // there may be none
		done = r.command("statement", "--account", fmt.Sprint(account), "--out", out, "--timeout", "5s")
		r.check("HIST-2", when+", a statement that succeeds has the final payment", done.Exit != 0 || strings.Contains(readFile(out), id), done)
	}
	var done *Command
	found := until(rejoinLimit, func() bool { done = r.command("tx", id, "--timeout", "5s"); return done.Exit == 0 })
	r.check("HIST-2", when+", tx finds a final payment in the end", found, done)
}

// beginPruned starts a chain on which every ledger node keeps as little as it may.
func (r *Run) beginPruned() {
	r.preparePruned(quick)
	r.launch()
}

func (r *Run) preparePruned(f Founding) {
	r.prepare(f)
	r.prunes = true
	for _, n := range r.ledgers() {
		n.configure("keep_blocks = 300\n", "")
	}
}

func (r *Run) awaitPruning() {
	if !r.within(1500, func() bool {
		return !slices.ContainsFunc(r.ledgers(), func(n *Node) bool { return zeroIfNil(r.askLedger(n, "GetStatus", "")).OldestHeight < 100 })
	}) {
		abort("the ledger nodes did not prune")
	}
}

// playPrunedFaults takes the posted order from a watcher that is never struck, since no other can replay the chain.
func playPrunedFaults(r *Run) {
	r.beginPruned()
	r.noteCuts()
	keeper := r.watcher("keeper")
	keeper.start()
	r.attack(Gang{Lie: "mixed", Count: 4, Styles: "prompt,slow", After: r.blocks(400)})
	r.load(r.options.Rate / 5)
	time.Sleep(2 * time.Second)
	backUpLive(r.Nodes...)
	r.awaitPruning()
	// The backups are now from before any block that a ledger node has.
	for _, kinds := range [][]string{{"old disk"}, {"empty disk"}, {"empty disk", "old disk", "crash loop"}, faultKinds, faultKinds} {
		if !r.strikeMinority(r.oneOfEach(), r.drawFaults(kinds)) {
			break
		}
	}
	r.strike("kill", time.Second, r.Nodes...)
	r.rejoined("NODE-7", "a kill of every node, with every ledger node pruned", r.Nodes...)
	r.drain()
	r.awaitPayouts()
	r.readers.stop()
	r.auditVotes()
	if !r.auditBy(keeper) {
		abort("%s did not give its whole feed", keeper.Name)
	}
}

func playPruned(r *Run) {
	r.beginPruned()
	depositor := r.fund("slow depositor", 1_000_00)
	r.observe()
	r.send(traffic(r.options.Rate / 10))
	time.Sleep(2 * time.Second)
	r.drain()
	each(r.sequencers(), (*Node).term)
	stopped := r.ledger("GetStatus", "").Height
	pruned := r.within(1500, func() bool {
		r.command("deposit", "--key", r.keyFile(3), "--from", depositor, "1", "USD") // only data makes a batch
		return !slices.ContainsFunc(r.ledgers(), func(n *Node) bool { return zeroIfNil(r.askLedger(n, "GetStatus", "")).OldestHeight <= stopped+5 })
	})
	if !pruned {
		abort("the ledger nodes did not prune")
	}
	keeper, others := r.verifiers()[0], []*Node{r.verifiers()[1], r.ledgers()[0]}
	r.strike("empty disk", 0, others...)
	each(r.sequencers(), (*Node).start)
	r.rejoined("NODE-7", "empty disks, with every ledger node pruned", others...)
	if problems := r.awaitReady(rejoinLimit/2, r.sequencers()...); r.check("NODE-7", "sequencers that were down while every ledger node pruned rejoin", problems == "", problems) {
		done := r.command("transfer", "--key", r.keyFile(1), "--to", "4", "1", "USD", "--timeout", "20s")
		r.check("NODE-7", "they take transactions", done.Exit == 0, done)
	}
	r.readers.stop()
	r.auditVotes()
	if !r.auditBy(keeper) {
		abort("%s did not give its whole feed", keeper.Name)
	}
}

// playDamage allows a node to stop, and then does as its page says. The judges see to it that no answer is wrong.
func playDamage(r *Run) {
	r.begin(steady)
	r.load(r.options.Rate)
	time.Sleep(8 * time.Second)
	victims := []*Node{pick(r.rng, r.ledgers()), pick(r.rng, r.sequencers()), pick(r.rng, r.verifiers())}
	each(victims, (*Node).kill)
	var files []string
	for _, n := range victims {
		files = append(files, r.flipBit(n))
	}
	each(victims, (*Node).start)
	time.Sleep(10 * time.Second)
	for i, n := range victims {
		if words := n.unaskedExit(); words != "" {
			r.check("NODE-3", "a clear message for a flipped bit in "+files[i], !crashWords.MatchString(words), words)
			r.strike("empty disk", 0, n)
		}
		r.rejoined("NODE-3", "a flipped bit in "+files[i], n)
	}
	r.drain()
	r.audit()
}

// flipBit damages a stopped node's largest file, and returns its name.
func (r *Run) flipBit(n *Node) string {
	largest, size := "", int64(0)
	must(filepath.WalkDir(n.data(), func(path string, _ fs.DirEntry, err error) error {
		if info, err := os.Stat(path); err == nil && !info.IsDir() && info.Size() > size {
			largest, size = path, info.Size()
		}
		return err
	}))
	content := []byte(readFile(largest))
	used := len(bytes.TrimRight(content, "\x00")) // some files are made at their full size
	content[r.rng.IntN(max(used, 1))] ^= 1 << r.rng.IntN(8)
	must(os.WriteFile(largest, content, 0o600))
	name, _ := filepath.Rel(r.Dir, largest)
	n.note("damage", name)
	n.damaged = true
	return name
}

var crashWords = regexp.MustCompile(`panic: |goroutine \d+|signal: `)
