package model

import (
	"math/bits"
	"slices"
	"sort"
)

// What edition 4 charges a plain transaction.
const (
	mostFrameWork = 4608
	plainMarkets  = 16
	sixteenths    = 16
	mostRebate    = 1024 * sixteenths

	meetingPrice = 4
	removalPrice = 3
	farPrice     = 2
	deepPrice    = 1
	grantedPrice = 1

	shallowForks = 4
	nameRoots    = 1 << 18
)

// plainPrices are in sixteenths.
var plainPrices = map[byte]uint64{transfer: 16, placeOrder: 32, cancel: 32, replace: 104}

func (x *Exchange) isPlainMarket(market uint16) bool {
	return int(market) < min(x.foundingMarkets, plainMarkets)
}

func (x *Exchange) isPlain(tx *Tx) bool {
	return x.terms.Edition >= 4 && !slices.ContainsFunc(tx.ops, func(o op) bool {
		switch o.kind {
		case transfer:
			return o.reference != "" || int(o.asset) >= x.foundingAssets
		case placeOrder, replace, cancel, cancelAll, removeEnded:
			return !x.isPlainMarket(o.market)
		}
		return true
	})
}

// rebates returns the whole units that a frame need not declare.
func (x *Exchange) rebates(txs []Tx) uint64 {
	var sum uint64
	for i := range txs {
		if !x.isPlain(&txs[i]) {
			continue
		}
		var rebate uint64
		for _, o := range txs[i].ops {
			if price, has := plainPrices[o.kind]; has {
				rebate += x.priceOf(&op{kind: o.kind})*sixteenths - price
			}
		}
		sum += min(rebate, mostRebate)
	}
	return sum / sixteenths
}

func (x *Exchange) restingPrice(o *Order) (price uint64) {
	if root, name := nameOf(o); forksTo(x.sorted[root], name) > shallowForks {
		price += deepPrice
	}
	if o.grant != nil {
		price += grantedPrice
	}
	return price
}

// nameRoot says whose orders are told apart together.
type nameRoot struct {
	market   uint16
	accounts uint32
}

func nameOf(o *Order) (nameRoot, uint64) {
	return nameRoot{o.Market, uint32(o.Account % nameRoots)}, o.Account<<32 | uint64(o.ID)
}

func (x *Exchange) sortName(o *Order, rests bool) {
	if !x.isPlainMarket(o.Market) {
		return
	}
	root, name := nameOf(o)
	names := x.sorted[root]
	switch at, _ := slices.BinarySearch(names, name); {
	case rests:
		x.sorted[root] = slices.Insert(names, at, name)
	case len(names) == 1:
		delete(x.sorted, root)
	default:
		x.sorted[root] = slices.Delete(names, at, at+1)
	}
}

// forksTo counts how often some sorted names must be split, by the first hex digit in which they differ, to leave one.
// It goes on with those that have the new name's digit there, and once none has, always with the lowest.
func forksTo(names []uint64, name uint64) (forks int) {
	for len(names) > 1 {
		shift := (bits.Len64(names[0]^names[len(names)-1]) - 1) &^ 3
		from := func(digit uint64) int {
			return sort.Search(len(names), func(i int) bool { return names[i]>>shift&15 >= digit })
		}
		if digit := name >> shift & 15; from(digit) == from(digit+1) {
			name = names[0]
		} else {
			names, forks = names[from(digit):from(digit+1)], forks+1
		}
	}
	return forks
}
