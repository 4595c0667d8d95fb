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
	current            map[string][]step // by ledger node: when it was asked, and the height that it called current
	answered           map[string]rising // by node, and kind of read
	accepting, posting gauge
}

func newTimeline() timeline {
	return timeline{
		answered: map[string]rising{}, current: map[string][]step{},
		accepting: gauge{of: "accepted", shortest: 300 * time.Millisecond}, posting: gauge{of: "posted", shortest: 3 * time.Second},
	}
}

func (t *timeline) noteStatus(c Call, status *api.LedgerGetStatusResponse) {
	if status.GetCondition() == api.LedgerCondition_LEDGER_CONDITION_CURRENT {
		t.current[c.Node] = append(t.current[c.Node], step{c.Began, status.GetHeight()})
	}
}

// unsignedAt reports whether the record proves that a block had not been signed by a time.
// A quorum votes for a block only once it has the one before. So the proof is that too
// many ledger nodes, asked later, lacked that one. One more block is allowed for, since a
// node's status may trail its votes.
func (j *judge) unsignedAt(at time.Duration, height uint64) bool {
	lacking := 0
	for _, answers := range j.clock.current {
		later, _ := slices.BinarySearchFunc(answers, at, func(s step, at time.Duration) int { return cmp.Compare(s.at, at) })
		if later < len(answers) && answers[later].value+2 < height {
			lacking++
		}
	}
	return lacking > len(j.genesis.Validators)-j.genesis.Quorum()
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
