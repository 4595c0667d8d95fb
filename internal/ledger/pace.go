package ledger

import (
	"time"

	"github.com/cometbft/cometbft/config"
)

// timing holds every delay of a node, as a function of the block time. The
// floors are what a busy machine needs, however short the blocks are.
type timing struct {
	block time.Duration
	// propose is how long validators wait for a block in round 0.
	propose time.Duration
	// vote is how long they wait for the last votes of a split round.
	vote time.Duration
	// relay is how long a node leaves it to the proposer to send a block.
	relay time.Duration
	// beat is the interval of reports to peers.
	beat time.Duration
	// fresh is how old a report may be for its sender to count as heard.
	fresh time.Duration
	// overdue is how long without a block counts as a stall.
	overdue time.Duration
}

func newTiming(block time.Duration) timing {
	propose := max(block, 200*time.Millisecond)
	return timing{
		block:   block,
		propose: propose,
		vote:    max(block/10, 20*time.Millisecond),
		relay:   max(block*3/10, 120*time.Millisecond),
		beat:    min(max(block/8, 100*time.Millisecond), 250*time.Millisecond),
		fresh:   min(max(block*3/2, 2*time.Second), 4*time.Second),
		overdue: max(3*block, 3*time.Second),
	}
}

func (t timing) consensusConfig(walPath string) *config.ConsensusConfig {
	c := config.DefaultConsensusConfig()
	c.SetWalFile(walPath)
	c.PeerGossipSleepDuration = 10 * time.Millisecond
	c.PeerQueryMaj23SleepDuration = max(t.block/2, 200*time.Millisecond)
	c.TimeoutPrevote, c.TimeoutPrevoteDelta = t.vote, t.vote/2
	c.TimeoutPrecommit, c.TimeoutPrecommitDelta = t.vote, t.vote/2
	t.plan(c, 0, 0)
	return c
}

// plan sets when the next height starts, and how long it waits for a proposal.
// The proposers of its first away rounds are not heard, and are hardly waited for.
//
// CometBFT has one fixed pause after a block, which drifts with load. But it
// reads these fields afresh, on the goroutine that has just called Commit.
func (t timing) plan(c *config.ConsensusConfig, pause time.Duration, away int) {
	c.TimeoutPropose, c.TimeoutProposeDelta = t.propose, t.propose/2
	if away > 0 { // a timeout below zero ends at once
		c.TimeoutPropose, c.TimeoutProposeDelta = t.propose/20-time.Duration(away-1)*t.propose, t.propose
	}
	// Those rounds start early, so that the first proposer who is heard keeps the schedule.
	pause = min(pause, t.block)
	for round := range int32(away) {
		pause -= max(c.Propose(round), 0) + c.Precommit(round)
	}
	c.TimeoutCommit = max(pause, 0)
}

// nextStart returns when the block after this one starts, given when this one was
// to start and the time in its header, which is when the one before was decided.
//
// Both are on the validators' median clock, so all nodes keep one schedule
// whatever their own clocks say. A slow block is made up for, but a stall is
// forgotten, so that no burst of blocks eats a dispute's window afterwards.
func (t timing) nextStart(start, header time.Time) time.Time {
	return header.Add(min(max(start.Sub(header), 0), t.block) + t.block)
}
