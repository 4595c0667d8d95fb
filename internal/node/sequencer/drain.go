package sequencer

import (
	"context"
	"time"

	"github.com/hashicorp/raft"

	"github.com/tidewell/quayside/internal/sys/clock"
)

const (
	// handoverTime is how long a leader that is stopping waits for its successor.
	handoverTime = time.Second
	handoverPoll = 10 * time.Millisecond
)

// handOver passes on the lead, if this node has it, so that its stop costs no election timeout.
// What it had not committed goes to the next leader, as after any election.
func (n *node) handOver(ctx context.Context) {
	r := n.member.Raft()
	if r == nil || r.State() != raft.Leader || len(n.cfg.Peers) == 1 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, handoverTime)
	defer cancel()
	r.LeadershipTransfer() // if it fails, the others hold an election
	for ctx.Err() == nil && (n.member.Leader() == "" || n.member.Leader() == n.cfg.Name) {
		clock.Sleep(ctx, handoverPoll)
	}
}
