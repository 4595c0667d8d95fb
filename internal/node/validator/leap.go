package validator

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewell/quayside/internal/core/era"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/ledgerclient"
	"github.com/tidewell/quayside/internal/node/validator/comet"
	"github.com/tidewell/quayside/internal/sys/clock"
)

const (
	// checkpointPatience bounds the first try at a checkpoint, so that a peer that hangs cannot keep the others from being asked again.
	checkpointPatience = time.Minute
	// longChase is how long a node may expect to take over the blocks that it lacks, before it looks for a checkpoint.
	longChase = 10 * time.Second
)

// leapError ends a run of the node, so that the next starts from a peer's checkpoint.
type leapError struct {
	to savedState
	// forgets is the era in which the node's record of votes can no longer pass for whole, if any.
	forgets *era.Era
}

func (*leapError) Error() string { return "starting again from a peer's checkpoint" }

// land writes what the next run starts from. Blocks that a node chooses to pass over
// could have shown it votes that its disk has lost, so it must assume that they would.
func (l *leapError) land(s *setup) error {
	if l.forgets != nil {
		if err := comet.MarkForgetful(s.disk.consensus(), *l.forgets); err != nil {
			return err
		}
	}
	return s.disk.save(s.id, l.to)
}

// shortcut is a peer's checkpoint, and the first of the blocks before it that the node must hold to vote.
type shortcut struct {
	ledgerclient.Checkpoint
	from   uint64
	chosen bool // no peer has pruned the blocks that it passes over
}

// follow passes the peers' blocks to use, until that fails. If peers have pruned the next block and
// none gives it in good time, or if the node is far behind, it returns a later checkpoint instead.
func (n *node) follow(ctx context.Context, from uint64, use func(context.Context, ledgerclient.Block) error) (to *shortcut, err error) {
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

// awaitShortcut looks for a checkpoint if the node is in a long chase, or if blocks come at under twice the ledger's pace. One
// peer's word that it has pruned is then enough, since it may have the only disk, and a checkpoint is checked in any case.
func (n *node) awaitShortcut(ctx context.Context, next *atomic.Uint64) *shortcut {
	patience, enough := checkpointPatience, uint64(2*n.timing.Overdue/n.timing.Block)
	fetch := func(after uint64) (ledgerclient.Checkpoint, error) {
		try, cancel := context.WithTimeout(ctx, patience)
		defer cancel()
		checkpoint, err := n.peers.Checkpoint(try, n.hooks.Machines, after)
		if errors.Is(err, context.DeadlineExceeded) {
			patience *= 2
		}
		return checkpoint, err
	}
	var askedAt uint64 // the tip when a checkpoint was last of no use
	for {
		before, tipBefore := next.Load(), uint64(n.tip())
		if !clock.Sleep(ctx, n.timing.Overdue) {
			return nil
		}
		at, tip := next.Load(), uint64(n.tip())
		if at-before < enough {
			if pruning := n.peers.Pruning(ctx, at); pruning.ByAny {
				checkpoint, err := fetch(max(pruning.Through, at))
				if err == nil {
					return &shortcut{Checkpoint: checkpoint, from: checkpoint.Oldest()}
				} else if ctx.Err() == nil {
					n.log.Warn("peers have pruned the next block, and none gave a checkpoint; trying again", "cause", err)
				}
				continue
			}
		}
		// A ledger that stands still may need this node's vote, which a disk that counts as old can withhold.
		if tip > askedAt+checkpointBlocks && n.inLongChase(int64(tip-at), int64(at-before)-int64(tip-tipBefore)) && (tip > tipBefore || n.hasForgotten()) {
			checkpoint, err := fetch(0)
			if err == nil && n.heldFrom(checkpoint) > next.Load()+checkpointBlocks {
				return &shortcut{Checkpoint: checkpoint, from: n.heldFrom(checkpoint), chosen: true}
			}
			askedAt = tip
		}
	}
}

// hasForgotten reports whether the node's disk counts as old or empty already, so that a leap costs its vote nothing.
func (n *node) hasForgotten() bool {
	record, err := comet.ReadRecord(n.disk.consensus(), n.engine().Era)
	return err == nil && !record.Kept
}

// inLongChase judges a node that lacks so many blocks, and has gained so many on the ledger in the last interval.
func (n *node) inLongChase(lacks, gained int64) bool {
	return lacks > checkpointBlocks && float64(lacks)*n.timing.Overdue.Seconds() > float64(gained)*longChase.Seconds()
}

// heldFrom returns the first block that a node must have before it votes from a checkpoint. Those since the last final batch
// may be an idle ledger's whole life. If they hold nothing undecided, a node that fills its gap can fetch them later.
func (n *node) heldFrom(c ledgerclient.Checkpoint) uint64 {
	if s, open := c.State, 2*c.State.Limits().BatchBlocks; n.store.keepsAll && s.Sealed() == s.Final().Batch && s.Height() > open {
		return max(s.Height()-open, c.Oldest())
	}
	return c.Oldest()
}

// prepareLeap fetches the blocks before a checkpoint that undecided batches still need, and the one after it, which
// proves it to the next node that asks. Until the checkpoint is saved they are stray files, so a crash loses only time.
func (n *node) prepareLeap(ctx context.Context, to *shortcut) (err error) {
	leap := new(leapError)
	for to != nil {
		height := to.State.Height()
		leap.to = savedState{oldest: int64(to.from), encoded: to.Encode()}
		cause := "peers have pruned the next block"
		if to.chosen || leap.forgets != nil {
			cause, leap.forgets = "far behind", new(to.State.Era())
		}
		n.log.Info(cause+"; moving to a checkpoint", "checkpoint", height, "oldest", to.from)
		to, err = n.follow(ctx, to.from, func(_ context.Context, b ledgerclient.Block) error {
			n.chunks.Retain(ledger.References(b.Txs))
			if err := n.keeper.write(b); err != nil || b.Height <= height {
				return err
			}
			return errEnough
		})
		if errors.Is(err, errEnough) {
			return cmp.Or(n.learnFromClient(), error(leap))
		}
	}
	return err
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
