package intake

import "sync"

// hosts is a lane's queue. Connections cost nothing, so it serves client addresses in turn, each one's requests in order.
type hosts struct {
	mu     sync.Mutex
	byName map[string]*host // those that have a request unanswered
	turns  []*host          // those that have one waiting
	held   int64
}

type host struct {
	held    int64
	waiting []*Request
}

// hold adds to the weight of a host's unanswered requests, or takes from it.
func (hs *hosts) hold(name string, weight int64) {
	hs.mu.Lock()
	defer hs.mu.Unlock()
	h := hs.byName[name]
	if h == nil {
		h = new(host)
		hs.byName[name] = h
	}
	h.held, hs.held = h.held+weight, hs.held+weight
	if h.held == 0 {
		delete(hs.byName, name)
	}
}

// part returns how much of the lane's fullness counts against a host: all, unless it holds less than the average.
func (hs *hosts) part(name string) float64 {
	hs.mu.Lock()
	defer hs.mu.Unlock()
	h := hs.byName[name]
	if h == nil {
		return 0
	}
	return min(1, float64(h.held)*float64(len(hs.byName))/float64(hs.held))
}

// push takes a request whose weight is held.
func (hs *hosts) push(r *Request) {
	hs.mu.Lock()
	defer hs.mu.Unlock()
	h := hs.byName[r.host]
	if h.waiting = append(h.waiting, r); len(h.waiting) == 1 {
		hs.turns = append(hs.turns, h)
	}
}

// pop returns the next request, of which there must be one.
func (hs *hosts) pop() *Request {
	hs.mu.Lock()
	defer hs.mu.Unlock()
	h := hs.turns[0]
	r := h.waiting[0]
	h.waiting[0], hs.turns[0] = nil, nil
	if h.waiting, hs.turns = h.waiting[1:], hs.turns[1:]; len(h.waiting) > 0 {
		hs.turns = append(hs.turns, h)
	}
	return r
}
