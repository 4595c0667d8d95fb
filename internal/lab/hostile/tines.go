package hostile

import (
	"slices"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
)

// tines are one market's makers, each of whom has one comb. Its order 0 comes and goes, in a transaction of its own.
// So the key, the account and its grant are as cold as the path.
type tines struct {
	without []uint64
	with    []uint64 // oldest first
}

func (a Attack) hasRakes() bool {
	return a == Rakes || a == Misses || a == Picks || a == Harrows || a == Duds || a == Reaps
}

func (a Attack) hasTines() bool { return a == Tines || a == Prongs || a.hasRakes() }

// marketOf returns where a maker trades whose home is a founding market.
func (o *Operator) marketOf(key uint64, home int) int {
	if o.Attack == Harrows {
		return lanesEach + int(key*scatter%uint64(o.lanes()-lanesEach))
	}
	return home
}

// tine returns a maker's order, at a near price.
func (o *Operator) tine(key uint64, home int, id uint32) tx {
	op := inMarket(o.marketOf(key, home))
	op.Kind, op.OrderID, op.Price = frame.PlaceOrder, id, nearFrom+o.rng.Uint64N(uint64(o.nearPrices()))
	if o.Attack == Harrows {
		op.Price = lanePrices[op.Price%2]
	}
	if o.Attack == Duds {
		op.Price = dudPrice(key, id)
	}
	t := tx{key: key, ops: []frame.Op{op}}
	if o.Attack == Duds {
		t.far = 1
	}
	if o.Attack != Tines {
		t.deep = 1
	}
	if o.Attack.hasRakes() {
		t.granted = 1
	}
	return t
}

// dudPrice makes a comb of a maker's prices too. The top digits scatter the makers, and the way to that of order 0 forks at each of the rest.
func dudPrice(key uint64, id uint32) uint64 {
	const scattered = 16 // bits
	return (1+key*scatter%(1<<scattered-1))<<(32-scattered) | uint64(uint16(id|id>>16))
}

// sendAway has each maker trade in the market before its own, whose asset then lies in its wallet.
func (p preparer) sendAway() {
	markets := p.books.markets
	first := markets[0]
	copy(markets, markets[1:])
	markets[len(markets)-1] = first
	for number, m := range markets {
		p.fillWallets(m.free, 1+number)
	}
}

// fillWallets gives each of some accounts an asset, after another that takes the last place in its own cell.
func (p preparer) fillWallets(accounts []uint64, asset int) {
	p.deposit(len(accounts), func(i int) []frame.Placed {
		return []frame.Placed{deposit(accounts[i], 1+(asset+2)%(p.Setup.Assets-1), 1), deposit(accounts[i], asset, ample)}
	})
}

func (p preparer) deposit(count int, next func(i int) []frame.Placed) {
	const run = 1 << 14
	var frames []frame.Placed
	for i := range count {
		if frames = append(frames, next(i)...); len(frames) >= run || i == count-1 {
			p.runs <- frames
			frames = nil
		}
	}
}

// buryMakersBalances is [preparer.buryBalances] for the two assets of each maker's lane.
func (p preparer) buryMakersBalances() {
	for _, above := range append(aboveBalance[:], 0) {
		p.deposit(len(p.holders), func(i int) []frame.Placed {
			lane := p.marketOf(uint64(p.Population.Size()+i), 0)
			return []frame.Placed{deposit(p.holders[i], lane^above, ample), deposit(p.holders[i], p.quoteOf(lane)^above, ample)}
		})
	}
}

// growTines gives makers their combs.
func (p preparer) growTines() {
	const roots = 1 << 18 // accounts that share one would add a fork
	lasting := digits
	if p.Attack == Tines {
		lasting = exchange.ShallowForks + 1
	}
	type maker struct {
		key    uint64
		market int
	}
	var makers []maker
	var anchors []tx
	p.tines = make([]tines, len(p.books.markets))
	for number := range p.books.markets {
		m, own, taken := &p.books.markets[number], &p.tines[number], map[uint64]bool{}
		for m.anchors < p.nearPrices() && p.Attack != Harrows {
			t := p.anchor(m, inMarket(number))
			t.ops = slices.Clone(t.ops)
			anchors = append(anchors, t)
		}
		for _, key := range m.free {
			if len(own.without)*(lasting+1) < p.room() && (p.Attack != Tines || !taken[key%roots]) {
				own.without, taken[key%roots], makers = append(own.without, key), true, append(makers, maker{key, number})
			}
		}
	}
	p.age()
	p.block(len(anchors), func(i int) tx { return anchors[i] })
	// All combs grow together, so that each one's cells lie far apart.
	each := func(next func(maker) tx) {
		p.block(len(makers), func(i int) tx { return next(makers[i*scatter%len(makers)]) })
	}
	for tooth := range lasting {
		each(func(m maker) tx { return p.tine(m.key, m.market, 1<<(4*tooth)) })
		if tooth == 0 {
			each(func(m maker) tx { return p.unsettle(m.key, m.market) })
		}
	}
}

