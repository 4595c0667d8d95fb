package quorum

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewell/quayside/internal/wake"
)

const (
	// A node asks each peer for a report every peerRound. It pledges itself to one
	// once that has answered for absentRounds with no word from the other.
	peerRound    = 400 * time.Millisecond
	absentRounds = 4
)

var errPledged = errors.New("this node is pledged to its other peer")

// Pledge is a node's word to one peer that it speaks Raft with nobody else. So
// that peer knows all that the node has done, and is witness enough at its next start.
//
// It binds until the peer has given it back, or the ledger's count of epochs has
// passed Epoch. It is kept only in memory, where no backup can bring it back.
type Pledge struct {
	To    string
	Epoch uint64
	// Where the node stood once it had stopped hearing the other peer.
	Term uint64
	End  Position
}

// Epochs is a counter on the ledger, by which a node can end its pledge to a peer
// that has gone silent, in a way that no disk can forget.
type Epochs interface {
	// Epoch returns the last count seen. It is current if it is no lower than any
	// that was on the ledger when this process began.
	Epoch() (count uint64, current bool)
	// End asks the ledger to move past epoch. Only Epoch tells whether it has.
	End(ctx context.Context, epoch uint64)
}

// contact is what a member knows of one peer.
type contact struct {
	heard atomic.Uint64 // counts reports, given and taken

	mu     sync.Mutex
	visits uint64
	holds  *Pledge // the peer's, to this node
}

// visit returns the pledge that the peer has left here, and a function by which
// it can leave another, or none. That fails after the peer's next visit, so
// nothing that was delayed can change what a peer has last been told.
func (c *contact) visit() (held *Pledge, leave func(*Pledge)) {
	c.heard.Add(1)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.visits++
	visit := c.visits
	return c.holds, func(pledge *Pledge) {
		c.mu.Lock()
		defer c.mu.Unlock()
		if c.visits == visit {
			c.holds = pledge
		}
	}
}

// speaksWith reports whether this node's pledge, if it has one, allows Raft with a peer.
func (m *Member) speaksWith(name string) bool {
	pledge := m.pledge.Load()
	return pledge == nil || pledge.To == name
}

// keepPledge has this node pledged to partner for as long as third is absent.
func (m *Member) keepPledge(ctx context.Context, partner, third string) {
	var heard uint64
	for alone := 0; ctx.Err() == nil; wake.Sleep(ctx, peerRound) {
		now := m.contacts[third].heard.Load()
		present := now != heard
		heard = now
		pledge := m.pledgeTo(partner)
		if pledge == nil && !present && alone >= absentRounds {
			pledge = m.makePledge(partner)
		}
		wanted := pledge
		if present {
			wanted = nil
		}
		held, fresh, err := m.entrust(ctx, partner, wanted)
		if alone++; present || err != nil {
			alone = 0
		}
		switch {
		case pledge == nil:
		case err != nil && present:
			m.Epochs.End(ctx, pledge.Epoch)
		case err != nil:
		case wanted == nil && held == nil:
			m.pledge.CompareAndSwap(pledge, nil)
			m.Log.Info("a peer is back", "peer", third)
		case wanted != nil && fresh && samePledge(held, pledge):
			m.Log.Info("a peer is absent, and this node can now restart without it", "peer", third, "witness", partner)
		}
	}
}

// pledgeTo returns the pledge that binds this node to partner, if one still does.
func (m *Member) pledgeTo(partner string) *Pledge {
	pledge := m.pledge.Load()
	if pledge == nil || pledge.To != partner {
		return nil
	}
	if epoch, _ := m.Epochs.Epoch(); epoch > pledge.Epoch {
		m.pledge.CompareAndSwap(pledge, nil)
		m.Log.Info("the ledger has ended this node's pledge to a peer", "peer", partner)
		return nil
	}
	return pledge
}

// makePledge first shuts the other peer out, and only then reads where the node
// stands. A node in doubt makes none, since it may have done more than it recalls.
func (m *Member) makePledge(partner string) *Pledge {
	epoch, _ := m.Epochs.Epoch()
	if m.Doubt() != "" || !m.pledge.CompareAndSwap(nil, &Pledge{To: partner, Epoch: epoch}) {
		return nil
	}
	var pledge *Pledge
	if term, end, err := m.store.standing(); err == nil { // or else the log changed under the read
		pledge = &Pledge{To: partner, Epoch: epoch, Term: term, End: end}
	}
	m.pledge.Store(pledge)
	return pledge
}

// entrust asks partner to hold pledge, or none. It returns what partner then says
// that it holds, and whether it had to be asked.
func (m *Member) entrust(ctx context.Context, partner string, pledge *Pledge) (held *Pledge, fresh bool, err error) {
	report, err := m.ask(ctx, partner, &entrustment{pledge})
	if fresh = err == nil && !samePledge(report.Holds, pledge); fresh {
		report, err = m.ask(ctx, partner, nil)
	}
	return report.Holds, fresh, err
}

// entrustment may follow a report, from the node that asked for it.
type entrustment struct{ Pledge *Pledge }

func samePledge(a, b *Pledge) bool { return a == b || a != nil && b != nil && *a == *b }
