package follow

import (
	"context"
	"sync"
	"time"

	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/sys/clock"
)

// A stream is judged every so many block times, and no oftener than leastLook.
const (
	lookBlocks = 3
	leastLook  = 3 * time.Second
)

// windowShare is the part of a window within which a stream must get past the pruned blocks. A challenger defends nothing until then.
const windowShare = 10

// pace is how a stream of blocks is getting on.
type pace struct {
	terms func() genesis.Terms // in force; it needs no lock

	mu     sync.Mutex
	next   uint64
	waited time.Duration // for blocks, before since
	since  time.Time     // it has waited for the next; zero while the machine runs one
}

func newPace(next uint64, terms func() genesis.Terms) *pace {
	return &pace{terms: terms, next: next, since: time.Now()}
}

// run notes that a block has come. What it returns is called when the machine is done with it.
func (p *pace) run(height uint64) (done func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.next, p.waited, p.since = height+1, p.waited+time.Since(p.since), time.Time{}
	return func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.since = time.Now()
	}
}

func (p *pace) read() (next uint64, waited time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.since.IsZero() {
		return p.next, p.waited
	}
	return p.next, p.waited + time.Since(p.since)
}

// awaitShortcut returns a borrowed state, or a snapshot that leads past the pruned blocks, if the stream is held back both before and after
// it is fetched. One look is not enough, since a pause of this node seems the same. It returns nil when ctx ends.
func (s *shell) awaitShortcut(ctx context.Context, p *pace) *Start {
	for tries := 0; ctx.Err() == nil; {
		if start := s.Borrow(ctx); start != nil {
			return start
		}
		pruned := s.heldBack(ctx, p)
		if pruned == 0 {
			continue
		}
		for _, source := range s.Sources {
			start, err := source.Snapshot(ctx, pruned-1)
			if err == nil {
				if s.heldBack(ctx, p) != 0 {
					return &start
				}
				break
			}
			if tries%quietRounds == 0 && ctx.Err() == nil {
				s.Log.Warn("pruned blocks come too slowly, and a snapshot could not be had", "source", source.String(), "error", err)
			}
		}
		tries++
	}
	return nil
}

// heldBack watches the stream for one look. It returns how far the ledger is pruned, if only nodes that may all be faulty have
// the next block, and are too slow with it. Otherwise it returns 0: a slow machine is no reason to take roots on trust.
func (s *shell) heldBack(ctx context.Context, p *pace) (pruned uint64) {
	look := max(lookBlocks*s.Genesis.BlockTime(), leastLook)
	before, waitedBefore := p.read()
	if !clock.Sleep(ctx, look) {
		return 0
	}
	next, waited := p.read()
	if len(s.Sources) == 0 || waited-waitedBefore < look/2 {
		return 0
	}
	pruning := s.Data.Pruning(ctx, next)
	if pruning.Kept || pruning.Through == 0 {
		return 0
	}
	made := uint64(look / s.Genesis.BlockTime()) // by the ledger, which prunes as many
	gained := max(next-before, made) - made
	if gained > 0 && s.KeepsHistory || gained*(p.terms().Game.Window/windowShare) >= (pruning.Through+1-next)*made {
		return 0
	}
	return pruning.Through
}
