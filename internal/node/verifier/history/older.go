package history

import (
	"iter"
	"slices"

	"github.com/tidewell/quayside/internal/core/exchange"
)

// A view starts after its last gap, and so is empty while a full disk lets nothing be recorded.
// What lies before a gap is as true as ever, and can answer any read that needs no block beyond it.

// Older yields a view of each run of blocks before a gap, newest first. Each ends where its gap begins.
func (v View) Older() iter.Seq[View] {
	return func(yield func(View) bool) {
		for run := range v.View.Older() {
			if !yield(View{run, v.chain}) {
				return
			}
		}
	}
}

// WithGaps returns a view for finding numbered records. A list from it may have holes.
func (v View) WithGaps() View { return View{v.WithOlder(), v.chain} }

// AroundTransaction returns the older view that has a transaction, or else v.
func (v View) AroundTransaction(number uint64) View {
	return v.around(number, func(p Position) uint64 { return p.Transactions })
}

// AroundBlock returns the older view that has a block, or else v.
func (v View) AroundBlock(height uint64) View {
	return v.around(max(height, 1)-1, func(p Position) uint64 { return p.Height })
}

func (v View) around(before uint64, count func(Position) uint64) View {
	if before >= count(v.Start()) {
		return v
	}
	for run := range v.Older() {
		if count(run.Start()) <= before && before < count(run.End()) {
			return run
		}
	}
	return v
}

// HoldingsAtEnd returns an account's at the end of an older view, where no state can tell them. Each asset's last line does.
// If one has none, that gives [ErrDropped], unless the view goes back to genesis and the account began with none of it.
func (v View) HoldingsAtEnd(account uint64, assets int, opening exchange.Summary) (Holdings, error) {
	h := Holdings{Account: account, At: v.End().Transactions, Amounts: make([]uint64, assets)}
	met := make([]bool, assets)
	for slot := range min(assetSlots, assets) {
		unmet := (assets-1-slot)/assetSlots + 1
		for p, err := range pages(v.FindNewest(accountTerm(account, uint8(slot)), accountTerm(account, uint8(slot)))) {
			if err != nil {
				return h, err
			}
			for _, e := range slices.Backward(p.events) {
				if e.changesBalance() && e.Account == account && int(slotOf(e.Asset)) == slot && !met[e.Asset] {
					met[e.Asset], h.Amounts[e.Asset] = true, e.After
					unmet--
				}
			}
			if unmet == 0 {
				break
			}
		}
	}
	for asset := range assets {
		mayBeginWithSome := account < opening.Accounts && asset < len(opening.Totals) && opening.Totals[asset] > 0
		if !met[asset] && (v.LacksTransactions() || mayBeginWithSome) {
			return h, ErrDropped
		}
	}
	return h, nil
}
