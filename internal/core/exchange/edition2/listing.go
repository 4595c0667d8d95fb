package edition2

import (
	. "github.com/tidewell/quayside/internal/core/exchange/events"
	"github.com/tidewell/quayside/internal/core/frame"
)

// The assets and markets of a genesis are the founding ones. The admin lists the others on the ledger, which
// tells the rules through its inbox. An idle listed asset or market takes one cell.

// listed counts what came after genesis. It is read once for a frame and written back if changed.
type listed struct {
	assets, markets uint32
	holdings        uint32 // that exist
	pooled, spare   ref    // the highest holding ever used, and the first free one
	reserve         uint32 // the room for orders that no group has yet
	Unused          [5]uint64
}

// assetCell is a listed asset. No rule reads its name, which is here so that a proof of a balance can show it.
type assetCell struct {
	total    uint64 //nolint:unused // it is read as [totals]
	symbol   [frame.MaxSymbol]byte
	decimals uint8
	Unused   [39]byte
}

func (x *exchange) assetCount() uint64  { return x.params.assets + uint64(x.listed.assets) }
func (x *exchange) marketCount() uint64 { return x.params.markets + uint64(x.listed.markets) }

func (x *exchange) listingFrame(data []byte) Verdict {
	var item frame.ListingItem
	if !item.Decode(data) || !x.fitsCatalog(&item) {
		return Malformed
	}
	x.host.BeginTx(0)
	x.account = NoAccount
	outcome := OK
	switch item.Action {
	case frame.ListAsset:
		x.listAsset(&item)
	case frame.ListMarket:
		x.listMarket(&item)
	default:
		m := &x.host.market
		m.open(x.host, item.Number)
		outcome = x.changeMarket(m, &item)
		m.close()
	}
	x.host.recordOutcome(outcome)
	var entry frame.Entry
	x.host.recordTx(&entry, NoAccount, Executed, item.Action.Work())
	return Applied
}

// fitsCatalog is true of every item that the ledger builds.
func (x *exchange) fitsCatalog(item *frame.ListingItem) bool {
	switch number := uint64(item.Number); item.Action {
	case frame.ListAsset:
		return number == x.assetCount() && number < frame.MaxAssets
	case frame.ListMarket:
		return number == x.marketCount() && number < frame.MaxMarkets && item.Lot != 0 && item.Tick != 0 &&
			item.Base != item.Quote && uint64(max(item.Base, item.Quote)) < x.assetCount()
	default:
		return number < x.marketCount()
	}
}

func (x *exchange) listAsset(item *frame.ListingItem) {
	asset := edit[assetCell](x.host, assetsStart+uint64(item.Number))
	asset.symbol, asset.decimals = item.Symbol, item.Decimals
	x.host.Commit()
	x.listed.assets++
}

func (x *exchange) listMarket(item *frame.ListingItem) {
	m := edit[marketCell](x.host, marketsStart+uint64(item.Number))
	m.lot, m.tick = item.Lot, item.Tick
	m.assets[0], m.assetsHigh[0], m.assets[1], m.assetsHigh[1] = uint8(item.Base), uint8(item.Base>>8), uint8(item.Quote), uint8(item.Quote>>8)
	x.host.Commit()
	if x.listed.markets == 0 {
		x.shareCommonRoom()
	}
	x.listed.markets++
}

func (x *exchange) changeMarket(m *market, item *frame.ListingItem) Outcome {
	m.changed = true
	switch {
	case item.Action == frame.CloseMarket:
		m.status = frame.Closed
		x.collectFees(m)
		return x.empty(m)
	case m.status == frame.Closed:
		return MarketClosed
	case item.Action == frame.SetFees:
		return x.setFees(m, item.MakerFee, item.TakerFee, item.FeeAccount)
	case item.Action == frame.HaltMarket:
		m.status = frame.Halted
	default:
		m.status = frame.Open
	}
	return OK
}

// refusal is what an order gets from a market that is not open.
func (m *marketCell) refusal() Outcome {
	if m.status == frame.Halted {
		return MarketHalted
	}
	return MarketClosed
}

// closedAtOnce is what the work of a close pays for, after its start.
const closedAtOnce = frame.TxWork/FillWork - 1

// empty removes a closed market's bids and then its asks, in the order in which they would have traded.
// A listed market's grants follow, since they take room from the others.
func (x *exchange) empty(m *market) Outcome {
	for removed := 0; ; removed++ {
		side := frame.Buy
		if m.front[frame.Buy] == 0 {
			side = frame.Sell
		}
		var grants link
		if m.isListed {
			grants = m.linkAt(m.grantsRoot())
		}
		switch front := m.front[side&1]; {
		case front == 0 && grants == 0:
			return OK
		case removed == closedAtOnce:
			return More
		case front != 0:
			x.host.prefetchMakers(m, side)
			at := get[queueCell](m.host, m.at(front)).oldest
			m.bury(m.dequeue(at, get[restingCell](m.host, m.at(at)), Cancelled, ByClosing))
			x.settle(m)
		default:
			var key keyCell
			index := m.keyOf(m.least(grants))
			x.host.Load(keyRegion|index, raw(&key))
			m.removeGrant(index, &key)
			x.host.Store(keyRegion|index, raw(&key))
		}
	}
}
