package rules

import (
	. "github.com/tidewell/quayside/internal/core/exchange/events"
	"github.com/tidewell/quayside/internal/core/frame"
)

// clearedPerWithdrawal is above one, so the outbox shrinks after a burst.
const clearedPerWithdrawal = 2

// maxWithdrawals is the size of the outbox's region.
const maxWithdrawals = 1 << regionShift

func (x *exchange) depositFrame(data []byte) Verdict {
	var item frame.DepositItem
	// The ledger builds neither of these, and could not pay their refunds.
	if !item.Decode(data) || uint64(item.Asset) >= x.assetCount() || item.Amount == 0 {
		return Malformed
	}
	x.host.BeginTx(0)
	x.account = NoAccount
	x.host.recordOutcome(x.deposit(&item))
	var entry frame.Entry
	x.host.recordTx(&entry, x.account, Executed, frame.DepositWork)
	return Applied
}

func (x *exchange) deposit(item *frame.DepositItem) Outcome {
	var o opener
	byKey := item.Account == frame.NewAccount
	if byKey {
		x.findOpener(&o, &item.PublicKey)
	}
	creditable := x.hasAccount(item.Account) ||
		byKey && (o.live || x.checkNewAccount(&item.PublicKey) == OK)
	payee := uint32(item.Account) // NoAccount for a new one, which holds nothing
	if o.live {
		payee = o.account
	}
	if _, room := x.holdingFee(payee, item.Asset); !creditable || room != OK || !x.addToTotal(item.Asset, item.Amount) {
		x.clearPaid()
		x.appendWithdrawal(&item.Refund, item.Asset, item.Amount)
		return Refunded
	}
	switch {
	case o.live:
		x.account = o.account
	case byKey:
		x.account = x.openFor(&o, &item.PublicKey)
	default:
		x.account = uint32(item.Account)
	}
	x.credit(x.account, NoAccount, item.Asset, item.Amount, ByDeposit)
	return OK
}

// addToTotal is the one overflow check that crediting needs.
func (x *exchange) addToTotal(asset uint16, amount uint64) bool {
	total := x.editTotal(asset)
	fits := *total+amount >= amount
	if fits {
		*total += amount
	}
	x.host.Commit()
	return fits
}

func (x *exchange) takeFromTotal(asset uint16, amount uint64) {
	*x.editTotal(asset) -= amount
	x.host.Commit()
}

func (x *exchange) editTotal(asset uint16) *uint64 {
	index, slot := x.params.totalAt(asset)
	return &edit[totals](x.host, index)[slot%8]
}

func (p *params) totalAt(asset uint16) (index uint64, slot uint16) {
	if uint64(asset) >= p.assets {
		return assetsStart + uint64(asset), 0
	}
	return totalsStart + uint64(asset/8), asset % 8
}

func (x *exchange) withdraw(op *frame.Op) Outcome {
	switch {
	case uint64(op.Asset) >= x.assetCount():
		return NoSuchAsset
	case op.Amount == 0:
		return ZeroAmount
	case !x.host.UsableKey(&op.PublicKey):
		return BadAddress
	case x.counters.withdrawals >= maxWithdrawals/2: // the other half is kept for refunds
		return StateFull
	}
	x.clearPaid()
	unpaid, room := x.unpaid(), uint64(x.params.room.Outbox)
	if unpaid >= room && !x.mayPassOutbox {
		return StateFull
	}
	switch outcome := x.checkFunds(op.Asset, op.Amount, x.params.fees.Withdrawal); {
	case outcome == OK:
		x.burn(x.params.fees.Withdrawal)
	case outcome != InsufficientFee || !x.isLeaving(op):
		return outcome
	case unpaid > room/2 && !x.mayPassOutbox: // an account has a waiver for each asset, so they cost next to nothing
		return StateFull
	case !x.waiveFee(op.Asset):
		return outcome
	}
	x.mayPassOutbox = false
	x.debit(x.account, NoAccount, op.Asset, op.Amount, ByWithdrawal)
	x.takeFromTotal(op.Asset, op.Amount)
	x.appendWithdrawal(&op.PublicKey, op.Asset, op.Amount)
	return OK
}

// unpaid leaves out paid withdrawals whose cells are yet to be cleared. While there are
// any, each new one clears at least one, so the cells do not grow.
func (x *exchange) unpaid() uint64 {
	return x.counters.withdrawals - max(x.counters.cleared, min(x.paid, x.counters.withdrawals))
}

// isLeaving reports whether the account cannot pay the fee, or would have nothing left to withdraw, and withdraws all that it has of an asset.
func (x *exchange) isLeaving(op *frame.Op) bool {
	cash, fee := x.available(x.account, FeeAsset), x.params.fees.Withdrawal
	return (cash < fee || cash == fee && x.since(4)) && x.available(x.account, op.Asset) == op.Amount
}

// waiveFee lets the account off once for each asset, or the fee would price nothing.
func (x *exchange) waiveFee(asset uint16) bool {
	if x.isListed(asset) {
		holding := edit[holdingCell](x.host, x.findHolding(x.account, asset).index)
		first := !holding.waived
		holding.waived = true
		x.host.Commit()
		return first
	}
	var extra annexCell
	waived, bit := &x.loadAnnex(&extra, x.account).waived, uint64(1)<<(asset%MaxAssets)
	if *waived&bit != 0 {
		return false
	}
	*waived |= bit
	x.storeAnnex(&extra, x.account)
	return true
}

// clearPaid empties cells that the ledger has paid, so the outbox does not grow
// with history. It runs for a refused withdrawal too, so a full outbox drains.
func (x *exchange) clearPaid() {
	var empty cell
	for range clearedPerWithdrawal {
		if x.counters.cleared < min(x.paid, x.counters.withdrawals) {
			x.host.Store(outboxRegion|x.counters.cleared, &empty)
			x.counters.cleared++
		}
	}
}

func (x *exchange) appendWithdrawal(to *[32]byte, asset uint16, amount uint64) {
	var encoded cell
	var w frame.Withdrawal
	w.To, w.Asset, w.Amount = *to, asset, amount
	w.Encode(&encoded)
	x.host.Store(outboxRegion|x.counters.withdrawals, &encoded)
	x.host.recordWithdrawal(x.counters.withdrawals, x.account, &w)
	x.counters.withdrawals++
}
