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
	// mostHold is how long after it has connected a client may be kept waiting for a refusal. One that gave up first would connect again.
	mostHold = 500 * time.Millisecond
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

// RetryAfter returns how long the sender of a request that was refused for now should wait. Call it once for each.
func (g *Gate) RetryAfter() time.Duration { return g.advice.draw(time.Now()) }

// Reconnection paces a client that may reconnect once it is refused, given when its connection was opened.
// It returns when to answer, and the wait to advise. One that keeps its connection is so held once at most. Call it once for each.
func (g *Gate) Reconnection(opened time.Time) (answerAt time.Time, retryAfter time.Duration) {
	line := g.reconnections.join(time.Now())
	if line <= leastWait {
		return opened, scatter(line)
	}
	return opened.Add(min(line, mostHold)), scatter(line)
}
