package rules

// An account knows how many orders it has open, and has a bit for each part in which it has any: see [site].
// The word for the first founding markets is in its own cell.
const marketsPerWord = 32

// presenceCell holds the other words, for two accounts. The first is for the common parts.
type presenceCell [2][(MaxMarkets + 1) / marketsPerWord]uint32

func presenceIndex(account uint32) uint64 { return presenceRegion | uint64(account/2) }

// anyListed is the lowest number of group 0 that no founding market can have.
const anyListed = MaxMarkets + 1

// bitOf returns the number of a market's bit. Those of the common parts follow all others.
func (h *Host) bitOf(market uint16) uint16 {
	if market < h.founded {
		return market
	}
	return anyListed + market%Groups
}

// presence returns the signer's bits from one to the end of its word.
func (x *exchange) presence(bit uint16) (word uint32) {
	if bit < marketsPerWord {
		word = uint32(glance[accountCell](x.host, accountRegion|uint64(x.account)).orders)
	} else {
		word = glance[presenceCell](x.host, presenceIndex(x.account))[x.account%2][bit%anyListed/marketsPerWord]
	}
	x.host.Commit()
	return word >> (bit % marketsPerWord)
}

// mayBePresent reports whether the signer has an order in a market's part.
func (x *exchange) mayBePresent(market uint16) bool {
	return x.presence(x.host.bitOf(market))&1 != 0
}

// presentFrom returns the first market in which the signer has orders, from one on, or with a skip of 1 after it.
// The founding markets come first, and then each group's listed ones.
func (x *exchange) presentFrom(market, skip uint16) (_ uint16, found bool) {
	bit := x.host.bitOf(market)
	if bit < anyListed {
		if bit, found = x.nextBit(bit+skip, x.host.founded); found || x.listed.markets == 0 {
			return bit, found
		}
		bit = anyListed - 1
	} else if x.presence(bit)&1 != 0 {
		if market, found = x.listedFrom(market + skip*Groups); found {
			return market, true
		}
	}
	if bit, found = x.nextBit(bit+1, anyListed+Groups); !found {
		return 0, false
	}
	return x.listedFrom(bit % Groups)
}

func (x *exchange) nextBit(bit, end uint16) (_ uint16, found bool) {
	for ; bit < end; bit += marketsPerWord - bit%marketsPerWord {
		if present := x.presence(bit); present != 0 {
			for ; present&1 == 0; present >>= 1 {
				bit++
			}
			return bit, true
		}
	}
	return 0, false
}

// listedFrom returns the first listed market of a number's group, from that on, in which the signer has orders.
func (x *exchange) listedFrom(number uint16) (_ uint16, found bool) {
	var name path
	m := x.toSearch(number, 0)
	key, found := m.keyFrom(&name, ordersOf(x.account), m.orderKey(x.account, 0))
	x.host.Commit()
	holder := uint32(key >> idBits)
	return m.marketOf(holder), found && holder>>rowBits == x.account>>rootBits
}

// toSearch returns a market that can only be searched. None may be open.
func (x *exchange) toSearch(number, founded uint16) *market {
	m := &x.host.market
	m.host = x.host
	m.locate(number, founded)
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

func (x *exchange) editPresence(owner *accountCell, account uint32, bit uint16) *uint32 {
	if bit < marketsPerWord {
		return (*uint32)(&owner.orders)
	}
	return &edit[presenceCell](x.host, presenceIndex(account))[account%2][bit%anyListed/marketsPerWord]
}

func (x *exchange) countOrder(account uint32, market uint16) {
	if x.draw != nil && account == x.account {
		x.draw.orders--
	}
	owner := edit[accountCell](x.host, accountRegion|uint64(account))
	owner.openOrders++
	bit := x.host.bitOf(market)
	*x.editPresence(owner, account, bit) |= 1 << (bit % marketsPerWord)
	x.host.Commit()
}

// discountOrder undoes countOrder. Last says that the account has no other order in the market's part.
func (x *exchange) discountOrder(account uint32, market uint16, last bool) {
	if x.draw != nil && account == x.account {
		x.draw.orders++
	}
	owner := edit[accountCell](x.host, accountRegion|uint64(account))
	owner.openOrders--
	if bit := x.host.bitOf(market); last {
		*x.editPresence(owner, account, bit) &^= 1 << (bit % marketsPerWord)
	}
	x.host.Commit()
}
