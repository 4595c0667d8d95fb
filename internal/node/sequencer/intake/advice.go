package intake

import (
	"math/rand/v2"
	"sync"
	"time"
)

const (
	// Refused clients are told to wait between these, give or take half.
	leastWait = 250 * time.Millisecond
	mostWait  = 4 * time.Second
	// refusalsPerCore is how many retries a second a node can afford.
	refusalsPerCore = 250
	// reconnectionsPerCore is how many it can afford that each bring a new connection and a TLS handshake.
	reconnectionsPerCore = 64
	// mostHold is how long a client may be kept waiting for a refusal. It leaves half a second of the 2 s for a busy machine.
	mostHold = 1500 * time.Millisecond
	// A connection that was opened within newConnection of a request may have been opened for it.
	newConnection = 10 * time.Second
)

// advice says how long a refused client should wait. A small request costs almost as much to refuse
// as to serve, so each is given the next place in a line that moves as fast as the node can afford.
type advice struct {
	spacing time.Duration

	mu  sync.Mutex
	end time.Time // of the line
}

func (a *advice) draw(now time.Time) time.Duration { return scatter(a.join(now)) }

// join takes the next place, and returns how long the line is.
func (a *advice) join(now time.Time) time.Duration {
	a.mu.Lock()
	defer a.mu.Unlock()
	line := min(max(a.end.Sub(now), 0)+a.spacing, mostWait)
	a.end = now.Add(line)
	return line
}

func scatter(line time.Duration) time.Duration {
	wait := max(line, leastWait)
	return wait/2 + rand.N(wait)
}

// holdUntil returns when to refuse a request, given how long the line is.
func holdUntil(line time.Duration, opened, arrived time.Time) time.Time {
	hold := min(line, mostHold)
	switch {
	case line <= leastWait:
		return arrived
	case arrived.Sub(opened) < newConnection: // its client has been waiting since then
		return opened.Add(hold)
	}
	return arrived.Add(rand.N(hold)) // a stall refuses all the old connections at once, and they must not come back together
}
