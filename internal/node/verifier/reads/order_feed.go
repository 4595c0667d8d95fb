package reads

import (
	"context"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/node/orderevents"
	"github.com/tidewell/quayside/internal/node/verifier/history"
)

// HeldEvents of an account's orders may wait for its feed to reach a head.
const HeldEvents = 10_000

// orderFeed is one reader's feed of an account's orders, as a [gatherer].
type orderFeed struct {
	service *Service
	stream  sender[api.WatchOrdersResponse]
	account uint64

	held  []*api.OrderEvent
	told  map[exchange.EndedOrder]bool
	sent  history.Position
	exact bool // the reader knows which orders have ended there
	// beforeGap says that what it has gathered must not wait for a head, which it may never reach.
	beforeGap bool
}

func (f *orderFeed) gather(v history.View, from, to uint64) (history.Position, error) {
	f.beforeGap = from < v.Start().Transactions
	page, err := v.AroundTransaction(from).Orders(from, f.account)
	for _, e := range page.Events {
		if e.Transaction < to {
			f.held, f.told = append(f.held, e), nil // an equal order may have been placed again
		}
	}
	return history.Position{Height: page.Height, Transactions: min(page.Next, to)}, err
}

func (f *orderFeed) isFull() bool { return len(f.held) >= HeldEvents || f.beforeGap }

func (f *orderFeed) bytes() int { return (len(f.held) + len(f.told)) * itemBytes }

func (f *orderFeed) interim(gathered history.Position) error {
	if gathered.Transactions > f.sent.Transactions {
		f.sent, f.exact = history.Position{Height: max(f.sent.Height, gathered.Height), Transactions: gathered.Transactions}, false
	}
	return f.send()
}

func (f *orderFeed) arrive(_ context.Context, goal sighting) (history.Position, error) {
	before := f.told
	f.told = map[exchange.EndedOrder]bool{}
	for _, o := range goal.ended.Of(f.account) {
		f.told[o] = true
		if !before[o] {
			f.held = append(f.held, endedEvent(o, goal.Height))
		}
	}
	f.sent, f.exact = goal.Position, true
	return f.sent, f.send()
}

func (f *orderFeed) send() error {
	out := &api.WatchOrdersResponse{
		Next: f.sent.Transactions, Height: f.sent.Height, Freshness: f.service.feedFreshness(f.sent.Height),
		Events: f.held, CatchingUp: !f.exact,
	}
	f.held, f.beforeGap = nil, false
	return f.stream.Send(out)
}

func endedEvent(o exchange.EndedOrder, height uint64) *api.OrderEvent {
	return &api.OrderEvent{
		Kind: "ended", Reason: o.Why.String(), Height: height,
		Account: o.Account, Market: uint32(o.Market), OrderId: o.ID, Side: orderevents.Side(o.Side), Price: o.Price, Lots: o.Lots,
	}
}
