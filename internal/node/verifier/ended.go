package verifier

import (
	"sync"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/node/orderevents"
	"github.com/tidewell/quayside/internal/node/verifier/history"
)

// An order that has ended stays in the state until somebody removes it. The sequencer does so at once, but it may
// be gone. So reads leave such orders out, and a feed that has caught up tells of them without waiting for their removal.

// endedOrders are the head's. They are found once for each block that somebody asks about.
type endedOrders struct {
	mu     sync.Mutex
	finder exchange.Finder
	height uint64
	found  *exchange.Ended
}

// endedIn is for a call from [service.readHead], with its view.
func (s *service) endedIn(v exchange.View) *exchange.Ended {
	e, height := &s.ended, s.head.get().Height
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.found == nil || e.height != height {
		e.height, e.found = height, exchange.FindEnded(&e.finder, v, height)
	}
	return e.found
}

// endedAt returns nil unless a feed's position is the head's.
func (s *service) endedAt(at history.Position) (ended *exchange.Ended) {
	if s.head.get().Position != at || s.readHead(func(v exchange.View) { ended = s.endedIn(v) }).Position != at {
		return nil
	}
	return ended
}

// orderFeed returns the steps of one reader's feed of an account's orders.
func (s *service) orderFeed(account uint64) func(history.View, uint64) (*api.WatchOrdersResponse, error) {
	var told map[exchange.EndedOrder]bool
	return func(v history.View, from uint64) (*api.WatchOrdersResponse, error) {
		out, err := v.Orders(from, account)
		if len(out.Events) > 0 { // an equal order may have been placed again
			told = nil
		}
		ended := s.endedAt(history.Position{Height: out.Height, Transactions: out.Next})
		if err != nil || ended == nil {
			return out, err
		}
		before := told
		told = map[exchange.EndedOrder]bool{}
		for _, o := range ended.Of(account) {
			told[o] = true
			if !before[o] {
				out.Events = append(out.Events, &api.OrderEvent{
					Kind: "ended", Reason: o.Why.String(), Height: out.Height,
					Account: account, Market: uint32(o.Market), OrderId: o.ID, Side: orderevents.Side(o.Side), Price: o.Price, Lots: o.Lots,
				})
			}
		}
		return out, nil
	}
}
