package comet

import (
	"time"

	"github.com/cometbft/cometbft/config"

	"github.com/tidewell/quayside/internal/core/era"
)

// gossipInterval is how often gossip looks for something to send, unless there is a [lull].
const gossipInterval = 10 * time.Millisecond

// Timing holds every delay of a node, as a function of the block time. The
// floors are what a busy machine needs, however short the blocks are.
type Timing struct {
	Block time.Duration
	// early is how long before its time a proposal is taken, since no two nodes keep quite the same schedule.
	early time.Duration
	// Propose is how long validators wait for a block in round 0.
	Propose time.Duration
	// vote is how long they wait for the last votes of a split round.
	vote time.Duration
	// linger is how long after it was due round 0 may wait for a validator that is there, but late.
	linger time.Duration
	// straggle is how much longer than usual it may do so while something is urgent.
	straggle time.Duration
	// relay is how long a node leaves it to the proposer to send a block.
	relay time.Duration
	// beat is the interval of reports to peers.
	beat time.Duration
	// silence is how long a proposer may go unheard and still be waited for.
	silence time.Duration
	// Fresh is how old a report may be for its sender to count as heard.
	Fresh time.Duration
	// Overdue is how long without a block counts as a stall.
	Overdue time.Duration
}

// NewTiming returns the delays for a block time.
func NewTiming(block time.Duration) Timing {
	propose := max(block, 200*time.Millisecond)
	return Timing{
		Block:    block,
		early:    block / 25,
		Propose:  propose,
		vote:     max(block/10, 20*time.Millisecond),
		linger:   max(2*block, 4*time.Second),
		straggle: era.Straggle(block),
		relay:    max(block*3/10, 120*time.Millisecond),
		beat:     min(max(block/8, 100*time.Millisecond), 250*time.Millisecond),
		silence:  max(block/2, time.Second),
		Fresh:    min(max(block*3/2, 2*time.Second), 4*time.Second),
		Overdue:  max(3*block, 3*time.Second),
	}
}

func (t Timing) consensusConfig(walPath string) *config.ConsensusConfig {
	c := config.DefaultConsensusConfig()
	c.SetWalFile(walPath)
	c.PeerGossipSleepDuration = gossipInterval
	c.PeerQueryMaj23SleepDuration = max(t.Block/2, 200*time.Millisecond)
	// A round fails until its waits have outgrown the machines' delays, and each takes at least that delay.
	// Waits that grew only in step with short blocks would make a delay of 2 s into a pause of 40.
	voteDelta := max(t.vote/2, 100*time.Millisecond)
	c.TimeoutPrevote, c.TimeoutPrevoteDelta = t.vote, voteDelta
	c.TimeoutPrecommit, c.TimeoutPrecommitDelta = t.vote, voteDelta
	c.TimeoutPropose, c.TimeoutProposeDelta = t.Propose, max(t.Propose/2, time.Second)
	c.TimeoutCommit = 0 // the schedule sets the pause after a block
	return c
}

// NextStart returns when the block after this one starts, given when this one was
// to start and the time in its header, which is when the one before was decided.
//
// Both are on the validators' median clock, so all nodes keep one schedule
// whatever their own clocks say. A slow block is made up for, but a stall is
// forgotten, so that no burst of blocks eats a dispute's window afterwards.
func (t Timing) NextStart(start, header time.Time) time.Time {
	return header.Add(min(max(start.Sub(header), 0), t.Block) + t.Block)
}

// floor is the same schedule on this node's own clock, and a little faster. It
// binds only when wrong clocks have bent the shared one, and keeps them from speeding up the ledger.
type floor struct {
	timing         Timing
	start, decided time.Time // of the last block
}

// pause returns the least wait after a block that was decided now.
func (f *floor) pause(now time.Time) time.Duration {
	if !f.decided.IsZero() {
		f.start = f.timing.NextStart(f.start, f.decided).Add(-f.timing.Block / 50)
	}
	f.decided = now
	return f.start.Sub(now)
}
