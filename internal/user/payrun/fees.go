package payrun

import (
	"context"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/user/amount"
)

// fees returns the most that count references cost, after so many are remembered, and the most that one of them does.
func (r *Run) fees(remembered, count uint64) (total, highest uint64) {
	for n := range count {
		fee := exchange.ReferenceFee(remembered+n, r.rules.Room)
		total, highest = total+fee, max(highest, fee)
	}
	return total, highest
}

func (r *Run) fee(units uint64) string { return r.File.assets.Format(genesis.BondAsset, units) }

// announceFees tells what the references of so many payments cost if nobody else uses any, and returns that.
func (r *Run) announceFees(count int) uint64 {
	total, highest := r.fees(r.rules.Remembered, uint64(count))
	if total > 0 && r.Tell != nil {
		r.Tell("The references of %s payments will cost up to %s in all, and up to %s each.", amount.Count(count), r.fee(total), r.fee(highest))
	}
	return total
}

// reviewFees tells if the run's references may have cost more than was announced, as they do if other payers' came first.
func (r *Run) reviewFees(ctx context.Context, announced uint64) {
	done := uint64(r.Done.Load())
	if done == 0 || !r.hasReferences() || r.Tell == nil {
		return
	}
	now, err := r.Client.References(ctx, r.Signer.Account, nil)
	if err != nil { // the payments stand, and the statement has their fees
		return
	}
	if most, _ := r.fees(now.Remembered-min(done, now.Remembered), done); most > announced {
		r.Tell("Other payers have used references meanwhile, so this run's may have cost up to %s in all; the statement lists each fee.", r.fee(most))
	}
}
