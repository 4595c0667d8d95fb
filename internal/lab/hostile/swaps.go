package hostile

import (
	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
)

// swapTx has two accounts trade all that they have of a lane's two assets. In the next round they trade it back.
func (o *Operator) swapTx() tx {
	dealers, each := o.combShape()
	group, couples := o.anyMarket(), dealers/2
	swap, takes := o.swaps[group]/2, o.swaps[group]%2
	o.swaps[group]++
	// Each comes round once before any comes again, so no turn has a swap that needs another's proceeds.
	all := couples * each / exchange.Groups
	side, which := (swap/all+takes)%2, swap%all*scatter%all
	couple := which % couples
	signer, lane := o.dealers[1+2*couple+side], o.laneOf(couple, group+which/couples*exchange.Groups)
	op := inMarket(lane)
	op.Kind, op.Price = frame.PlaceOrder, 1
	if takes == 1 {
		op.Side, op.TimeInForce = frame.Buy, frame.ImmediateOrCancel
	}
	return tx{signer, []frame.Op{op}, counted{fills: 1}}
}
