package rules

import "github.com/tidewell/quayside/internal/core/frame"

// Each founding market has a part of the market region to itself. That costs megabytes, so
// the listed markets have one more part in common, with its pool and its room. A part holds, in this order:
//
//	the roots of the tries of orders, each shared by the accounts that agree in 18 bits
//	the roots of the two tries of prices, and of the one of grants; in the common part, the root of the trie of [grantLink]s
//	in the common part only, such a cell of three roots for each market's number
//	a pool of orders, queues, grants and forks
const (
	rootBits       = 18
	orderRoots     = 1 << rootBits
	pricesAt   ref = orderRoots / 16

	// maxMarketOrders keeps a part's refs within refBits: an order brings at most a queue and two forks, and a grant as much.
	maxMarketOrders = 1 << (refBits - 3)
	// marketCells is a little under 2^refBits. With a power of two, the hottest cells of all markets would compete for one set of the cache.
	marketCells = 1<<refBits - 1<<19 + 67

	// idBits is where the holder starts in an order's key.
	idBits = 32
)

// site is where a market's cells are.
type site struct {
	first    uint64
	roots    ref
	number   uint16
	isListed bool
}

// locate is given the count of founding markets.
func (s *site) locate(number, founded uint16) {
	s.first, s.roots, s.number, s.isListed = partAt(min(number, founded)), pricesAt, number, number >= founded
	if s.isListed {
		s.roots += 1 + ref(number%frame.MaxMarkets)
	}
}

func partAt(part uint16) uint64 { return marketRegion + uint64(part)*marketCells }

func (s *site) at(r ref) uint64 { return s.first + uint64(r) }

func ordersOf(account uint32) slot { return slot{ref(account % orderRoots / 16), uint8(account % 16)} }

func (s *site) pricesOf(side frame.Side) slot { return slot{s.roots, uint8(side & 1)} }
func (s *site) grantsRoot() slot              { return slot{s.roots, 2} }

// holder tells an account's orders in this market from all others under their root. In the common part, the
// market takes the place of the bits that the root implies. So one walk finds an account's orders in every listed market.
func (s *site) holder(account uint32) uint32 {
	if s.isListed {
		return account>>rootBits*frame.MaxMarkets + uint32(s.number)
	}
	return account
}

func (s *site) orderKey(account, id uint32) uint64 {
	return uint64(s.holder(account))<<idBits | uint64(id)
}

// marketOf returns that of an order in the same part.
func (s *site) marketOf(o *restingCell) uint16 {
	if s.isListed {
		return uint16(o.holder % frame.MaxMarkets)
	}
	return s.number
}
