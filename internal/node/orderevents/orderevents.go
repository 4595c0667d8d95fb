// Package orderevents tells what a transaction did to orders, for a verifier's history and a sequencer's preview.
//
// The rules record what changes a book. What became of an arriving order, and which kind of cancel removed a
// resting one, follow from the operation. So history that earlier releases stored gives the same events.
package orderevents

import (
	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
)

// Tx is a transaction that has run.
type Tx struct {
	Number, Height uint64 // 0 if it is not posted
	Account        uint64
	Body           []byte // nil if the ledger made it
	Outcomes       []exchange.Outcome
	Events         []exchange.Event // any that are not about orders are passed over
}

// Side returns a side of a book as the API names it.
func Side(s frame.Side) api.OrderSide { return api.OrderSide(s + 1) }

// Order returns an open order as the API has it.
func Order(o exchange.Order) *api.Order {
	return &api.Order{
		Id: o.ID, Market: uint32(o.Market), Side: Side(o.Side), Price: o.Price, Lots: o.Lots, Filled: o.PlacedLots - o.Lots,
		LastBlock: o.LastBlock, FeeRate: uint32(o.FeeRate),
	}
}

// Balance returns a balance as the API has it.
func Balance(b exchange.Balance) *api.Balance {
	return &api.Balance{Asset: uint32(b.Asset), Available: b.Available, Held: b.Held}
}

// AboutOrder reports whether [Tx.Describe] has a use for an event.
func AboutOrder(e *exchange.Event) bool {
	switch e.Kind {
	case exchange.Rested, exchange.Filled, exchange.Cancelled, exchange.Reduced, exchange.Dropped:
		return true
	default:
		return isTradingFee(e)
	}
}

func isTradingFee(e *exchange.Event) bool {
	return e.Kind == exchange.Debited && e.Reason == exchange.ByTradingFee
}

// FillEvents is the most that one fill records: itself, four moves of money and two fees.
const FillEvents = 7

// Fees returns those of the fill that events start with.
func Fees(events []exchange.Event) (taker, maker uint64) {
	for i := 1; i < min(len(events), FillEvents) && events[i].Kind != exchange.Filled; i++ {
		switch e := &events[i]; {
		case !isTradingFee(e):
		case e.Account == events[0].Account:
			maker = e.Amount
		default:
			taker = e.Amount
		}
	}
	return taker, maker
}

// Fills returns the trades among a transaction's events.
func Fills(events []exchange.Event) (fills []*api.ProvisionalFill) {
	for i := range events {
		fill := &events[i]
		if fill.Kind != exchange.Filled {
			continue
		}
		takerFee, makerFee := Fees(events[i:])
		fills = append(fills, &api.ProvisionalFill{
			Operation: uint32(fill.Op), Market: uint32(fill.Market), Price: fill.Price, Lots: fill.Amount,
			TakerBuys: fill.Side == frame.Sell, TakerOrder: fill.OtherOrderID, MakerAccount: fill.Account, MakerOrder: fill.OrderID,
			TakerFee: takerFee, MakerFee: makerFee,
		})
	}
	return fills
}

// Describe returns the transaction's events, in order.
func (tx *Tx) Describe() (told []*api.OrderEvent) {
	body, err := frame.ParseBody(tx.Body)
	if err != nil {
		return tx.describeUnsigned()
	}
	ops, events := body.OpReader(), tx.Events
	var op frame.Op
	for i := 0; i < len(tx.Outcomes) && ops.Next(&op); i++ {
		first, unplaced := len(told), op.Lots
		for ; len(events) > 0 && int(events[0].Op) == i; events = events[1:] {
			switch e := &events[0]; e.Kind {
			case exchange.Rested:
				rested := recorded(e, "rested")
				rested.Filled = op.Lots - e.Amount
				told, unplaced = append(told, rested), 0
			case exchange.Filled:
				maker, taker := recorded(e, "filled"), tx.arriving(&op, "filled", e.Price, e.Amount)
				taker.Fee, maker.Fee = Fees(events)
				told = append(told, maker, taker)
				unplaced -= e.Amount
			case exchange.Cancelled:
				cancelled := recorded(e, "cancelled")
				cancelled.Reason = reason(e.Reason, op.Kind)
				told = append(told, cancelled)
			case exchange.Reduced:
				told = append(told, recorded(e, "reduced"))
			case exchange.Dropped:
				told = append(told, tx.arriving(&op, "dropped", op.Price, e.Amount))
			default:
			}
		}
		if op.Kind == frame.PlaceOrder && unplaced > 0 && wasTaken(tx.Outcomes[i]) {
			told = append(told, tx.arriving(&op, "dropped", op.Price, unplaced))
		}
		for _, e := range told[first:] {
			e.Transaction, e.Height, e.Operation = tx.Number, tx.Height, uint32(i)
		}
	}
	return told
}

// describeUnsigned is for the ledger's own frames, of which only a market's close touches orders.
func (tx *Tx) describeUnsigned() (told []*api.OrderEvent) {
	for i := range tx.Events {
		if e := &tx.Events[i]; e.Kind == exchange.Cancelled {
			cancelled := recorded(e, "cancelled")
			cancelled.Reason, cancelled.Transaction, cancelled.Height = e.Reason.String(), tx.Number, tx.Height
			told = append(told, cancelled)
		}
	}
	return told
}

// wasTaken reports whether an order with this outcome got as far as the book.
func wasTaken(outcome exchange.Outcome) bool {
	return outcome == exchange.OK || outcome == exchange.Unfilled || outcome == exchange.CutShort
}

func recorded(e *exchange.Event, kind string) *api.OrderEvent {
	return &api.OrderEvent{
		Kind: kind, Account: e.Account, Market: uint32(e.Market), OrderId: e.OrderID, Side: Side(e.Side), Price: e.Price, Lots: e.Amount,
	}
}

func (tx *Tx) arriving(op *frame.Op, kind string, price, lots uint64) *api.OrderEvent {
	return &api.OrderEvent{
		Kind: kind, Account: tx.Account, Market: uint32(op.Market), OrderId: op.OrderID, Side: Side(op.Side), Price: price, Lots: lots, Incoming: true,
	}
}

func reason(why exchange.Reason, by frame.OpKind) string {
	if why == exchange.ByCancel {
		return by.String()
	}
	return why.String()
}
