package main

// Orders that end, fill-or-kill, market orders and the operator's holds, judged from the posted order with no model.

import (
	"cmp"
	"slices"
	"time"
)

func (j *Judge) judgeOptions() {
	ends, switches := map[orderName]Num{}, map[Num]Num{}
	for _, tx := range j.posted {
		for _, op := range tx.Operations {
			for _, trade := range op.Trades {
				if last := ends[orderName{trade.Maker, trade.Market, trade.MakerOrder}]; last > 0 {
					j.check("ORDER-5", tx.Height <= last, "%+v is in block %d, and the maker's order ended with %d", trade, tx.Height, last)
				}
				if last := switches[trade.Maker]; last > 0 {
					j.check("ORDER-6", tx.Height <= last, "%+v is in block %d, and the maker's switch tripped after %d", trade, tx.Height, last)
				}
			}
			j.judgeFill(tx.Number, op)
			name := orderName{tx.Account, op.Market, op.OrderID}
			switch {
			case op.Outcome != "ok":
			case op.Kind == "place_order":
				ends[name] = op.LastBlock
			case op.Kind == "replace":
				ends[name] = cmp.Or(op.LastBlock, ends[name])
			case op.Kind == "cancel_after":
				switches[tx.Account] = op.LastBlock
			}
		}
	}
}

func (j *Judge) judgeFill(number Num, op Op) {
	var lots Num
	for _, trade := range op.Trades {
		lots += trade.Lots
		if best := op.Trades[0].Price; op.Slippage.Set {
			near := max(best, trade.Price)-min(best, trade.Price) <= best*op.Slippage.Points/10_000
			inLimit := trade.Price == op.Price || (trade.Price < op.Price) == (op.Side == buy)
			j.check("ORDER-8", near && inLimit, "number %d slipped too far: %s", number, lazy{op})
		}
	}
	if op.TimeInForce == "fok" {
		j.check("ORDER-7", op.Outcome == "ok" && lots == op.Lots || op.Outcome != "ok" && lots == 0, "number %d is neither filled nor killed: %s", number, lazy{op})
	}
}

// holdBlocks is "10 s and 5 blocks" of docs/operators/sequencer.md.
func holdBlocks(chain Chain) Num { return Num((10*time.Second).Milliseconds())/chain.BlockTimeMs + 5 }

// judgeHolds wants no sequenced trade after an outage until the operator has held trading and resumed it.
// What was sent before the outage may have a ticket, and so keeps its place by POST-2.
func (j *Judge) judgeHolds() {
	for _, e := range j.events {
		if e.Unattended == 0 {
			continue
		}
		firstSent := j.firstSent()
		after := slices.DeleteFunc(slices.Clone(j.posted[j.postedBy(e.Unattended):]), func(tx Tx) bool {
			at, known := firstSent[tx.ID]
			return tx.Route == forced || known && at < e.At
		})
		first := func(is func(Op) bool) int {
			return slices.IndexFunc(after, func(tx Tx) bool { return slices.ContainsFunc(tx.Operations, is) })
		}
		hold := first(func(op Op) bool { return op.Kind == "hold_trading" })
		resume := first(func(op Op) bool { return op.Kind == "resume_trading" })
		cancel := first(func(op Op) bool { return op.Kind == "cancel" && op.Outcome == "ok" })
		trade := first(func(op Op) bool { return len(op.Trades) > 0 })
		j.check("ORDER-9", min(hold, cancel) >= 0 && max(hold, cancel) < resume && resume < trade,
			"after the outage of block %d, the first hold, cancel, resumption and trade are in places %d, %d, %d and %d", e.Unattended, hold, cancel, resume, trade)
	}
}
