package validator

import (
	"context"

	"github.com/tidewell/quayside/internal/core/era"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/ledgerclient"
	"github.com/tidewell/quayside/internal/ledgerclient/signed"
	"github.com/tidewell/quayside/internal/sys/disk"
)

// Reclaim runs the blocks that the node's archive has after its last, so that a restore does not give them up.
// Unusable says why a later volume was of no use, if there is one. After an error, the home must be closed.
func (s *Stopped) Reclaim(ctx context.Context, progress func(height uint64)) (unusable, _ error) {
	n := s.n
	if n.pending() != nil && !n.restored {
		return nil, nil // it has signed for its cut
	}
	last, err := n.lastRecord()
	if err != nil {
		return nil, err
	}
	n.keeper.Introduce = n.learnFromBlock
	entries, unusable, err := n.keeper.Ahead(ctx, last, func(b ledgerclient.Block) error {
		if b.PriorState != n.app.Progress().Hash {
			return ledgerclient.ErrStateMismatch
		}
		progress(b.Height)
		_, err := n.app.apply(b.Txs, b.Time, b.Data...)
		return err
	})
	if err != nil || len(entries) == 0 {
		return unusable, err
	}
	if err := disk.MkdirAll(n.disk.restoredMark()); err != nil {
		return nil, err
	}
	// As in a leap, only the blocks that must not depend on the archive come to the disk.
	from := max(n.keeper.SpanStart(neededFrom(s.State())), entries[0].From)
	for _, e := range entries {
		for height := max(from, e.From); height <= e.Through; height++ {
			b, err := n.keeper.Load(ctx, e.Volume, height)
			if err == nil {
				err = n.keeper.write(b)
			}
			if err != nil {
				return nil, err
			}
		}
	}
	checkpoint := ledgerclient.Checkpoint{State: s.State(), NextStart: n.app.Progress().NextStart}
	if err := n.disk.save(n.id, savedState{oldest: int64(from), encoded: checkpoint.Encode()}); err != nil {
		return nil, err
	}
	if err := n.open(ctx); err != nil {
		return nil, err
	}
	return unusable, s.Learn()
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
