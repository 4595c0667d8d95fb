// Package model is a second implementation of the exchange, for checking the first.
//
// It was written from docs/users/exchange.md and docs/programmers/signing.md alone, and imports
// nothing of this module. It uses plain maps and lists, and has no state root.
// Where it and a verifier disagree, the rules or their documentation are wrong.
//
// Under edition 0 it cannot follow a cancel_all that answers `more`, since the
// documents do not say which orders go first: see [Exchange.Lost]. It leaves out
// the limits of 250 million accounts and 2^35 withdrawals.
package model

import (
	"math"
	"math/bits"
	"slices"
)

const (
	firstDated   = 1 << 63
	feeAsset     = 0
	feeAccount   = 0
	outcomeOK    = "ok"
	outcomeFull  = "state_full"
	outcomeFunds = "insufficient_funds"
)

// Terms is what genesis fixes.
type Terms struct {
	Edition                                  int // at first
	Width                                    uint64
	DayBlocks                                uint64
	Assets                                   int
	Markets                                  []Market
	OpenAccountFee, AddKeyFee, WithdrawalFee uint64
	Room                                     Room
	// UsableKey reports whether a public key is on the curve and not of small order.
	UsableKey func(*[32]byte) bool
}

// Market trades lots of Base for ticks of Quote.
type Market struct {
	Base, Quote uint16
	Lot, Tick   uint64
}

// Balance is what an account has of one asset.
type Balance struct {
	Asset           uint16
	Available, Held uint64
}

// Account is an account's money and open orders.
type Account struct {
	Balances    []Balance // in no order, and some may be empty
	Orders      map[OrderName]*Order
	CancelAfter uint64 // the last block of its dead man's switch, or 0

	hadFreeKey bool
	sweepFrom  *OrderName // nil unless its sweep is under way
	cancelling *uint16    // what a forced cancel_all has left unfinished, until an order finds that empty
}

// Key is an entry of the key table.
type Key struct {
	Public             [32]byte
	Account            uint64
	TradeOnly, Revoked bool
	First              bool // it opened its account
	Next, NextForced   uint64
	Limited            bool
	Grants             []*Grant   // oldest first
	Allowance          *Allowance // if it is a paying key
	Owner              bool       // of a guarded account, unless it is revoked
	LastStep           uint64

	approval *approval
	named    bool   // no order that names no key can be its own
	date     uint64 // of its last dated number
	cleared  bool   // of its grants, by force
}

// Withdrawal is money that the ledger owes.
type Withdrawal struct {
	To     [32]byte
	Asset  uint16
	Amount uint64
}

// Result is what one transaction did.
type Result struct {
	Applied  bool     // it had its key's next sequence number
	Outcomes []string // one for each operation
	Trades   []Trade
}

// Exchange is the whole state.
type Exchange struct {
	Accounts    []Account
	Keys        []Key
	Withdrawals []Withdrawal
	Revoked     []uint64 // keys, in the order of their revocation
	// Lost is set once the state no longer follows from the documents.
	Lost bool
	// Crowded counts how often each limit of room had an effect.
	Crowded Crowded
	// Changed is called with each account whose money or earmarks change. It may be nil.
	Changed func(account uint64)

	terms                      Terms
	books                      [][2]side
	totals                     []uint64
	usableAccounts, usableKeys uint64
	oldKeys, nextOldKeys       uint64

	catalog
	used         usage
	skips        []skip
	mortal       bool // some order may have ended, ever
	fees         map[uint16]MarketFees
	timeless     bool // the running transaction names no last block
	held, forced bool // trading, by the operator; the running transaction

	height, tradesFrom uint64
	references         map[referenceName]payment
	earmarks           map[referenceName]*Earmark
	earmarked          []*Earmark      // oldest first
	remembered         []usedReference // oldest first
	aliases            aliasBook
	recent             map[recentRow][]recentPayment // oldest first
	lastPlain          map[uint64]uint64             // by payer, the number of its last payment with no aliases
	openers            map[[32]byte]uint64           // key numbers
	waived             map[exit]bool
	unwanted           map[uint64][]uint32 // by account, the fingerprints of public keys, oldest first

	sorted map[nameRoot][]uint64 // the orders in plain markets, by account and id

	work     budget
	standing standing
	named    []naming // by the running transaction's keep_keys
	barred   draw     // in a turn, what the signer has and may not use
	trades   []Trade
}

