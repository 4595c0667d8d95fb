package defender

import (
	"context"
	"time"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/core/state"
	"github.com/tidewell/quayside/internal/follow/replay"
	"github.com/tidewell/quayside/internal/node/verifier/replica"
)

const (
	// payoutsPerBlock bounds what one node offers for a block: 8,192 withdrawals in about half a megabyte.
	payoutsPerBlock = 16
	// submitPatience is how long a submission is waited for, only to report a failure. Sending goes on.
	submitPatience = 2 * time.Second
)

// pay offers, after each block, the final withdrawals that the ledger has not paid.
func (d *Defender) pay(ctx context.Context) error {
	for seen, offeredAt := uint64(0), uint64(0); ; {
		view := d.Ledger.Await(ctx, func(v *replica.LedgerView) bool { return v.Height > seen })
		if view == nil {
			return ctx.Err()
		}
		seen = view.Height
		tip := d.Up.Tip().Height
		if seen+replica.StaleBlocks < tip && tip == offeredAt { // old blocks are streaming past
			continue
		}
		offeredAt = tip
		d.hurryFinal(view)
		var payouts []*ledger.Payout
		err := d.Engine.ReadFinal(func(at replay.Checkpoint, store *state.Store) {
			// Only the ledger's last final root pays. This state reaches it within a block or so.
			if at.Root == view.Final.Root {
				payouts = unpaid(at, store, view.Paid)
			}
		})
		if err != nil {
			return err
		}
		if len(payouts) > 0 {
			d.offer(ctx, view.NextSigningID, payouts)
		}
	}
}

// hurryFinal takes the final state to the ledger's last final root, if replay would get there only as the next one replaces it.
// Reads that need the head's final state are refused while it is ahead, so it goes only to pay something.
func (d *Defender) hurryFinal(view *replica.LedgerView) {
	h, outbox := d.Head.Get(), d.Outbox.Load()
	root, replayed := h.Truth.Root(view.Final.Batch)
	lags := h.Height+d.Genesis.Limits.BatchBlocks/2 < view.Height
	if lags && replayed && root == view.Final.Root && outbox != nil && h.Paid+outbox.Used > view.Paid {
		d.Engine.Finalize(view.Final.Batch)
	}
}

func unpaid(at replay.Checkpoint, store *state.Store, paid uint64) (payouts []*ledger.Payout) {
	cleared, count := exchange.NewView(store).Outbox()
	for first := max(paid, cleared); first < count && len(payouts) < payoutsPerBlock; first += ledger.MaxPayoutCells {
		cells := make([]state.Cell, min(count-first, ledger.MaxPayoutCells))
		for i := range cells {
			cells[i] = *store.Get(state.Outbox + state.Index(first) + state.Index(i))
		}
		proof := store.ProveRange(state.Outbox+state.Index(first), len(cells))
		payouts = append(payouts, &ledger.Payout{Root: at.Root, First: first, Cells: cells, Proof: proof})
	}
	return payouts
}

func (d *Defender) offer(ctx context.Context, signingID frame.ChainID, payouts []*ledger.Payout) {
	txs := make([][]byte, len(payouts))
	for i, payout := range payouts {
		txs[i] = ledger.Sign(d.cfg.Key, signingID, payout)
	}
	ctx, cancel := context.WithTimeout(ctx, submitPatience)
	defer cancel()
	if err := d.Up.Submit(ctx, txs...); err != nil {
		d.Log.Debug("the ledger did not take a payout", "error", err) // usually another node's came first
	}
}
