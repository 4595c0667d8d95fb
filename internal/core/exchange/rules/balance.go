package rules

import (
	. "github.com/tidewell/quayside/internal/core/exchange/events"
	"github.com/tidewell/quayside/internal/core/frame"
)

// purse is where one balance is kept. An account's cell also reads as a
// walletCell, with its header in place of the first balance.
type purse struct {
	index uint64 // 0 if the account has never held the asset
	slot  uint8
}

func (x *exchange) findPurse(account uint32, asset uint16) purse {
	index := accountRegion | uint64(account)
	if asset == 0 {
		return purse{index, 1}
	}
	if x.isListed(asset) {
		return x.findHolding(account, asset)
	}
	owner := get[accountCell](x.host, index)
	switch {
	case uint16(owner.assets[0]) == asset:
		return purse{index, 2}
	case uint16(owner.assets[1]) == asset:
		return purse{index, 3}
	case owner.wallet == 0:
		return purse{}
	}
	group := get[table](x.host, owner.wallet.in(walletRegion))[asset/4%16]
	if group == 0 {
		return purse{}
	}
	return purse{group.in(walletRegion), uint8(asset % 4)}
}

// newPurse makes room for an asset that findPurse does not find.
func (x *exchange) newPurse(account uint32, asset uint16) purse {
	if x.isListed(asset) {
		return x.newHolding(account, asset)
	}
	index := accountRegion | uint64(account)
	owner := edit[accountCell](x.host, index)
	for i := range uint8(len(owner.assets)) {
		if owner.assets[i] == 0 {
			owner.assets[i] = uint8(asset)
			return purse{index, 2 + i}
		}
	}
	if owner.wallet == 0 {
		owner.wallet = x.newWalletCell()
	}
	group := x.newWalletCell()
	edit[table](x.host, owner.wallet.in(walletRegion))[asset/4%16] = group
	return purse{group.in(walletRegion), uint8(asset % 4)}
}

func (x *exchange) newWalletCell() ref {
	x.counters.wallets++
	return x.counters.wallets
}

func (x *exchange) availableIn(p purse) uint64 {
	if p.index == 0 {
		return 0
	}
	return get[walletCell](x.host, p.index)[p.slot&3].available
}

// available is asked in a turn only of the signer.
func (x *exchange) available(account uint32, asset uint16) uint64 {
	if x.draw != nil {
		x.host.Commit()
		return *x.draw.of(asset)
	}
	amount := x.availableIn(x.findPurse(account, asset))
	x.host.Commit()
	return amount
}

// adjust adds to a balance's two parts, and returns their new sum. Adding -n
// subtracts n; the caller has checked that n is there.
func (x *exchange) adjust(account uint32, asset uint16, available, held uint64) uint64 {
	if x.draw != nil && account == x.account {
		*x.draw.of(asset) += available
	}
	p := x.findPurse(account, asset)
	if p.index == 0 {
		p = x.newPurse(account, asset)
	}
	return x.adjustIn(p, available, held)
}

func (x *exchange) adjustIn(p purse, available, held uint64) uint64 {
	b := &edit[walletCell](x.host, p.index)[p.slot&3]
	b.available += available
	b.held += held
	sum := b.available + b.held
	x.host.Commit()
	if sum == 0 && p.index >= holdingRegion {
		x.freeHolding(p.index)
	}
	return sum
}

// debit takes an amount that is not 0 from an account's available balance, if there is enough.
func (x *exchange) debit(account, other uint32, asset uint16, amount uint64, why Reason) bool {
	if x.draw != nil {
		enough := *x.draw.of(asset) >= amount
		if enough {
			x.host.recordBalance(Debited, account, other, asset, amount, x.adjust(account, asset, -amount, 0), why)
		}
		return enough
	}
	p := x.findPurse(account, asset)
	if x.availableIn(p) < amount {
		x.host.Commit()
		return false
	}
	x.host.recordBalance(Debited, account, other, asset, amount, x.adjustIn(p, -amount, 0), why)
	return true
}

func (x *exchange) credit(account, other uint32, asset uint16, amount uint64, why Reason) {
	after := x.adjust(account, asset, amount, 0)
	x.host.recordBalance(Credited, account, other, asset, amount, after, why)
}

// pay moves available money, if there is enough.
func (x *exchange) pay(from, to uint32, asset uint16, amount uint64, why Reason) bool {
	if !x.debit(from, to, asset, amount, why) {
		return false
	}
	x.credit(to, from, asset, amount, why)
	return true
}

// checkFunds says whether the signer has an amount of an asset available, and a fee besides.
func (x *exchange) checkFunds(asset uint16, amount, fee uint64) Outcome {
	available := x.available(x.account, asset)
	switch {
	case available < amount:
		return InsufficientFunds
	case fee == 0:
		return OK
	case asset == FeeAsset && available-amount < fee, asset != FeeAsset && x.available(x.account, FeeAsset) < fee:
		return InsufficientFee
	}
	return OK
}

// burn takes a fee, if the signer affords it, and gives it to nobody. Each fee is the
// price of some room, and whoever got it back could fill every node's memory at no cost.
func (x *exchange) burn(fee uint64) bool {
	return fee == 0 || x.debit(x.account, NoAccount, FeeAsset, fee, ByFee)
}

func (x *exchange) transfer(op *frame.Op) Outcome {
	switch {
	case uint64(op.Asset) >= x.assetCount():
		return NoSuchAsset
	case !x.hasAccount(op.Account):
		return NoSuchAccount
	case op.Amount == 0:
		return ZeroAmount
	case op.HasReference():
		return x.referencedTransfer(op)
	}
	fee, outcome := x.holdingFee(uint32(op.Account), op.Asset)
	if fee != 0 || x.rights == payingRights && outcome == OK {
		outcome = x.checkPayment(op, fee)
	}
	if outcome != OK {
		return outcome
	}
	x.burn(fee)
	if !x.pay(x.account, uint32(op.Account), op.Asset, op.Amount, ByTransfer) {
		return InsufficientFunds
	}
	return OK
}
