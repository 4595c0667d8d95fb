package replication

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewell/quayside/internal/node/sequencer/replication/pledge"
	"github.com/tidewell/quayside/internal/sys/clock"
)

const (
	// A node asks each peer for a report every peerRound. It pledges itself to one
	// once that has answered for absentRounds with no word from the other.
	peerRound    = 400 * time.Millisecond
	absentRounds = 4
)

var errPledged = errors.New("this node is pledged to its other peer, or this peer's release is too old")

// Epoch is the ledger's count of rotations, and the key that the last one set.
type Epoch struct {
	Count uint64
	Key   [32]byte
}

// of returns the count by which p is judged. One rotation to another key is the operator's doing, and ends no pledge.
func (e Epoch) of(p pledge.Pledge) uint64 {
	if e.Count == p.Epoch+1 && p.Key != [32]byte{} && p.Key != e.Key {
		return p.Epoch
	}
	return e.Count
}

// Epochs is a counter on the ledger, by which a node can end its pledge to a peer
// that has gone silent, in a way that no disk can forget.
type Epochs interface {
	// Epoch returns the last count seen. It is current if it is no lower than any
	// that was on the ledger when this process began.
	Epoch() (epoch Epoch, current bool)
	// End asks the ledger to move past epoch. Only Epoch tells whether it has.
	End(ctx context.Context, epoch uint64)
}

// contact is what a member knows of one peer.
type contact struct {
	heard atomic.Uint64 // counts reports, given and taken
	ran   atomic.Uint64 // and those of them for which the peer was past its start
	// outdated says that its last report was from a release before 0.2.0.
	outdated atomic.Bool

	mu     sync.Mutex
	holder pledge.Holder // of the peer's pledge to this node
}

// visit returns the pledge that the peer has left here, and a function by which it can leave another, or none.
func (c *contact) visit() (held pledge.Pledge, leave func(pledge.Pledge)) {
	c.heard.Add(1)
	c.mu.Lock()
	defer c.mu.Unlock()
	held, visit := c.holder.Visit()
	return held, func(p pledge.Pledge) {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.holder.Leave(visit, p)
	}
}

// held returns the pledge that the peer has left here.
func (c *contact) held() pledge.Pledge {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.holder.Held()
}

// word is this node's own pledge, for concurrent use.
type word struct {
	mu    sync.Mutex
	maker pledge.Maker
}

func (w *word) step(change func(*pledge.Maker)) {
	w.mu.Lock()
	defer w.mu.Unlock()
	change(&w.maker)
}

func (w *word) now() pledge.Maker {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.maker
}

// speaksWith reports whether a peer's release, and this node's pledge if it has one, allow Raft with that peer.
func (m *Member) speaksWith(name string) bool {
	c := m.contacts[name]
	return (c == nil || !c.outdated.Load()) && m.word.now().Allows(name)
}

// keepPledge has this node pledged to partner for as long as third is absent.
// It chooses only when to take each step, and package pledge is safe under any choice.
func (m *Member) keepPledge(ctx context.Context, partner, third string) {
	var heard, ran uint64
	var held pledge.Pledge // by partner, when it last answered
	for alone := 0; ctx.Err() == nil; clock.Sleep(ctx, peerRound) {
		now := m.contacts[third].heard.Load()
		present := now != heard
		heard, now = now, m.contacts[third].ran.Load()
		running := now != ran // one that is still starting may need this epoch
		ran = now
		m.expirePledge(partner)
		if !present && alone >= absentRounds {
			m.makePledge(partner)
		}
		answered := m.entrust(ctx, partner, third, present, &held)
		alone++
		if present || !answered {
			alone = 0
		}
		maker := m.word.now()
		epoch, _ := m.Epochs.Epoch()
		if made, end := maker.Miss(partner, running); !answered && end && epoch.of(maker.Pledge()) == made {
			m.Epochs.End(ctx, epoch.Count)
		}
	}
}

