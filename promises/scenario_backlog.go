package main

// Full blocks that nobody decides, by rule R12 of docs/watchers/protocol.md.

import (
	"fmt"
	"time"
)

func playBacklog(r *Run) {
	const perBlock, inboxItems, limitBlocks = 504, 4, 360
	const signatures = perBlock + 2*inboxItems // the least that genesis allows
	founding := quick
	founding.Flags = []string{"--set", fmt.Sprint("limits.inbox_items=", inboxItems), "--set", fmt.Sprint("limits.block_signatures=", signatures)}
	r.begin(founding)
	each(r.verifiers(), (*Node).kill)
	r.observe()
	load := traffic(1.2 * perBlock / founding.BlockTime.Seconds())
	load.Waits = false
	r.send(load, modest)
	var stopped LedgerAnswer
	reached := r.within(2*limitBlocks, func() bool { stopped = r.ledger("GetCursors", ""); return stopped.Backlogged })
	if !r.check("BRAKE-3", "the ledger stops taking data that nobody decides", reached && stopped.Height >= limitBlocks, lazy{stopped}) {
		abort("the ledger did not stop at its limit")
	}
	grew := r.within(30, func() bool { return r.ledger("GetCursors", "").NextChunk > stopped.NextChunk })
	r.check("BRAKE-3", "at the limit the ledger takes no chunk", !grew, "it took one")
	for _, n := range r.sequencers() {
		receipt := r.sendOnce(n, 70, 0, false, []Order{{Kind: "transfer", To: 71, Amount: 1}})[0]
		r.check("BRAKE-3", n.Name+" refuses with PAUSED at the limit", receipt.Refusal.Code == "PAUSED", lazy{receipt})
	}
	each(r.verifiers(), (*Node).start)
	resumed := r.within(2*rankedBound(r.chain), func() bool { return r.ledger("GetCursors", "").NextChunk > stopped.NextChunk })
	r.check("BRAKE-3", "data goes on once verifiers have had a batch decided", resumed, "no chunk was taken")
	r.rejoined("NODE-1", "the backlog's limit", r.Nodes...)
	time.Sleep(3 * time.Second)
	r.drain()
	r.audit()
}
