package reads

import (
	"sync"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/node/verifier/history"
	"github.com/tidewell/quayside/internal/node/verifier/replica"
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
func (s *Service) endedIn(v exchange.View) *exchange.Ended {
	e, head := &s.ended, s.Head.Get()
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.found == nil || e.height != head.Height {
		e.height, e.found = head.Height, exchange.FindEnded(&e.finder, v, head.Passed)
	}
	return e.found
}

// sighting is a head's position, with the orders that have ended there.
type sighting struct {
	history.Position
	ended   *exchange.Ended
	markets int
}

// pinnedBytes is the memory that a feed keeps from being freed by holding a sighting. Those of the last few heads are shared.
func (s *Service) pinnedBytes(seen sighting) int {
	if seen.Height+replica.StaleBlocks >= s.Head.Get().Height {
		return 0
	}
	return seen.ended.Count() * itemBytes
}

// sight also calls read with that head's state, unless it is nil.
func (s *Service) sight(read func(exchange.View, *exchange.Ended)) (seen sighting) {
	h := s.ReadHead(func(v exchange.View) {
		seen.ended = s.endedIn(v)
		if read != nil {
			read(v, seen.ended)
		}
	})
	seen.Position, seen.markets = h.Position, len(h.Catalog.Markets)
	return seen
}
