package comet

import (
	"encoding/hex"
	"sync"
	"time"

	"github.com/cometbft/cometbft/p2p"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
)

// curtain keeps a proposal from consensus until its height is due.
//
// CometBFT votes for a block as soon as it has one, even during the pause after the
// last. Without this, a proposer that skipped the pause would speed up the ledger,
// and so shorten the challenge window. A node whose own schedule is late raises the
// curtain once more validators than may be faulty have voted for a block.
type curtain struct {
	deliver func(p2p.Envelope)
	faulty  int
	// most is how many messages one peer needs for a block.
	most int

	mu     sync.Mutex
	height int64
	down   bool
	timer  *time.Timer
	held   []p2p.Envelope
	sent   map[p2p.ID]int
	voters map[p2p.ID]bool
}

// lower holds back the proposals for a new height, for so long.
func (c *curtain) lower(height int64, wait time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.height, c.down, c.held = height, wait > 0, nil
	c.sent, c.voters = map[p2p.ID]int{}, map[p2p.ID]bool{}
	c.timer = time.AfterFunc(wait, func() { c.raise(height) })
}

// raise delivers with the lock free, since consensus may be waiting to lower the next curtain.
// What comes meanwhile is held, so each peer's messages keep their order.
func (c *curtain) raise(height int64) {
	for {
		c.mu.Lock()
		if c.height != height {
			c.mu.Unlock()
			return
		}
		held := c.held
		c.held, c.down = nil, len(held) > 0
		c.mu.Unlock()
		if len(held) == 0 {
			return
		}
		for _, e := range held {
			c.deliver(e)
		}
	}
}

func (c *curtain) receive(e p2p.Envelope) {
	switch m := e.Message.(type) {
	case *cmtcons.Proposal:
		if c.holds(m.Proposal.Height, e) {
			return
		}
	case *cmtcons.BlockPart:
		if c.holds(m.Height, e) {
			return
		}
	case *cmtcons.Vote:
		if v := m.Vote; v != nil && len(v.BlockID.Hash) > 0 && hex.EncodeToString(v.ValidatorAddress) == string(e.Src.ID()) {
			c.voted(v.Height, e.Src.ID())
		}
	}
	c.deliver(e)
}

// holds drops what is for a later height. No honest peer sends that, and consensus might reach it while it is queued.
func (c *curtain) holds(height int64, e p2p.Envelope) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if height != c.height || !c.down {
		return height > c.height
	}
	c.sent[e.Src.ID()]++
	if c.sent[e.Src.ID()] <= c.most {
		c.held = append(c.held, e)
	}
	return true
}

func (c *curtain) voted(height int64, peer p2p.ID) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if height == c.height && c.down && !c.voters[peer] {
		c.voters[peer] = true
		if len(c.voters) > c.faulty && c.timer.Stop() {
			c.timer.Reset(0)
		}
	}
}
