package execute

import (
	"math/rand/v2"
	"testing"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
)

// The scout finds holdings before a window of operations. These keep emptying them, and each freed cell goes to the next payee.
func TestAHoldingThatTheScoutFoundMayHaveGoneToAnother(t *testing.T) {
	const accounts, founding, listed = 3, 3, 3
	v := newVenue(t, exchange.Setup{Edition: exchange.Edition, Assets: founding, Room: exchange.Room{Orders: 100, Outbox: 1}}, []uint64{1, 1, 1})
	x, n := newTwin(v), rand.New(rand.NewPCG(1, 2)).Uint64N
	for asset := uint16(founding); asset < founding+listed; asset++ {
		listing, deposit := frame.ListingItem{Action: frame.ListAsset, Number: asset}, frame.DepositItem{Asset: asset, Amount: 2}
		v.add(frame.Placed{Kind: frame.Listing, First: true, Bytes: listing.Append(nil)}, true)
		v.add(frame.Placed{Kind: frame.Deposit, Bytes: deposit.Append(nil)}, true)
	}
	for range 8 {
		txs := make([][]byte, frame.MaxSignatures)
		for i := range txs {
			txs[i] = v.tx(n(accounts), frame.Op{Kind: frame.Transfer, Account: n(accounts), Asset: uint16(founding + n(listed)), Amount: 1})
		}
		v.add(sequenced(frame.MaxFrameWork, txs...), true)
	}
	x.catchUp(t, v)
}
