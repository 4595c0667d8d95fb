package model

import (
	"math"
	"slices"
)

const (
	groups    = 16
	leastSpan = 128
	maxWidth  = 8
)

// desk is the market or the asset of a transaction in a turn.
type desk struct {
	pays   bool
	number uint16
}

// limit is what one account's transactions at one desk may still use.
type limit struct {
	amounts map[uint16]uint64
	orders  int
}

// draw is what a transaction adds to its limit, with the price then of each balance that it could open.
type draw struct {
	limit
	holdings map[uint16]holdingPrice
}

type holdingPrice struct {
	fee  uint64
	room bool
}

func (x *Exchange) deskOf(tx *Tx) (d desk, ok bool) {
	first := tx.ops[0]
	if first.kind == transfer {
		return desk{true, first.asset}, int(first.asset) < x.foundingAssets &&
			!slices.ContainsFunc(tx.ops, func(o op) bool { return o.kind != transfer || o.asset != first.asset || o.reference != "" })
	}
	return desk{false, first.market}, int(first.market) < len(x.books) && !slices.ContainsFunc(tx.ops, func(o op) bool {
		return o.market != first.market || !slices.Contains([]byte{placeOrder, replace, cancel, cancelAll, removeEnded}, o.kind)
	})
}

func (x *Exchange) affordsTurn(f Frame) bool {
	byGroup, foundingFixed, hasListed := map[uint16]uint64{}, map[uint16]uint64{}, map[uint16]bool{}
	var turn, listed, tail, busiest uint64
	for i, tx := range f.Txs {
		tx.lastBlock = 0
		work := x.fixedWork(&tx) + tx.extra
		switch d, ok := x.deskOf(&tx); {
		case i >= f.turn:
			tail += work
		case !ok || tx.Key == OperatorKey || x.terms.Width < 2:
			return false
		case d.pays:
			turn += work
		default:
			for _, o := range tx.ops {
				if o.kind == cancelAll {
					work += 3
				}
			}
			byGroup[d.number%groups] += work
			if int(d.number) >= x.foundingMarkets {
				hasListed[d.number%groups] = true
			} else {
				foundingFixed[d.number%groups] += work - tx.extra
			}
		}
	}
	for group, work := range byGroup {
		var own uint64
		if work += f.spare; hasListed[group] {
			own = work - foundingFixed[group]
		}
		turn, listed, busiest = turn+work, listed+own, max(busiest, work-3*own/4)
	}
	if f.turn < len(f.Txs) {
		tail += f.spare
	}
	span := tail + max(3*listed/4+max(busiest, (turn-listed+x.terms.Width-1)/x.terms.Width), leastSpan)
	return turn+tail <= maxFrameWork && f.work >= span+x.youngKeyWork(f, false)
}

// wanted returns the most that a transaction could spend, and leave open.
func (x *Exchange) wanted(tx *Tx) limit {
	most := limit{amounts: map[uint16]uint64{}}
	add := func(asset uint16, amount uint64) {
		most.amounts[asset] += min(amount, math.MaxUint64-most.amounts[asset])
	}
	for i := range tx.ops {
		p := &tx.ops[i]
		if p.kind == transfer {
			add(p.asset, p.amount)
		}
		if p.kind != placeOrder && p.kind != replace || x.checkNumbers(x.newOrder(0, p)) != outcomeOK {
			continue
		}
		add(x.cost(x.newOrder(0, p), p.amount))
		if p.kind == placeOrder && p.flags&iocFlag == 0 {
			most.orders++
		}
		if p.kind == placeOrder && (p.flags&iocFlag == 0 || int(p.market) >= x.foundingMarkets) {
			add(feeAsset, x.terms.Room.CrowdFee)
		}
	}
	return most
}

func (x *Exchange) drawFor(txs []Tx) (draws []draw) {
	taken, opening := map[exit]uint64{}, map[uint64]int{}
	for i := range txs {
		account, d := x.Keys[txs[i].Key].Account, draw{x.wanted(&txs[i]), map[uint16]holdingPrice{}}
		for asset, most := range d.amounts {
			d.amounts[asset] = min(most, x.balance(account, asset).Available-taken[exit{account, asset}])
			taken[exit{account, asset}] += d.amounts[asset]
		}
		d.orders = min(d.orders, maxOpenOrders-len(x.Account(account).Orders)-opening[account])
		opening[account] += d.orders
		refusals := x.Crowded.Balances
		for _, asset := range x.assetsAt(&txs[i]) {
			fee, room := x.holdingFee(account, asset)
			d.holdings[asset] = holdingPrice{fee, room}
		}
		x.Crowded.Balances, draws = refusals, append(draws, d)
	}
	return draws
}

func (x *Exchange) assetsAt(tx *Tx) []uint16 {
	if d, _ := x.deskOf(tx); !d.pays {
		return []uint16{feeAsset, x.terms.Markets[d.number].Base, x.terms.Markets[d.number].Quote}
	}
	return []uint16{feeAsset, tx.ops[0].asset}
}

// runTurn runs each transaction as a frame of its own, while the rest of its account's money is barred.
func (x *Exchange) runTurn(f Frame, yield func(*Tx, Result)) {
	type user struct {
		account uint64
		desk
	}
	leftovers, spares := map[user]limit{}, slices.Repeat([]uint64{f.spare}, groups+1)
	for i, d := range x.drawFor(f.Txs[:f.turn]) {
		tx, group := f.Txs[i:i+1], uint16(groups)
		at, _ := x.deskOf(&tx[0])
		if !at.pays {
			group = at.number % groups
		}
		u := user{x.Keys[tx[0].Key].Account, at}
		x.barred = draw{limit{map[uint16]uint64{}, maxOpenOrders - len(x.Account(u.account).Orders) - d.orders - leftovers[u].orders}, d.holdings}
		for _, asset := range x.assetsAt(&tx[0]) {
			x.barred.amounts[asset] = x.balance(u.account, asset).Available - d.amounts[asset] - leftovers[u].amounts[asset]
		}
		spares[group] = x.runSerially(tx, x.keptWork(tx)+spares[group], false, yield)
		left := limit{map[uint16]uint64{}, maxOpenOrders - len(x.Account(u.account).Orders) - x.barred.orders}
		for _, asset := range x.assetsAt(&tx[0]) {
			left.amounts[asset] = x.spendable(u.account, asset)
		}
		leftovers[u], x.barred = left, draw{}
	}
	x.runSerially(f.Txs[f.turn:], x.keptWork(f.Txs[f.turn:])+f.spare, false, yield)
}

func (x *Exchange) spendable(account uint64, asset uint16) uint64 {
	return x.balance(account, asset).Available - x.barred.amounts[asset]
}
