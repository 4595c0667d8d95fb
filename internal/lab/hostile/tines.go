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

func (a Attack) hasRakes() bool { return a == Rakes || a == Misses || a == Picks || a == Harrows }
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
	t := tx{key: key, ops: []frame.Op{op}}
	if o.Attack != Tines {
		t.deep = 1
	}
	if o.Attack.hasRakes() {
		t.granted = 1
	}
	return t
}

// buryMakersBalances is [preparer.buryBalances] for the two assets of each maker's lane.
func (p preparer) buryMakersBalances() {
	const run = 1 << 14
	for _, above := range append(aboveBalance[:], 0) {
		var frames []frame.Placed
		for i, account := range p.holders {
			lane := p.marketOf(uint64(p.Population.Size()+i), 0)
			frames = append(frames, deposit(account, lane^above, ample), deposit(account, p.quoteOf(lane)^above, ample))
			if len(frames) == run || i == len(p.holders)-1 {
				p.runs <- frames
				frames = nil
			}
		}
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
	p.block(len(makers)*lasting, func(i int) tx {
		m := makers[i*scatter%len(makers)]
		return p.tine(m.key, m.market, 1<<(4*(i/len(makers))))
	})
}

// tineTx keeps about half of the makers' orders in the books.
func (o *Operator) tineTx() tx {
	number := o.anyMarket()
	m := &o.tines[number]
	switch {
	case o.Attack == Misses:
		t := o.tine(m.without[o.rng.IntN(len(m.without))], number, 0)
		t.ops[0].Kind, t.counted = []frame.OpKind{frame.PlaceOrder, frame.Cancel}[o.rng.IntN(2)], counted{}
		return t
	case o.rng.IntN(len(m.with)+len(m.without)) < len(m.without):
		t := o.tine(o.move(&m.without, &m.with), number, 0)
		if o.Attack == Picks {
			t.ops[0].Price = nearFrom - 1
		}
		if o.Attack == Picks && len(m.with) == 1 { // it opens that price
			t.far = 1
		}
		return t
	case o.Attack == Picks:
		taker, op := o.anyone(), inMarket(number)
		for taker == o.accountOf(m.with[0]) {
			taker = o.anyone()
		}
		m.without, m.with = append(m.without, m.with[0]), m.with[1:]
		op.Kind, op.Side, op.TimeInForce, op.OrderID, op.Price = frame.PlaceOrder, frame.Buy, frame.ImmediateOrCancel, 2, nearFrom-1
		return tx{taker, []frame.Op{op}, counted{fills: 1}}
	}
	key := o.move(&m.with, &m.without)
	return tx{key: key, ops: []frame.Op{{Kind: frame.Cancel, Market: uint16(o.marketOf(key, number))}}}
}
