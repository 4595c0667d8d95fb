package validator

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/tidewell/quayside/internal/ledgerclient"
	"github.com/tidewell/quayside/internal/node/validator/oldblocks"
	"github.com/tidewell/quayside/internal/sys/clock"
)

// fillGap goes back to block 1, and finds what the node lacks: what a leap has passed over, or a lost catalog listed.
// It looks for released blocks in the archive first, and fetches all others from its peers.
func (n *node) fillGap(ctx context.Context) error {
	reached := func(height int64) { n.store.keepFrom(min(height, n.store.oldestHeight())) }
	for from := max(n.store.oldestHeight(), n.store.due.Load()); from > 1; reached(from) {
		n.awaitTip(ctx)
		next, err := n.heldFromBelow(from)
		if err == nil && next == from {
			n.store.keepFrom(from)
			next, err = n.fillBelow(ctx, from, reached)
		}
		if err := errors.Join(err, ctx.Err()); err != nil {
			return err
		}
		from = next
	}
	return nil
}

// awaitTip holds up work on old blocks while the node is behind, since its vote comes first.
func (n *node) awaitTip(ctx context.Context) {
	for n.tip() > n.store.Height()+1 && ctx.Err() == nil {
		clock.Sleep(ctx, n.timing.Block)
	}
}

// yielding is a client that leaves the link to its node while that is behind.
type yielding struct {
	*ledgerclient.Client
	node *node
}

func (y yielding) Follow(ctx context.Context, from uint64, use func(ledgerclient.Block) error) error {
	return y.Client.Follow(ctx, from, func(b ledgerclient.Block) error {
		y.node.awaitTip(ctx)
		return use(b)
	})
}

// heldFromBelow returns a lower block from which the node has all up to a height, or else that height.
func (n *node) heldFromBelow(height int64) (int64, error) {
	// The disk comes first, since a block is listed before it leaves that.
	if height > n.store.oldestHeight() && exists(n.store.path(height-1)) || n.holds(height-1) {
		return height - 1, nil
	}
	from, err := n.keeper.RunBelow(uint64(height))
	return int64(from), err
}

// holds reports whether a block and its chunks are whole on the disk.
func (n *node) holds(height int64) bool {
	return n.store.read(height, func(r storedRecord) (err error) {
		for _, label := range r.labels {
			err = errors.Join(err, n.chunks.Stream(label.Number, label.Hash, func(int, io.Reader) error { return nil }))
		}
		return err
	}) == nil
}

// fillBelow gets the block before a height, and perhaps more. It returns the lowest.
func (n *node) fillBelow(ctx context.Context, height int64, reached func(int64)) (int64, error) {
	k, last := n.keeper, height-1
	if last >= n.store.due.Load() {
		if err := k.refetch(ctx, last); err != nil {
			return 0, fmt.Errorf("it lacks the blocks before %d: %w", height, err)
		}
		if last < n.store.due.Load() { // it was released meanwhile
			k.moving.wake.Notify()
		}
		return last, nil
	}
	after, err := n.record(ctx, height)
	if err != nil {
		return 0, err
	}
	onDisk, err := n.store.highestBelow(last)
	listed, listErr := k.Below(uint64(last))
	if err := errors.Join(err, listErr); err != nil {
		return 0, err
	}
	want := oldblocks.Want{From: max(uint64(onDisk), listed) + 1, Through: uint64(last), End: oldblocks.ParentOf(after), Source: k.peers}
	want.Listed = func(from uint64) {
		k.filling.failure.Store(nil)
		reached(int64(from))
	}
	return int64(want.From), k.Cover(ctx, want)
}

// highestBelow returns the last block on the disk before a height, or 0.
func (s *blockStore) highestBelow(height int64) (int64, error) {
	folders, err := numbered(s.dir)
	for _, folder := range slices.Backward(below(folders, height/blocksPerDir+1)) {
		files, err := numbered(folders[folder])
		if heights := below(files, height); len(heights) > 0 || err != nil {
			return slices.Max(append(heights, 0)), err
		}
	}
	return 0, err
}
