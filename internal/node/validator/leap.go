package validator

import (
	"cmp"
	"context"
	"errors"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/ledgerclient"
	"github.com/tidewell/quayside/internal/node/validator/comet"
	"github.com/tidewell/quayside/internal/sys/clock"
)

// checkpointPatience bounds the first try at a checkpoint, so that a peer that hangs cannot keep the others from being asked again.
const checkpointPatience = time.Minute

// leapError ends a run of the node, so that the next starts from a peer's checkpoint.
type leapError struct{ to savedState }

func (*leapError) Error() string { return "starting again from a peer's checkpoint" }

// follow passes the peers' blocks to use, until that fails. If peers have pruned the
// next block, and none gives it in good time, it returns a later checkpoint instead.
func (n *node) follow(ctx context.Context, from uint64, use func(context.Context, ledgerclient.Block) error) (to *ledgerclient.Checkpoint, err error) {
	ctx, stop := context.WithCancel(ctx)
	var next atomic.Uint64
	next.Store(from)
	var search sync.WaitGroup
	search.Go(func() {
		to = n.awaitShortcut(ctx, &next)
		stop()
	})
	for again := true; again; again = errors.Is(err, ledgerclient.ErrPruned) && clock.Sleep(ctx, catchUpRetry) {
		err = n.peers.Follow(ctx, next.Load(), func(b ledgerclient.Block) error {
			defer next.Store(b.Height + 1)
			return use(ctx, b)
		})
	}
	stop()
	search.Wait()
	if errors.Is(err, errEnough) || diskFailed(err) {
		return nil, err
	}
	return to, err
}

// leapIfPruned is for a node that waits for the next block's chunks. Consensus is held up
// meanwhile, even at a start, so nothing else would notice that peers have pruned them.
func (n *node) leapIfPruned(ctx context.Context) {
	var next atomic.Uint64
	next.Store(uint64(n.store.Height() + 1))
	if to := n.awaitShortcut(ctx, &next); to != nil {
		if err := n.prepareLeap(ctx, to); ctx.Err() == nil {
			n.fail(err)
		}
	}
}

// awaitShortcut looks for a checkpoint whenever blocks come at under twice the ledger's pace. One peer's word
// that it has pruned is enough, since it may have the only disk, and a checkpoint is checked in any case.
func (n *node) awaitShortcut(ctx context.Context, next *atomic.Uint64) *ledgerclient.Checkpoint {
	patience, enough := checkpointPatience, uint64(2*n.timing.Overdue/n.timing.Block)
	for before := next.Load(); clock.Sleep(ctx, n.timing.Overdue); before = next.Load() {
		if next.Load()-before >= enough {
			continue
		}
		pruning := n.peers.Pruning(ctx, next.Load())
		if !pruning.ByAny {
			continue
		}
		try, cancel := context.WithTimeout(ctx, patience)
		checkpoint, err := n.peers.Checkpoint(try, n.hooks.Machines, max(pruning.Through, next.Load()))
		cancel()
		if err == nil {
			return &checkpoint
		} else if errors.Is(err, context.DeadlineExceeded) {
			patience *= 2
		}
		if ctx.Err() == nil {
			n.log.Warn("peers have pruned the next block, and none gave a checkpoint; trying again", "cause", err)
		}
	}
	return nil
}

// prepareLeap fetches the blocks before a checkpoint that undecided batches still need, and the one after it, which
// proves it to the next node that asks. Until the checkpoint is saved they are stray files, so a crash loses only time.
func (n *node) prepareLeap(ctx context.Context, to *ledgerclient.Checkpoint) (err error) {
	for to != nil {
		checkpoint := *to
		oldest, height := checkpoint.Oldest(), checkpoint.State.Height()
		n.log.Info("peers have pruned the next block; moving to a checkpoint", "checkpoint", height, "oldest", oldest)
		to, err = n.follow(ctx, oldest, func(_ context.Context, b ledgerclient.Block) error {
			if err := n.keep(b); err != nil || b.Height <= height {
				return err
			}
			return errEnough
		})
		if errors.Is(err, errEnough) {
			return cmp.Or(n.learnFromClient(), error(&leapError{savedState{oldest: int64(oldest), encoded: checkpoint.Encode()}}))
		}
	}
	return err
}

// keep puts a block that consensus will not see on the disk, after its chunks.
func (n *node) keep(b ledgerclient.Block) error {
	block, err := comet.Encode(b.Record)
	if err != nil {
		return err
	}
	labels := ledger.References(b.Txs)
	n.chunks.Retain(labels)
	for i, label := range labels {
		if err := n.chunks.Write(label, b.Data[i]); err != nil {
			return err
		}
	}
	return n.store.write(block)
}

// retainStrays keeps the chunks of the blocks that an unfinished leap has left. A start
// replays those blocks once the node has reached them, whichever way it gets there.
func (n *node) retainStrays() error {
	heights, err := n.store.heightsAbove(n.store.Height())
	for _, height := range heights {
		_ = n.store.read(height, func(r storedRecord) error { // one that cannot be read is fetched again
			n.chunks.Retain(r.labels)
			return nil
		})
	}
	return err
}

// fillGap fetches the blocks that a leap has passed over, newest first, for a node that is to keep them all.
func (n *node) fillGap(ctx context.Context) error {
	if !n.store.keepsAll || n.peers.Client == nil {
		return nil
	}
	for height := n.store.oldestHeight() - 1; height > 0 && ctx.Err() == nil; height-- {
		if !n.holds(height) {
			b, err := n.awaitOld(ctx, uint64(height))
			if err != nil {
				return nil //nolint:nilerr // the node is stopping
			}
			if err := n.keep(b); err != nil {
				return err
			}
		}
		n.store.keepFrom(height)
	}
	return nil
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

// awaitOld waits for a peer that has a block which the others have pruned, until ctx ends.
func (n *node) awaitOld(ctx context.Context, height uint64) (ledgerclient.Block, error) {
	for warned := false; ; warned = true {
		b, err := n.peers.Block(ctx, height)
		if !errors.Is(err, ledgerclient.ErrPruned) {
			return b, err
		}
		if !warned {
			n.log.Warn("this node's history has a gap, which no peer that is up can fill; keep every other unpruned disk and backup", "missing", height)
		}
		if !clock.Sleep(ctx, n.timing.Overdue) {
			return b, ctx.Err()
		}
	}
}
