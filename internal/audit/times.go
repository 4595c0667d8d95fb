package audit

import (
	"cmp"
	"slices"
	"time"

	"github.com/tidewell/quayside/api"
)

// A verifier's answer that is not marked stale must include every block that
// clients knew of this long before they asked, but for the last few.
const (
	freshTime       = 5 * time.Second
	freshTimeBlocks = 5 // if that is longer
	freshLagBlocks  = 5
)

// rising is the history of a number that only goes up.
type rising []step

type step struct {
	at    time.Duration
	value uint64
}

func (r *rising) raise(at time.Duration, value uint64) {
	if len(*r) == 0 || value > (*r)[len(*r)-1].value {
		*r = append(*r, step{at, value})
	}
}

func (r rising) before(at time.Duration) uint64 {
	if i, _ := slices.BinarySearchFunc(r, at, func(s step, at time.Duration) int { return cmp.Compare(s.at, at) }); i > 0 {
		return r[i-1].value
	}
	return 0
}

// Pause is a spell with no progress. Its times are seconds on the record's clock.
type Pause struct {
	Of      string  `json:"of"` // "accepted" or "posted"
	From    float64 `json:"from_s"`
	Seconds float64 `json:"seconds"`
}

// gauge finds the pauses in a rising ticket.
type gauge struct {
	of       string
	shortest time.Duration
	last     step
}

// timeline is what clients knew, and when.
type timeline struct {
	heights            rising
	answered           map[string]rising // by node, and kind of read
	accepting, posting gauge
}

func newTimeline() timeline {
	return timeline{
		answered:  map[string]rising{},
		accepting: gauge{of: "accepted", shortest: 300 * time.Millisecond}, posting: gauge{of: "posted", shortest: 3 * time.Second},
	}
}

func (j *judge) progress(g *gauge, at time.Duration, ticket uint64) {
	if ticket <= g.last.value {
		return
	}
	if length := at - g.last.at; g.last.value > 0 && length >= g.shortest {
		j.Pauses = append(j.Pauses, Pause{g.of, g.last.at.Round(time.Millisecond).Seconds(), length.Round(time.Millisecond).Seconds()})
	}
	g.last = step{at, ticket}
}

// checkTimes checks a verifier's read against the answers that came before it was sent.
func (j *judge) checkTimes(c Call) {
	request, isRead := c.Request.(interface{ GetAtLeast() *api.Position })
	if !isRead {
		return
	}
	known := j.clock.heights.before(c.Began - max(freshTime, freshTimeBlocks*j.genesis.BlockTime()))
	least := known - min(known, freshLagBlocks)
	response, answered := c.Response.(positioned)
	if !answered {
		if c.Code == codeUnavailable {
			j.exercise(BehindSaysSo, 1)
		}
		return
	}
	at := response.GetPosition()
	if response.GetFreshness().GetStale() {
		j.exercise(BehindSaysSo, 1)
	} else if at.GetHeight() < least {
		j.violate(BehindSaysSo, "%v answered from block %d as current, long after block %d was signed", c, at.GetHeight(), known)
	}

	j.exercise(NeverBack, 1)
	if asked := request.GetAtLeast(); at.GetHeight() < asked.GetHeight() || at.GetTransactions() < asked.GetTransactions() {
		j.violate(NeverBack, "%v was asked for at least {%v}, and answered from {%v}", c, asked, at)
	}
	reader := c.Node
	if _, ahead := response.(*api.ListBatchesResponse); ahead {
		reader += " batches" // these keep their own order
	}
	history := j.clock.answered[reader]
	if before := history.before(c.Began); at.GetHeight() < before {
		j.violate(NeverBack, "%v answered %T from block %d, having answered from %d", c, request, at.GetHeight(), before)
	}
	history.raise(c.Ended, at.GetHeight())
	j.clock.answered[reader] = history
}
