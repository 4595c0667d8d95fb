package leave

import (
	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/client"
	"github.com/tidewell/quayside/internal/core/genesis"
)

// plan is one transaction that empties an account.
type plan struct {
	ops     []client.Op
	topUp   uint64 // of the fee's asset, to deposit first
	partial bool   // the account has more assets than it withdraws
}

// assetsAtOnce leave half of a transaction's work to its cancels.
const assetsAtOnce = 63

// emptying plans to withdraw all that balances hold. With waived, the rules take no fee from an account that cannot pay it.
// The fee's own asset goes last, since the other withdrawals draw on it.
func emptying(balances []*api.Balance, to client.Address, fee uint64, waived bool) (p plan) {
	var cash uint64
	var withdrawals []client.Op
	for _, b := range balances {
		if b.Held > 0 {
			p.ops = []client.Op{client.CancelAll(client.AllMarkets)}
		}
		if all := b.Available + b.Held; b.Asset == genesis.BondAsset {
			cash = all
		} else if all > 0 {
			withdrawals = append(withdrawals, client.Withdraw(to, uint16(b.Asset), all))
		}
	}
	p.partial = len(withdrawals) > assetsAtOnce
	withdrawals = withdrawals[:min(len(withdrawals), assetsAtOnce)]
	for range withdrawals {
		if cash >= fee {
			cash -= fee
		} else if !waived {
			p.topUp, cash = p.topUp+fee-cash, 0
		}
	}
	if p.partial {
		cash = 0 // it stays, for the later fees
	}
	if cash > fee {
		withdrawals = append(withdrawals, client.Withdraw(to, genesis.BondAsset, cash-fee))
	} else if cash > 0 && cash < fee && waived {
		withdrawals = append(withdrawals, client.Withdraw(to, genesis.BondAsset, cash))
	}
	if len(withdrawals) == 0 {
		return plan{}
	}
	p.ops = append(p.ops, withdrawals...)
	return p
}

// survey says whether some batch up to last has been replayed and has no live backer for its true root, and whether one has a live false root.
func survey(batches []*api.Batch, last uint64) (unbacked, attacked bool) {
	for _, batch := range batches {
		if batch.Number > last || batch.TrueRoot == "" || batch.FinalHeight != 0 {
			continue
		}
		backed := false
		for _, root := range batch.Roots {
			live := root.Standing == api.Standing_STANDING_LIVE
			backed = backed || live && root.Verdict == api.Verdict_VERDICT_VALID
			attacked = attacked || live && root.Verdict == api.Verdict_VERDICT_INVALID
		}
		unbacked = unbacked || !backed
	}
	return unbacked, attacked
}
