package replication

import (
	"context"
	"slices"
	"time"

	"github.com/hashicorp/raft"

	"github.com/tidewell/quayside/internal/sys/clock"
)

const (
	// A leader stands aside once slowChecks in a row have found its syncs taking
	// slowSync, if those of a majority are fasterBy times faster.
	slowSync   = 200 * time.Millisecond
	slowChecks = 4
	diskCheck  = 250 * time.Millisecond
	fasterBy   = 4
	// So does one whose entries have not committed for stuckChecks, whatever the cause, so that it does not pass for open.
	stuckChecks = 16
	// asideTimeouts are time enough for the others to elect one of them.
	asideTimeouts = 6
)

// watchDisk ends the lead of a node whose commits are held up, as by its disk. It falls
// silent, since Raft's own handover would wait for that disk and time out.
func (m *Member) watchDisk(ctx context.Context) {
	var commits commitWatch
	period := max(diskCheck, m.LeastTimeout/stuckChecks)
	for slow, pause := 0, period; clock.Sleep(ctx, pause); {
		own := m.store.slowness()
		slow, pause = slow+1, period
		if own < slowSync || !m.store.leading() {
			slow = 0
		}
		aside := commits.stuck(m.Raft(), m.store.leading()) || slow >= slowChecks && m.othersCanLead(ctx, own)
		if was := m.aside.Swap(aside); aside && !was {
			m.Log.Warn("giving up the lead, since this node's disk is slow, or its entries do not commit", "sync", own.String())
		}
		if aside {
			pause = asideTimeouts * m.timeout
		}
	}
}

// othersCanLead reports whether the peers whose syncs are much faster than own are a majority, or one has gone on to a later term.
func (m *Member) othersCanLead(ctx context.Context, own time.Duration) bool {
	reports, _ := m.Survey(ctx)
	if slices.ContainsFunc(reports, func(r Report) bool { return r.Term > m.Raft().CurrentTerm() }) {
		return true
	}
	faster := slices.DeleteFunc(reports, func(r Report) bool { return r.Starting || r.Sync*fasterBy > own })
	return 2*len(faster) > len(m.Network.Others())+1
}

// commitWatch counts the checks in a row at which a leader had entries to commit, and had committed none since the last.
type commitWatch struct {
	index  uint64
	checks int
}

func (w *commitWatch) stuck(r *raft.Raft, leading bool) bool {
	index := r.CommitIndex()
	if w.checks++; !leading || index != w.index || index >= r.LastIndex() {
		*w = commitWatch{index: index}
	}
	return w.checks >= stuckChecks
}
