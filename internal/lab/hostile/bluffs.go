package hostile

import "github.com/tidewell/quayside/internal/core/frame"

// A bluff is a cancel-all or a taker that has no work to remove or to meet an order. It changes nothing, but a prefetcher that expects
// it to go on fetches some 30 cold cells for each order. Bluffs come between the transactions of [Crosses], whose work may seem to be theirs.
func (o *Operator) bluffTx() tx {
	// These are as many as that work would pay for, at two units for a cancel-all's order and eight for a maker.
	const cancelAllsEach, takersEvery, makers = 2, 6, 4
	o.bluffed++
	bluff := frame.Op{Kind: frame.CancelAll}
	switch round := cancelAllsEach + 1; {
	case o.bluffed%(round*takersEvery) == 0:
		bluff = frame.Op{Kind: frame.PlaceOrder, Side: frame.Buy, TimeInForce: frame.ImmediateOrCancel, OrderID: 2, Price: lanePrices[0], Lots: makers}
	case o.bluffed%round == 0:
		return o.combTx()
	}
	dealers, each := o.combShape()
	dealer, nth := o.rng.IntN(dealers), 0
	return o.repeat(o.dealers[1+dealer], each, func() frame.Op {
		bluff.Market = uint16(o.laneOf(dealer, nth))
		nth++
		return bluff
	})
}
