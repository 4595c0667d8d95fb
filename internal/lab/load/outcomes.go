package load

import (
	"hash/maphash"
	"time"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/exchange"
)

// news is a digest of a transaction's outcomes, and when they came. It is zero if none did.
type news struct {
	digest uint64
	at     time.Duration
}

var outcomeSeed = maphash.MakeSeed()

func (n *news) add(outcome string, at time.Duration) {
	n.digest, n.at = (n.digest*31+maphash.String(outcomeSeed, outcome))|1, at
}

func toldBy(receipt *api.Receipt, at time.Duration) (n news) {
	for _, outcome := range receipt.GetOutcomes() {
		n.add(outcome, at)
	}
	return n
}

func replayedAs(outcomes []byte, at time.Duration) news {
	n := news{at: at}
	for _, outcome := range outcomes {
		n.add(exchange.Outcome(outcome).String(), at)
	}
	return n
}

// outcomeTally times how soon requests had the outcomes that were then posted.
type outcomeTally struct {
	all, cancels  histogram
	cancelsSent   int64 // with those that were given up
	told, changed int64
}

func (o *outcomeTally) open(r *Request) {
	if r.Cancels && r.Due != Unscheduled {
		o.cancelsSent++
	}
}

// add counts a request that is both taken and replayed.
func (o *outcomeTally) add(e *entry) {
	known := e.was.at
	switch e.told.digest {
	case 0:
	case e.was.digest:
		o.told++
		known = min(known, e.told.at)
	default:
		o.told++
		o.changed++
	}
	if e.due == Unscheduled {
		return
	}
	o.all.add(e.due, known)
	if e.cancels {
		o.cancels.add(e.due, known)
	}
}

func (o *outcomeTally) report(r *Result, never time.Duration) {
	r.OutcomeP50Ms, r.OutcomeP99Ms = o.all.millis(0.5, r.Requests, never), o.all.millis(0.99, r.Requests, never)
	if o.cancelsSent > 0 {
		r.CancelP99Ms = o.cancels.millis(0.99, o.cancelsSent, never)
	}
	r.OutcomesTold, r.OutcomesChanged = o.told, o.changed
}

// noteMisses holds that only a miss, or a new log, changes a receipt's outcomes.
func (r *Result) noteMisses(misses int64) {
	if r.Misses = misses; r.OutcomesChanged > 0 && misses == 0 && r.LogIDs <= 1 {
		r.violate("%d receipts had other outcomes than were posted, and no sequencer counted a miss", r.OutcomesChanged)
	}
}
