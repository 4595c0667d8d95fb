package rules

import "github.com/tidewell/quayside/internal/core/frame"

// An account knows how many orders it has open, and has a bit for each founding market in
// which it has any. The first word of those bits is in its own cell.
const marketsPerWord = 32

// presenceCell holds the other words, for two accounts.
type presenceCell [2][(MaxMarkets + 1) / marketsPerWord]uint32

func presenceIndex(account uint32) uint64 { return presenceRegion | uint64(account/2) }

// presence returns the word that has a market's bit.
func (x *exchange) presence(account uint32, market uint16) (word uint32) {
	if market < marketsPerWord {
		word = uint32(get[accountCell](x.host, accountRegion|uint64(account)).orders)
	} else {
		word = get[presenceCell](x.host, presenceIndex(account))[account%2][market/marketsPerWord]
	}
	x.host.Commit()
	return word
}

// mayBePresent is false if the signer is sure to have no order in a market.
func (x *exchange) mayBePresent(market uint16) bool {
	if x.host.isAtDesk() { // the account's bits wait for its letters
		var name path
		return x.commonPart(market).findLowest(&name, x.account)
	}
	if market >= x.host.founded {
		return x.openOrders() != 0
	}
	return x.presence(x.account, market)>>(market%marketsPerWord)&1 != 0
}

// presentFrom returns the first market from a number on in which the signer has orders.
func (x *exchange) presentFrom(market uint64) (_ uint16, found bool) {
	from := max(market, x.params.markets)
	for ; market < x.params.markets; market += marketsPerWord - market%marketsPerWord {
		if present := x.presence(x.account, uint16(market)) >> (market % marketsPerWord); present != 0 {
			for ; present&1 == 0; present >>= 1 {
				market++
			}
			return uint16(market), true
		}
	}
	if from >= x.marketCount() || x.openOrders() == 0 {
		return 0, false
	}
	var name path
	m := x.commonPart(uint16(from))
	key, found := m.keyFrom(&name, ordersOf(x.account), m.orderKey(x.account, 0))
	x.host.Commit()
	holder := uint32(key >> idBits)
	return uint16(holder % frame.MaxMarkets), found && holder/frame.MaxMarkets == x.account>>rootBits
}

// commonPart returns a market that can only be searched. None may be open.
func (x *exchange) commonPart(number uint16) *market {
	m := &x.host.market
	m.host = x.host
	m.locate(number, x.host.founded)
	return m
}

func (x *exchange) openOrders() uint16 {
	open := get[accountCell](x.host, accountRegion|uint64(x.account)).openOrders
	x.host.Commit()
	return open
}

// roomForOrder reports whether the signer may have another open. It does not end the step.
func (x *exchange) roomForOrder() bool {
	if x.draw != nil {
		return x.draw.orders != 0
	}
	return get[accountCell](x.host, accountRegion|uint64(x.account)).openOrders != MaxOpenOrders
}

func (x *exchange) editPresence(owner *accountCell, account uint32, market uint16) *uint32 {
	if market < marketsPerWord {
		return (*uint32)(&owner.orders)
	}
	return &edit[presenceCell](x.host, presenceIndex(account))[account%2][market/marketsPerWord]
}

func (x *exchange) countOrder(account uint32, market uint16) {
	if x.draw != nil && account == x.account {
		x.draw.orders--
	}
	if x.host.postsOpening(account, market) {
		return
	}
	owner := edit[accountCell](x.host, accountRegion|uint64(account))
	owner.openOrders++
	if market < x.host.founded {
		*x.editPresence(owner, account, market) |= 1 << (market % marketsPerWord)
	}
	x.host.Commit()
}

// discountOrder undoes countOrder. Last says that the account has no other order in the market.
func (x *exchange) discountOrder(account uint32, market uint16, last bool) {
	if x.draw != nil && account == x.account {
		x.draw.orders++
	}
	if x.host.postsClosing(account, market, last) {
		return
	}
	owner := edit[accountCell](x.host, accountRegion|uint64(account))
	owner.openOrders--
	if last && market < x.host.founded {
		*x.editPresence(owner, account, market) &^= 1 << (market % marketsPerWord)
	}
	x.host.Commit()
}