// New returns an exchange with no accounts.
func New(terms Terms) *Exchange {
	x := &Exchange{
		terms: terms, books: make([][2]side, len(terms.Markets)), totals: make([]uint64, terms.Assets),
		references: map[referenceName]payment{}, openers: map[[32]byte]uint64{}, waived: map[exit]bool{}, fees: map[uint16]MarketFees{},
		recent: map[recentRow][]recentPayment{}, lastPlain: map[uint64]uint64{}, unwanted: map[uint64][]uint32{},
		sorted: map[nameRoot][]uint64{}, earmarks: map[referenceName]*Earmark{},
	}
	x.catalog = catalog{terms.Assets, len(terms.Markets), map[uint16]string{}, map[exit]bool{}, map[exit]bool{}}
	if terms.Edition >= 1 {
		x.shareOut()
	}
	return x
}

// Open adds an account with its first key, and returns its number.
func (x *Exchange) Open(key [32]byte) uint64 {
	number := x.nextAccount()
	x.Accounts, x.Keys = append(x.Accounts, Account{}), append(x.Keys, Key{Public: key, Account: number, First: true})
	return number
}

// Fund brings money in from outside.
func (x *Exchange) Fund(account uint64, asset uint16, amount uint64) {
	x.totals[asset] += amount
	x.changed(account)
	x.balance(account, asset).Available += amount
}

func (x *Exchange) changed(account uint64) {
	if x.Changed != nil {
		x.Changed(account)
	}
}

// At gives the height that the next frames run at, and how many withdrawals the ledger has paid.
func (x *Exchange) At(height, paid uint64) { x.height, x.used.paid = height, paid }

// BeginBlock is [Exchange.At] for a first frame, which makes the accounts and keys before it usable.
func (x *Exchange) BeginBlock(height, paid uint64) {
	x.At(height, paid)
	if x.usableKeys == 0 { // it is the first block
		x.usableKeys, x.nextOldKeys = uint64(len(x.Keys)), uint64(len(x.Keys))
	}
	if x.oldKeys = x.usableKeys; x.terms.Edition >= 4 {
		x.oldKeys, x.nextOldKeys = x.nextOldKeys, x.usableKeys
	}
	x.usableAccounts, x.usableKeys = x.nextAccount(), uint64(len(x.Keys))
}

// Signer returns the public key that may sign under this number in this block, or nil.
func (x *Exchange) Signer(key uint64) *[32]byte {
	if key >= x.usableKeys {
		return nil
	}
	return &x.Keys[key].Public
}

// balance returns a pointer that is good until the next call.
func (x *Exchange) balance(account uint64, asset uint16) *Balance {
	if int(asset) >= x.foundingAssets {
		x.touched[exit{account, asset}] = true
	}
	a := x.Account(account)
	for i := range a.Balances {
		if a.Balances[i].Asset == asset {
			return &a.Balances[i]
		}
	}
	a.Balances = append(a.Balances, Balance{Asset: asset})
	return &a.Balances[len(a.Balances)-1]
}

// Credit runs a deposit, and returns its outcome.
func (x *Exchange) Credit(d Deposit) string {
	_, carry := bits.Add64(x.totals[d.Asset], d.Amount, 0)
	opened, known := x.openedBy(d.Key)
	payee := d.Account
	if d.Account == newAccount && known {
		payee = opened
	}
	_, room := x.holdingFee(payee, d.Asset)
	fits := room && carry == 0
	switch {
	case fits && d.Account == newAccount && known:
		x.Fund(opened, d.Asset, d.Amount)
	case fits && d.Account == newAccount && x.roomForKey() && x.terms.UsableKey(&d.Key):
		x.used.newKeys++
		x.Fund(x.openLater(d.Key), d.Asset, d.Amount)
	case fits && d.Account < x.usableAccounts && x.HasAccount(d.Account):
		x.Fund(d.Account, d.Asset, d.Amount)
	default:
		x.clearPaid()
		x.Withdrawals = append(x.Withdrawals, Withdrawal{d.Refund, d.Asset, d.Amount})
		return "refunded"
	}
	return outcomeOK
}

