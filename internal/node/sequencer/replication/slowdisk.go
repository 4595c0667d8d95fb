package replication

import (
	"context"
	"slices"
	"time"

	"github.com/tidewell/quayside/internal/sys/clock"
)

const (
	// A leader stands aside once slowChecks in a row have found its syncs taking
	// slowSync, if every peer's are fasterBy times faster.
	slowSync   = 200 * time.Millisecond
	slowChecks = 4
	diskCheck  = 250 * time.Millisecond
	fasterBy   = 4
	// asideTimeouts are time enough for the others to elect one of them.
	asideTimeouts = 6
)

// watchDisk ends the lead of a node whose disk holds up every commit. It falls
// silent, since Raft's own handover would wait for that disk and time out.
func (m *Member) watchDisk(ctx context.Context) {
	for slow, pause := 0, diskCheck; clock.Sleep(ctx, pause); {
		m.aside.Store(false)
		own := m.store.slowness()
		slow, pause = slow+1, diskCheck
		if own < slowSync || !m.store.leading() {
			slow = 0
		}
		if slow < slowChecks {
			continue
		}
		reports, silent := m.Survey(ctx)
		if len(silent) == 0 && !slices.ContainsFunc(reports, func(r Report) bool { return r.Sync*fasterBy > own }) {
			m.Log.Warn("giving up the lead, since this node's disk is slow", "sync", own.String())
			m.aside.Store(true)
			pause = asideTimeouts * m.timeout
		}
	}
}
