package validator

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/data"
	"github.com/tidewell/quayside/internal/ledgerclient"
	"github.com/tidewell/quayside/internal/node/validator/comet"
	"github.com/tidewell/quayside/internal/sys/clock"
)

const catchUpRetry = 200 * time.Millisecond

// errEnough ends a run of blocks that has reached its goal.
var errEnough = errors.New("no more blocks are wanted")

// leapError ends a run of the node, so that the next starts from a peer's checkpoint.
type leapError struct{ to savedState }

func (*leapError) Error() string { return "starting again from a peer's checkpoint" }

// catchUp fetches blocks as any reader does, whenever the node is two or more
// behind, or stays one behind. Gossip brings one block at a time, and from every
// peer at once, and CometBFT's own block sync runs only at a start.
func (n *node) catchUp(ctx context.Context) error {
	peers := n.peers.Client
	if peers == nil {
		return nil
	}
	peers.Reuse(n.atHand)
	for inStep := time.Now(); clock.Sleep(ctx, comet.WatchInterval); {
		rose := n.engine.TipRose()
		height, tip := n.store.Height(), n.engine.Tip()
		if tip <= height {
			select {
			case <-rose:
			case <-ctx.Done():
			}
			inStep = time.Now()
		}
		if tip <= height || tip == height+1 && time.Since(inStep) < n.timing.Fresh {
			continue
		}
		n.log.Info("behind; fetching blocks from peers", "height", height, "tip", tip)
		err := peers.Follow(ctx, uint64(height+1), func(b ledgerclient.Block) error { return n.ingest(ctx, b) })
		if errors.Is(err, ledgerclient.ErrPruned) {
			err = n.prepareLeap(ctx, peers)
		}
		if _, leap := errors.AsType[*leapError](err); leap || diskFailed(err) {
			return err
		}
		if !errors.Is(err, errEnough) && ctx.Err() == nil {
			n.log.Warn("could not catch up; trying again", "cause", err)
			peers.Rotate()
			clock.Sleep(ctx, catchUpRetry)
		}
	}
	return nil
}

// ingest hands a fetched block to consensus, once its chunks are on the disk.
func (n *node) ingest(ctx context.Context, b ledgerclient.Block) error {
	if err := n.chunks.Secure(ctx, ledger.References(b.Txs), data.Among(b.Data)); err != nil {
		return err
	}
	if err := n.engine.Ingest(ctx, b.Record); err != nil {
		if p := n.app.Progress(); uint64(p.Height+1) == b.Height && p.Hash != b.PriorState {
			n.fail(fmt.Errorf("after block %d: %w", p.Height, ledgerclient.ErrStateMismatch))
		}
		return err
	}
	if n.store.Height() >= n.engine.Tip() {
		return errEnough
	}
	return nil
}

// prepareLeap is for a node whose next block has been pruned everywhere. It fetches
// a checkpoint, and the blocks before it that undecided batches still need. Until
// the checkpoint is saved they are stray files, so a crash loses only time.
func (n *node) prepareLeap(ctx context.Context, peers *ledgerclient.Client) error {
	checkpoint, err := peers.Checkpoint(ctx, n.hooks.Machines, uint64(n.store.Height()+1))
	if err != nil {
		return err
	}
	oldest, height := max(checkpoint.State.Final().SealedAt, 1), checkpoint.State.Height()
	n.log.Info("peers have pruned the next block; moving to a checkpoint", "checkpoint", height, "oldest", oldest)
	err = peers.Follow(ctx, oldest, func(b ledgerclient.Block) error {
		block, err := comet.Encode(b.Record)
		if err != nil {
			return err
		}
		for i, label := range ledger.References(b.Txs) {
			if err := n.chunks.Write(label, b.Data[i]); err != nil {
				return err
			}
		}
		if err := n.store.write(block); err != nil || b.Height < height {
			return err
		}
		return errEnough
	})
	if !errors.Is(err, errEnough) {
		return err
	}
	return &leapError{savedState{oldest: int64(oldest), encoded: checkpoint.Encode()}}
}