// Run runs an authentic frame, and passes each transaction's result to yield.
func (x *Exchange) Run(f Frame, forced bool, yield func(*Tx, Result)) {
	switch left := f.work + x.rebates(f.Txs) - x.youngKeyWork(f, forced); {
	case f.turn > 0:
		x.runTurn(f, yield)
	case x.terms.Edition >= 4:
		x.runSerially(f.Txs, min(left, mostFrameWork), forced, yield)
	default:
		x.runSerially(f.Txs, left, forced, yield)
	}
}

// runSerially returns what is left of the work.
func (x *Exchange) runSerially(txs []Tx, left uint64, forced bool, yield func(*Tx, Result)) uint64 {
	kept := x.keptWork(txs)
	for i := range txs {
		tx := &txs[i]
		kept -= x.keptWork(txs[i : i+1])
		budget, burned := x.budgetOf(tx, left, kept), uint64(0)
		if x.terms.Edition >= 2 {
			burned = x.fixedWork(tx)
		}
		left -= burned
		if !x.useNumber(tx, forced) {
			yield(tx, Result{})
			continue
		}
		if x.expired(tx) {
			yield(tx, Result{Applied: true, Outcomes: slices.Repeat([]string{outcomeExpired}, len(tx.ops))})
			continue
		}
		x.work, x.trades, x.used.mayPassOutbox, x.forced = budget, nil, forced, forced
		x.named, x.timeless, x.standing = nil, tx.lastBlock == 0, standing{signer: tx.Key}
		outcomes := make([]string, len(tx.ops))
		for n := range tx.ops {
			x.work.later = tx.ops[n+1:]
			outcomes[n] = x.run(tx.Key, &tx.ops[n])
		}
		if budget.plain {
			left -= min(budget.spare-x.work.spare, txWork-burned)
		} else {
			left -= max(x.work.used, burned) - burned
		}
		yield(tx, Result{Applied: true, Outcomes: outcomes, Trades: x.trades})
	}
	return left
}

// useNumber reports whether a transaction's sequence number is good, and uses it up.
func (x *Exchange) useNumber(tx *Tx, forced bool) bool {
	if tx.Key == OperatorKey {
		return true
	}
	key := &x.Keys[tx.Key]
	if date := tx.Sequence - firstDated; forced && x.terms.Edition >= 2 && date > key.date && date <= min(x.height, math.MaxUint32) {
		key.date = date
		return true
	}
	next := &key.Next
	if forced {
		next = &key.NextForced
	}
	if tx.Sequence != *next {
		return false
	}
	*next++
	return true
}

func (x *Exchange) run(signer uint64, o *op) string {
	if signer == OperatorKey || o.kind >= removeEnded && o.kind <= resumeTrading {
		return x.tend(signer, o)
	}
	key := x.Keys[signer]
	trading := o.kind == placeOrder || o.kind == replace || o.kind == cancel || o.kind == cancelAll
	switch {
	case !x.payForOp(o):
		return "out_of_work"
	case key.Revoked:
		return "key_revoked"
	case x.refusal(signer, o) != "":
		return x.refusal(signer, o)
	case needsEdition4(*o):
		return x.control(signer, o)
	case (trading || o.kind == grant) && int(o.market) >= len(x.books) && (o.kind != cancelAll || o.market != allMarkets):
		return "no_such_market"
	case (o.kind == transfer || o.kind == withdraw) && int(o.asset) >= x.terms.Assets:
		return "no_such_asset"
	}
	switch o.kind {
	case transfer:
		return x.transfer(key.Account, o)
	case placeOrder:
		return x.place(signer, o)
	case replace:
		return x.replace(signer, o)
	case grant:
		return x.grant(key.Account, o)
	case sweep:
		return x.sweep(key.Account, o.target)
	case cancel:
		return x.cancel(key.Account, o)
	case cancelAfter:
		return x.cancelAfter(key.Account, o.lastBlock)
	case cancelAll:
		outcome := x.cancelAll(key.Account, o.market)
		if outcome == "more" && x.forced && x.terms.Edition >= 4 {
			x.endTheRest(x.Account(key.Account), o.market)
		}
		return outcome
	case withdraw:
		return x.withdraw(key.Account, o)
	case revokeKey:
		return x.revoke(signer, o.target)
	case revokePublicKey:
		return x.revokePublic(signer, o.key)
	case keepKey:
		return x.keep(signer, o)
	case revokeOtherKeys:
		return x.revokeOthers(signer)
	case revokeGrants:
		return x.revokeGrants(key.Account, o.target)
	}
	return x.register(key.Account, o)
}

