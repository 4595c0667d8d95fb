package hostile

import (
	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
)

// deepenPrices makes the way to each lane's best price fork at every digit. One account could not have that many orders, so two share them.
func (p preparer) deepenPrices() {
	const forked, each = 2, 3 // digits
	for n := range (digits - forked) / each {
		account := p.dealers[1] ^ uint64(1+n)
		deposits := []frame.Placed{deposit(account, exchange.FeeAsset, ample)}
		for lane := lanesEach; lane < p.lanes(); lane++ {
			deposits = append(deposits, deposit(account, lane, each))
		}
		p.runs <- deposits
		p.block(p.lanes()-lanesEach, func(i int) tx {
			op, digit := inMarket(lanesEach+i), forked+each*n
			t := p.repeat(account, each, func() frame.Op {
				op.Kind, op.OrderID, op.Price = frame.PlaceOrder, ^uint32(digit), lanePrices[0]+1<<(4*digit)
				digit++
				return op
			})
			t.far = each
			return t
		})
	}
}

// hireCombers gives each dealer a trading key, with a grant in each of its lanes.
func (p preparer) hireCombers() {
	dealers, each := p.combShape()
	p.holders = p.dealers[1:][:dealers]
	p.sequences = append(p.sequences, make([]uint32, dealers)...)
	p.addKeys()
	p.block(dealers, func(dealer int) tx {
		nth := 0
		return p.repeat(p.holders[dealer], each, func() frame.Op {
			op := p.grant(p.comber(dealer), inMarket(p.laneOf(dealer, nth))).ops[0]
			nth++
			return op
		})
	})
}

// comber returns the key that signs for a dealer's combs.
func (o *Operator) comber(dealer int) uint64 {
	if o.Attack == Depths {
		return uint64(o.Population.Size() + dealer)
	}
	return o.dealers[1+dealer]
}
