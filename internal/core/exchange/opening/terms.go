// Package opening is what an exchange is founded with: its terms, and the file of its first accounts.
package opening

// Limits of a state.
const (
	MaxAssets  = 64
	MaxMarkets = 255 // the number 255 itself means all markets

	// MaxAccounts lets every account hold every asset, in 17 more cells, before a 32-bit offset runs out.
	MaxAccounts = 250_000_000
	// MaxAccountNumber is past every account's. Only a restore takes the numbers past MaxAccounts.
	MaxAccountNumber = 1<<32 - 2
	// MaxRoom, of any kind, keeps every count of cells within 32 bits.
	MaxRoom = 1 << 30
)

// Room bounds the state, so that nobody can run a verifier out of memory. Only
// what adds to the state is ever refused for want of room, with the outcome state_full.
type Room struct {
	// NewKeys is how many keys, and so accounts, may be added to the opening ones.
	NewKeys uint32 `json:"new_keys"`
	// Orders is how many may rest at once. Each market has an equal share.
	// Under edition 0 they have it in common, and as many cells for their prices.
	Orders uint32 `json:"orders"`
	// CrowdFee is paid for an order that rests, while over half of that is in use.
	CrowdFee uint32 `json:"crowd_fee"`
	// Outbox is how many withdrawals may wait to be paid. Past it, a forced
	// transaction can still make one, so the way out is never shut.
	Outbox uint32 `json:"outbox"`
}

// Fees are in units of asset 0.
type Fees struct {
	OpenAccount uint64
	AddKey      uint64
	Withdrawal  uint64
}

// MaxWidth bounds what one account can ask of one core in a turn of founding markets.
const MaxWidth = 8
