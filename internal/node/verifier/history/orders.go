package history

import (
	"slices"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/node/orderevents"
)

// Orders returns the next message of an account's feed of order events.
func (v View) Orders(from, account uint64) (*api.WatchOrdersResponse, error) {
	out := new(api.WatchOrdersResponse)
	var err error
	out.Next, out.Height, err = v.step(pages(v.matching(Filter{Account: &account}, from)), from, fullStepBytes, func(p *page) bool {
		for i := p.indexFrom(from); i < len(p.txs); i++ {
			if p.involves(&p.txs[i], account) {
				own := slices.DeleteFunc(p.orderEvents(i), func(e *api.OrderEvent) bool { return e.Account != account })
				out.Events = append(out.Events, own...)
			}
		}
		return true
	})
	return out, err
}

// involves reports whether an account signed a transaction, or had its balances or its orders changed by it.
func (p *page) involves(tx *entry, account uint64) bool {
	return tx.signed() && tx.account == account ||
		slices.ContainsFunc(p.eventsOf(tx), func(e event) bool { return e.Account == account && (e.isLine() || e.changesBook()) })
}

// orderEvents describes what the page's i'th transaction did to orders.
func (p *page) orderEvents(i int) []*api.OrderEvent {
	stored := &p.txs[i]
	tx := orderevents.Tx{Number: p.first + uint64(i), Height: p.height, Account: stored.account}
	if stored.signed() {
		tx.Body = stored.body
	}
	for _, outcome := range stored.outcomes {
		tx.Outcomes = append(tx.Outcomes, exchange.Outcome(outcome))
	}
	for _, e := range p.eventsOf(stored) {
		if orderevents.AboutOrder(&e.Event) {
			tx.Events = append(tx.Events, e.Event)
		}
	}
	told, fills := tx.Describe(), uint64(0)
	for _, e := range told {
		e.TimeMs = p.timeMs
		if e.Kind == "filled" { // each trade has two
			e.TradeId, fills = TradeID{tx.Number, fills / 2}.String(), fills+1
		}
	}
	return told
}
