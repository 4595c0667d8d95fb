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

// partner returns one of four neighbours, who share a cell and so a shard.
func (o *Operator) partner(side int) uint64 { return o.dealers[1] ^ uint64(side) }

// In a quartet three makers take turns, and the fourth account buys. They use pairs of lanes, each of which sells the other's quote.
// A maker joins the one ask in a lane, and the taker buys that older ask. Its owner then offers the proceeds in the other lane.
// So no price is ever new, and a swap costs 16 units where a couple's costs 24.
const quartetMakers = 3

// pairs returns how many pairs of lanes each group has.
func (o *Operator) pairs() int { return (o.lanes()/2 - lanesEach) / exchange.Groups }

// pairedLane returns the first of a group's nth pair.
func pairedLane(group, nth int) int {
	const rowsApart = lanesEach / exchange.Groups
	return (1+nth/rowsApart)*2*lanesEach + nth%rowsApart*exchange.Groups + group
}

func (o *Operator) offer(maker, lane int) tx {
	op := inMarket(lane)
	op.Kind, op.Price = frame.PlaceOrder, 1
	return tx{o.partner(maker), []frame.Op{op}, 0}
}

func (o *Operator) quartetTx() tx {
	group, swap, takes := o.dealt/2%exchange.Groups, o.dealt/o.round(), o.dealt%2 == 1
	o.dealt++
	pairs := o.pairs()
	lap := swap / pairs
	t := o.offer(lap%quartetMakers, pairedLane(group, (swap+group*group)%pairs*scatter%pairs)+lap%2*lanesEach)
	if takes {
		t.key, t.extra = o.partner(quartetMakers), exchange.FillWork
		t.ops[0].Side, t.ops[0].TimeInForce = frame.Buy, frame.ImmediateOrCancel
	}
	return t
}

// seatQuartet has the second maker's ask rest in each pair's first lane, and the third's in the other.
func (p preparer) seatQuartet() {
	var frames []frame.Placed
	var asks []tx
	for i := range p.pairs() * exchange.Groups {
		lane := pairedLane(i%exchange.Groups, i/exchange.Groups)
		other := p.quoteOf(lane)
		for n, asset := range []int{lane, lane, other, other} {
			frames = append(frames, deposit(p.partner(n), asset, 1))
		}
		asks = append(asks, p.offer(1, lane), p.offer(2, other))
	}
	p.runs <- frames
	// A second operation keeps each out of a turn, where its group's room could not grow.
	p.block(len(asks), func(i int) tx { return tx{asks[i].key, append(asks[i].ops, cheapest), exchange.FillWork} })
}
