package follow

import (
	"context"
	"sync"
	"time"

	"github.com/tidewell/quayside/internal/sys/clock"
)

// A stream is judged every so many block times, and no oftener than leastLook.
const (
	lookBlocks = 3
	leastLook  = 3 * time.Second
)

// pace is how a stream of blocks is getting on.
type pace struct {
	mu     sync.Mutex
	next   uint64
	waited time.Duration // for blocks, before since
	since  time.Time     // it has waited for the next; zero while the machine runs one
}

func newPace(next uint64) *pace { return &pace{next: next, since: time.Now()} }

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

// awaitShortcut returns a snapshot that leads past the pruned blocks, if those come at under twice the ledger's pace.
// The few nodes that have them may all be slow or damaged. A machine that is slow itself is no reason to take roots on trust.
// It returns nil when ctx ends.
func (s *shell) awaitShortcut(ctx context.Context, p *pace) *Start {
	look := max(lookBlocks*s.Genesis.BlockTime(), leastLook)
	for tries := 0; ; {
		before, waitedBefore := p.read()
		if !clock.Sleep(ctx, look) {
			return nil
		}
		next, waited := p.read()
		if len(s.Sources) == 0 || next-before >= uint64(2*look/s.Genesis.BlockTime()) || waited-waitedBefore < look/2 {
			continue
		}
		pruned, _ := s.Data.PrunedThrough(ctx, next)
		if pruned == 0 {
			continue
		}
		for _, source := range s.Sources {
			start, err := source.Snapshot(ctx, pruned-1)
			if err == nil {
				return &start
			} else if tries%quietRounds == 0 && ctx.Err() == nil {
				s.Log.Warn("pruned blocks come too slowly, and a snapshot could not be had", "source", source.String(), "error", err)
			}
		}
		tries++
	}
}
