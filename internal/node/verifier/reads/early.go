package reads

import (
	"context"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/follow/replay"
	"github.com/tidewell/quayside/internal/node/verifier/history"
	"github.com/tidewell/quayside/internal/node/verifier/replica"
)

// These stand in for the final state and the chronicle while a node [replica.Head.IsEarly].

// finalCount is how many withdrawals are under a batch's root.
type finalCount struct{ batch, withdrawals uint64 }

// finalWithdrawals returns a head, and the count of withdrawals under its final root.
func (s *Service) finalWithdrawals(ctx context.Context, atLeast *api.Position) (_ *replica.Head, count uint64, _ error) {
	h, err := s.awaitHead(ctx, atLeast)
	if err != nil {
		return nil, 0, err
	} else if !h.IsEarly() {
		h, err = s.atFinal(ctx, atLeast, func(_ replay.Checkpoint, v exchange.View) { _, count = v.Outbox() })
		return h, count, err
	} else if known := s.counted.Load(); known != nil && known.batch == h.Final.Batch {
		return h, known.withdrawals, nil
	}
	var posted uint64
	h = s.ReadHead(func(v exchange.View) { _, posted = v.Outbox() })
	view, err := s.awaitRecorded(ctx, h)
	if err == nil {
		err = s.withHistory(ctx, view, func(v history.View) (err error) {
			count, err = v.WithdrawalsThrough(h.Final.SealedAt, h.Paid, posted)
			return err
		})
	}
	if err == nil {
		s.counted.Store(&finalCount{h.Final.Batch, count})
	}
	return h, count, err
}

// blocksToFinal returns the fewest in which an undecided batch can be final, going by its seal alone.
func (s *Service) blocksToFinal(batch uint64, view *replica.LedgerView) uint64 {
	var sealed ledger.Batch
	s.ReadLedger(func(base *ledger.State) { sealed, _ = base.Batch(batch) })
	return max(sealed.Height+view.Params.Window, view.Height+1) - view.Height
}
