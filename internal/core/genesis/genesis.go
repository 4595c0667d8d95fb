// Package genesis defines the file that founds a chain.
//
// Everything that two nodes must agree on before the first block is in it: who
// validates, what a block may hold, the game's parameters, the assets and
// markets, and the opening money. The chain's id is a hash of all that, and
// every signature covers the id. So two deployments that differ in any field,
// if only in the nonce, cannot replay each other's transactions.
//
// The id is computed from the values and not from the file's bytes, so an
// editor that changes spacing or line ends does not change the chain.
package genesis

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"time"

	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/machine/retired"
	"github.com/tidewell/quayside/internal/core/merkle"
)

// Version is the format that this build reads and writes.
const Version = 1

// BondAsset is the asset in which stakes are locked and ledger fees are paid.
const BondAsset = 0

// Genesis is the content of genesis.json. Do not change it once nodes use it.
type Genesis struct {
	Version int `json:"version"`
	// Nonce tells apart chains that are otherwise alike.
	Nonce merkle.Hash `json:"nonce"`
	// Devnet marks a chain whose keys may be derived from a public seed. Off by default: see init --devnet, and journal/switches.md.
	Devnet bool `json:"devnet"`
	// Created is the time of the first block. No rule of the chain reads a clock.
	Created time.Time `json:"created"`

	// Validators are the ledger nodes' public keys. Each has one vote.
	Validators  []Address   `json:"validators"`
	BlockMillis int         `json:"block_millis"`
	Limits      Limits      `json:"limits"`
	Game        game.Params `json:"game"`
	// Operator is the first key that may post chunks.
	Operator Address `json:"operator"`
	// Admin is the first key that may list assets and markets. Without one, a decree must name it.
	Admin Address `json:"admin,omitzero"`
	// Charters are the keys whose stakes outrank all others in the ranked game.
	Charters []Address `json:"charters,omitempty"`

	Assets  []Asset  `json:"assets"`
	Markets []Market `json:"markets,omitempty"`
	Fees    Fees     `json:"fees"`
	// Room bounds the exchange's state, and with it a verifier's memory.
	Room exchange.Room `json:"room"`
	// ReferenceRoom is how many references the exchange can remember at once. Left out, it is [exchange.DefaultReferenceRoom].
	ReferenceRoom uint32 `json:"reference_room,omitempty"`
	// Balances is the money on the base ledger, outside the exchange.
	Balances []Balance `json:"balances,omitempty"`
	// Reserves is money on the base ledger that is set aside, apart from Balances.
	Reserves []Reserve `json:"reserves,omitempty"`
	Opening  Opening   `json:"opening"`
	// Image is the hash of the guest image that settles disputes.
	Image merkle.Hash `json:"image"`
}

// Address is an Ed25519 public key, which names an account on the base ledger.
// As text it is 64 hex digits.
type Address [32]byte

// String returns the address in hex.
func (a Address) String() string { return hex.EncodeToString(a[:]) }

// Short returns the first eight hex digits, for messages.
func (a Address) Short() string { return hex.EncodeToString(a[:4]) }

// MarshalText implements [encoding.TextMarshaler].
func (a Address) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, a[:]), nil }

// UnmarshalText reads an address as [ParseAddress] does.
func (a *Address) UnmarshalText(text []byte) error {
	if len(text) != 2*len(a) {
		return fmt.Errorf("an address has %d hex digits, not %d", 2*len(a), len(text))
	}
	if _, err := hex.Decode(a[:], text); err != nil {
		return fmt.Errorf("an address is written in hex: %w", err)
	}
	return a.checkCapitals(string(text))
}

// Limits bounds a block, and with it the work of everyone who replays it.
type Limits struct {
	BlockTxs   int `json:"block_txs"`
	BlockBytes int `json:"block_bytes"` // the sum of the transactions' lengths, and of the chunks that they name
	TxBytes    int `json:"tx_bytes"`
	// ChunkBytes, unless it is 0, lets a block name chunks of up to that size by reference.
	ChunkBytes int `json:"chunk_bytes,omitempty"`

	// What each lane is sure of. A lane may also use what the others leave.
	GameLane     Lane `json:"game_lane"`
	DataLane     Lane `json:"data_lane"`
	OrdinaryLane Lane `json:"ordinary_lane"`

	// Caps on the frames that one block places, the inbox's included.
	BlockFrames     int    `json:"block_frames"`
	BlockSignatures int    `json:"block_signatures"`
	BlockWork       uint64 `json:"block_work"`
	// Width is how many times its declared work a frame may use in a turn. Left out it is 1, and there are no turns.
	// Only chains of earlier releases have one. See journal/flat-cells.md.
	Width uint32 `json:"width,omitempty"`
	// Floor, if there is one, takes the place of the caps while the ledger is braked.
	Floor Floor `json:"floor,omitzero"`

	// BatchBlocks is how often a batch is sealed.
	BatchBlocks uint64 `json:"batch_blocks"`
	// InboxBlocks is the longest that an inbox item waits to be placed.
	InboxBlocks uint64 `json:"inbox_blocks"`
	// What one block may add to the inbox. No more than this can fall due in
	// one block, so there is always room to place it.
	InboxItems int    `json:"inbox_items"`
	InboxWork  uint64 `json:"inbox_work"`
	InboxBytes int    `json:"inbox_bytes"`
}

