package ledger

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/cometbft/cometbft/consensus"

	"github.com/tidewell/quayside/internal/ledger/signed"
	"github.com/tidewell/quayside/internal/uplink"
	"github.com/tidewell/quayside/internal/wake"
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
	var addresses []string
	for _, peer := range n.cfg.Peers {
		if peer.Key != n.self {
			addresses = append(addresses, peer.API)
		}
	}
	if len(addresses) == 0 {
		return nil
	}
	peers, err := uplink.New(n.genesis, addresses)
	if err != nil {
		return err
	}
	defer peers.Close()
	for inStep := time.Now(); wake.Sleep(ctx, watchInterval); {
		height, tip := n.store.Height(), n.engine.rollCall.knownTip()
		if tip <= height {
			inStep = time.Now()
		}
		if tip <= height || tip == height+1 && time.Since(inStep) < n.timing.fresh {
			continue
		}
		n.log.Info("behind; fetching blocks from peers", "height", height, "tip", tip)
		err := peers.Follow(ctx, uint64(height+1), n.ingest)
		if errors.Is(err, uplink.ErrPruned) {
			err = n.prepareLeap(ctx, peers)
		}
		if _, leap := errors.AsType[*leapError](err); leap || diskFailed(err) {
			return err
		}
		if !errors.Is(err, errEnough) && ctx.Err() == nil {
			n.log.Warn("could not catch up; trying again", "cause", err)
			peers.Rotate()
			wake.Sleep(ctx, catchUpRetry)
		}
	}
	return nil
}

// ingest hands a fetched block to consensus, which may get it by gossip meanwhile.
func (n *node) ingest(b uplink.Block) error {
	e, record := n.engine, b.Record
	if record.Block.Height > n.store.Height() {
		candidate, err := consensus.NewIngestCandidate(record.Block, record.Parts(), record.Commit, nil, e.executor.ValidateBlock)
		if err == nil {
			err = candidate.Verify(e.consensus.GetState())
		}
		if err == nil {
			err = e.consensus.IngestVerifiedBlock(candidate)
		}
		if err != nil && record.Block.Height > n.store.Height() {
			if p := n.app.progress.Load(); p.height+1 == record.Block.Height && p.hash != b.PriorState {
				n.fail(fmt.Errorf("after block %d: %w", p.height, uplink.ErrStateMismatch))
			}
			return fmt.Errorf("block %d: %w", b.Height, err)
		}
	}
	if n.store.Height() >= e.rollCall.knownTip() {
		return errEnough
	}
	return nil
}

// prepareLeap is for a node whose next block has been pruned everywhere. It fetches
// a checkpoint, and the blocks before it that undecided batches still need. Until
// the checkpoint is saved they are stray files, so a crash loses only time.
func (n *node) prepareLeap(ctx context.Context, peers *uplink.Client) error {
	checkpoint, err := peers.Checkpoint(ctx, n.hooks.Machines, uint64(n.store.Height()+1))
	if err != nil {
		return err
	}
	oldest, height := max(checkpoint.State.Final().SealedAt, 1), checkpoint.State.Height()
	n.log.Info("peers have pruned the next block; moving to a checkpoint", "checkpoint", height, "oldest", oldest)
	err = peers.Follow(ctx, oldest, func(b uplink.Block) error {
		parts := b.Record.Parts()
		if !parts.HasHeader(b.Record.Commit.BlockID.PartSetHeader) {
			return fmt.Errorf("block %d is not encoded as it was signed", b.Height)
		}
		if err := n.store.write(int64(b.Height), signed.EncodeRecord(b.Record.Commit, parts)); err != nil || b.Height < height {
			return err
		}
		return errEnough
	})
	if !errors.Is(err, errEnough) {
		return err
	}
	return &leapError{savedState{oldest: int64(oldest), encoded: checkpoint.Encode()}}
}
