package validator

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tidewell/quayside/internal/core/era"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/data"
	"github.com/tidewell/quayside/internal/ledgerclient"
	"github.com/tidewell/quayside/internal/node/validator/comet"
	"github.com/tidewell/quayside/internal/sys/clock"
)

const catchUpRetry = 200 * time.Millisecond

// errEnough ends a run of blocks that has reached its goal.
var errEnough = errors.New("no more blocks are wanted")

// errForked means that a quorum has signed a block which does not follow this node's.
var errForked = errors.New("the validators have signed two different blocks for one height")

// catchUp fetches blocks as any reader does, whenever the node is two or more
// behind, or stays one behind. Gossip brings one block at a time, and from every
// peer at once, and CometBFT's own block sync runs only at a start.
func (n *node) catchUp(ctx context.Context) error {
	peers := n.peers.Client
	if peers == nil {
		return nil
	}
	for inStep := time.Now(); clock.Sleep(ctx, comet.WatchInterval); {
		rose, sighted := n.engine().TipRose(), n.tipRose.Next()
		height, tip := n.store.Height(), n.tip()
		if tip <= height {
			select {
			case <-rose:
			case <-sighted:
			case <-ctx.Done():
			}
			inStep = time.Now()
		}
		if tip <= height || tip == height+1 && n.engine().Tip() == tip && time.Since(inStep) < n.timing.Fresh {
			continue
		}
		if tip > height+1 || n.engine().TakesPart() {
			n.log.Info("behind; fetching blocks from peers", "height", height, "tip", tip)
		}
		to, err := n.follow(ctx, uint64(height+1), n.ingest)
		if to != nil {
			err = n.prepareLeap(ctx, to)
		}
		if _, leap := errors.AsType[*leapError](err); leap || diskFailed(err) {
			return err
		}
		if err := n.learnFromClient(); diskFailed(err) {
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
	if err := n.learnFromClient(); err != nil {
		return err
	}
	switch e := n.eraAt(b.Height); {
	case e.Name() != b.Record.Block.ChainID || n.barred(e, b.Height):
		return fmt.Errorf("a peer gave a block %d that an act drops", b.Height)
	case e.ID != n.engine().Era.ID && b.Height > uint64(n.store.Height()):
		<-ctx.Done() // the term is about to end, and the next goes on from here
		return ctx.Err()
	}
	if err := n.chunks.Secure(ctx, ledger.References(b.Txs), data.Among(b.Data)); err != nil {
		return err
	}
	if err := n.engine().Ingest(ctx, b.Record); err != nil {
		if err := n.conflictWith(b); err != nil {
			n.fail(err)
		}
		return err
	}
	if n.store.Height() >= n.tip() {
		return errEnough
	}
	return nil
}

// conflictWith says why a signed block cannot follow this node's last, if the fault is not in the block.
func (n *node) conflictWith(b ledgerclient.Block) error {
	p := n.app.Progress()
	if uint64(p.Height+1) != b.Height {
		return nil
	}
	if b.Height > n.engine().Era.First {
		last, err := n.store.load(p.Height)
		if err != nil {
			return n.store.explain(p.Height, err)
		}
		if ours, theirs := last.Commit.BlockID.Hash, b.Record.Block.LastBlockID.Hash; !bytes.Equal(ours, theirs) {
			if n.restoredSince(n.engine().Era.Number) {
				return errDisowned
			} else if p := n.pending(); p != nil && p.Opens.Kind == era.Restore {
				return nil // its owner has chosen a chain, and the act has yet to gather its votes
			}
			return fmt.Errorf("%w: block %d is %s here, and %s at its peers", errForked, p.Height, ours, theirs)
		}
	}
	if p.Hash == b.PriorState {
		return nil
	}
	n.app.mu.RLock()
	defer n.app.mu.RUnlock()
	return cmp.Or(n.app.state.CheckImage(), fmt.Errorf("after block %d: %w", p.Height, ledgerclient.ErrStateMismatch))
}
