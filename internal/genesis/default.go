package genesis

import (
	"crypto/rand"
	"time"

	"github.com/tidewell/quayside/internal/frame"
	"github.com/tidewell/quayside/internal/game"
	"github.com/tidewell/quayside/internal/rules"
)

// Default returns a genesis with a fresh nonce and the default parameters. The
// caller adds the keys, assets, markets, balances, opening and image.
func Default() *Genesis {
	g := &Genesis{
		Version:     Version,
		Created:     time.Now().UTC().Truncate(time.Second),
		BlockMillis: 2000,
		Limits:      DefaultLimits(),
		Game:        game.DefaultParams(),
		Fees:        DefaultFees(),
		Room:        rules.DefaultRoom(),
	}
	rand.Read(g.Nonce[:])
	return g
}

// DefaultLimits returns the limits of docs/parameters.md.
func DefaultLimits() Limits {
	return Limits{
		BlockTxs:   300,
		BlockBytes: 28 << 20,
		TxBytes:    512 << 10,

		GameLane:     Lane{Slots: 200, Bytes: 2 << 20},
		DataLane:     Lane{Slots: 48, Bytes: 24 << 20},
		OrdinaryLane: Lane{Slots: 52, Bytes: 2 << 20},

		BlockFrames:     1 << 14,
		BlockSignatures: 420_000,
		BlockWork:       2_800_000,

		BatchBlocks: 15,
		InboxBlocks: 30,
		InboxItems:  1024,
		InboxWork:   64 * frame.TxWork,
		InboxBytes:  256 << 10,
	}
}

// DefaultFees returns the fees of docs/parameters.md.
func DefaultFees() Fees {
	return Fees{Ledger: 10, InboxItem: 10, OpenAccount: 100, AddKey: 100, Withdrawal: 10}
}
