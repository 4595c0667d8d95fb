package rules

import "github.com/tidewell/quayside/internal/frame"

// purse is a copy of the cell that holds one balance. An account's cell also
// reads as a walletCell, with its header in place of the first balance.
type purse struct {
	cell  walletCell
	index uint64
	slot  uint8
}

func (p *purse) balance() *balance { return &p.cell[p.slot&3] }

// findPurse loads the cell with an account's balance of an asset. If the
// account has never held the asset, it makes room if create is set, and
// otherwise returns false. The caller stores the purse.
func (x *exchange) findPurse(p *purse, account uint32, asset uint8, create bool) bool {
	p.index = accountRegion | uint64(account)
	x.host.Load(p.index, raw(&p.cell))
	if asset == 0 {
		p.slot = 1
		return true
	}
	owner := asAccount(&p.cell)
	for i := range uint8(len(owner.assets)) {
		if owner.assets[i] == 0 && create {
			owner.assets[i] = asset
		}
		if owner.assets[i] == asset {
			p.slot = 2 + i
			return true
		}
	}

	var directory table
	if owner.wallet != 0 {
		x.host.Load(owner.wallet.in(walletRegion), raw(&directory))
	}
	group := &directory[asset/4%16]
	if *group == 0 {
		if !create {
			return false
		}
		if owner.wallet == 0 {
			owner.wallet = x.newWalletCell()
			x.host.Store(p.index, raw(owner))
		}
		*group = x.newWalletCell()
		x.host.Store(owner.wallet.in(walletRegion), raw(&directory))
	}
	p.index, p.slot = group.in(walletRegion), asset%4
	x.host.Load(p.index, raw(&p.cell))
	return true
}

func (x *exchange) newWalletCell() ref {
	x.counters.wallets++
	return x.counters.wallets
}

func (x *exchange) available(account uint32, asset uint8) uint64 {
	var p purse
	if !x.findPurse(&p, account, asset, false) {
		return 0
	}
	return p.balance().available
}

// adjust adds to a balance's two parts, and returns their new sum. Adding -n
// subtracts n; the caller has checked that n is there.
func (x *exchange) adjust(account uint32, asset uint8, available, held uint64) uint64 {
	var p purse
	x.findPurse(&p, account, asset, true)
	b := p.balance()
	b.available += available
	b.held += held
	x.host.Store(p.index, raw(&p.cell))
	return b.available + b.held
}

// debit takes from an account's available balance, if there is enough.
func (x *exchange) debit(account, other uint32, asset uint8, amount uint64, why Reason) bool {
	var p purse
	if !x.findPurse(&p, account, asset, false) || p.balance().available < amount {
		return false
	}
	b := p.balance()
	b.available -= amount
	x.host.Store(p.index, raw(&p.cell))
	x.host.recordBalance(Debited, account, other, asset, amount, b.available+b.held, why)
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

// affords reports whether the signer has an amount of an asset available, and a fee besides.
func (x *exchange) affords(asset uint8, amount, fee uint64) bool {
	available := x.available(x.account, asset)
	if asset == FeeAsset {
		return available >= amount && available-amount >= fee
	}
	return available >= amount && (fee == 0 || x.available(x.account, FeeAsset) >= fee)
}

func (x *exchange) payFee(fee uint64) bool {
	return fee == 0 || x.pay(x.account, FeeAccount, FeeAsset, fee, ByFee)
}

func (x *exchange) transfer(op *frame.Op) Outcome {
	switch {
	case uint64(op.Asset) >= x.params.assets:
		return NoSuchAsset
	case op.Account >= uint64(x.counters.usableAccounts):
		return NoSuchAccount
	case op.Amount == 0:
		return ZeroAmount
	case !x.pay(x.account, uint32(op.Account), op.Asset, op.Amount, ByTransfer):
		return InsufficientFunds
	}
	return OK
}
