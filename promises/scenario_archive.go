package main

// Archives that fail, by docs/operators/archive.md and docs/operators/old-history.md.

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

const (
	volumeBlocks = 1000
	// mendBlocks is the 300 in which a node finds that a file is lost, and as many again to replace it.
	mendBlocks = 600
)

// playArchive gives three ledger nodes and a verifier the store, and the others their own folders.
func playArchive(r *Run) {
	r.prepare(Founding{Validators: 5, Verifiers: 2, Challengers: 1, BlockTime: quick.BlockTime, Flags: shortWindow})
	s, ledgers, verifiers := r.startStore(), shuffled(r.rng, r.ledgers()), shuffled(r.rng, r.verifiers())
	for _, n := range ledgers[:3] {
		n.configure("", s.settings(n))
	}
	for _, n := range []*Node{verifiers[0], r.role("challenger")[0]} {
		n.configure("history_mib = 1\n", s.settings(n))
	}
	verifiers[1].configure("history_mib = 1\n", "\n[archive]\nlocation = 'archive'\n")
	keepers := slices.Concat(ledgers, verifiers)
	r.launch()
	r.load(r.options.Rate / 5)
	r.observeMarkets()
	for _, n := range verifiers {
		r.readers.Go(func() { r.readOldHistory(n) })
	}
	r.reach(volumeBlocks)
	for height := range Num(volumeBlocks) { // what later reads are compared with
		if !until(readLimit, func() bool { return r.fetch(ledgers[0], height+1) }) {
			abort("block %d could not be read before any fault", height+1)
		}
	}
	for _, n := range ledgers {
		r.readers.Go(func() {
			for rng := r.random("old " + n.Name); rest(r.readers.ctx, 200*time.Millisecond); {
				r.fetch(n, 1+Num(rng.IntN(volumeBlocks)))
			}
		})
	}

	r.archiveUnderFaults(s, ledgers)
	for _, fault := range shuffled(r.rng, []storeFault{down, hanging, lying}) {
		r.failStore(s, fault)
	}
	r.wholeAgain("ARCH-2", "the store is sound again", keepers...)
	r.damageArchives(append(shuffled(r.rng, ledgers)[:3], pick(r.rng, verifiers)))
	r.emptyKeepers(ledgers, verifiers)
	r.wholeAgain("ARCH-2", "every fault", keepers...)
	r.healthyAgain("every fault of the archives")
	r.finish()
}

// configure adds to both ends of a node's settings.
func (n *Node) configure(first, last string) {
	path := filepath.Join(n.Home, "node.toml")
	must(os.WriteFile(path, []byte(first+readFile(path)+last), 0o600))
}

// archiveUnderFaults has the store drop the first volumes, and kills a node again and again as it writes its own.
func (r *Run) archiveUnderFaults(s *store, ledgers []*Node) {
	archived := func(nodes ...*Node) bool {
		return !slices.ContainsFunc(nodes, func(n *Node) bool { return zeroIfNil(r.askLedger(n, "GetStatus", "")).ArchivedHeight < volumeBlocks-1 })
	}
	s.set(forgetful)
	if !r.within(volumeBlocks, func() bool {
		r.strike("kill", 0, ledgers[4])
		time.Sleep(between(r.rng, 0, 3*time.Second))
		return archived(ledgers[3])
	}) {
		abort("no block was archived")
	}
	r.rejoined("NODE-1", "kills as it archived", ledgers[4])
	time.Sleep(3 * time.Second)
	for _, n := range ledgers[:3] {
		r.check("ARCH-2", n.Name+" keeps the blocks that its store dropped", !archived(n) && r.servesAll(n), n.lastWords())
	}
	r.namesArchive("drops writes")
	s.set(sound)
	r.check("ARCH-2", "every node archives once the store is sound", r.within(mendBlocks, func() bool { return archived(ledgers...) }), ledgers[0].lastWords())
}

