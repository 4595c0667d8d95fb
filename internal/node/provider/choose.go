package provider

import (
	"cmp"
	"maps"
	"slices"

	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/core/merkle"
	"github.com/tidewell/quayside/internal/node/saleboard"
)

// Policy is a provider's price and limits. Its maps are by asset, in the smallest units.
type Policy struct {
	Rate    uint32            // the fee, in millionths of the amount
	FlatFee map[uint16]uint64 // on top. The bond asset's is by default what the ledger charges for a purchase of one sale, with its tip.
	Limit   map[uint16]uint64 // the most that is advanced at any time. Other assets are not bought.
	Largest map[uint16]uint64 // the most that is paid for one withdrawal; by default, the limit
}

// outlook is what the provider's own verifier says.
type outlook struct {
	height    uint64
	basis     merkle.Hash
	signingID frame.ChainID
	ledgerFee uint64
	tip       uint64
	maxSales  int                         // that fit one transaction
	unsold    map[uint64]frame.Withdrawal // of those that it was asked about

	// These are of one block.
	sequence, pledge  uint64
	balance, advanced map[uint16]uint64
}

// overhead returns what a purchase of so many sales takes of the bond asset, besides prices and the tip.
func (o *outlook) overhead(sales int) uint64 {
	return ledger.PurchaseFee(o.ledgerFee, sales) + o.pledge*uint64(sales)
}

// room returns how much more of an asset the limit allows.
func (p Policy) room(o *outlook, asset uint16) uint64 {
	return p.Limit[asset] - min(p.Limit[asset], o.advanced[asset])
}

// spendable returns the most of an asset that a purchase of so many sales may pay in prices.
func (p Policy) spendable(o *outlook, asset uint16, sales int) uint64 {
	balance := o.balance[asset]
	if asset == genesis.BondAsset {
		balance -= min(balance, o.overhead(sales))
	}
	return min(balance, p.room(o, asset))
}

func (p Policy) terms(o *outlook) saleboard.Terms {
	t := saleboard.Terms{Height: o.height, Rate: p.Rate, Assets: map[uint16]saleboard.Asset{}}
	for asset, limit := range p.Limit {
		flat, stated := p.FlatFee[asset]
		if !stated && asset == genesis.BondAsset {
			flat = ledger.PurchaseFee(o.ledgerFee, 1) + o.tip
		}
		t.Assets[asset] = saleboard.Asset{FlatFee: flat, Most: min(cmp.Or(p.Largest[asset], limit), p.spendable(o, asset, 1))}
	}
	return t
}

// assets returns those whose funds matter, in order.
func (p Policy) assets() []uint16 {
	return slices.Compact(append([]uint16{genesis.BondAsset}, slices.Sorted(maps.Keys(p.Limit))...))
}

// leadBlocks must be left of a sale, so that a purchase that misses one block does not pay a fee for nothing.
const leadBlocks = 2

// choose returns the purchase to make of some offers, which may have no sales. Anyone may have made the offers up.
//
// Every purchase takes the key's next sequence number, so the ledger takes only one of all that were ever
// signed at that number, by any process. What was advanced cannot grow before then. So the limits hold with no memory.
func (p Policy) choose(o *outlook, offers []ledger.Sale) *ledger.Purchase {
	terms, spent := p.terms(o), map[uint16]uint64{}
	purchase := &ledger.Purchase{Sequence: o.sequence, Basis: o.basis}
	// Of a payee's offers that meet the terms, the one that pays it most goes first.
	slices.SortFunc(offers, func(a, b ledger.Sale) int {
		return cmp.Or(cmp.Compare(a.Number, b.Number), cmp.Compare(b.Price, a.Price))
	})
	for _, sale := range offers {
		count := len(purchase.Sales)
		if count == o.maxSales {
			break
		}
		w, unsold := o.unsold[sale.Number]
		repeated := count > 0 && purchase.Sales[count-1].Number == sale.Number
		funded := spent[sale.Asset]+sale.Price <= p.spendable(o, sale.Asset, count+1) &&
			spent[genesis.BondAsset]+o.overhead(count+1) <= o.balance[genesis.BondAsset]
		if unsold && w == sale.Withdrawal && !repeated && sale.LastBlock >= o.height+leadBlocks &&
			terms.Takes(&sale) && funded && sale.SignedUnder(o.signingID) {
			purchase.Sales = append(purchase.Sales, sale)
			spent[sale.Asset] += sale.Price
		}
	}
	return purchase
}
