package frozen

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

func (x *exchange) findPurse(account uint32, asset uint8) purse {
	index := accountRegion | uint64(account)
	if asset == 0 {
		return purse{index, 1}
	}
	owner := get[accountCell](x.host, index)
	switch {
	case owner.assets[0] == asset:
		return purse{index, 2}
	case owner.assets[1] == asset:
		return purse{index, 3}
	case owner.wallet == 0:
		return purse{}
	}
	group := get[table](x.host, owner.wallet.in(walletRegion))[asset/4%16]
	if group == 0 {
		return purse{}
	}
	return purse{group.in(walletRegion), asset % 4}
}

// newPurse makes room for an asset that findPurse does not find.
func (x *exchange) newPurse(account uint32, asset uint8) purse {
	index := accountRegion | uint64(account)
	owner := edit[accountCell](x.host, index)
	for i := range uint8(len(owner.assets)) {
		if owner.assets[i] == 0 {
			owner.assets[i] = asset
			return purse{index, 2 + i}
		}
	}
	if owner.wallet == 0 {
		owner.wallet = x.newWalletCell()
	}
	group := x.newWalletCell()
	edit[table](x.host, owner.wallet.in(walletRegion))[asset/4%16] = group
	return purse{group.in(walletRegion), asset % 4}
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

func (x *exchange) available(account uint32, asset uint8) uint64 {
	amount := x.availableIn(x.findPurse(account, asset))
	x.host.Commit()
	return amount
}

// adjust adds to a balance's two parts, and returns their new sum. Adding -n
// subtracts n; the caller has checked that n is there.
func (x *exchange) adjust(account uint32, asset uint8, available, held uint64) uint64 {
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
	return sum
}

// debit takes an amount that is not 0 from an account's available balance, if there is enough.
func (x *exchange) debit(account, other uint32, asset uint8, amount uint64, why Reason) bool {
	p := x.findPurse(account, asset)
	if x.availableIn(p) < amount {
		x.host.Commit()
		return false
	}
	x.host.recordBalance(Debited, account, other, asset, amount, x.adjustIn(p, -amount, 0), why)
	return true
}

func (x *exchange) credit(account, other uint32, asset uint8, amount uint64, why Reason) {
	after := x.adjust(account, asset, amount, 0)
	x.host.recordBalance(Credited, account, other, asset, amount, after, why)
}

// pay moves available money, if there is enough.
func (x *exchange) pay(from, to uint32, asset uint8, amount uint64, why Reason) bool {
	if !x.debit(from, to, asset, amount, why) {
		return false
	}
	x.credit(to, from, asset, amount, why)
	return true
}

// checkFunds says whether the signer has an amount of an asset available, and a fee besides.
func (x *exchange) checkFunds(asset uint8, amount, fee uint64) Outcome {
	available := x.available(x.account, asset)
	switch {
	case available < amount:
		return InsufficientFunds
	case fee == 0:
		return OK
	case asset == FeeAsset && available-amount < fee, asset != FeeAsset && x.available(x.account, FeeAsset) < fee:
		return x.lacksFee()
	}
	return OK
}

// lacksFee is the outcome of an operation that only its fee stops.
func (x *exchange) lacksFee() Outcome {
	if x.params.edition == 0 {
		return InsufficientFunds
	}
	return InsufficientFee
}

// payFee takes the price of a key, or of a place in crowded books. Edition 0 gives it to [FeeAccount].
func (x *exchange) payFee(fee uint64) bool {
	if fee != 0 && x.params.edition == 0 {
		return x.pay(x.account, FeeAccount, FeeAsset, fee, ByFee)
	}
	return x.burn(fee)
}

// burn takes a fee, if the signer affords it, and gives it to nobody. Each fee is the
// price of some room, and whoever got it back could fill every node's memory at no cost.
func (x *exchange) burn(fee uint64) bool {
	return fee == 0 || x.debit(x.account, NoAccount, FeeAsset, fee, ByFee)
}

func (x *exchange) transfer(op *frame.Op) Outcome {
	switch {
	case uint64(op.Asset) >= x.params.assets:
		return NoSuchAsset
	case op.Account >= uint64(x.counters.usableAccounts):
		return NoSuchAccount
	case op.Amount == 0:
		return ZeroAmount
	case op.HasReference():
		return x.referencedTransfer(op)
	case !x.pay(x.account, uint32(op.Account), uint8(op.Asset), op.Amount, ByTransfer):
		return InsufficientFunds
	}
	return OK
}
