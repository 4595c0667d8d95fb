package rules

import (
	"math"
	"unsafe"
)

// Limits of the state.
const (
	MaxAssets  = 64
	MaxMarkets = 255 // the number 255 itself means all markets

	// MaxAccounts lets every account hold every asset, in 17 more cells, before a ref runs out.
	MaxAccounts = 250_000_000
	MaxKeys     = 1 << 31
	// MaxOpenOrders is for one account, over all markets.
	MaxOpenOrders = math.MaxUint16
	// MaxPrice is in ticks.
	MaxPrice = math.MaxUint32

	// FeeAccount receives the fees, but for a withdrawal's. All are paid in FeeAsset.
	FeeAccount = 0
	FeeAsset   = 0
)

// A cell's index is region ‖ offset. Each region is used densely from offset 0.
const (
	regionShift = 36

	countersIndex uint64 = 0
	paramsIndex   uint64 = 1
	totalsStart   uint64 = 8   // eight assets to a cell
	marketsStart  uint64 = 256 // one market to a cell

	keyRegion     uint64 = 1 << regionShift
	accountRegion uint64 = 2 << regionShift
	walletRegion  uint64 = 3 << regionShift // balances that do not fit their account's cell
	orderRegion   uint64 = 4 << regionShift
	bookRegion    uint64 = 5 << regionShift // price trie nodes and levels
	outboxRegion  uint64 = 15 << regionShift
)

// ref is an offset in the wallet, order or book region. Offset 0 is never used, and means none.
type ref uint32

func (r ref) in(region uint64) uint64 { return region | uint64(r) }

// The structs below are the cells, byte for byte, on a little-endian machine.
// Their padding is named, so that every copy carries all 64 bytes.

// counters is what grows. It is read once for a frame and written back if changed.
type counters struct {
	accounts, keys uint32
	// How many there were when this block began. Only those may be named.
	usableAccounts, usableKeys uint32
	withdrawals                uint64
	cleared                    uint64 // outbox cells below this are empty again
	orders, book               pool
	wallets                    ref // the last one used
	Unused                     uint32
}

// params is fixed at genesis, but for the edition.
type params struct {
	assets, markets uint64
	fees            Fees
	version         uint32
	edition         uint32 // see [Edition]
	room            Room   // with NewKeys counted from key 0
}

// Room bounds the state, so that nobody can run a verifier out of memory. Only
// what adds to the state is ever refused for want of room, with [StateFull].
type Room struct {
	// NewKeys is how many keys, and so accounts, may be added to the opening ones.
	NewKeys uint32 `json:"new_keys"`
	// Orders is how many may rest at once. The books get as many cells for their prices.
	Orders uint32 `json:"orders"`
	// CrowdFee is paid for an order that rests, while over half of either is in use.
	CrowdFee uint32 `json:"crowd_fee"`
	// Outbox is how many withdrawals may wait to be paid. Past it, a forced
	// transaction can still make one, so the way out is never shut.
	Outbox uint32 `json:"outbox"`
}

// Fees are in units of [FeeAsset].
type Fees struct {
	OpenAccount uint64
	AddKey      uint64
	Withdrawal  uint64
}

// totals holds, for eight assets, all that the accounts own and the fees burned.
type totals [8]uint64

type keyCell struct {
	public    [32]byte
	sequence  uint64 // the next sequenced transaction's
	forced    uint64 // the next forced transaction's
	account   uint32
	older     uint32 // 1 + the account's previous key, or 0
	tradeOnly bool
	revoked   bool
	Unused    [6]byte
}

// accountCell keeps asset 0 and the first two others that the account ever
// holds, so that most payments and trades touch one cell for each party.
type accountCell struct {
	orders     ref    // the root of its order tree
	wallet     ref    // a table of walletCells, by asset / 4, for all other assets
	newestKey  uint32 // 1 + its index, so an account's cell is never empty
	openOrders uint16
	assets     [2]uint8 // which assets balances[1:] hold; 0 if not yet taken
	balances   [3]balance
}

type balance struct{ available, held uint64 }

// walletCell holds four neighbouring assets.
type walletCell [4]balance

// table is a wallet's directory, or a node of a price trie.
type table [16]ref

type marketCell struct {
	lot, tick   uint64
	trie        [2]ref // by side
	best        [2]ref // the level with the best price, by side
	base, quote uint8
	Unused      [30]byte
}

// levelCell is the queue of orders at one price.
type levelCell struct {
	lots           uint64
	price, orders  uint32
	oldest, newest ref
	Unused         [10]uint32
}

// orderCell is in two structures at once: its level's queue and its owner's tree.
type orderCell struct {
	lots         uint64 // not yet filled
	placedLots   uint64
	account, id  uint32
	price        uint32
	level        ref
	older, newer ref
	children     [4]ref
	market, side uint8
	Unused       [6]byte
}

// freeCell is an order or book cell that waits to be used again.
type freeCell struct {
	next   ref
	Unused [15]uint32
}

// cell is what the host loads and stores.
type cell = [64]byte

// raw views one of the structs above as its cell. A test checks their sizes.
func raw[T any](value *T) *cell { return (*cell)(unsafe.Pointer(value)) }

func asAccount(w *walletCell) *accountCell { return (*accountCell)(unsafe.Pointer(w)) }

// pool hands out the cells of a region, the most recently freed first, so that
// the region is as large as the most that were ever live, and stays in cache.
type pool struct {
	last ref // the highest ever used
	free ref
	used uint32
}

func (p *pool) take(h *Host, region uint64) ref {
	p.used++
	if p.free == 0 {
		p.last++
		return p.last
	}
	taken := p.free
	var free freeCell
	h.Load(taken.in(region), raw(&free))
	p.free = free.next
	return taken
}

func (p *pool) release(h *Host, region uint64, r ref) {
	var free freeCell
	free.next, p.free = p.free, r
	p.used--
	h.Store(r.in(region), raw(&free))
}
