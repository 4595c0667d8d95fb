package edition2

import "github.com/tidewell/quayside/internal/core/frame"

// Markets whose numbers agree modulo [Groups] are a group, and a turn can run each group on its own core.
//
// Each founding market has a part of the market region to itself. That costs megabytes, so the listed
// markets of a group have one part in common, with its pool and its room. A part holds, in this order:
//
//	the roots of the tries of orders, each shared by the accounts that agree in 18 bits
//	the roots of the two tries of prices, and of the one of grants
//	in a common part only, such a cell of three roots for each of its markets
//	a pool of orders, queues, grants and forks
//
// One more common part has only the trie of [grantLink]s.
const (
	Groups = 16

	rootBits       = 18
	orderRoots     = 1 << rootBits
	pricesAt   ref = orderRoots / 16

	// maxMarketOrders keeps a part's refs within refBits: an order brings at most a queue and two forks, and a grant as much.
	maxMarketOrders = 1 << (refBits - 3)
	// marketCells is a little under 2^refBits. With a power of two, the hottest cells of all markets would compete for one set of the cache.
	marketCells = 1<<refBits - 1<<19 + 67

	// idBits is where the holder starts in an order's key.
	idBits = 32
	// A listed market's row is its place in its group. It takes whole digits of a key.
	groupRows, rowBits = frame.MaxMarkets / Groups, 12

	linksPart = Groups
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
	s.first, s.roots, s.number, s.isListed = partOf(number, founded), pricesAt, number, number >= founded
	if s.isListed {
		s.roots += 1 + ref(number/Groups%groupRows)
	}
}

func partOf(market, founded uint16) uint64 {
	if market < founded {
		return marketRegion + uint64(market)*marketCells
	}
	return commonAt(uint64(market % Groups))
}

func commonAt(part uint64) uint64 { return commonRegion + part*marketCells }

// poolIndex returns the cell that has a listed market's pool and room.
func (s *site) poolIndex() uint64 { return poolsStart + uint64(s.number%Groups) }

func (s *site) at(r ref) uint64 { return s.first + uint64(r) }

func ordersOf(account uint32) slot { return slot{ref(account % orderRoots / 16), uint8(account % 16)} }

func (s *site) pricesOf(side frame.Side) slot { return slot{s.roots, uint8(side & 1)} }
func (s *site) grantsRoot() slot              { return slot{s.roots, 2} }

// holder tells an account's orders in this market from all others under their root. In a common part, the market's
// row takes the place of the bits that the root implies. So one walk finds an account's orders in all of its markets.
func (s *site) holder(account uint32) uint32 {
	if s.isListed {
		return account>>rootBits<<rowBits | uint32(s.number/Groups)
	}
	return account
}

// ownBits are those in which the keys of one account's orders in the part can differ.
func (s *site) ownBits() uint {
	if s.isListed {
		return idBits + rowBits
	}
	return idBits
}

func (s *site) orderKey(account, id uint32) uint64 {
	return uint64(s.holder(account))<<idBits | uint64(id)
}

// marketOf returns that of a holder in the same part.
func (s *site) marketOf(holder uint32) uint16 {
	if s.isListed {
		return uint16(holder%(1<<rowBits))*Groups + s.number%Groups
	}
	return s.number
}
