package edition2

// The listed markets have one room for orders, but a turn's groups cannot share a counter. So each group
// owns three quarters of an even share, and the rest is a reserve. An order or a grant that is in no turn,
// and finds its group full, moves a sixteenth of a share from there. It never goes back, since no pool shrinks.
//
// The crowd fee starts at half of an even share, however a group grows, so using the reserve up costs a fee for each place.

// commonRoom is a group's even share. Those of all groups could fill one part with [grantLink]s.
func (p *params) commonRoom() uint32 { return max(min(p.room.Orders, maxMarketOrders)/Groups, 1) }

// shareCommonRoom also keeps the cells for each common part's roots out of its pool.
func (x *exchange) shareCommonRoom() {
	share := x.params.commonRoom()
	x.listed.reserve = Groups * share
	for part := range uint64(Groups) {
		pool := edit[marketCell](x.host, poolsStart+part)
		pool.pooled, pool.room = max(pool.pooled, groupRows), max(pool.room, share-share/4)
		x.listed.reserve -= pool.room
		x.host.Commit()
	}
}

func (x *exchange) isFull(m *market) bool {
	return m.orders >= m.room && (!m.isListed || x.draw != nil || x.listed.reserve == 0)
}

// grow follows an order or a grant that has taken room.
func (x *exchange) grow(m *market) {
	if m.orders > m.room && m.isListed {
		more := min(max(x.params.commonRoom()/16, 1), x.listed.reserve)
		m.room += more
		x.listed.reserve -= more
	}
}

// crowdFee returns what it costs to take more of a market's room.
func (x *exchange) crowdFee(m *market) uint64 {
	share := m.room
	if m.isListed {
		share = x.params.commonRoom()
	}
	if m.orders > share/2 {
		return uint64(x.params.room.CrowdFee)
	}
	return 0
}
