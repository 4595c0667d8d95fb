package load

import (
	"slices"
	"time"

	"github.com/tidewell/quayside/api"
)

// schedule is one sender's arrivals: every stride-th of total, from next on.
type schedule struct {
	next, stride, total int64
	perSecond           float64
}

func (s *schedule) over() bool { return s.next >= s.total }

// due returns when the next arrival is due.
func (s *schedule) due() time.Duration {
	return time.Duration(float64(s.next) / s.perSecond * float64(time.Second))
}

// dueBy returns about how many arrivals are due by now, and no fewer.
func (s *schedule) dueBy(now time.Duration) int64 {
	return max(int64(now.Seconds()*s.perSecond)-s.next, 0)/s.stride + 1
}

// take returns when the next arrival was due, if that is by now.
func (s *schedule) take(now time.Duration) (due time.Duration, ok bool) {
	if due = s.due(); s.over() || due > now {
		return 0, false
	}
	s.next += s.stride
	return due, true
}

// Limits of one request to a sequencer, well inside what it takes.
const (
	maxBatchTxs   = 1024
	maxBatchBytes = 512 << 10
)

// backlog decides what one sender sends next. It does no I/O.
//
// A key's transactions must reach the sequencers in order. So once anything
// comes back untaken, the sender waits for the answers that are still out, and
// then goes on from the first that was not taken.
type backlog struct {
	schedule schedule
	tape     tape

	waiting  []Request // to be sent before anything new, in the order made
	returned []Request // untaken in this round

	// What this round's answers ask for.
	overloaded bool
	moveOn     bool
	retryAfter time.Duration
}

// done reports whether nothing is left to send, unless more comes back.
func (b *backlog) done() bool {
	return b.schedule.over() && len(b.returned) == 0 && !slices.ContainsFunc(b.waiting, func(r Request) bool { return !r.spare })
}

// batch returns the requests to send at now. It makes new ones only if fresh.
func (b *backlog) batch(now time.Duration, fresh bool) (batch []Request) {
	batch = make([]Request, 0, min(int64(len(b.waiting))+b.schedule.dueBy(now), maxBatchTxs))
	for size := 0; len(batch) < maxBatchTxs && size < maxBatchBytes; {
		r, ok := b.next(now, fresh)
		if !ok {
			break
		}
		batch, size = append(batch, r), size+len(r.Bytes)
	}
	return batch
}

func (b *backlog) next(now time.Duration, fresh bool) (r Request, ok bool) {
	if len(b.waiting) == 0 {
		if !fresh {
			return r, false
		}
		if r.Due, ok = b.schedule.take(now); ok {
			b.tape.next(&r)
		}
		return r, ok
	}
	if r = b.waiting[0]; r.spare {
		if r.Due, ok = b.schedule.take(now); !ok {
			if !b.schedule.over() || b.done() {
				return r, false
			}
			r.Due = Unscheduled
		}
		r.spare = false
	}
	b.waiting = b.waiting[1:]
	return r, true
}

// settle takes the receipts of the oldest batch that is out. With none, the
// attempt broke, and any of the batch may have been taken.
func (b *backlog) settle(batch []Request, receipts []*api.Receipt) {
	for i := range batch {
		doubted := batch[i].doubted
		var receipt *api.Receipt
		if receipts != nil {
			receipt = receipts[i]
		}
		switch receipt.GetStatus() {
		case api.Receipt_ACCEPTED, api.Receipt_POSTED, api.Receipt_USED:
			continue
		case api.Receipt_REFUSED:
			refusal := receipt.GetRefusal()
			b.retryAfter = max(b.retryAfter, time.Duration(refusal.GetRetryAfterMs())*time.Millisecond)
			switch refusal.GetCode() {
			case api.Refusal_OVERLOADED:
				b.overloaded = true
			case api.Refusal_UNAVAILABLE, api.Refusal_UNKNOWN_KEY:
				b.moveOn = true
			}
		default:
			doubted, b.moveOn = true, true
		}
		b.returned = append(b.returned, batch[i])
		b.returned[len(b.returned)-1].doubted = doubted
	}
}

// rewind ends a round in which something came back, and returns the requests
// that it gives up: after an overload, all that were only ever refused.
func (b *backlog) rewind() (givenUp []Request) {
	for i := range b.returned {
		if r := &b.returned[i]; b.overloaded && !r.doubted && r.Due != Unscheduled {
			givenUp = append(givenUp, *r)
			r.spare = true
		}
	}
	b.waiting, b.returned = append(b.returned, b.waiting...), nil
	b.overloaded, b.moveOn, b.retryAfter = false, false, 0
	return givenUp
}
