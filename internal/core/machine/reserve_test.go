package machine

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/user/devkeys/seeded"
)

// bidAll posts a frame with a bid from each dealer, of which some are in its turn.
func (d *turnDealer) bidAll(market uint16, id uint32, inTurn int) {
	var txs [][]byte
	for index := range uint64(turnDealers) {
		key, _ := d.Key(index)
		bid := frame.Op{Kind: frame.PlaceOrder, Market: market, Side: frame.Buy, OrderID: id, Price: 1, Lots: 1}
		txs = append(txs, frame.Sign(seeded.PrivateKey(1, 0), testChain, frame.DomainSequenced, index, key.NextSequence, []frame.Op{bid}))
	}
	data, extras := aggregate(txs, slices.Repeat([][32]byte{publicKey(0)}, turnDealers), 0), slices.Repeat([]uint32{exchange.FillWork}, turnDealers)
	d.post(frame.Placed{First: true, Bytes: frame.AppendTurn(nil, data, frame.MaxFrameWork, frame.Turn{Txs: inTurn}, extras)})
}

func TestGuestNativeAndModelAgreeWhileGroupsUseUpTheReserve(t *testing.T) {
	for _, share := range []uint32{5, 33} { // the second's last lot is short
		setup := testSetup(exchange.Room{NewKeys: 40, Orders: exchange.Groups * share, CrowdFee: 1, Outbox: 1000})
		setup.Edition, setup.DayBlocks, setup.ReferenceRoom, setup.Width = lastUnpriced, 2, 24, 4
		d, id := newTurnDealer(setup, uint64(share)), uint32(1000)
		deal := func(markets ...uint16) (resting uint64) {
			for range share {
				id++
				d.post(d.frame())
				d.post(depositOf(uint64(id%turnDealers), 0, 1000))
				d.bidAll(markets[int(id)%len(markets)], id, 1+d.random.IntN(turnDealers/2))
			}
			for _, level := range d.Depth(markets[0], frame.Buy, 100) {
				if level.Price == 1 {
					resting = level.Lots
				}
			}
			return resting
		}
		deal(18, 16, 18) // 34 is in the group of 18
		d.post(listing(frame.ListingItem{Action: frame.CloseMarket, Number: 18}))
		require.Greater(t, deal(34), uint64(share), "a closed market leaves its room to its group")
		require.Less(t, deal(4), uint64(share), "the reserve is used up")

		raise := frame.UpgradeItem{Image: OfEdition(lastUnpriced).Hash(), DayBlocks: 2, ReferenceRoom: 24, Orders: uint64(exchange.Groups * (share + 4))}
		d.post(frame.Placed{Kind: frame.Upgrade, Bytes: raise.Append(nil)})
		require.Greater(t, deal(4), uint64(share+4))
		d.requireAllAgree(t, setup)
	}
}
