package payrun

import (
	"context"
	"slices"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/user/amount"
)

// fees returns the most that some rows' references cost, after so many references and aliases are remembered, and the most that one of them does.
func (r *Run) fees(references, aliases uint64, rows []*Row) (total, highest uint64) {
	room := r.rules.Room
	if 2*(references+uint64(len(rows))) < room && aliases+frame.MaxAliases*uint64(len(rows)) < room {
		return 0, 0
	}
	for _, row := range rows {
		fee := exchange.ReferenceFee(references, room)
		references++
		if hasAliases(r.rules) {
			fee = max(fee, exchange.ReferenceFee(aliases, exchange.AliasesPerReference*room))
			aliases += uint64(len(row.carried()))
			if row.wantsRaceAlias() {
				aliases++
			}
		}
		total, highest = total+fee, max(highest, fee)
	}
	return total, highest
}

func (r *Run) fee(units uint64) string { return r.File.assets.Format(genesis.BondAsset, units) }

// announceFees tells what the references of some rows cost if nobody else uses any, and returns that. The dearest is then the most that any is signed for.
func (r *Run) announceFees(due []*Row) uint64 {
	total, highest := r.fees(r.rules.Remembered, r.rules.Aliases, due)
	r.maxFee = highest
	if total > 0 && r.Tell != nil {
		r.Tell("The references of %s payments will cost up to %s in all, and up to %s each.", amount.Count(len(due)), r.fee(total), r.fee(highest))
	}
	return total
}

// announceCrowdFees tells the most that some rows cost for giving payees a first balance of a listed asset.
// No read says whether the exchange is crowded, so a payer that could not afford it is not refused.
func (r *Run) announceCrowdFees(ctx context.Context, due []*Row) error {
	balances, founding := map[Payment]bool{}, len(r.Client.Genesis().Assets)
	for _, row := range due {
		if int(row.Asset) >= founding {
			balances[Payment{Account: row.Account, Asset: row.Asset}] = true
		}
	}
	if len(balances) == 0 || r.Tell == nil {
		return nil
	}
	fees, err := r.Client.Fees(ctx)
	if err == nil && fees.Crowd > 0 {
		r.Tell("If the exchange is crowded, a payee's first balance of a listed asset costs you %s more: up to %s in all.",
			r.fee(fees.Crowd), r.fee(fees.Crowd*uint64(len(balances))))
	}
	return err
}

// reviewFees tells if the run's references may have cost more than was announced, as they do if other payers' came first.
func (r *Run) reviewFees(ctx context.Context, announced uint64, due []*Row) {
	done := slices.DeleteFunc(due, func(row *Row) bool { return row.Result != Paid || row.tx == nil })
	if len(done) == 0 || r.Tell == nil {
		return
	}
	now, err := r.Client.References(ctx, r.Signer.Account, nil)
	if err != nil { // the payments stand, and the statement has their fees
		return
	}
	own := uint64(len(done)) // each has one alias at least
	if most, _ := r.fees(now.Remembered-min(own, now.Remembered), now.Aliases-min(own, now.Aliases), done); most > announced {
		r.Tell("Other payers have used references meanwhile, so this run's may have cost up to %s in all; the statement lists each fee.", r.fee(most))
	}
}
