package main

// History that only one disk has, by "How much is kept" and "Before a gap" in docs/operators/verifier.md.

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
)

// playLastCopies takes half of a challenger's reserve, once the ledger has pruned blocks that its archive never got.
func playLastCopies(r *Run) {
	if !r.isolated {
		r.note("no disk was filled: that needs root")
		return
	}
	founding := quick
	founding.Flags = shortWindow
	r.preparePruned(founding)
	s, other, n := r.startStore(), r.verifiers()[0], r.verifiers()[1]
	n.configure("history_mib = 1\n", s.settings(n))
	n.mountSmallDisk()
	r.launch()
	s.set(down)
	const batch = 56 // after the disk has filled. A liar replays from block 1, so it must start before the pruning.
	r.attack(Gang{Lie: "invented-withdrawal", Count: 1, Styles: "slow", Batch: batch})
	r.load(r.options.Rate / 10)
	r.observeMarkets()
	r.readers.Go(func() { r.readOldHistory(n) })
	r.awaitPruning()

	recorded, segments := r.ledger("GetCursors", "").Height, n.waitingSegments()
	ballast := func() int64 { return totalSize(filesUnder(filepath.Join(n.data(), "ballast"))) }
	r.reach(recorded + 60)
	r.check("ARCH-11", n.Name+" holds as much room again as its last copies take", ballast() >= totalSize(segments), fmt.Sprint(ballast(), " for ", totalSize(segments)))
	filler := n.takeHalfTheReserve()
	r.check("ARCH-11", n.Name+" lets go of its ballast", r.within(60, func() bool { return ballast() == 0 }), ballast())
	r.advance(60)
	r.readBeforeGap(n, recorded, "on a full disk")

	sealed := func() Num { return r.ledger("GetCursors", "").SealedBatch }
	if !r.within(volumeBlocks, func() bool { return sealed() >= batch-2 }) || sealed() >= batch {
		abort("batch %d did not come in its time", batch)
	}
	other.kill()
	r.awaitLie(n)
	r.strike("kill", 0, n)
	r.rejoined("NODE-1", "a kill in a duel on a full disk", n)
	r.awaitLiars()
	r.check("ARCH-11", n.Name+" wins a duel alone on a full disk", r.ledger("GetCursors", "").FinalBatch >= batch && !r.falseFinal.Load(), n.lastWords())
	r.keepsSegments(n, segments, "through a duel on a pruned ledger")
	r.readBeforeGap(n, recorded, "after a kill and a duel")

	must(os.Remove(filler))
	n.note("room", "")
	s.set(sound)
	other.start()
	r.rejoined("NODE-1", "a full disk and no archive", r.Nodes...)
	r.drain()
	r.readers.stop()
	r.auditVotes()
	r.auditReplays()
	if !r.auditBy(other) {
		abort("%s did not give its whole feed", other.Name)
	}
}

func totalSize(files []storedFile) (sum int64) {
	for _, f := range files {
		sum += f.Size
	}
	return sum
}

// readBeforeGap wants answers through a height that the node has recorded. The judges hold them to the posted order.
func (r *Run) readBeforeGap(n *Node, recorded Num, when string) {
	var reached Num
	var oldest string
	end := r.reread(n, 0, func(page Answer) bool {
		if at := slices.IndexFunc(page.Transactions, func(tx Tx) bool { return tx.ID != "" }); at >= 0 && oldest == "" {
			oldest = page.Transactions[at].ID
		}
		reached = page.Height
		return reached < Num(r.height.Load())
	})
	if end == nil {
		abort("%s has no gap %s", n.Name, when)
	}
	r.check("HIST-5", n.Name+" feeds all up to the gap, and then says so, "+when, reached >= recorded && end.Code == "out_of_range", fmt.Sprintf("block %d of %d: %v", reached, recorded, end))
	r.check("HIST-5", n.Name+" shows its oldest transaction "+when, r.ask("old", n, "GetTransaction", Query{ID: oldest}) != nil, "a refusal")
	r.check("HIST-5", n.Name+" lists its first blocks "+when, len(zeroIfNil(r.ask("old", n, "ListBlocks", Query{From: new(Num(1)), Limit: 50})).Blocks) == 50, "a refusal, or too few")
}