func (m *Member) expirePledge(partner string) {
	epoch, _ := m.Epochs.Epoch()
	var freed bool
	m.word.step(func(maker *pledge.Maker) { freed = maker.Expire(partner, epoch.of(maker.Pledge())) })
	if freed {
		m.Log.Info("the ledger has ended this node's pledge to a peer", "peer", partner)
	}
}

func (m *Member) makePledge(partner string) {
	epoch, _ := m.Epochs.Epoch()
	var bound bool
	m.word.step(func(maker *pledge.Maker) { bound = maker.Bind(partner, epoch.Count, m.Doubt() != "") })
	if !bound {
		return
	}
	sure := m.lineage.sure.Load()
	if term, end, err := m.store.standing(); err == nil { // or else the log changed under the read, and the round ends the pledge
		m.word.step(func(maker *pledge.Maker) {
			maker.Stand(pledge.Standing{Term: term, End: end, Sure: sure, Key: epoch.Key})
		})
	}
}

// entrust has partner hold what it should, and reports whether it answered. It keeps held up to date.
func (m *Member) entrust(ctx context.Context, partner, third string, present bool, held *pledge.Pledge) (answered bool) {
	var wanted pledge.Pledge
	hear := func(holds pledge.Pledge) pledge.Pledge {
		var freed bool
		m.word.step(func(maker *pledge.Maker) { wanted, freed = maker.Hear(partner, holds, present) })
		if freed && present {
			m.Log.Info("a peer is back", "peer", third)
		}
		if wanted.Made() && holds == wanted && holds != *held {
			m.Log.Info("a peer is absent, and this node can now restart without it", "peer", third, "witness", partner)
		}
		*held = holds
		return wanted
	}
	_, err := m.ask(ctx, partner, hear)
	if err != nil || *held == wanted {
		return err == nil
	}
	_, err = m.ask(ctx, partner, hear) // only the next report tells whether it has acted
	return err == nil
}

// entrustment may follow a report, from the node that asked for it.
type entrustment struct {
	Pledge   pledge.Pledge `json:",omitzero"`
	Starting bool          `json:",omitzero"`
}

// startBeside is for a node that hears one peer, which holds the other's pledge. That says all that the absent
// one could of its dealings with this node, if it was still good when this process began. But the absent one may hold a pledge
// of this node's, which it cannot take up. So it first has the ledger end them all, which also frees its witness.
// That leaves nothing for its next start, which a stray log calls for at once. So it pledges what it has learned.
func (m *Member) startBeside(ctx context.Context, witness Report, past memory) (_ memory, ok bool) {
	absent := witness.Other
	began, current := m.Epochs.Epoch()
	if !absent.Made() || !current || began.of(absent) > absent.Epoch {
		return past, false
	}
	m.doubt.Store(new("this node can start with " + witness.Name + " alone, once the ledger has taken its rotation of the posting key to itself"))
	own := pledge.Pledge{Epoch: began.Count, Key: began.Key}
	epoch := began
	for ; epoch.of(own) <= own.Epoch; epoch, _ = m.Epochs.Epoch() {
		m.Epochs.End(ctx, epoch.Count)
		if reports, _ := m.Survey(ctx); len(reports) >= m.witnesses() || !clock.Sleep(ctx, surveyRetry) {
			return past, false
		}
	}
	past = past.with(absent.Standing, witness.Sure)
	own = pledge.Pledge{To: witness.Name, Epoch: epoch.Count,
		Term: past.term, End: past.floor, Sure: past.sure, Key: epoch.Key}
	m.word.step(func(maker *pledge.Maker) { maker.TakeUp(own) })
	_, _ = m.ask(ctx, witness.Name, func(pledge.Pledge) pledge.Pledge { return own }) // or else keepPledge leaves it
	m.Log.Info("starting with one peer, which holds the other's pledge", "peer", witness.Name)
	return past, true
}
