package hostile

import (
	"slices"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
)

const (
	// An order id and a price each have 8 digits in a trie of 16 ways.
	digits = 8
	// sweptDigits keeps prices low enough for the dealers to go on buying for many windows.
	sweptDigits = 5
	sweepLots   = (frame.TxWork - exchange.OrderWork) / exchange.FillWork
	// nearFrom is the best of the near prices, which then fork at four digits.
	nearFrom = 1<<12 - exchange.NearTicks/2
)

// A phase is what is being done to all the books.
type phase int

const (
	filling phase = iota
	ending        // by new grants, which have no work to remove an order with
	emptying
	phases
)

// books are filled to their room and then emptied, over and over, a market at random each time.
type books struct {
	markets []market
	phase   phase
	last    int // the market of the last transaction
}

type market struct {
	free, quoted, ended []uint64 // makers' keys: with no order, with some, and with some that have ended
	resting             int
	anchors             int // orders of a dealer's that keep the near prices open
}

// move takes a maker at random, so that each is cold, from one list to another.
func (o *Operator) move(from, to *[]uint64) uint64 {
	all := *from
	i := o.rng.IntN(len(all))
	maker := all[i]
	all[i], *from = all[len(all)-1], all[:len(all)-1]
	*to = append(*to, maker)
	return maker
}

func (a Attack) ordersEach() int {
	if a == Singles {
		return 1
	}
	return digits + 1
}

func (a Attack) isNear() bool { return a == Queues || a == Takers || a.usesGrants() }

func (a Attack) buys() bool { return a == Sweeps || a == Takers || a == Walls }

// room is how many orders each book is filled with. Grants and anchors take room too.
func (o *Operator) room() int {
	room, _ := o.rooms()
	orders := int(room.Orders) * 9 / 10
	if o.Attack.usesGrants() {
		orders = int(room.Orders) * 8 / 10
	}
	return max(min(o.Resting, orders)/len(o.books.markets), 1)
}

// nearPrices is how many prices take orders at the least work.
func (o *Operator) nearPrices() int { return min(exchange.NearTicks, o.room()/16) + 1 }

func (o *Operator) hasWork(attack Attack, m *market) bool {
	switch o.books.phase {
	case filling:
		return len(m.free) > 0 && m.resting < o.room()
	case ending:
		return attack.endsOrders() && len(m.quoted) > 0
	default:
		return m.resting > 0
	}
}

// nextMarket goes on to the next phase, in a new frame, if no market has work left in this one.
func (o *Operator) nextMarket(attack Attack) int {
	b := &o.books
	if !o.Burst {
		b.last = o.anyMarket()
	}
	for {
		for range b.markets {
			if o.hasWork(attack, &b.markets[b.last]) {
				return b.last
			}
			b.last = (b.last + 1) % len(b.markets)
		}
		b.phase, o.ended = (b.phase+1)%phases, true
	}
}

func (o *Operator) bookTx(attack Attack) tx {
	number := o.nextMarket(attack)
	m, op := &o.books.markets[number], inMarket(number)
	switch {
	case o.books.phase == emptying:
		return o.empty(attack, m, op)
	case o.books.phase == ending:
		return o.grant(o.move(&m.quoted, &m.ended), op)
	case attack.isNear() && m.anchors < o.nearPrices():
		return o.anchor(m, op)
	}
	op.Kind = frame.PlaceOrder
	t := o.quotes(attack, o.move(&m.free, &m.quoted), op)
	m.resting += len(t.ops)
	if !attack.isNear() {
		t.far = len(t.ops)
	}
	// Each id is behind one more fork than the last, and another account's orders may add one.
	if t.deep = max(len(t.ops)-1-exchange.ShallowForks, 0); attack.usesGrants() {
		t.granted = len(t.ops)
	}
	return t
}

// inMarket returns the start of any operation there: an order would sell one lot.
func inMarket(number int) frame.Op {
	return frame.Op{Market: uint16(number), Side: frame.Sell, Lots: 1}
}

