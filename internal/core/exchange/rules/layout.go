package rules

import (
	"math"
	"unsafe"

	"github.com/tidewell/quayside/internal/core/exchange/opening"
	"github.com/tidewell/quayside/internal/core/frame"
)

// Limits of the state. The first two are for the founding assets and markets.
const (
	MaxAssets        = opening.MaxAssets
	MaxMarkets       = opening.MaxMarkets
	MaxAccounts      = opening.MaxAccounts
	MaxAccountNumber = opening.MaxAccountNumber
	MaxKeys          = 1 << 31
	// MaxOpenOrders is for one account, over all markets.
	MaxOpenOrders = math.MaxUint16
	// MaxPrice is in ticks.
	MaxPrice = math.MaxUint32

	// FeeAsset is what all fees are paid in. They are burned.
	FeeAsset = 0
)

// A cell's index is region ‖ offset. Each region, or market's part of one, is used densely from its start.
//
// This layout extends edition 1's, so a [View] reads old states too. Cell 3, regions 4
// and 5, and the fields named Edition0 are edition 0's books, which edition 1 has emptied.
const (
	regionShift = 36

	countersIndex  uint64 = 0
	paramsIndex    uint64 = 1
	termsIndex     uint64 = 2
	aliasRingIndex uint64 = 4
	listedIndex    uint64 = 5
	youthIndex     uint64 = 7
	totalsStart    uint64 = 8       // eight assets to a cell
	poolsStart     uint64 = 32      // for each common part, a marketCell that has only its pool and room
	marketsStart   uint64 = 256     // one market to a cell
	assetsStart    uint64 = 1 << 15 // one listed asset to a cell, by its number

	keyRegion       uint64 = 1 << regionShift
	accountRegion   uint64 = 2 << regionShift
	walletRegion    uint64 = 3 << regionShift // balances that do not fit their account's cell
	commonRegion    uint64 = 4 << regionShift // the listed markets; see [site]
	keyringRegion   uint64 = 5 << regionShift
	keyNoteRegion   uint64 = keyringRegion + 1<<32
	recentRegion    uint64 = keyringRegion + 2<<32 // see [recentCell]
	controlRegion   uint64 = keyringRegion + 3<<32 // by key, an [allowanceCell] or an [approvalCell]
	headsRegion     uint64 = keyringRegion + 4<<32 // of the chains of earmarks
	referenceRegion uint64 = 6 << regionShift
	annexRegion     uint64 = 7 << regionShift
	openerRegion    uint64 = 8 << regionShift // the index of the keys that opened accounts, at 1 + the key's number
	marketRegion    uint64 = 9 << regionShift // see [site]
	presenceRegion  uint64 = 10 << regionShift
	aliasRegion     uint64 = 11 << regionShift
	holdingRegion   uint64 = 12 << regionShift
	sweepRegion     uint64 = 13 << regionShift   // see [sweepState]
	cancelRegion    uint64 = sweepRegion + 1<<32 // see [cancelCell]
	alarmRegion     uint64 = 14 << regionShift   // see [alarmCell]
	outboxRegion    uint64 = 15 << regionShift
)

// ref is an offset in a region, or in a market's part of one. Offset 0 is never used, and means none.
type ref uint32

func (r ref) in(region uint64) uint64 { return region + uint64(r) }

// The structs below are the cells, byte for byte, on a little-endian machine.
// Their padding is named, so that every copy carries all 64 bytes.

// counters is what grows. It is read once for a frame and written back if changed.
type counters struct {
	accounts, keys uint32
	// How many there were when this block began. Only those may be named.
	usableAccounts, usableKeys uint32
	withdrawals                uint64
	cleared                    uint64 // outbox cells below this are empty again
	Edition0                   [6]uint32
	wallets                    ref // the last one used
	references                 ref // the highest ever used
}

// params changes only by an upgrade's frame.
type params struct {
	assets, markets uint64
	fees            opening.Fees
	Version         uint32       // of the books' layout
	edition         uint32       // in force
	room            opening.Room // with NewKeys counted from key 0
}

// terms is more of params and counters.
type terms struct {
	dayBlocks, referenceRoom uint32
	tradesFrom               uint64 // as reopens, for the upgrades before edition 2
	references, forgotten    uint64 // how many, ever
	openers                  ref    // the root of their index
	oldKeys                  uint32 // the keys below this are not young
	reopens                  uint64 // the first block in which orders may trade after the last pause
	skips                    uint32 // how often account numbers have been skipped
	held                     bool   // by the operator, so that no order trades, or under edition 2 no sequenced one
	upgraded                 bool   // the chain has had an edition before 2
	width                    uint8  // of a turn, or 0 if there may be none
	Unused                   uint8
	opened                   uint64 // the time that open_account has used up, in 86,400ths of a block; see [exchange.tooSoon]
}

