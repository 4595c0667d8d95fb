//go:build !guest

package rules

import (
	"cmp"
	"slices"
	"unsafe"

	. "github.com/tidewell/quayside/internal/core/exchange/events"
	"github.com/tidewell/quayside/internal/core/exchange/opening"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/state"
)

// View reads a state. Any number of goroutines may use one while nobody writes to its store.
type View struct{ store *state.Store }

// NewView returns a view of store.
func NewView(store *state.Store) View { return View{store} }

// as is the inverse of raw. A store's cells are aligned to their size.
func as[T any](c *state.Cell) *T { return (*T)(unsafe.Pointer(c)) }

func read[T any](v View, index uint64) *T { return as[T](v.store.Get(state.Index(index))) }

func (v View) counters() *counters { return read[counters](v, countersIndex) }

// HasAccount reports whether an account exists.
func (v View) HasAccount(number uint64) bool { return v.account(number).exists() }

// AccountCount returns the number of the next account. Those below it exist, unless they were skipped.
func (v View) AccountCount() uint64 { return uint64(v.counters().accounts) }

// KeyCount returns the index of the next key.
func (v View) KeyCount() uint64 { return uint64(v.counters().keys) }

// OldKeys returns the first index that may be young in a frame of a later block, if a first frame comes before it.
func (v View) OldKeys() uint64 {
	if read[params](v, paramsIndex).edition >= youthEdition {
		return uint64(read[youth](v, youthIndex).nextOld)
	}
	return v.UsableKeys()
}

// UsableKeys returns the first index that is too new for the block in progress.
func (v View) UsableKeys() uint64 { return uint64(v.counters().usableKeys) }

// Setup returns the assets, markets and fees and the edition in force.
func (v View) Setup() opening.Setup {
	p := read[params](v, paramsIndex)
	assets, markets := v.Counts()
	setup := opening.Setup{Assets: assets, Fees: p.fees, Edition: p.edition}
	for number := range uint64(markets) {
		m := read[marketCell](v, marketsStart+number)
		setup.Markets = append(setup.Markets, opening.Market{Base: m.base(), Quote: m.quote(), Lot: m.lot, Tick: m.tick})
	}
	return setup
}

// CrowdFee is what resting in a crowded market costs now.
func (v View) CrowdFee() uint64 { return uint64(read[params](v, paramsIndex).room.CrowdFee) }

// Usage is how much of one kind of [Room] is taken.
type Usage struct{ Used, Limit uint64 }

// Room returns how full the key table, the books and the outbox are. Books is the fullest market's.
func (v View) Room() (keys, books, outbox Usage) {
	c, p := v.counters(), read[params](v, paramsIndex)
	books = Usage{0, uint64(p.room.Orders)}
	for number := range p.markets {
		m := read[marketCell](v, marketsStart+number)
		if number == 0 || uint64(m.orders)*books.Limit > books.Used*uint64(m.room) {
			books = Usage{uint64(m.orders), uint64(m.room)}
		}
	}
	for part := range uint64(Groups) {
		if m := read[marketCell](v, poolsStart+part); uint64(m.orders)*books.Limit > books.Used*uint64(m.room) {
			books = Usage{uint64(m.orders), uint64(m.room)}
		}
	}
	return Usage{uint64(v.counters().keys), uint64(p.room.NewKeys)}, books, Usage{c.withdrawals - c.cleared, uint64(p.room.Outbox)}
}

// KeyFee returns what the next add_key costs. With no room for it, that is the usual fee, and nothing is paid.
func (v View) KeyFee() uint64 {
	p := read[params](v, paramsIndex)
	fee, _ := p.keyFee(v.counters().keys)
	return max(fee, p.fees.AddKey)
}

// Totals returns, for each asset, all that the accounts own, held or not, and the fees burned.
func (v View) Totals() []uint64 {
	assets, _ := v.Counts()
	sums := make([]uint64, assets)
	for asset := range sums {
		index, slot := read[params](v, paramsIndex).totalAt(uint16(asset))
		sums[asset] = read[totals](v, index)[slot]
	}
	return sums
}

func (k *keyCell) view(index uint64) Key {
	return Key{
		Index: index, PublicKey: k.public, Account: uint64(k.account),
		NextSequence: k.sequence, NextForced: k.forced, Revoked: k.revoked, First: k.older == 0,
		TradeOnly: k.isTrading(), Limited: k.isTrading() && k.flags&limitedKey != 0, Paying: k.isPaying(), Owner: k.isOwner(),
	}
}

// Key returns the key at index, if there is one.
func (v View) Key(index uint64) (Key, bool) {
	if index >= v.KeyCount() {
		return Key{}, false
	}
	return v.key(index), true
}

// NextDated returns the lowest dated number that a key has not used or passed over.
func (v View) NextDated(index uint64) uint64 {
	if index >= v.KeyCount() {
		return frame.Dated
	}
	return frame.Dated + uint64(read[keyCell](v, keyRegion|index).dated) + 1
}

