package preview

import (
	"math/rand/v2"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/exchange/unposted"
	"github.com/tidewell/quayside/internal/node/sequencer/backlog"
)

// credits are those that a run has foreseen and no block has confirmed. Followers count them too, since any may lead next.
type credits struct {
	sums *unposted.Credits // nil while the chain has no turns
	// The older are all from steps before position. Once those have left the log, they are in blocks through height.
	position, height uint64
}

// unposted readies the record for the next frames, and returns where to add their credits.
func (r *run) unposted() *unposted.Credits {
	if r.credits.sums == nil && exchange.NewView(r.Store).Width() > 1 {
		r.credits.sums, r.Record.KeepsCredits = unposted.New(rand.Uint64()), true
	}
	return r.credits.sums
}

// ageCredits forgets the older once their blocks have gone as foreseen.
func (r *run) ageCredits(log *backlog.Log) {
	c := &r.credits
	if c.sums == nil || r.stale || c.position == r.position || log.Start() < c.position {
		return
	}
	if c.height == 0 {
		c.height = log.Posted().Height
	}
	if r.height >= c.height {
		c.sums.Age()
		c.position, c.height = r.position, 0
	}
}
