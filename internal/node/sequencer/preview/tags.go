package preview

import (
	"math"
	"time"

	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/node/sequencer/backlog"
	"github.com/tidewell/quayside/internal/node/sequencer/posted"
)

// With the ledger's clock, a step runs with the tags that it will get. A block that then goes otherwise is a miss.

// staleBlocks after its last block, a node cannot tell whether the ledger has halted, which changes no tag, or has gone on without it.
const staleBlocks = 2

// tagsOf returns the tags that a stamp asks for.
func tagsOf(s backlog.Stamp) posted.Tags {
	return posted.Tags{Height: s.Clock(), Paid: s.Paid, First: s.First}
}

// tagsFor returns those of the next frame, whose step has a stamp. They are what that asks for, unless a block before the fork was a miss.
func (r *run) tagsFor(s backlog.Stamp) posted.Tags {
	tags := tagsOf(s)
	if s.Basis < r.forkedAt {
		tags.Height, tags.First = max(tags.Height, r.clock.Height, r.forkedAt+1), r.clock.FirstIn <= s.Basis
	}
	if tags.First {
		r.clock.FirstIn = math.MaxUint64
	}
	return tags
}

// guess tags a frame that has no stamp. It cannot know where blocks will end, and most clients name a new account only
// once it is posted. So the frames that are run together are taken to begin the next block.
func (r *run) guess(p *frame.Placed, first bool, head *posted.Head) posted.Tags {
	r.leaderSaw = max(r.leaderSaw, operatorsHeight(p))
	return posted.Tags{Height: max(head.Height, r.leaderSaw) + 1, Paid: head.Paid, First: first}
}

// operatorsHeight returns the last block that a leader had when it made a frame of its own, or 0 for any other frame.
func operatorsHeight(p *frame.Placed) uint64 {
	if p.Kind != frame.Sequenced || frame.UserTxs(p.Bytes) > 0 {
		return 0
	}
	var tx frame.Entry
	reader := frame.NewReader(p.Kind, p.Bytes)
	reader.Next(&tx)
	return tx.Sequence
}

// foreseen is a frame that has been run. Tags that were only guessed are left zero.
type foreseen struct {
	posted.Fingerprint
	tags posted.Tags
}

func (f foreseen) isStamped() bool { return f.tags.Height != 0 }

// doubts reports whether a miss is certain or may be under way, so that no more outcomes should be given.
func (r *run) doubts(head *posted.Head, blockTime time.Duration) bool {
	overdue := len(r.prints) > 0 && r.prints[0].isStamped() && r.prints[0].tags.Height <= r.height
	return head.HasClock && (overdue || time.Since(head.Seen) >= staleBlocks*blockTime)
}
