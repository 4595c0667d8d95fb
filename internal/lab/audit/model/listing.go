package model

import (
	"encoding/binary"
	"slices"
)

// The actions of a listing frame.
const (
	listAsset = iota + 1
	listMarket
	haltMarket
	reopenMarket
	closeMarket
	setFees
)

const (
	listingBytes  = 52
	mostListed    = 16_384
	closedAtOnce  = 511
	outcomeHalted = "market_halted"
	outcomeClosed = "market_closed"
)

// catalog is what the admin has done.
type catalog struct {
	foundingAssets, foundingMarkets int
	shut                            map[uint16]string // the outcome of an order, in each market that takes none

	holdings map[exit]bool // the balances of listed assets that take room, apart from changes to those in touched
	touched  map[exit]bool
}

// Counts returns how many assets and markets there are.
func (x *Exchange) Counts() (assets, markets int) { return x.terms.Assets, len(x.books) }

// List runs a listing frame. It returns the outcome, or "" if the frame is malformed.
func (x *Exchange) List(data []byte) string {
	if len(data) != listingBytes || x.terms.Edition < 2 {
		return ""
	}
	le := binary.LittleEndian
	action, number := data[0], le.Uint16(data[2:])
	m := Market{Base: le.Uint16(data[4:]), Quote: le.Uint16(data[6:]), Lot: le.Uint64(data[12:]), Tick: le.Uint64(data[20:])}
	sound := m.Base != m.Quote && int(max(m.Base, m.Quote)) < x.terms.Assets && min(m.Lot, m.Tick) > 0
	switch {
	case number >= mostListed:
		return ""
	case action == listAsset && int(number) == x.terms.Assets:
		x.terms.Assets, x.totals = x.terms.Assets+1, append(x.totals, 0)
	case action == listMarket && int(number) == len(x.books) && sound:
		x.terms.Markets, x.books = append(slices.Clip(x.terms.Markets), m), append(x.books, [2]side{})
	case action < haltMarket || action > setFees || int(number) >= len(x.books):
		return ""
	case action == closeMarket:
		return x.close(number)
	case x.shut[number] == outcomeClosed:
		return outcomeClosed
	case action == setFees:
		return x.SetFees(number, min(uint64(le.Uint16(data[8:])), million/100), min(uint64(le.Uint16(data[10:])), million/100), le.Uint64(data[28:]))
	case action == haltMarket:
		x.shut[number] = outcomeHalted
	default:
		delete(x.shut, number)
	}
	return outcomeOK
}

func (x *Exchange) close(market uint16) string {
	x.shut[market] = outcomeClosed
	x.collect(market)
	left := closedAtOnce
	for _, sell := range []bool{false, true} {
		for s := x.side(market, sell); len(*s) > 0; left-- {
			if left == 0 {
				return "more"
			}
			first := (*s)[0].orders.Front().Value.(*Order)
			x.release(first, first.Lots)
			x.changed(first.Account)
		}
	}
	for i := 0; i < len(x.Keys) && int(market) >= x.foundingMarkets; i++ {
		at := x.Keys[i].grantIn(market)
		if at >= 0 && left == 0 {
			return "more"
		} else if at >= 0 {
			x.freeGrant(&x.Keys[i], at)
			left--
		}
	}
	return outcomeOK
}

func (x *Exchange) freeGrant(key *Key, at int) {
	x.countOrder(key.Grants[at].Market, -1)
	key.Grants = slices.Delete(key.Grants, at, at+1)
}

// nextToFree returns the place of a key's newest grant in a founding market, or else of the one in the lowest market.
func (x *Exchange) nextToFree(key *Key) (at int) {
	for i, g := range slices.Backward(key.Grants) {
		if int(g.Market) < x.foundingMarkets {
			return i
		}
		if g.Market < key.Grants[at].Market {
			at = i
		}
	}
	return at
}

// holdingFee returns what it costs to give an account some of an asset, and whether there is room for that.
func (x *Exchange) holdingFee(account uint64, asset uint16) (fee uint64, room bool) {
	if int(asset) < x.foundingAssets {
		return 0, true
	}
	for h := range x.touched {
		delete(x.holdings, h)
		if b := x.balance(h.account, h.asset); b.Available+b.Held > 0 || x.waived[h] {
			x.holdings[h] = true
		}
	}
	clear(x.touched)
	used, limit := uint64(len(x.holdings)), min(4*x.terms.Room.Orders, maxRoom)
	switch {
	case x.holdings[exit{account, asset}] || used <= limit/2:
		return 0, true
	case !fits(used < limit, &x.Crowded.Balances):
		return 0, false
	}
	return x.terms.Room.CrowdFee, true
}
