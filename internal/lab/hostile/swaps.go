package hostile

import (
	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
)

// swapTx has two accounts trade all that they have of a lane's two assets. In the next round they trade it back.
func (o *Operator) swapTx() tx {
	const rowsApart = lanesEach / exchange.Groups // lanes whose quotes are no other's base come so many at a time
	dealers, each := o.combShape()
	group, couples := o.anyMarket(), dealers/2
	swap, takes := o.swaps[group]/2, o.swaps[group]%2
	o.swaps[group]++
	// Each comes round once before any comes again, so no turn has a swap that needs another's proceeds.
	all := couples * each / exchange.Groups
	if o.Attack == Couple {
		all = o.lanes() / exchange.Groups / 2
	}
	side, which := (swap/all+takes)%2, swap%all*scatter%all
	signer, lane := o.partner(side), (which/rowsApart*2+1)*lanesEach+which%rowsApart*exchange.Groups+group
	if couple := which % couples; o.Attack == Swaps {
		signer, lane = o.dealers[1+2*couple+side], o.laneOf(couple, group+which/couples*exchange.Groups)
	}
	op := inMarket(lane)
	op.Kind, op.Price = frame.PlaceOrder, 1
	if takes == 1 {
		op.Side, op.TimeInForce = frame.Buy, frame.ImmediateOrCancel
	}
	return tx{signer, []frame.Op{op}, exchange.FillWork}
}

// partner returns one of two neighbours, who share a cell and so a shard.
func (o *Operator) partner(side int) uint64 { return o.dealers[1] ^ uint64(side) }
