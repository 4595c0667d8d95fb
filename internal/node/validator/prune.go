package validator

import (
	"context"
	"time"

	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/data"
)

// keepFrom returns the lowest block that pruning must leave, given a checkpoint of state.
//
// Every undecided batch, and so every dispute, is after the block that sealed the
// last final batch. A verifier's snapshot is of a final batch, and carries the
// withdrawals that are unpaid. keep is the margin for snapshots that are older,
// and is never less than the window in force, which a decree can change. A verifier that has
// been down for longer has lost its promise anyway, and can start again from a snapshot.
func keepFrom(state *ledger.State, keep uint64) int64 {
	sealed, margin := state.Final().SealedAt, max(keep, state.Game().Params().Window)
	if keep != 0 && sealed > margin {
		return int64(sealed - margin)
	}
	return 1
}

// prune removes chunks before their blocks, which alone say how far to go.
func (d storage) prune(store *blockStore, oldest int64) error {
	if store.keepsAll {
		return nil
	}
	store.keepFrom(oldest)
	through, err := store.lastChunkBelow(oldest)
	if err == nil && through > 0 {
		err = data.NewFiles(d.chunks()).Prune(through)
	}
	if err != nil {
		return err
	}
	return store.prune()
}

// makeRoom archives or prunes a full disk as far as its last checkpoint allows, and reports whether that is further than before.
// It writes only afterwards, since a node that has stopped for room cannot save the checkpoint that those usually follow.
func (s *setup) makeRoom(ctx context.Context) bool {
	checkpoint, kept, err := s.disk.restore(s.genesis, s.hooks.Machines)
	if err != nil {
		return false
	}
	if s.cfg.KeepBlocks == 0 {
		moved, err := s.archiveAWhile(ctx, checkpoint.State)
		if err != nil {
			s.log.Error("the disk is full, and old blocks cannot move", "archive", s.archive.String(), "cause", err)
		}
		return moved
	}
	oldest := keepFrom(checkpoint.State, s.cfg.KeepBlocks)
	if oldest <= kept {
		return false
	}
	s.log.Warn("the disk is full; pruning before anything else", "from_block", kept, "to_block", oldest)
	return s.disk.prune(newBlockStore(s.disk.blocks(), kept, false), oldest) == nil &&
		s.disk.save(s.id, savedState{oldest: oldest, encoded: checkpoint.Encode()}) == nil
}

// archiveAWhile leaves the rest to the running node.
func (s *setup) archiveAWhile(ctx context.Context, saved *ledger.State) (moved bool, _ error) {
	const aWhile = 10 * time.Second
	k, err := s.idleKeeper()
	if err != nil {
		return false, err
	}
	k.release(neededFrom(saved))
	began := time.Now()
	err = k.moveDue(ctx, func() bool {
		moved = true
		return time.Since(began) < aWhile
	})
	return moved, err
}
