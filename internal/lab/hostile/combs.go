package hostile

import (
	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
)

const teeth = digits

// A comb is orders of one dealer in one market, whose ids share their first digit and fork at each of the others.
// So 8 orders make a path of 7 cells that nothing else keeps in the cache, and its last order costs 4 units to cancel or place.
// A transaction does that once in each of a dealer's combs. It leaves nearly all of a block's signatures
// to the fillers, and its frame has the largest witness.
type combs struct {
	steps []int // by dealer, and in turns by market too: its transactions so far
	built []int // transactions that have added an order for good
}

// teeth returns how many orders each of the attack's combs has.
func (a Attack) teeth() int {
	if a == Stubs {
		return exchange.ShallowForks + 1
	}
	return teeth
}

// combShape returns how many dealers have combs, and how many each has.
func (o *Operator) combShape() (dealers, each int) {
	const firstDigits = 16
	room, books := o.room(), len(o.books.markets)
	if o.Attack.isInLanes() { // each group has its own room, and a few prices to keep open
		room, books = room*books/(exchange.Groups+1), exchange.Groups
	}
	dealers = max(1, min(len(o.dealers)-1, room/teeth))
	each = max(1, min(firstDigits, room/teeth/dealers)) * books
	return dealers, min(each, lanesEach)
}

// combsInALane is for turns, where a transaction has one market. With three, a block's bytes and its work run out together.
const combsInALane = 3

func (o *Operator) combTx() tx {
	for number := range o.books.markets {
		if m := &o.books.markets[number]; m.anchors < o.nearPrices() && !o.Attack.isInLanes() {
			return o.anchor(m, inMarket(number))
		}
	}
	c, markets := &o.combs, len(o.books.markets)
	dealers, each := o.combShape()
	if c.steps == nil {
		c.steps, c.built = make([]int, dealers*max(markets, each)), make([]int, max(markets, each))
	}
	first, lanes := 0, each
	if o.Turns != 0 && !o.Attack.isInLanes() {
		first, each, markets = o.anyMarket(), each/markets, 1
	} else if o.Turns != 0 {
		rows := each / exchange.Groups
		each, markets, lanes = min(rows, combsInALane), 1, 1
		first = o.anyMarket() + exchange.Groups*o.rng.IntN(rows/each)
	}
	// All combs grow together, so that each one's cells lie far apart.
	dealer, teeth := o.rng.IntN(dealers), o.Attack.teeth()
	if c.built[first] < dealers*(teeth-1) {
		dealer = c.built[first] % dealers
		c.built[first]++
	}
	step := c.steps[first*dealers+dealer]
	c.steps[first*dealers+dealer]++
	kind, tooth := frame.PlaceOrder, uint32(1)<<(4*(teeth-2))>>(4*min(step, teeth-1))
	if step >= teeth && (step-teeth)%2 == 0 {
		kind = frame.Cancel
	}
	fails := o.Attack == Gaps && step >= teeth-1
	if fails && o.Setup.Edition < 4 { // where an order would rest
		kind = frame.Cancel
	}
	near, nth := uint64(o.nearPrices()), 0
	t := o.repeat(o.comber(dealer), each, func() frame.Op {
		op := inMarket(first + nth%markets)
		op.Kind, op.OrderID, op.Price = kind, uint32(nth/markets)<<(4*(digits-1))|tooth, nearFrom+o.rng.Uint64N(near)
		if o.Attack.isInLanes() {
			op.Market, op.Price = uint16(o.laneOf(dealer, first+nth%lanes)), lanePrices[op.Price%2]
		}
		if o.Attack == Depths && lanes == each { // a lane has one comb, and short ids let a frame hold all its work
			op.OrderID = tooth
		}
		nth++
		return op
	})
	if kind == frame.PlaceOrder && min(step, teeth-1) > exchange.ShallowForks && !fails {
		t.deep = each
	}
	return t
}
