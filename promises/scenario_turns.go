package main

// A chain with a width, by docs/contributors/turns.md.

import (
	"fmt"
	"time"

	"github.com/tidewell/quayside/internal/lab/audit/model"
)

// playTurns sends nothing whose outcome depends on its block, so the sequencer can foresee them all.
func playTurns(r *Run) {
	founding := steady
	for _, limit := range []string{"width=4", "inbox_items=4", "inbox_work=4096", "block_work=16384"} {
		founding.Flags = append(founding.Flags, "--set", "limits."+limit)
	}
	r.begin(founding)
	r.setFees("LAX-USD", 0)
	r.observe()
	r.useCommands()
	r.send(traffic(r.options.Rate), modest, forger)
	time.Sleep(3 * time.Second)
	backUpLive(r.Nodes...)
	for range 3 {
		r.amidFaults()
	}
	r.drain()
	r.check("TURN-1", "some frames have turns", r.hasTurns(), "none has")
	r.audit()
}

// hasTurns looks for a posted frame that a chain with no width would skip.
func (r *Run) hasTurns() bool {
	narrow := newModel(&Start{Chain: r.chain, Accounts: accounts})
	for height := range r.ledger("GetCursors", "").Height {
		narrow.BeginBlock(uint64(height+1), 0)
		block, ok := r.api.download(r.ledgers()[0], fmt.Sprint("/v1/blocks/", height+1))
		if !ok {
			abort("block %d could not be read: %s", height+1, block)
		}
		for _, data := range readBlock(block).frames() {
			if !narrow.Affords(model.DecodeSequenced(data), false) {
				return true
			}
		}
	}
	return false
}
