package ledgerclient

import (
	"math/rand/v2"
	"slices"
	"sync"
	"time"
)

const (
	// A node is near if its round trip is at most twice the shortest and nearSlack.
	// So all the nodes of one site are, and its readers stay spread over them.
	nearSlack = 10 * time.Millisecond
	// shunBlocks is how long a node that was too slow counts as far. A node can answer
	// for its status at once and hold back blocks, and so delay one block in that many.
	shunBlocks = 30
)

// ranking says in which order to ask the nodes. It keeps a reader at a node of its
// own site, so that a block crosses between sites only on its way to the validators.
type ranking struct {
	shunFor time.Duration

	mu        sync.Mutex
	favourite int
	nodes     []standing
}

type standing struct {
	trip    time.Duration // of its last status; 0 if it gave none, or is behind
	shunned time.Time     // until when
}

// newRanking starts at random, which spreads many readers over the nodes.
func newRanking(nodes int, blockTime time.Duration) *ranking {
	return &ranking{shunFor: shunBlocks * blockTime, favourite: rand.N(nodes), nodes: make([]standing, nodes)}
}

// resize makes room for nodes that have been advertised, or drops it. A node that changes place is soon timed again.
func (r *ranking) resize(count int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	nodes := make([]standing, count)
	copy(nodes, r.nodes)
	r.nodes, r.favourite = nodes, r.favourite%count
}

// order returns every node: the favourite, then the near ones, then the rest.
// The last to have been slow come last, so that rotating reaches them all.
func (r *ranking) order(now time.Time) []int {
	r.mu.Lock()
	defer r.mu.Unlock()
	near, far := r.split(now)
	slices.SortStableFunc(far, func(a, b int) int { return r.nodes[a].shunned.Compare(r.nodes[b].shunned) })
	others := slices.DeleteFunc(append(near, far...), func(i int) bool { return i == r.favourite })
	return append([]int{r.favourite}, others...)
}

// split lists the nodes in turn, from the one after the favourite.
func (r *ranking) split(now time.Time) (near, far []int) {
	usable := func(s standing) bool { return s.trip > 0 && !now.Before(s.shunned) }
	shortest := callTimeout
	for _, s := range r.nodes {
		if usable(s) {
			shortest = min(shortest, s.trip)
		}
	}
	for step := range r.nodes {
		i := (r.favourite + 1 + step) % len(r.nodes)
		if s := r.nodes[i]; usable(s) && s.trip <= 2*shortest+nearSlack {
			near = append(near, i)
		} else {
			far = append(far, i)
		}
	}
	return near, far
}

// timed notes a node's round trip, or 0. A favourite that proves to be far is left.
func (r *ranking) timed(node int, trip time.Duration, now time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if node >= len(r.nodes) {
		return
	}
	r.nodes[node].trip = trip
	if near, _ := r.split(now); node == r.favourite && len(near) > 0 && !slices.Contains(near, node) {
		r.favourite = near[rand.N(len(near))]
	}
}

// replace shuns a node that another has outrun, unless it is no longer the favourite.
func (r *ranking) replace(slow, fast int, now time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if slow != fast && slow == r.favourite && fast < len(r.nodes) {
		r.favourite, r.nodes[slow].shunned = fast, now.Add(r.shunFor)
	}
}

// Rotate makes the client ask another node first.
func (c *Client) Rotate() {
	now := time.Now()
	order := c.ranking.order(now)
	c.ranking.replace(order[0], order[1%len(order)], now)
}