func (r *Run) namesArchive(fault string) {
	var done *Command
	named := until(rejoinLimit, func() bool {
		done = r.command("status")
		return done.Exit == 6 && strings.Contains(done.Result, " archive")
	})
	r.check("ARCH-4", "status names an archive that "+fault, named, done)
}

// healthyAgain counts rejoinLimit in blocks, as the other waits for a repair do: after a lying store, a node fetches a whole volume again.
// One that is in time only because the ledger was slow breaks no promise, and is no pass either.
func (r *Run) healthyAgain(after string) {
	var done *Command
	var waited time.Duration
	began := time.Now()
	healthy := r.within(Num(rejoinLimit/r.blocks(1)), func() bool {
		time.Sleep(time.Second)
		waited = time.Since(began)
		done = r.command("status")
		return done.Exit == 0
	})
	r.check("ARCH-4", "status is healthy after "+after, healthy, done)
	if healthy && waited > rejoinLimit {
		r.unjudged("status took %v to be healthy after %s", waited.Round(time.Second), after)
	}
}

// failStore keeps the fault until a liar has come and gone. The liar must first replay the chain, past the nodes whose store fails.
func (r *Run) failStore(s *store, fault storeFault) {
	r.healthyAgain("the store's last fault") // or that one would be named for this
	s.set(fault)
	r.during(Span{Kind: "minority", Promise: "ARCH-3", Detail: fmt.Sprint("a store that is ", fault)}, func() {
		batch := r.ledger("GetCursors", "").SealedBatch + 6
		r.attack(Gang{Lie: "invented-withdrawal", Count: 1, Styles: "prompt", Batch: batch, Hurried: true})
		if !r.within(3*r.chain.WindowBlocks, func() bool { return len(r.rivals(r.verifiers()[0], batch)) > 1 }) {
			abort("the liar did not replay the chain before the window of batch %d closed, while the store was %v", batch, fault)
		}
		r.namesArchive(fmt.Sprint("is ", fault))
		r.awaitLiars()
	})
	r.check("ARCH-3", fmt.Sprint("no false root is final while the store is ", fault), !r.falseFinal.Load(), "one is")
	if s.struck.Load() == 0 {
		r.unjudged("nothing asked the store while it was %v", fault)
	}
	s.set(sound)
}

// damageArchives harms the largest file of each running node. Only damage that no read has met needs the operator.
func (r *Run) damageArchives(victims []*Node) {
	kinds := r.drawFaults([]string{"lost", "cut short", "changed"})
	var steps []func()
	for i, n := range victims {
		files := filesUnder(n.archive())
		if len(files) == 0 {
			abort("%s has archived nothing", n.Name)
		}
		file := slices.MaxFunc(files, func(a, b storedFile) int { return cmp.Compare(a.Size, b.Size) })
		at := r.rng.Int64N(file.Size / 2)
		steps = append(steps, func() {
			n.note("archive "+kinds(i), filepath.Base(file.Key))
			switch kinds(i) {
			case "lost":
				must(os.Remove(file.Key))
			case "cut short":
				must(os.Truncate(file.Key, at))
			case "changed":
				content := []byte(readFile(file.Key))
				content[at] ^= 1
				must(os.WriteFile(file.Key, content, 0o600))
				r.command("check-archive", "--home", n.Home, "--mend")
			}
			var done *Command
			mended := r.within(mendBlocks, func() bool {
				time.Sleep(2 * time.Second)
				done = r.command("check-archive", "--home", n.Home)
				return done.Exit == 0
			})
			r.check("ARCH-5", n.Name+" replaces a file that was "+kinds(i), mended, done)
			r.wholeAgain("ARCH-5", "a file was "+kinds(i), n)
		})
	}
	r.during(Span{Kind: "minority", Promise: "ARCH-3", Detail: "damaged archives"}, func() { together(steps...) })
}

