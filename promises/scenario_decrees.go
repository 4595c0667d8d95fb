package main

// Rotations and decrees while nodes fail.

import (
	"bytes"
	"fmt"
	"path/filepath"
	"slices"
	"time"
)

func playDecrees(r *Run) {
	founding := steady
	founding.Flags = shortWindow
	r.begin(founding)
	r.noteCuts()
	r.load(r.options.Rate / 5)
	time.Sleep(2 * time.Second)
	backUpLive(r.Nodes...)
	rounds := 0
	replace := func(kinds []string) bool { rounds++; return r.replaceKeyUnderFaults(kinds, rounds) }
	for rejoined := true; rejoined && rounds < 6; {
		rejoined = replace(faultKinds)
	}

	pause := r.soonestPause()
	amendment := r.votedDecree("caps", "--at", fmt.Sprint(pause), "--set", "limits.block_work=4500000", "--set", "limits.floor.work=4500000")
	r.strikeEach(Span{Kind: "minority"}, r.oneOfEach(), r.drawFaults(faultKinds), func() { r.insistOn("DATA-5", "decree", "send", amendment) })
	// Data stops for only five blocks, so NODE-2 applies throughout, and a node may lose its disk.
	for rejoined := true; rejoined && r.ledger("GetCursors", "").Height < pause+r.chain.WindowBlocks; {
		rejoined = replace(faultKinds)
	}
	r.within(r.chain.WindowBlocks, func() bool { return r.sealedAfter(pause) })
	r.recordSwitch(pause)
	r.rejoined("NODE-1", "an amendment's pause", r.Nodes...)
	r.replaceKeyBesideDead()
	r.healthy("DATA-2", "rotations and decrees under faults")
	done := r.command("transfer", "--key", r.keyFile(11), "--to", "12", "1", "USD", "--timeout", "20s")
	r.check("DATA-5", "data goes on after an amendment under faults", done.Exit == 0, done)
	r.finish()
}

// soonestPause is the first block for which a decree that is sent soon gives notice enough.
func (r *Run) soonestPause() Num {
	return r.ledger("GetCursors", "").Height + 2*r.chain.WindowBlocks + 60
}

// sealedAfter reports whether data has gone on since a block.
func (r *Run) sealedAfter(height Num) bool {
	list := zeroIfNil(r.ask("", r.verifiers()[0], "ListBatches", Query{Limit: 100})).Batches
	return slices.ContainsFunc(list, func(b Batch) bool { return b.SealedHeight > height })
}

// insistOn runs a command whose help says that it is safe to run again, until it succeeds.
func (r *Run) insistOn(promise string, args ...string) {
	var done *Command
	until(rejoinLimit, func() bool { done = r.command(append(args, "--timeout", "3s")...); return done.Exit == 0 })
	r.check(promise, "a command that is run again until it succeeds does so", done.Exit == 0, done)
}

func (r *Run) rotation(key string) []string {
	return []string{"rotate", "--from", filepath.Join(r.sequencers()[0].Home, "operator.key"), "--to", r.keyFile(key)}
}

func (r *Run) replaceKeyUnderFaults(kinds []string, round int) (rejoined bool) {
	key := fmt.Sprint("posting", round)
	r.stageKey(key)
	args, delay := r.rotation(key), between(r.rng, 0, 3*time.Second)
	if round%2 == 1 {
		args = []string{"decree", "send", r.votedDecree("operator", "--key", address(deriveKey(r.seed, key)))}
	}
	rejoined = r.strikeEach(Span{Kind: "minority"}, r.oneOfEach(), r.drawFaults(kinds), func() { time.Sleep(delay); r.insistOn("DATA-2", args...) })
	r.retireIfNamed(key)
	return rejoined
}

// replaceKeyBesideDead rotates while two sequencers are pledged to each other, and then one of those loses its disk.
func (r *Run) replaceKeyBesideDead() {
	const key = "posting beside a dead sequencer"
	order := shuffled(r.rng, r.sequencers())
	r.stageKey(key)
	order[0].kill()
	time.Sleep(4 * time.Second) // docs/operators/sequencer.md allows the rest after about 2 s
	r.insistOn("DATA-2", r.rotation(key)...)
	r.retireIfNamed(key)
	r.strike(pick(r.rng, []string{"empty disk", "old disk"}), 0, order[1])
	r.rejoined("NODE-1", "a rotation and a lost disk beside a dead sequencer", order[1:]...)
	order[0].start()
	r.rejoined("NODE-1", "a rotation while it was dead", r.Nodes...)
}

func (r *Run) retireIfNamed(key string) {
	var named []byte
	if !until(readLimit, func() bool {
		named = r.ledger("GetCursors", "").Operator
		return bytes.Equal(named, deriveKey(r.seed, key)[32:])
	}) {
		r.check("DATA-2", "the ledger names the new posting key", false, fmt.Sprintf("%x", named))
		abort("the posting key was not replaced")
	}
	r.retireKey()
}
