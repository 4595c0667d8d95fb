package leave

import (
	"slices"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/client"
	"github.com/tidewell/quayside/internal/core/frame"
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

// waiver says when the rules take no fee for withdrawing all of an asset.
type waiver uint8

const (
	never    waiver = iota
	ifShort         // the account has less than the fee
	ifNoMore        // or just the fee, which would leave nothing to withdraw
)

func waiverOf(edition uint32) waiver {
	switch {
	case edition >= frame.ControlsEdition:
		return ifNoMore
	case edition > 0:
		return ifShort
	}
	return never
}

// emptying plans to withdraw all that balances hold.
// The fee's own asset goes last, since the other withdrawals draw on it.
func emptying(balances []*api.Balance, to client.Address, fee uint64, waived waiver) (p plan) {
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
		} else if waived == never {
			p.topUp, cash = p.topUp+fee-cash, 0
		}
	}
	if p.partial {
		cash = 0 // it stays, for the later fees
	}
	if cash > fee {
		withdrawals = append(withdrawals, client.Withdraw(to, genesis.BondAsset, cash-fee))
	} else if cash > 0 && (cash < fee && waived == ifShort || waived == ifNoMore) {
		withdrawals = append(withdrawals, client.Withdraw(to, genesis.BondAsset, cash))
	}
	if len(withdrawals) == 0 {
		return plan{}
	}
	p.ops = append(p.ops, withdrawals...)
	return p
}

// lacksBacker reports whether a true root has no live backer, in a batch up to last, or in one whose window a false root has opened.
func lacksBacker(batches []*api.Batch, last uint64) bool {
	backed := func(root *api.RootClaim) bool {
		return root.Standing == api.Standing_STANDING_LIVE && root.Verdict == api.Verdict_VERDICT_VALID
	}
	return slices.ContainsFunc(batches, func(b *api.Batch) bool {
		return (b.Number <= last || b.WindowCloses != 0) && b.TrueRoot != "" && b.FinalHeight == 0 && !slices.ContainsFunc(b.Roots, backed)
	})
}