// PublicKey returns the bytes of a key below KeyCount, in place. They are good
// until the store is next written.
func (v View) PublicKey(index uint64) *[32]byte {
	return &read[keyCell](v, keyRegion|index%MaxKeys).public
}

// Keys returns an account's newest keys, revoked or not, up to limit, oldest first.
func (v View) Keys(account uint64, limit int) []Key {
	return v.keysFrom(v.account(account).newestKey, limit)
}

// KeysBefore is [View.Keys] for the keys that an account had before one, which must exist.
func (v View) KeysBefore(index uint64, limit int) []Key {
	return v.keysFrom(read[keyCell](v, keyRegion|index).older, limit)
}

func (v View) keysFrom(next uint32, limit int) []Key {
	var keys []Key
	for next != 0 && len(keys) < limit {
		key := read[keyCell](v, keyRegion|uint64(next-1))
		keys, next = append(keys, v.key(uint64(next-1))), key.older
	}
	slices.Reverse(keys)
	return keys
}

// account returns an empty cell for a number that does not exist.
func (v View) account(number uint64) *accountCell {
	return read[accountCell](v, accountIndex(number))
}

func accountIndex(number uint64) uint64 { return accountRegion | min(number, MaxAccountNumber) }

// Account is what an account owns.
type Account struct {
	Number     uint64
	Balances   []Balance // those that are not zero, by asset
	OpenOrders int
}

// Balance is what an account owns of one asset.
type Balance struct {
	Asset     uint16
	Available uint64
	Held      uint64 // for open orders and earmarks
}

// Total returns the available and held amounts together.
func (b Balance) Total() uint64 { return b.Available + b.Held }

// Balance returns the account's balance of an asset.
func (a Account) Balance(asset uint16) Balance {
	for _, b := range a.Balances {
		if b.Asset == asset {
			return b
		}
	}
	return Balance{Asset: asset}
}

// Account returns an account, if it exists.
func (v View) Account(number uint64) (Account, bool) {
	account, exists := readAccount(number, v.store.Get)
	if founding := len(account.Balances); exists {
		visitHoldings(uint32(number), v.store.Get, func(_ state.Index, holding *holdingCell) bool {
			if holding.balance != (balance{}) {
				account.Balances = append(account.Balances, holding.view())
			}
			return true
		})
		slices.SortFunc(account.Balances[founding:], byAsset)
	}
	return account, exists
}

func byAsset(a, b Balance) int { return cmp.Compare(a.Asset, b.Asset) }

// Balance returns one balance of an account. It is zero if the account does not exist.
func (v View) Balance(account uint64, asset uint16) Balance {
	a, _ := v.Account(account)
	return a.Balance(asset)
}

// readAccount leaves out the listed assets. It serves both views and proofs, whose cells need not be aligned.
func readAccount(number uint64, get func(state.Index) *state.Cell) (Account, bool) {
	var owner accountCell
	*raw(&owner) = *get(state.Index(accountIndex(number)))
	account := Account{Number: number, OpenOrders: int(owner.openOrders)}
	add := func(asset uint16, b balance) {
		if b != (balance{}) {
			account.Balances = append(account.Balances, Balance{Asset: asset, Available: b.available, Held: b.held})
		}
	}
	add(0, owner.balances[0])
	for i, asset := range owner.assets {
		add(uint16(asset), owner.balances[1+i])
	}
	var directory table
	if owner.wallet != 0 {
		*raw(&directory) = *get(state.Index(owner.wallet.in(walletRegion)))
	}
	for group, at := range directory {
		if at == 0 {
			continue
		}
		var wallet walletCell
		*raw(&wallet) = *get(state.Index(at.in(walletRegion)))
		for i, b := range wallet {
			add(uint16(group*len(wallet)+i), b)
		}
	}
	slices.SortFunc(account.Balances, byAsset)
	return account, owner.exists()
}

// Outbox returns the withdrawals that the state holds, first to count-1. There
// have been count in all, and those before first were paid and then cleared.
func (v View) Outbox() (first, count uint64) { return v.counters().cleared, v.counters().withdrawals }

// Withdrawal returns a withdrawal that the outbox still holds.
func (v View) Withdrawal(number uint64) (Withdrawal, bool) {
	if number >= maxWithdrawals {
		return Withdrawal{}, false
	}
	w, ok := frame.DecodeWithdrawal(*v.store.Get(state.Index(outboxRegion | number)))
	return Withdrawal{Number: number, Withdrawal: w}, ok
}

// Width returns how many times its span a turn's work may be. At 1 no frame may have a turn.
func (v View) Width() uint32 {
	if v.Edition() >= 4 {
		return 1
	}
	return max(uint32(read[terms](v, termsIndex).width), 1)
}

// Prices returns those in force.
func (v View) Prices() Prices {
	p := read[params](v, paramsIndex)
	return PricesOf(p.edition, p.markets, p.assets)
}

// Spread returns what [SpanOf] needs.
func (v View) Spread() Spread { return Spread{v.Width(), uint16(read[params](v, paramsIndex).markets)} }