// unsettle starts a maker's sweep, which has no work to end with. So whoever meets its orders must look at its key, and a key
// that has outlived the account's others signs in by its note.
func (p preparer) unsettle(key uint64, home int) tx {
	if p.Attack.usesGrants() {
		return p.grant(key, inMarket(p.marketOf(key, home)))
	}
	return tx{key: key, ops: []frame.Op{{Kind: frame.RevokeOtherKeys}}}
}

// tineTx keeps about half of the makers' orders in the books.
func (o *Operator) tineTx() tx {
	number := o.anyMarket()
	m := &o.tines[number]
	switch {
	case o.Attack == Misses, o.Attack == Duds && o.Setup.Edition < 4: // where an order would rest
		t := o.tine(m.without[o.rng.IntN(len(m.without))], number, 0)
		t.ops[0].Kind, t.counted = []frame.OpKind{frame.PlaceOrder, frame.Cancel}[o.rng.IntN(2)], counted{}
		return t
	case o.Attack == Duds && o.fails():
		t := o.tine(m.without[o.rng.IntN(len(m.without))], number, 0)
		t.counted = counted{}
		return t
	case o.rng.IntN(len(m.with)+len(m.without)) < len(m.without):
		return o.offer(number)
	case o.Attack == Picks:
		taker := o.anyone()
		for taker == o.accountOf(m.with[0]) {
			taker = o.anyone()
		}
		return o.pick(taker, number, 1)
	}
	key := o.move(&m.with, &m.without)
	return tx{key: key, ops: []frame.Op{{Kind: frame.Cancel, Market: uint16(o.marketOf(key, number))}}}
}

// fails reports whether [Duds] goes on failing. Once the work that is left would outlast the signatures even so, its orders rest and
// are cancelled. Those have frames of their own, or a dud would use their spare.
func (o *Operator) fails() bool {
	const each = 4 // units, on average, for such an order and its cancel
	if !o.resting && o.left.Work/each >= uint64(o.left.Signatures) {
		o.resting, o.ended = true, true
	}
	return !o.resting
}

// offer places the order 0 of one of a market's makers. One that is to be bought is the best.
func (o *Operator) offer(number int) tx {
	m := &o.tines[number]
	t := o.tine(o.move(&m.without, &m.with), number, 0)
	if o.Attack == Picks || o.Attack == Reaps {
		if t.ops[0].Price = nearFrom - 1; len(m.with) == 1 { // it opens that price
			t.far = 1
		}
	}
	return t
}

// pick buys a market's oldest offers.
func (o *Operator) pick(taker uint64, number, lots int) tx {
	m, op := &o.tines[number], inMarket(number)
	m.without, m.with = append(m.without, m.with[:lots]...), m.with[lots:]
	op.Kind, op.Side, op.TimeInForce, op.OrderID, op.Price, op.Lots = frame.PlaceOrder, frame.Buy, frame.ImmediateOrCancel, 2, nearFrom-1, uint64(lots)
	return tx{taker, []frame.Op{op}, counted{fills: lots}}
}

// reapTx has every maker offer, and then buys it all. Three takers fill a frame of edition 4.
func (o *Operator) reapTx() tx {
	const most = (frame.SafeFrameWork/3 - exchange.OrderWork) / exchange.FillPrice
	for {
		first := o.anyMarket()
		for n := range o.tines {
			number := (first + n) % len(o.tines)
			if m := &o.tines[number]; o.books.phase == filling && len(m.without) > 0 {
				return o.offer(number)
			} else if o.books.phase == emptying && len(m.with) > 0 {
				return o.pick(o.dealers[0], number, min(most, len(m.with)))
			}
		}
		o.books.phase, o.ended = (o.books.phase+1)%phases, true
	}
}
