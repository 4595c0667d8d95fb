package main

// A maker who adds up its orders' events must know just the orders that the model has.

import (
	"maps"
	"slices"
	"strings"

	"github.com/tidewell/quayside/internal/lab/audit/model"
)

type orderName struct {
	account Num
	market  int
	id      Num
}

// openOrders is what a maker makes of events, by "OrderEvent" in the API.
type openOrders map[orderName]Resting

// Resting is what is left of an order.
type Resting struct {
	Side        string
	Price, Lots Num
}

func (open openOrders) apply(events []OrderEvent) {
	for _, event := range events {
		name := orderName{event.Account, event.Market, event.OrderID}
		order := open[name]
		switch {
		case event.Kind == "rested":
			order = Resting{event.Side, event.Price, order.Lots + event.Lots}
		case !event.Incoming:
			order.Lots -= event.Lots
		}
		open[name] = order
		if order.Lots == 0 {
			delete(open, name)
		}
	}
}

func (m *Model) openOrders(accounts ...Num) openOrders {
	open := openOrders{}
	for _, account := range accounts {
		for _, o := range m.Account(uint64(account)).Orders {
			order := Resting{buy, Num(o.Price), Num(o.Lots)}
			if o.Sell {
				order.Side = sell
			}
			open[orderName{account, int(o.Market), Num(o.ID)}] = order
		}
	}
	return open
}

func (m *Model) canTrade(name orderName, height Num) bool {
	return m.LiveOrders(uint64(name.account), uint64(height))[model.OrderName{Market: uint16(name.market), ID: uint32(name.id)}] != nil
}

func (t *Tx) orderEvents() (events []OrderEvent) {
	for _, op := range t.Operations {
		events = append(events, op.OrderEvents...)
	}
	return events
}

// showsOrderEvents is false where nodes of an earlier release have answered, or have written history.
func (j *Judge) showsOrderEvents() bool { return j.start.Chain.RulesEdition >= 2 }

func (j *Judge) noteOrderOwners() {
	j.orderOwners = map[Num][]Num{}
	for _, tx := range j.posted {
		for _, event := range tx.orderEvents() {
			j.orderOwners[tx.Number] = append(j.orderOwners[tx.Number], event.Account)
		}
	}
}

// forgetOrderEvents makes every release's answers alike.
func (j *Judge) forgetOrderEvents() {
	for _, e := range j.events {
		answer := zeroIfNil(e.Read).Answer
		for _, tx := range append(slices.Clone(answer.Transactions), zeroIfNil(answer.Transaction)) {
			for i := range tx.Operations {
				tx.Operations[i].OrderEvents = nil
			}
		}
	}
}

// orderProbes adds up the events of the whole posted order, and compares every account's orders now and then.
func (j *Judge) orderProbes() (probes []probe) {
	const stride = 2000
	open, owners := openOrders{}, map[Num]bool{}
	for from := 0; from < len(j.posted); from += stride {
		to := min(from+stride, len(j.posted))
		probes = append(probes, probe{Num(to), func(m *Model) {
			for _, tx := range j.posted[from:to] {
				open.apply(tx.orderEvents())
				owners[tx.Account] = owners[tx.Account] || slices.ContainsFunc(tx.Operations, func(op Op) bool { return op.Kind == "place_order" })
			}
			maps.DeleteFunc(owners, func(_ Num, placed bool) bool { return !placed })
			want := m.openOrders(slices.Collect(maps.Keys(owners))...)
			if len(open)+len(want) > 0 {
				j.check("ORDER-1", maps.Equal(open, want), "after %d, events leave %d orders open, and the model %d; they differ on %+v", to, len(open), len(want), open.differs(want))
			}
		}})
	}
	return probes
}

// differs returns one order on which two views part.
func (open openOrders) differs(other openOrders) (name orderName) {
	for _, view := range []openOrders{open, other} {
		for name := range view {
			if open[name] != other[name] {
				return name
			}
		}
	}
	return name
}

func (j *Judge) judgeOrderFeed(e *Event, covered []Tx) {
	var want []OrderEvent
	for _, tx := range covered {
		want = append(want, slices.DeleteFunc(tx.orderEvents(), func(event OrderEvent) bool { return event.Account != *e.Read.Query.Account })...)
	}
	got := slices.DeleteFunc(slices.Clone(e.Read.Answer.Events), func(event OrderEvent) bool { return event.Kind == "ended" }) // see endedProbe
	if len(got)+len(want) > 0 {
		j.check("ORDER-1", slices.Equal(got, want), "%s sent the order events %s, and the posted ones are %s", e.when(), lazy{got}, lazy{want})
	}
}

// endedProbe checks the orders that a feed says have ended ahead of their removal.
func (j *Judge) endedProbe(e *Event) probe {
	page := &e.Read.Answer
	return probe{page.Next, func(m *Model) {
		for _, event := range page.Events {
			if event.Kind == "ended" {
				j.check("ORDER-1", !m.canTrade(orderName{event.Account, event.Market, event.OrderID}, page.Height), "%s said that %s had ended, and it can still trade", e.when(), lazy{event})
			}
		}
	}}
}

// judgeReplaces looks at what is shown alone: a replace that did not cancel has placed and traded nothing.
func (j *Judge) judgeReplaces() {
	for _, tx := range j.posted {
		for _, op := range tx.Operations {
			if op.Kind != "replace" {
				continue
			}
			placed := len(op.Trades) > 0 || slices.ContainsFunc(op.OrderEvents, func(e OrderEvent) bool { return e.Kind == "rested" })
			cancelled := slices.ContainsFunc(op.OrderEvents, func(e OrderEvent) bool { return e.Reason == "replaced" && e.OrderID == op.OrderID })
			j.check("ORDER-2", cancelled || !placed, "number %d placed an order in place of none: %s", tx.Number, lazy{op})
		}
	}
}

// judgeReopening wants the ledger's frame ahead of the first trade after each pause. RULE-1 then judges how long cancels go first.
func (j *Judge) judgeReopening() {
	for _, s := range j.switches {
		after := j.posted[j.postedBy(s.Paused):]
		first := slices.IndexFunc(after, func(tx Tx) bool {
			return tx.Route == upgraded || slices.ContainsFunc(tx.Operations, func(op Op) bool { return len(op.Trades) > 0 })
		})
		if s.Chain.RulesEdition >= 2 && first >= 0 {
			j.check("ORDER-4", after[first].Route == upgraded, "number %d traded at once after the pause of block %d", after[first].Number, s.Paused)
		}
	}
}

func (j *Judge) judgeCancels() {
	for _, e := range j.events {
		if e.Due == nil {
			continue
		}
		posted := slices.ContainsFunc(j.posted[:j.postedBy(e.Due.Height)], func(tx Tx) bool {
			return tx.Account == e.Due.Account && slices.ContainsFunc(tx.Operations, func(op Op) bool { return strings.HasPrefix(op.Kind, "cancel") && op.Outcome == "ok" })
		})
		j.check("ORDER-3", posted, "account %d has no cancel by block %d: %s", e.Due.Account, e.Due.Height, e.Due.Story)
	}
}