// marketRoom is one market's share of the room for orders.
func (p *params) marketRoom() uint32 {
	return min(max(p.room.Orders/uint32(p.markets), 1), maxMarketOrders)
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
	revoked   bool // singly; see [Host.isRevoked]
	flags     uint8
	grants    uint8  // 1 + the founding market of its newest grant in one, or 0
	dated     uint32 // the last forced transaction's that had a dated number, less [frame.Dated]
}

// The flags of a key.
const (
	limitedKey         = 1 << iota // it places orders only under grants
	namedKey                       // every order that it has placed, and that has not ended, names it
	afterOldRevocation             // [Host.oldKeyWasRevoked] when it was added
	listedGrants                   // it has a grant in a listed market
	revokedUnused                  // it had signed nothing when it was revoked
	payingKey                      // see [allowanceCell]
	ownerKey                       // of a guarded account
)

func (k *keyCell) hasGrants() bool { return k.grants != 0 || k.flags&listedGrants != 0 }

func (k *keyCell) wasUsed() bool {
	return k.sequence|k.forced|uint64(k.dated) != 0 && k.flags&revokedUnused == 0
}

// accountCell keeps asset 0 and the first two others that the account ever
// holds, so that most payments and trades touch one cell for each party.
type accountCell struct {
	orders     ref    // the first word of its presence
	wallet     ref    // a table of walletCells, by asset / 4, for all other assets
	newestKey  uint32 // 1 + its index, so an account's cell is never empty
	openOrders uint16
	assets     [2]uint8 // which assets balances[1:] hold; 0 if not yet taken
	balances   [3]balance
}

// annex is more of an account. Most accounts never write theirs.
type annex struct {
	references ref    // the root of their index
	holdings   ref    // the root of theirs
	waived     uint64 // a bit for each asset that it has withdrawn without the fee
}

const annexesPerCell = 4

type annexCell [annexesPerCell]annex

// referenceCell is a used reference, with the payment or the earmark that used it.
type referenceCell struct {
	node
	amount       uint64
	payer, payee uint32
	day          uint32
	asset        uint16
	aliases      uint8  // how many it carried, which follow each other in their ring
	use          uint8  // 0 for a payment, or [forEarmark]
	lastBlock    uint32 // an earmark's
	firstAlias   ref
}

// openerCell names the key whose account takes the deposits to a public key.
type openerCell struct {
	node
	key    uint64
	Unused [3]uint64
}

type balance struct{ available, held uint64 }

// walletCell holds four neighbouring assets.
type walletCell [4]balance

// table is a wallet's directory, or a node of a price trie.
type table [16]ref

type marketCell struct {
	lot, tick uint64
	fees      tariff   // in the bytes of edition 0's books
	assets    [2]uint8 // the low bytes of the base and the quote

	spares       uint16 // how many cells spare lists
	spare        ref
	pooled       ref    // how many cells the pool has ever had
	front        [2]ref // the queue with the best price, by side
	orders, room uint32
	assetsHigh   [2]uint8
	status       frame.MarketStatus
	Unused       uint8
}

func (m *marketCell) base() uint16  { return uint16(m.assetsHigh[0])<<8 | uint16(m.assets[0]) }
func (m *marketCell) quote() uint16 { return uint16(m.assetsHigh[1])<<8 | uint16(m.assets[1]) }

// cell is what the host loads and stores.
type cell = [64]byte

// raw views one of the structs above as its cell. A test checks their sizes.
func raw[T any](value *T) *cell { return (*cell)(unsafe.Pointer(value)) }

func asIndexCell[T referenceCell | aliasCell | openerCell | holdingCell](c *T) *indexCell {
	return (*indexCell)(unsafe.Pointer(c))
}

// get and edit return a cell for one step; see package host.
func get[T any](h *Host, index uint64) *T  { return (*T)(unsafe.Pointer(h.Get(index))) }
func edit[T any](h *Host, index uint64) *T { return (*T)(unsafe.Pointer(h.Edit(index))) }

// glance is a cheaper get, for a cell that is read before the next glance.
func glance[T any](h *Host, index uint64) *T { return (*T)(unsafe.Pointer(h.glance(index))) }

func (h *Host) glance(index uint64) *cell {
	if glances && h.CanGlance() {
		return h.Glance(index)
	}
	return h.Get(index)
}
