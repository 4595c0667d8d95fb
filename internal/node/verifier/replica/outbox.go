package replica

import (
	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/state"
)

// measureOutbox runs after each block, so that a scrape never waits for the state.
func (r *Replica) measureOutbox(paid uint64) {
	r.Engine.Read(func(_ uint64, store *state.Store) {
		v := exchange.NewView(store)
		_, made := v.Outbox()
		_, _, room := v.Room()
		r.Outbox.Store(&exchange.Usage{Used: made - min(made, paid), Limit: room.Limit})
	})
}
