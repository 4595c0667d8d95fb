package hostile

import (
	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
)

// A lane is a listed market, which sells the listed asset of the same number. With thousands
// of them, an order's market, its price and its owner's balance are cold too.
const lanesEach = 128 // dealer

// lanePrices fork at three digits, and are all near the best.
var lanePrices = [...]uint64{0x1000, 0x1001, 0x1010, 0x1100}

// lanes returns how many numbers there are, of which the first lanesEach are not used.
func (o *Operator) lanes() int {
	const ordersEach = 64
	return min(max(o.room()*len(o.books.markets)/ordersEach, 2*lanesEach), frame.MaxMarkets)
}

// laneOf returns a dealer's nth. They differ in their low bits, by which its index of balances forks first.
func (o *Operator) laneOf(dealer, nth int) int {
	return nth + lanesEach*(1+(dealer+nth*nth)%(o.lanes()/lanesEach-1))
}

// listLanes lists them, opens their prices, and puts each dealer's balances at the ends of long paths.
func (p preparer) listLanes() {
	var frames []frame.Placed
	list := func(item frame.ListingItem) {
		frames = append(frames, frame.Placed{Kind: frame.Listing, Bytes: item.Append(nil)})
	}
	give := func(account uint64, asset int) {
		item := frame.DepositItem{Account: account, Asset: uint16(asset), Amount: 1 << 32}
		frames = append(frames, frame.Placed{Kind: frame.Deposit, Bytes: item.Append(nil)})
	}
	for number := p.Setup.Assets; number < frame.MaxAssets; number++ {
		list(frame.ListingItem{Action: frame.ListAsset, Number: uint16(number)})
		give(p.dealers[0], number)
	}
	for number := uint16(len(p.Setup.Markets)); int(number) < p.lanes(); number++ {
		list(frame.ListingItem{Action: frame.ListMarket, Number: number, Base: number, Lot: 1, Tick: 1})
	}
	dealers, each := p.combShape()
	for dealer := range dealers {
		for _, above := range []int{1 << 8, 1 << 10, 1 << 12, 1 << 13, 0} {
			for nth := range each {
				give(p.dealers[1+dealer], p.laneOf(dealer, nth)^above)
			}
		}
		p.runs <- frames
		frames = nil
	}
	for group := 0; group < exchange.Groups && p.Turns > 0; group++ {
		p.growGroup(lanesEach + group)
	}
	p.block(p.lanes()-lanesEach, func(i int) tx {
		op := inMarket(lanesEach + i)
		t := p.repeat(p.dealers[0], len(lanePrices), func() frame.Op {
			op.Kind, op.Price = frame.PlaceOrder, lanePrices[op.OrderID]
			op.OrderID++
			return op
		})
		t.extra = len(t.ops) * exchange.FillWork
		return t
	})
}

// growGroup gives a lane's group its even share of the room, which no turn could take.
func (p preparer) growGroup(lane int) {
	const each = 64
	room, _ := p.rooms()
	for _, kind := range []frame.OpKind{frame.PlaceOrder, frame.Cancel} {
		p.block(int(room.Orders)/exchange.Groups/each, func(i int) tx {
			op := frame.Op{Kind: kind, Market: uint16(lane), Side: frame.Buy, OrderID: uint32(i * each), Price: 1, Lots: 1}
			t := p.repeat(p.dealers[i%len(p.dealers)], each, func() frame.Op {
				op.OrderID++
				return op
			})
			t.extra = exchange.FillWork
			return t
		})
	}
}
