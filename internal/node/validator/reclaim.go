package validator

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/tidewell/quayside/internal/core/era"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/ledgerclient"
	"github.com/tidewell/quayside/internal/ledgerclient/signed"
	"github.com/tidewell/quayside/internal/node/validator/oldblocks"
	"github.com/tidewell/quayside/internal/sys/disk"
)

// ErrArchiveInDoubt means that an archive may have blocks which it has not given.
var ErrArchiveInDoubt = errors.New("its disk may not be mounted, or its copy not finished")

// Reclaim runs the blocks that the node's archive has after its last, so that a restore does not give them up. It fails, and keeps
// none, if the archive may have still more, unless those need not come from here: it is told each height that is in doubt.
// After an error, the home must be closed.
func (s *Stopped) Reclaim(ctx context.Context, needless func(height uint64) bool, progress func(height uint64)) error {
	n := s.n
	if n.pending() != nil && !n.restored {
		return nil // it has signed for its cut
	}
	last, err := n.lastRecord()
	if err != nil {
		return err
	}
	n.keeper.Introduce = n.learnFromBlock
	run := func(b ledgerclient.Block) error {
		if b.PriorState != n.app.Progress().Hash {
			return ledgerclient.ErrStateMismatch
		}
		progress(b.Height)
		last = b.Record
		_, err := n.app.apply(b.Txs, b.Time, b.Data...)
		return err
	}
	tail, from := n.keeper.Tail(), n.app.state.Height()+1
	var recent []oldblocks.Entry
	old, err := n.keeper.Ahead(ctx, last, run)
	inVolumes := n.app.state.Height()
	if err == nil {
		recent, err = tail.Ahead(ctx, last, run)
	}
	if err == nil {
		err = n.checkReclaimed(ctx, needless)
	}
	if err != nil || len(old)+len(recent) == 0 {
		return err
	}
	if err := disk.MkdirAll(n.disk.restoredMark()); err != nil {
		return err
	}
	// As in a leap, only the blocks that must not depend on the archive come to the disk.
	from = min(max(n.keeper.SpanStart(neededFrom(s.State())), from), inVolumes+1)
	if err := errors.Join(n.keeper.bringBack(ctx, n.keeper.Store, old, from), n.keeper.bringBack(ctx, tail, recent, from)); err != nil {
		return err
	}
	checkpoint := ledgerclient.Checkpoint{State: s.State(), NextStart: n.app.Progress().NextStart}
	if err := n.disk.save(n.id, savedState{oldest: int64(from), encoded: checkpoint.Encode()}); err != nil {
		return err
	}
	if err := n.open(ctx); err != nil {
		return err
	}
	return s.Learn()
}

// bringBack writes the entries' blocks from a height on to the disk.
func (k *keeper) bringBack(ctx context.Context, store *oldblocks.Store, entries []oldblocks.Entry, from uint64) error {
	for _, e := range entries {
		for height := max(from, e.From); height <= e.Through; height++ {
			b, err := store.Load(ctx, e.Volume, height)
			if err == nil {
				err = k.write(b)
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// checkReclaimed returns nil if the archive shows that it ends by the last block that has been run.
func (n *node) checkReclaimed(ctx context.Context, needless func(height uint64) bool) error {
	last := n.app.state.Height()
	reach, err := n.keeper.Reach(ctx, neededFrom(n.app.state), last)
	if err == nil {
		var inTail uint64
		inTail, err = n.keeper.Tail().Reach(ctx, last, last)
		reach = max(reach, inTail)
	}
	tooYoung := n.hooks.Now().Sub(n.genesis.Created).Abs() < time.Duration(n.keeper.Span/2)*n.timing.Block // for any volume
	switch {
	case err != nil:
		return err
	case reach > last && !needless(reach):
		return fmt.Errorf("%s lists blocks up to %d, but block %d is missing, damaged or of another history; %w", n.archive, reach, last+1, ErrArchiveInDoubt)
	case reach == 0 && !n.archive.Unused() && !tooYoung && n.store.keepsAll && !needless(math.MaxUint64):
		return fmt.Errorf("%s lists no recent block of this chain; %w", n.archive, ErrArchiveInDoubt)
	}
	return nil
}

// learnFromBlock takes the era that the node's next block opens, if it proves one.
func (n *node) learnFromBlock(r *signed.Record) {
	acts, opens := ledger.ActsOf(r.Block.Txs.ToSliceOfBytes())
	if !opens {
		acts = n.app.state.Acts()
	}
	if len(acts) > 0 {
		_ = n.learn(era.Handover{Acts: acts, Header: headerOf(r)}) // otherwise the block stays unsigned
	}
}