func (o *Operator) empty(attack Attack, m *market, op frame.Op) tx {
	if attack == Replaces {
		op.Kind = frame.Replace
		return o.quotes(attack, m.quoted[o.rng.IntN(len(m.quoted))], op)
	}
	if attack == Kills {
		looks := min(sweepLots, m.resting)
		op.Kind, op.Side, op.TimeInForce = frame.PlaceOrder, frame.Buy, frame.FillOrKill
		op.Price, op.Lots = 1<<(4*sweptDigits), uint64(looks+1)
		return tx{o.dealers[0], []frame.Op{op}, counted{fills: looks}}
	}
	if attack.buys() {
		return o.buy(m, op)
	}
	orders := attack.ordersEach()
	m.resting -= orders
	switch attack {
	case Singles:
		op.Kind, op.OrderID = frame.Cancel, 1
		return tx{o.move(&m.quoted, &m.free), []frame.Op{op}, counted{}}
	case Removals:
		op.Kind, op.Account = frame.RemoveEnded, o.accountOf(o.move(&m.ended, &m.free))
		return o.quotes(attack, o.anyone(), op)
	case Ended:
		key := o.move(&m.ended, &m.free)
		return tx{key, []frame.Op{{Kind: frame.Sweep, Key: key}}, counted{fills: orders}}
	}
	op.Kind = frame.CancelAll
	t := tx{o.move(&m.quoted, &m.free), []frame.Op{op}, counted{removals: orders}}
	if o.Echoes {
		t.ops = slices.Repeat(t.ops, 3)
	}
	return t
}

func (o *Operator) buy(m *market, op frame.Op) tx {
	m.resting, m.anchors = m.resting+m.anchors, 0
	lots := min(sweepLots, m.resting)
	m.resting -= lots
	if m.resting == 0 {
		m.free, m.quoted, m.ended = slices.Concat(m.free, m.quoted, m.ended), nil, nil
	}
	op.Kind, op.Side, op.TimeInForce = frame.PlaceOrder, frame.Buy, frame.ImmediateOrCancel
	op.OrderID, op.Price, op.Lots = 3, 1<<(4*sweptDigits), uint64(lots)
	return tx{o.dealer(), []frame.Op{op}, counted{fills: lots}}
}

// grant gives a trading key more than it can use.
func (o *Operator) grant(key uint64, op frame.Op) tx {
	op.Kind, op.Key, op.Price, op.Lots, op.Amount = frame.Grant, key, 1, 1<<27, 1<<34
	if o.Attack.listsQuotes() { // so crowd fees have their own limit
		op.MaxFee = ample - 1
	}
	return tx{o.accountOf(key), []frame.Op{op}, counted{}}
}

// anchor opens a market's next near prices.
func (o *Operator) anchor(m *market, op frame.Op) tx {
	t := o.repeat(o.dealers[0], min(frame.MaxOps, o.nearPrices()-m.anchors), func() frame.Op {
		op.Kind, op.OrderID, op.Price = frame.PlaceOrder, uint32(m.anchors)<<2|2<<28|1, uint64(nearFrom+m.anchors)
		m.anchors++
		return op
	})
	t.far = len(t.ops)
	return t
}

// quotes returns one maker's orders. Their ids fork at every digit. Prices are
// scattered in their top digits, so each has a cold path, and fork at each of the rest.
func (o *Operator) quotes(attack Attack, maker uint64, op frame.Op) tx {
	const scattered = 3
	forks, forked := digits-scattered, uint64(0x11111)
	if attack == Sweeps || attack == Kills {
		forks, forked = sweptDigits-scattered, 0xff
	}
	id, near := uint64(1), uint64(0)
	if attack.isNear() {
		near = uint64(o.nearPrices())
	}
	return o.repeat(maker, attack.ordersEach(), func() frame.Op {
		if near > 0 {
			op.Price = nearFrom + o.rng.Uint64N(near)
		} else {
			op.Price = (1+o.rng.Uint64N(1<<(4*scattered)-1))<<(4*forks) | o.rng.Uint64()&forked&(1<<(4*forks)-1)
		}
		op.OrderID = uint32(id)
		id <<= 4
		return op
	})
}
