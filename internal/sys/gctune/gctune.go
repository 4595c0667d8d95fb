// Package gctune decides how much garbage a large process may gather between collections.
//
// Go lets garbage grow in proportion to all live memory, because that is what
// a collection usually costs. Here most of it is cells, hashes and posted bytes,
// which hold no pointers and cost nothing to mark. A verifier with 7 GB live, of
// which 100 MB has pointers, gets 512 MiB of garbage, where Go would give it 7 GB.
package gctune

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

const (
	// maxPercent of live memory is the most garbage that is allowed.
	maxPercent = 40
	// Within that, it may always be enoughBytes, or perScanned times the memory that a collection must read.
	enoughBytes = 512 << 20
	perScanned  = 4

	reviewEvery = 200 * time.Millisecond

	liveBytes, allocated = "/gc/heap/live:bytes", "/gc/heap/allocs:bytes"
)

// Keep tunes the garbage collector until ctx ends, unless GOGC is set. It returns at once.
func Keep(ctx context.Context) {
	if os.Getenv("GOGC") != "" {
		return
	}
	debug.SetGCPercent(maxPercent)
	go review(ctx)
}

func review(ctx context.Context) {
	samples := []metrics.Sample{{Name: "/gc/cycles/total:gc-cycles"}, {Name: liveBytes}, {Name: "/gc/scan/total:bytes"}}
	set, reviewed := maxPercent, uint64(0)
	for tick := time.Tick(reviewEvery); ; {
		select {
		case <-ctx.Done():
			return
		case <-tick:
		}
		// Only just after a collection, since what is to be scanned counts new garbage too.
		metrics.Read(samples)
		if samples[0].Value.Uint64() == reviewed {
			continue
		}
		reviewed = samples[0].Value.Uint64()
		if p := percent(samples[1].Value.Uint64(), samples[2].Value.Uint64()); p != set { // each setting stops the world
			set = p
			debug.SetGCPercent(p)
		}
	}
}

func percent(live, scanned uint64) int {
	return int(min(maxPercent, 1+100*max(enoughBytes, perScanned*scanned)/max(live, 1)))
}