// emptyKeepers takes nodes' data, then others' data and archives, and gives the last a backup.
func (r *Run) emptyKeepers(ledgers, verifiers []*Node) {
	ledgers, verifiers = shuffled(r.rng, ledgers), shuffled(r.rng, verifiers)
	old := filepath.Join(r.dir, "old-blocks")
	backup := r.backUpBlocks("--archive", old)
	lose := func(promise, story string, do func(*Node), nodes ...*Node) {
		r.during(Span{Kind: "minority", Detail: story}, func() {
			each(nodes, func(n *Node) { n.kill(); do(n) })
			r.strike("crash loop", 3*time.Second, nodes...)
			r.rejoined("NODE-1", story, nodes...)
		})
		r.wholeAgain(promise, story, nodes...)
	}
	lose("ARCH-6", "the loss of data/", (*Node).wipeData, ledgers[0], verifiers[0])
	lose("ARCH-6", "the loss of data/ and the archive", (*Node).wipe, ledgers[1], verifiers[1])
	lose("BACKUP-1", "a restore of one node", func(n *Node) {
		n.wipe()
		r.need("act", "--home", n.Home, "--backup", backup)
	}, ledgers[2])
}

func (r *Run) wholeAgain(promise, after string, nodes ...*Node) {
	each(nodes, func(n *Node) {
		whole := r.within(mendBlocks, func() bool { return r.servesAll(n) })
		r.check(promise, n.Name+" serves all of the first 1,000 blocks after "+after, whole, n.lastWords())
	})
}

// servesAll reads the first volume's blocks from a ledger node, or their transactions from a verifier.
func (r *Run) servesAll(n *Node) bool {
	if n.Role == "verifier" {
		var reached Num
		r.reread(n, 0, func(page Answer) bool { reached = page.Height; return reached < volumeBlocks })
		if reached < volumeBlocks {
			time.Sleep(2 * time.Second) // each try is recorded whole
		}
		return reached >= volumeBlocks
	}
	for height := range Num(volumeBlocks) {
		if !r.fetch(n, height+1) {
			return false
		}
	}
	return true
}

func (r *Run) fetch(n *Node, height Num) bool {
	e := Event{At: r.rec.now(), Node: n.Name, Fetched: &Fetched{Height: height}}
	body, ok := r.api.download(n, fmt.Sprint("/v1/blocks/", height))
	if ok {
		block := readBlock(body)
		e.Fetched.Digest = fmt.Sprintf("%.8x", sha256.Sum256(slices.Concat(block.header, slices.Concat(block.txs...), block.data)))
	} else {
		e.Failure = &Failure{"refused", clip(string(body))}
	}
	r.rec.add(e)
	return ok
}

// reread records a feed from an old transaction, for as long as goOn says. It returns what else ended the feed.
func (r *Run) reread(n *Node, from Num, goOn func(Answer) bool) *Failure {
	return watch(r.ctx, r.api, n, "VerifierService/WatchTransactions", Query{From: new(from), SigningID: r.restoredID()}, func(page Answer) bool {
		r.rec.add(Event{Node: n.Name, Read: &Read{Reader: "old", Method: "WatchTransactions", Query: Query{From: new(from)}, Answer: page}})
		from = page.Next
		return goOn(page)
	})
}

// readOldHistory looks up transactions that the feeds showed at any time before, and statements from there.
func (r *Run) readOldHistory(n *Node) {
	var seen []*Tx
	for rng := r.random("old " + n.Name); rest(r.readers.ctx, 100*time.Millisecond); {
		latest := r.lastID.Load()
		if latest == nil {
			continue
		}
		seen = append(seen, latest)
		tx := pick(rng, seen)
		least := &Position{tx.Height, tx.Number + 1}
		r.ask("old", n, "GetTransaction", Query{ID: tx.ID, AtLeast: least})
		r.ask("old", n, "GetStatement", Query{Account: new(Num(firstTrader + rng.IntN(2000))), From: new(tx.Number), Limit: 30, AtLeast: least})
	}
}