func (x *Exchange) move(from, to uint64, asset uint16, amount uint64) bool {
	source := x.balance(from, asset)
	if source.Available < amount {
		return false
	}
	source.Available -= amount
	x.balance(to, asset).Available += amount
	if amount > 0 {
		x.changed(to)
	}
	return true
}

func (x *Exchange) transfer(from uint64, o *op) string {
	switch {
	case o.target >= x.usableAccounts || !x.HasAccount(o.target):
		return "no_such_account"
	case o.amount == 0:
		return "zero_amount"
	case o.reference != "":
		return x.referencedTransfer(from, o)
	}
	fee, room := x.holdingFee(o.target, o.asset)
	if !room {
		return outcomeFull
	}
	outcome := x.checkPayment(from, o, fee)
	if outcome == outcomeOK {
		x.payCrowdFee(from, fee)
		x.move(from, o.target, o.asset, o.amount)
	}
	return outcome
}

func (x *Exchange) withdraw(from uint64, o *op) string {
	if o.amount == 0 {
		return "zero_amount"
	}
	if x.terms.Edition >= 1 && !x.terms.UsableKey(&o.key) {
		return "bad_address"
	}
	if x.clearPaid(); !x.roomForWithdrawal() {
		return outcomeFull
	}
	switch funds := x.checkFunds(from, o.asset, o.amount, x.terms.WithdrawalFee); {
	case funds == outcomeOK:
		x.balance(from, feeAsset).Available -= x.terms.WithdrawalFee // burned
	case funds != outcomeNoFee || !x.leaves(from, o):
		return funds
	case !x.roomForWaiver():
		return outcomeFull
	case !x.waive(exit{from, o.asset}):
		return funds
	}
	x.balance(from, o.asset).Available -= o.amount
	x.totals[o.asset] -= o.amount
	x.used.mayPassOutbox = false
	x.Withdrawals = append(x.Withdrawals, Withdrawal{o.key, o.asset, o.amount})
	return outcomeOK
}

// register opens an account or adds a key.
func (x *Exchange) register(payer uint64, o *op) string {
	fee, spare := x.terms.OpenAccountFee, false
	if o.kind != openAccount {
		fee, spare = x.keyFee()
	}
	_, opened := x.openers[o.key]
	switch {
	case o.kind == openAccount && o.flags&onceFlag != 0 && opened:
		return "already_open"
	case o.kind == openAccount && !x.onPace():
		return outcomeFull
	case !spare && !x.roomForKey(), spare && !fits(fee <= x.terms.AddKeyFee || fee <= o.amount, &x.Crowded.Keys):
		return outcomeFull
	case !x.terms.UsableKey(&o.key):
		return "bad_key"
	case o.kind != openAccount && o.kind != guard && x.isBarred(payer, o.key):
		return "not_allowed"
	case !x.payForRoom(payer, fee) && !x.waiveKeyFee(payer, o, fee):
		return x.lacksFee()
	case o.kind == openAccount:
		x.countOpening()
		x.openLater(o.key)
	default:
		named := x.terms.Edition >= 2
		limited := named && o.flags&(tradeOnlyFlag|noLimitFlag) == tradeOnlyFlag
		x.Keys = append(x.Keys, Key{Public: o.key, Account: payer, TradeOnly: o.flags&tradeOnlyFlag != 0, Limited: limited, named: named})
	}
	x.used.newKeys++
	return outcomeOK
}

func (x *Exchange) revoke(signer, target uint64) string {
	switch {
	case x.Signer(target) == nil || x.Keys[target].Account != x.Keys[signer].Account || x.Keys[target].Revoked:
		return "no_such_key"
	case target == signer:
		return "own_key"
	}
	x.markRevoked(target)
	if x.terms.Edition < 2 {
		return outcomeOK
	}
	x.endOrders(target)
	return x.sweep(x.Keys[signer].Account, target)
}
