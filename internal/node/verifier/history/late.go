package history

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/node/verifier/history/segmentlog"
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
	for first := last; a.nextStory == 0; first-- {
		if has, err := a.store.HasDispute(ctx, first); err != nil {
			return err
		} else if has || first == 0 {
			a.nextStory = first + 1
		}
	}
	for end := min(last+1, a.nextStory+storiesPerBlock); a.nextStory < end; a.nextStory++ {
		story, err := a.borrowStory(ctx, a.nextStory)
		if err != nil {
			return err
		}
		a.store.late.add([]*api.GetDisputeResponse{story})
	}
	return nil
}

func (a *archiver) borrowStory(ctx context.Context, batch uint64) (_ *api.GetDisputeResponse, failures error) {
	for _, lender := range a.Lenders {
		story, err := lender.Story(ctx, batch)
		if err == nil {
			return story, nil
		}
		failures = errors.Join(failures, fmt.Errorf("%v: %w", lender, err))
	}
	return nil, failures
}