// ReopeningBlocks is how long cancels go first after an upgrade's pause: twice
// what one needs to come through the inbox.
func (l Limits) ReopeningBlocks() uint64 { return 2 * l.InboxBlocks }

// Lane is the share of a block that one kind of transaction is sure of.
type Lane struct {
	Slots int `json:"slots"`
	Bytes int `json:"bytes"`
}

// Asset is a kind of money. Its number is its place in [Catalog.Assets].
type Asset struct {
	Symbol   string `json:"symbol"`
	Decimals uint8  `json:"decimals"`
	// Supply caps the units on the ledger and in the exchange together.
	Supply uint64 `json:"supply"`
	// Issuer, if there is one, may issue units up to the supply, and redeem its own.
	Issuer Address `json:"issuer,omitzero"`
}

// Market is an order book. Its number is its place in [Catalog.Markets].
type Market struct {
	Name  string `json:"name"`
	Base  uint16 `json:"base"`
	Quote uint16 `json:"quote"`
	// Lot is the units of Base in one unit of an order's size.
	Lot uint64 `json:"lot"`
	// Tick is the units of Quote, for each lot, in one unit of an order's price.
	Tick uint64 `json:"tick"`
	// Status is open in a genesis.
	Status frame.MarketStatus `json:"status,omitzero"`
}

// Fees are prices in units of asset 0.
type Fees struct {
	// The ledger burns these two.
	Ledger    uint64 `json:"ledger"`     // for a send or an inbox transaction
	InboxItem uint64 `json:"inbox_item"` // and for each item in the latter

	// The exchange charges these. It burns them, but edition 0 pays the first two to account 0.
	OpenAccount uint64 `json:"open_account"`
	AddKey      uint64 `json:"add_key"`
	Withdrawal  uint64 `json:"withdrawal"`
}

// Balance is what one ledger address owns of one asset.
type Balance struct {
	Address Address `json:"address"`
	Asset   uint16  `json:"asset"`
	Amount  uint64  `json:"amount"`
}

// Opening commits to the exchange's first state, which is in opening.bin.
type Opening struct {
	Root     merkle.Hash `json:"root"` // the state root of batch 0
	Hash     merkle.Hash `json:"hash"` // SHA-256 of the file
	Accounts uint64      `json:"accounts"`
	// Totals has one sum for each asset. They fund escrow, and count as deposits.
	Totals []uint64 `json:"totals"`
}

// BlockTime returns the time between blocks.
func (g *Genesis) BlockTime() time.Duration { return time.Duration(g.BlockMillis) * time.Millisecond }

// dayBlocks rounds up, so that a day's blocks never take less than a day.
func (g *Genesis) dayBlocks() uint32 {
	const dayMillis = 24 * 60 * 60 * 1000
	return uint32((dayMillis-1)/max(1, g.BlockMillis) + 1)
}

// Quorum returns the fewest validators that are more than two thirds of them.
func (g *Genesis) Quorum() int { return 2*len(g.Validators)/3 + 1 }

// Setup returns the part of the genesis that founds the exchange.
func (g *Genesis) Setup() exchange.Setup {
	setup := exchange.Setup{
		Assets:  len(g.Assets),
		Fees:    exchange.Fees{OpenAccount: g.Fees.OpenAccount, AddKey: g.Fees.AddKey, Withdrawal: g.Fees.Withdrawal},
		Room:    g.Room,
		Edition: retired.Edition(g.Image),
		Width:   g.Limits.Width,

		DayBlocks:     g.dayBlocks(),
		ReferenceRoom: cmp.Or(g.ReferenceRoom, exchange.DefaultReferenceRoom),
	}
	for _, m := range g.Markets {
		setup.Markets = append(setup.Markets, exchange.Market{Base: m.Base, Quote: m.Quote, Lot: m.Lot, Tick: m.Tick})
	}
	return setup
}

// ID returns the chain's id. It hashes the whole genesis, so keep the result.
func (g *Genesis) ID() frame.ChainID {
	canonical := *g
	canonical.Created = g.Created.UTC()
	digest := sha256.New()
	if err := json.NewEncoder(digest).Encode(&canonical); err != nil {
		panic(fmt.Sprintf("genesis: encode a genesis that was not validated: %v", err))
	}
	return frame.ChainID(digest.Sum(nil))
}
