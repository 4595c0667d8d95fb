package trace

import "time"

// The side that splits second needs a stretch's roots and then, in the same move, the witness of one frame there. If the
// probe went on, that would cost another sweep, which under a long window can take an hour. So it stays for a moment.

// stayShare is the part of a pass's time, one in so many, that the probe may stay after it.
const stayShare = 16

type stay struct {
	batch    uint64
	awaited  map[*Job]bool
	requests chan *request // with room for one from each job
}

// beginStay comes before the jobs of a pass hear of its end.
func (t *Trace) beginStay(batch uint64, served []*request) <-chan *request {
	t.mu.Lock()
	defer t.mu.Unlock()
	awaited := map[*Job]bool{}
	for _, r := range served {
		if r.wantsRoot && len(t.waiting) > 0 { // or it has nowhere to go
			awaited[r.job] = true
		}
	}
	t.stay = stay{batch, awaited, make(chan *request, len(awaited))}
	return t.stay.requests
}

// takes needs the trace's lock.
func (s *stay) takes(r *request) bool {
	if !s.awaited[r.job] || r.key.batch != s.batch || r.wantsRoot {
		return false
	}
	delete(s.awaited, r.job)
	s.requests <- r
	return true
}

// endStay returns the requests that come within so long.
func (t *Trace) endStay(coming <-chan *request, patience time.Duration) (requests []*request) {
	for over, late := time.After(patience), false; !late && len(requests) < cap(coming); {
		select {
		case r := <-coming:
			requests = append(requests, r)
		case <-over:
			late = true
		}
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.stay = stay{}
	for len(coming) > 0 {
		requests = append(requests, <-coming)
	}
	return requests
}
