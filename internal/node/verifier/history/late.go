package history

import (
	"context"
	"encoding/binary"
	"slices"
	"sync"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/node/verifier/history/segmentlog"
	"github.com/tidewell/quayside/internal/node/verifier/history/volumes"
)

// A node that starts from a snapshot never saw how the batches up to it began, so it cannot tell their
// stories when they are decided. Those come late, from a lender or a refill, and are stored with the next block.

// storiesPerBlock are asked of a lender at a time.
const storiesPerBlock = 256

type lateStories struct {
	mu      sync.Mutex
	waiting []*api.GetDisputeResponse
	stored  chan struct{} // is closed once those are
}

func (l *lateStories) add(stories []*api.GetDisputeResponse) <-chan struct{} {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.stored == nil {
		l.stored = make(chan struct{})
	}
	l.waiting = append(l.waiting, stories...)
	return l.stored
}

// storeWith has write store a block with the stories that wait.
func (l *lateStories) storeWith(b Block, write func(*Block) error) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	b.Decided = slices.Concat(l.waiting, b.Decided)
	err := write(&b)
	if err == nil && l.stored != nil {
		close(l.stored)
		l.waiting, l.stored = nil, nil
	}
	return err
}

// Tell stores those of a block's stories that history lacks or tells otherwise, and returns once they are on the disk.
// Any goroutine but the writer may call it.
func (s *Store) Tell(ctx context.Context, height uint64, stories []*api.GetDisputeResponse) error {
	var untold []*api.GetDisputeResponse
	for _, story := range stories {
		told, err := s.storyOf(ctx, story.Batch.Number, height-1, height)
		if told == nil && err == nil {
			told, err = s.storyOf(ctx, story.Batch.Number, 0, segmentlog.Everything.Through)
		}
		if err != nil {
			return err
		} else if told == nil || !sameRoots(told.Batch, story.Batch) {
			untold = append(untold, story)
		}
	}
	if len(untold) == 0 {
		return nil
	}
	select {
	case <-s.late.add(untold):
		return s.Sync()
	case <-ctx.Done():
		return ctx.Err()
	}
}

// sameRoots compares no more, since each node tells the rest from its own side.
func sameRoots(a, b *api.Batch) bool {
	return a.GetFinalRoot() == b.GetFinalRoot() && a.GetInvalidRoots() == b.GetInvalidRoots()
}

// borrowStories asks the lenders for the next of those that the node cannot tell.
func (a *archiver) borrowStories(ctx context.Context) error {
	last := a.Node.TrustedFinal()
	if last == 0 || a.nextStory > last || a.store.View().Start().Height > 0 {
		return nil
	}
	if a.nextStory == 0 {
		first, err := a.firstUntold(ctx, last)
		if err != nil {
			return err
		}
		a.nextStory = first
	}
	for asked := 0; a.nextStory <= last && asked < storiesPerBlock; a.nextStory++ {
		if has, err := a.store.HasDispute(ctx, a.nextStory); err != nil {
			return err
		} else if has {
			continue
		}
		story, err := volumes.Ask(ctx, &a.rota, a.Lenders, func(ctx context.Context, l Lender) (*api.GetDisputeResponse, error) { return l.Story(ctx, a.nextStory) })
		if err != nil {
			return err
		}
		a.store.late.add([]*api.GetDisputeResponse{story})
		asked++
	}
	return nil
}

// firstUntold returns the lowest batch, up to one more than last, whose story history may lack.
func (a *archiver) firstUntold(ctx context.Context, last uint64) (uint64, error) {
	for ; last > 0; last-- {
		if has, err := a.store.HasDispute(ctx, last); err != nil {
			return 0, err
		} else if has {
			break
		}
	}
	borrowed, _ := a.store.Borrowed()
	if len(borrowed) == 0 {
		return last + 1, nil
	}
	// A lender may itself have stored earlier ones late, after the blocks that it lent.
	return volumes.Ask(ctx, &a.rota, a.Lenders, func(ctx context.Context, l Lender) (uint64, error) {
		return l.LowestStory(ctx, borrowed[0].To.Height, last+1)
	})
}

// LowestStory returns the lowest batch below another whose story is stored after a height, or else that other.
func (v View) LowestStory(after, below uint64) (uint64, error) {
	const mostLate = 100_000 // five weeks' worth
	lowest, count := below, 0
	for r, err := range v.Between(after, v.End().Height).numbered(batches, 1, max(below, 1)-1) {
		if err != nil {
			return 0, err
		} else if count == mostLate || len(r.Payload) < batchPrefixBytes {
			return 1, nil
		}
		lowest, count = min(lowest, binary.LittleEndian.Uint64(r.Payload)), count+1
	}
	return lowest, nil
}
