package verifier

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/tidewell/quayside/internal/game"
	"github.com/tidewell/quayside/internal/player"
	"github.com/tidewell/quayside/internal/replay"
	"github.com/tidewell/quayside/internal/verifier/chronicle"
)

// agenda is the challenger's moves that are due, one for a duel at most.
type agenda struct {
	mu           sync.Mutex // also guards the moves' fields
	moves        map[turn]*move
	awaitsReplay bool // some other move is due in a batch that is not replayed yet
}

type turn struct {
	duel  game.DuelID
	depth int
}

// move is being worked out, until it is signed or has failed.
type move struct {
	since   uint64 // the block in which its turn began
	abandon context.CancelFunc

	failed bool
	signed []byte
	sentAt uint64 // the ledger's tip when it was first sent
}

// answer starts on each move that is newly due, gives up those that no longer
// are, and returns those that are ready. The duels are in order of urgency.
func (c *challenger) answer(ctx context.Context, params game.Params, due []game.Duel, truth chronicle.Truth, tip uint64) (ready [][]byte) {
	a := &c.agenda
	a.mu.Lock()
	defer a.mu.Unlock()
	before, now := a.moves, time.Now()
	a.moves, a.awaitsReplay = make(map[turn]*move, len(due)), false
	for _, duel := range due {
		if duel.Deadline(params) <= tip {
			continue // it is over, one way or the other
		} else if duel.Batch > truth.Last() {
			a.awaitsReplay = true
			continue
		}
		t := turn{duel.ID, duel.Depth}
		m := before[t]
		if m == nil || m.failed {
			blocksLeft := int64(player.LandBy(params, duel)) - int64(tip)
			m = c.start(ctx, params, duel, now.Add(time.Duration(blocksLeft)*c.genesis.BlockTime()))
		} else if m.signed != nil {
			ready = append(ready, m.signed)
		}
		a.moves[t] = m
	}
	for t, m := range before {
		if a.moves[t] != m {
			m.abandon()
		}
	}
	c.publishPressure()
	return ready
}

// start works a move out in a task, which sends it without waiting for the next block.
func (c *challenger) start(ctx context.Context, params game.Params, duel game.Duel, due time.Time) *move {
	wanted, abandon := context.WithCancel(ctx)
	m, job, began := &move{since: duel.Since, abandon: abandon}, c.trace.By(wanted, due), time.Now()
	c.tasks.Go(func() {
		c.pause("move", duel.Since)
		var signed []byte
		if answer, err := player.Answer(params, duel, job); err == nil {
			c.metrics.moveSeconds.Observe(time.Since(began).Seconds())
			signed = c.sign(answer)
		} else if wanted.Err() == nil && !errors.Is(err, replay.ErrNotHeld) {
			c.complaint.Do(func() { c.log.Error("cannot work out a move", "error", err) })
		}
		c.agenda.mu.Lock()
		m.signed, m.failed, m.sentAt = signed, signed == nil, c.up.Tip().Height
		c.publishPressure()
		c.agenda.mu.Unlock()
		if signed != nil {
			c.submit(ctx, signed)
		}
	})
	return m
}

// publishPressure needs the agenda's lock.
func (c *challenger) publishPressure() {
	p, tip := pressure{awaitsReplay: c.agenda.awaitsReplay}, c.up.Tip().Height
	for _, m := range c.agenda.moves {
		p.late = p.late || m.signed == nil && !m.failed && m.since+game.Reaction <= tip+1
	}
	if p != c.pressed() {
		c.pressure.set(&p)
	}
}

// landed measures one of the node's moves, which is in the block at height.
func (c *challenger) landed(t turn, waited, height uint64) {
	c.metrics.moveWait.Observe(float64(waited))
	c.agenda.mu.Lock()
	defer c.agenda.mu.Unlock()
	// Otherwise an earlier life of the node sent it.
	if m := c.agenda.moves[t]; m != nil && m.signed != nil && m.sentAt <= height {
		c.metrics.moveAnswer.Observe(float64(min(max(m.sentAt, m.since)+1-m.since, waited)))
	}
}
