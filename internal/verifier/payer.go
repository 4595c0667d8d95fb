package verifier

import (
	"context"

	"github.com/tidewell/quayside/internal/chain"
	"github.com/tidewell/quayside/internal/replay"
	"github.com/tidewell/quayside/internal/rules"
	"github.com/tidewell/quayside/internal/state"
)

// payoutsPerBlock bounds what one node offers for a block: 8,192 withdrawals in about half a megabyte.
const payoutsPerBlock = 16

// pay offers, after each block, the final withdrawals that the ledger has not paid.
func (n *node) pay(ctx context.Context) error {
	for seen := uint64(0); ; {
		view := n.ledger.await(ctx, func(v *ledgerView) bool { return v.Height > seen })
		if view == nil {
			return ctx.Err()
		}
		if seen = view.Height; n.contact.freshness(seen).Stale {
			continue
		}
		var payouts []*chain.Payout
		err := n.engine.ReadFinal(func(at replay.Checkpoint, store *state.Store) {
			// Only the ledger's last final root pays. This state reaches it within a block or so.
			if at.Root == view.final.Root {
				payouts = unpaid(at, store, view.paid)
			}
		})
		if err != nil {
			return err
		}
		if len(payouts) > 0 {
			n.offer(ctx, payouts)
		}
	}
}

func unpaid(at replay.Checkpoint, store *state.Store, paid uint64) (payouts []*chain.Payout) {
	cleared, count := rules.NewView(store).Outbox()
	for first := max(paid, cleared); first < count && len(payouts) < payoutsPerBlock; first += chain.MaxPayoutCells {
		cells := make([]state.Cell, min(count-first, chain.MaxPayoutCells))
		for i := range cells {
			cells[i] = *store.Get(state.Outbox + state.Index(first) + state.Index(i))
		}
		proof := store.ProveRange(state.Outbox+state.Index(first), len(cells))
		payouts = append(payouts, &chain.Payout{Root: at.Root, First: first, Cells: cells, Proof: proof})
	}
	return payouts
}

func (n *node) offer(ctx context.Context, payouts []*chain.Payout) {
	txs := make([][]byte, len(payouts))
	for i, payout := range payouts {
		txs[i] = chain.Sign(n.key, n.id, payout)
	}
	ctx, cancel := context.WithTimeout(ctx, submitPatience)
	defer cancel()
	if err := n.up.Submit(ctx, txs...); err != nil {
		n.log.Debug("the ledger did not take a payout", "error", err) // usually another node's came first
	}
}
