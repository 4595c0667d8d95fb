package genesis

import (
	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
)

// Default returns a genesis with the default parameters. The caller adds the
// date, the nonce, the keys, assets, markets, balances, opening and image,
// and then ties the bond.
func Default() *Genesis {
	return &Genesis{
		Version:     Version,
		BlockMillis: 2000,
		Limits:      DefaultLimits(),
		Game:        game.DefaultParams(),
		Fees:        DefaultFees(),
		Room:        exchange.DefaultRoom(),
	}
}

// DefaultLimits returns the limits of docs/operators/parameters.md. One verifier must pass the drill of
// docs/watchers/drill.md at them.
//
// The floor's work is what 400,000 ordinary transactions a second declare. The cap's is for dearer ones, such as those of listed markets.
// Higher caps are off, since they need a larger challenger. Raise them only to caps at which the chain's own pass the drill. See journal/edition-4-caps.md.
func DefaultLimits() Limits {
	return Limits{
		BlockTxs:   300,
		BlockBytes: 46 << 20,
		TxBytes:    512 << 10,
		ChunkBytes: 4 << 20,

		GameLane:     Lane{Slots: 200, Bytes: openLaneBytes},
		DataLane:     Lane{Slots: 48, Bytes: 38 << 20},
		OrdinaryLane: Lane{Slots: 52, Bytes: 2 << 20},

		BlockFrames:     1 << 14,
		BlockSignatures: 840_000,
		BlockWork:       4_850_000,
		Floor:           Floor{Frames: 9216, Signatures: 840_000, Work: 2_700_000, Bytes: 38 << 20},

		BatchBlocks: 15,
		InboxBlocks: 30,
		InboxItems:  1024,
		InboxWork:   64 * frame.TxWork,
		InboxBytes:  256 << 10,
	}
}

// DefaultFees returns the fees of docs/operators/parameters.md.
func DefaultFees() Fees {
	return Fees{Ledger: 10, InboxItem: 10, OpenAccount: 100, AddKey: 100, Withdrawal: 10}
}
