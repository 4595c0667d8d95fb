package main

// What has yet to reach an archive: history on a full disk, and an idle chain's blocks.

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"
)

// playUnarchived leaves a verifier half of replay's reserve while its archive is down.
func playUnarchived(r *Run) {
	founding := quickish
	founding.Challengers = 1
	if !r.isolated {
		r.note("no disk was filled: that needs root")
		return
	}
	r.prepare(founding)
	s, n := r.startStore(), r.verifiers()[1]
	n.configure("history_mib = 1\n", s.settings(n))
	n.mountSmallDisk()
	r.launch()
	s.set(down)
	r.load(r.options.Rate / 3)
	r.advance(150)
	hasAll := func(height Num) bool {
		var reached Num
		r.reread(n, 0, func(page Answer) bool { reached = page.Height; return reached < height })
		return reached >= height
	}
	segments, filler := n.waitingSegments(), n.takeHalfTheReserve()
	r.during(Span{Kind: "minority", Promise: "ARCH-3", Detail: "a full disk and no archive"}, func() {
		for _, when := range []string{"on a full disk", "through a kill on a full disk"} {
			r.advance(60)
			r.keepsSegments(n, segments, when)
			r.strike("kill", 0, n)
			r.rejoined("NODE-1", "a kill on a full disk", n)
		}
	})
	must(os.Remove(filler))
	n.note("room", "")
	s.set(sound)
	r.drain()
	last := r.ledger("GetCursors", "").Height
	whole := r.within(mendBlocks, func() bool { time.Sleep(3 * time.Second); return hasAll(last) })
	r.check("ARCH-9", n.Name+" has all its history once there is room", whole, n.lastWords())
	r.audit()
}

// waitingSegments are history's files. The node later refills from the ledger, so only they show what it has kept.
func (n *Node) waitingSegments() []storedFile {
	segments := slices.DeleteFunc(filesUnder(filepath.Join(n.data(), "history")), func(f storedFile) bool { return filepath.Ext(f.Key) != ".log" })
	if len(segments) <= 2 {
		abort("only %d segments of history wait for the archive", len(segments))
	}
	return segments
}

func (r *Run) keepsSegments(n *Node, segments []storedFile, when string) {
	for _, was := range segments {
		now := filesUnder(was.Key)
		r.check("ARCH-9", n.Name+" keeps unarchived history "+when, len(now) == 1 && now[0].Size >= was.Size, fmt.Sprint(now, " of ", was))
	}
}

// takeHalfTheReserve returns the file that fills the node's small disk so far.
func (n *Node) takeHalfTheReserve() (filler string) {
	filler = filepath.Join(n.Home, "filler")
	n.note("full", "")
	tool("fallocate", "--length", fmt.Sprint(n.diskBytes()-512<<20), filler)
	return filler
}

// playIdle sends nothing at all, so only the ledger's own frame can make a batch.
func playIdle(r *Run) {
	const idleBlocks = 10_000
	r.begin(Founding{Validators: 5, Verifiers: 1, BlockTime: 20 * time.Millisecond})
	r.reach(idleBlocks - 100)
	r.strike("kill", 3*time.Second, pick(r.rng, r.ledgers()), pick(r.rng, r.sequencers()), r.verifiers()[0])
	each(r.ledgers(), func(n *Node) {
		archived := r.within(3*volumeBlocks, func() bool { return zeroIfNil(r.askLedger(n, "GetStatus", "")).ArchivedHeight >= volumeBlocks-1 })
		r.check("ARCH-10", n.Name+" archives an idle chain's blocks, and serves them", archived && r.servesAll(n), n.lastWords())
	})
	r.audit()
}
