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

// books are filled to their room and then emptied, over and over, a market at random each time.
type books struct {
	markets  []market
	emptying bool
}

type market struct {
	free, quoted []uint64 // makers that hold its credit, with no order and with some
	resting      int
	anchors      int // orders of a dealer's that keep the near prices open
}

// take removes one of the makers at random, so that each is cold.
func (o *Operator) take(makers *[]uint64) uint64 {
	all := *makers
	i := o.rng.IntN(len(all))
	maker := all[i]
	all[i], *makers = all[len(all)-1], all[:len(all)-1]
	return maker
}

func (o *Operator) ordersEach() int {
	if o.Attack == Singles {
		return 1
	}
	return digits + 1
}

func (o *Operator) isNear() bool { return o.Attack == Queues || o.Attack == Takers }

func (o *Operator) buys() bool { return o.Attack == Sweeps || o.Attack == Takers }

// room is how many orders each book is filled with.
func (o *Operator) room() int {
	return max(min(o.Resting, int(exchange.DefaultRoom().Orders)*9/10)/len(o.books.markets), 1)
}

// nearPrices is how many prices take orders at the least work.
func (o *Operator) nearPrices() int { return min(exchange.NearTicks, o.room()/16) + 1 }

func (o *Operator) hasWork(m market) bool {
	if o.books.emptying {
		return m.resting > 0
	}
	return len(m.free) > 0 && m.resting < o.room()
}

func (o *Operator) bookTx() (signer uint64, ops []frame.Op, work uint32) {
	b := &o.books
	number := o.rng.IntN(len(b.markets))
	if !o.hasWork(b.markets[number]) {
		if !slices.ContainsFunc(b.markets, o.hasWork) {
			b.emptying = !b.emptying
		}
		for number = o.rng.IntN(len(b.markets)); !o.hasWork(b.markets[number]); {
			number = (number + 1) % len(b.markets)
		}
	}
	m := &b.markets[number]
	switch {
	case !b.emptying && o.isNear() && m.anchors < o.nearPrices():
		return o.anchor(m, uint16(number))
	case !b.emptying:
		signer, ops = o.take(&m.free), o.quotes(uint16(number))
		m.quoted, m.resting = append(m.quoted, signer), m.resting+len(ops)
		if o.isNear() {
			return signer, ops, workOf(ops)
		}
		return signer, ops, dearWorkOf(ops)
	case o.buys():
		m.resting, m.anchors = m.resting+m.anchors, 0
		lots := min(sweepLots, m.resting)
		m.resting -= lots
		if m.resting == 0 {
			m.free, m.quoted = append(m.free, m.quoted...), nil
		}
		buy := frame.Op{Kind: frame.PlaceOrder, Side: frame.Buy, TimeInForce: frame.ImmediateOrCancel,
			Market: uint16(number), OrderID: 3, Price: 1 << (4 * sweptDigits), Lots: uint64(lots)}
		return o.dealer(), []frame.Op{buy}, frame.TxWork
	}
	signer = o.take(&m.quoted)
	m.free, m.resting = append(m.free, signer), m.resting-o.ordersEach()
	if o.Attack == Singles {
		return signer, []frame.Op{{Kind: frame.Cancel, Market: uint16(number), OrderID: 1}}, exchange.CancelWork
	}
	return signer, []frame.Op{{Kind: frame.CancelAll, Market: uint16(number)}}, exchange.BaseWork + (digits+1)*exchange.CancelWork
}

// dearWorkOf returns the work of orders that rest at new prices.
func dearWorkOf(ops []frame.Op) uint32 { return workOf(ops) + uint32(len(ops))*exchange.FillWork }

// anchor opens a market's next near prices.
func (o *Operator) anchor(m *market, number uint16) (signer uint64, ops []frame.Op, work uint32) {
	for ; m.anchors < o.nearPrices() && len(ops) < frame.MaxOps; m.anchors++ {
		id, price := uint32(m.anchors)<<2|2<<28|1, uint64(nearFrom+m.anchors)
		ops = append(ops, frame.Op{Kind: frame.PlaceOrder, Side: frame.Sell, Market: number, OrderID: id, Price: price, Lots: 1})
	}
	return o.dealers[0], ops, dearWorkOf(ops)
}

// quotes returns one maker's orders. Their ids fork at every digit. Prices are
// scattered in their top digits, so each has a cold path, and fork at each of the rest.
func (o *Operator) quotes(number uint16) []frame.Op {
	const scattered = 3
	forks, forked := digits-scattered, uint64(0x11111)
	if o.Attack == Sweeps {
		forks, forked = sweptDigits-scattered, 0xff
	}
	ops := make([]frame.Op, o.ordersEach())
	for i := range ops {
		price := (1+o.rng.Uint64N(1<<(4*scattered)-1))<<(4*forks) | o.rng.Uint64()&forked&(1<<(4*forks)-1)
		if o.isNear() {
			price = nearFrom + o.rng.Uint64N(uint64(o.nearPrices()))
		}
		ops[i] = frame.Op{Kind: frame.PlaceOrder, Side: frame.Sell, Market: number, OrderID: uint32(uint64(1) << (4 * i)), Price: price, Lots: 1}
	}
	return ops
}
