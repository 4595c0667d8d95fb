package frozen

// An account's open orders form a digital search tree on their names. Every
// node is an order, and sits in the first free place on the path that its name
// spells, two bits at a time: the market's 4 digits, then the id's 16, lowest
// first. So the tree needs no cells of its own, counting ids fill it evenly
// (10,000 orders are 12 deep), and no choice of ids makes it deeper than 21.
const (
	marketDigits = 4
	nameDigits   = marketDigits + 16
)

func orderName(market uint8, id uint32) uint64 { return uint64(id)<<8 | uint64(market) }

func (p *place) descend(order *orderCell, branch uint8) {
	p.parent, p.branch, p.at = p.at, branch, order.children[branch&3]
}

// seek walks towards a name and stops at the first order that agrees with it
// under mask, which it loads, or else at the free place where the name belongs.
func (x *exchange) seek(root ref, name, mask uint64, order *orderCell) place {
	var p place
	p.at = root
	for path := name; p.at != 0; path >>= 2 {
		x.host.Load(p.at.in(orderRegion), raw(order))
		if (orderName(order.market, order.id)^name)&mask == 0 {
			break
		}
		p.descend(order, uint8(path&3))
	}
	return p
}

func (x *exchange) findOrder(owner *accountCell, market uint8, id uint32, order *orderCell) place {
	return x.seek(owner.orders, orderName(market, id), 1<<(2*nameDigits)-1, order)
}

// anyOrder finds one of an account's orders in a market, or in any. It needs no
// scan: below a market's digits, every order is of that market.
func (x *exchange) anyOrder(owner *accountCell, market uint8, order *orderCell) place {
	var mask uint64
	if market != allMarkets {
		mask = 1<<(2*marketDigits) - 1
	}
	return x.seek(owner.orders, orderName(market, 0), mask, order)
}

// attach makes a place point to an order, or to none. The caller stores the owner.
func (x *exchange) attach(owner *accountCell, p place, order ref) {
	if p.parent == 0 {
		owner.orders = order
		return
	}
	var parent orderCell
	x.host.Load(p.parent.in(orderRegion), raw(&parent))
	parent.children[p.branch&3] = order
	x.host.Store(p.parent.in(orderRegion), raw(&parent))
}

// detach takes an order out of its owner's tree. Any leaf below it can take its
// place, since that leaf's name also spells the path so far.
func (x *exchange) detach(owner *accountCell, p place, order *orderCell) {
	branch, hasChild := firstBranch(&order.children)
	if !hasChild {
		x.attach(owner, p, 0)
		return
	}
	leafPlace, leaf := p, *order
	for hasChild {
		leafPlace.descend(&leaf, branch)
		x.host.Load(leafPlace.at.in(orderRegion), raw(&leaf))
		branch, hasChild = firstBranch(&leaf.children)
	}
	leaf.children = order.children
	if leafPlace.parent == p.at {
		leaf.children[leafPlace.branch&3] = 0
	} else {
		x.attach(owner, leafPlace, 0)
	}
	x.host.Store(leafPlace.at.in(orderRegion), raw(&leaf))
	x.attach(owner, p, leafPlace.at)
}
