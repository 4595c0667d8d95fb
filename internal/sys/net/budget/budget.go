// Package budget bounds what clients can cost a node, and shares that fairly among them.
//
// A client is an address, or a key that has been proved. Clients of each [Standing]
// have a pool of connections and memory to themselves, so strangers cannot take a
// defender's room. Within a pool, anyone may use what is idle. Once it is tight,
// those who hold more than an equal share pay:
//
//	pool in use  a client over its share
//	1/2          loses connections on which a call is stalled; is refused all but modest calls
//	3/4          is refused anything more
//	7/8          loses its largest connections, stalled or not
//	all          (and everyone else is refused too)
//
// Say that a pool has 512 MiB, and eight addresses start uploads and never finish
// them. At 256 MiB each has a share of 32. A ninth client that holds little is
// under its share, so it is served, and the stalled uploads make way for it.
//
// A rich attacker can be thousands of stakers, and make the share smaller than one request of
// moves. So a staker is not held to a share under [stakerBytes]. If that fills 7/8 of the pool, the
// connections with the oldest calls make way, among the clients that are over an equal share.
// A key in a duel has a share beside that: see [InDuels].
package budget

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"
)

const (
	// sweepEvery bounds the time spent on choosing victims. At 2 GB/s, 20 ms fill a twelfth of a pool.
	sweepEvery = 20 * time.Millisecond
	// stallAfter is how long a call may take over one message before it counts as stalled.
	stallAfter = 500 * time.Millisecond
	// stakerBytes covers the moves of the most duels that one stake can have, and following the ledger meanwhile.
	stakerBytes = 16 << 20
)

// Standing says whose room a client uses.
type Standing int

// The standings.
const (
	Stranger Standing = iota
	Staker            // has a stake, or the money for one
	Peer              // a validator, or the operator
	standings
)

func (s Standing) String() string { return [...]string{"stranger", "staker", "peer"}[s] }

// Limits are the size of one pool.
type Limits struct {
	Connections int
	Bytes       int64
}

// Usage is what a pool holds now, and what it has turned away so far.
type Usage struct {
	Limits
	Refused, Dropped uint64 // calls, and connections
}

// Budget is one node's room for clients. It is safe for concurrent use.
type Budget struct {
	mu    sync.Mutex
	pools [standings]pool
	waste waste
}

type pool struct {
	standing Standing
	limits   Limits
	usage    Usage
	clients  map[string]*client
	conns    map[*conn]struct{}
	share    int64 // as of the last sweep
	swept    time.Time
}

type client struct {
	pool  *pool
	name  string
	conns int
	bytes int64
	lines lines

	duels   int // see [InDuels]
	counted time.Time
}

// New returns a budget with these limits for strangers, stakers and peers.
func New(strangers, stakers, peers Limits) *Budget {
	b := &Budget{waste: newWaste()}
	for standing, limits := range []Limits{strangers, stakers, peers} {
		b.pools[standing] = pool{standing: Standing(standing), limits: limits, clients: map[string]*client{}, conns: map[*conn]struct{}{}}
	}
	return b
}

// Usage reports on one pool.
func (b *Budget) Usage(standing Standing) Usage {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.pools[standing].usage
}

// join gives c to the named client. If the pool has no connection to spare, another makes way.
func (p *pool) join(c *conn, name string) {
	if p.usage.Connections >= p.limits.Connections {
		p.drop(p.leastDeserving())
	}
	c.client = p.clients[name]
	if c.client == nil {
		c.client = &client{pool: p, name: name}
		p.clients[name] = c.client
	}
	p.conns[c] = struct{}{}
	c.client.count(1, c.bytes)
}

func (p *pool) leave(c *conn) {
	delete(p.conns, c)
	c.client.count(-1, -c.bytes)
	if c.client.conns == 0 {
		delete(p.clients, c.client.name)
	}
}

func (c *client) count(conns int, bytes int64) {
	c.conns += conns
	c.bytes += bytes
	c.pool.usage.Connections += conns
	c.pool.usage.Bytes += bytes
}

// drop ends a connection, and with it every call that waits on it.
func (p *pool) drop(c *conn) {
	if c.crowded() {
		c.budget.waste.add(c.client.name, int64(len(c.calls))*callBytes, time.Now())
	}
	p.hangUp(c)
}

func (p *pool) hangUp(c *conn) {
	p.leave(c)
	p.usage.Dropped++
	c.gone = true
	close(c.dropped)
	go c.Conn.Close() // it waits for a read or write in progress
}

// leastDeserving picks, of a few connections at random, the quietest of the clients that have the most
// for their duels. So a newcomer is all but safe until it has proved its key. An upgraded one is the last resort.
func (p *pool) leastDeserving() (worst *conn) {
	const sample, few = 32, 8
	seen, now := 0, time.Now()
	for c := range p.conns {
		if c.upgraded {
			worst = cmp.Or(worst, c)
			continue
		}
		if worst == nil || worst.upgraded || cmp.Or(overweight(c.client, worst.client, now), cmp.Compare(c.client.conns/few, worst.client.conns/few), worst.heard.Compare(c.heard)) > 0 {
			worst = c
		}
		seen++
		if seen == sample {
			break
		}
	}
	return worst
}

func (p *pool) over(eighths int64) bool { return p.usage.Bytes > p.limits.Bytes/8*eighths }

// allows reports whether a call on c may go on.
func (p *pool) allows(c *conn, modest bool) bool {
	switch {
	case c.gone || p.over(8):
		return false
	case !p.over(4) || c.client.bytes <= p.share:
		return true
	}
	return modest && !p.over(6)
}

// sweep works out the share, and takes connections from the clients that are over it, if the pool is tight.
func (p *pool) sweep() {
	if !p.over(4) {
		return
	}
	now, stakers := time.Now(), p.standing == Staker
	if now.Sub(p.swept) < sweepEvery && (!stakers || !p.over(8)) {
		return
	}
	equal := equalShare(p.clients, p.limits.Bytes/2)
	if p.swept, p.share = now, max(equal, 2*callBytes); stakers {
		p.share = max(equal, stakerBytes)
	}
	conns := p.heldBeyond(p.share)
	slices.SortFunc(conns, func(a, b *conn) int { return cmp.Compare(b.bytes, a.bytes) })
	for _, c := range conns {
		if c.client.bytes > p.share && (p.over(7) || c.stalledAt(now)) {
			p.drop(c)
		}
	}
	if stakers && p.over(7) {
		p.dropOldest(equal, now)
	}
}

func (p *pool) heldBeyond(share int64) []*conn {
	return slices.DeleteFunc(slices.Collect(maps.Keys(p.conns)), func(c *conn) bool { return c.bytes == 0 || c.client.bytes <= share })
}

// dropOldest spares what is quick, as a defender's calls are. To beat one, an attacker must renew all of its own in less time.
func (p *pool) dropOldest(share int64, now time.Time) {
	perDuel, ages := p.duelShare(now), map[*conn]time.Duration{}
	conns := slices.DeleteFunc(p.heldBeyond(share), func(c *conn) bool { return c.client.bytes <= perDuel*int64(c.client.duelsAt(now)) })
	for _, c := range conns {
		for k := range c.calls {
			ages[c] = max(ages[c], now.Sub(k.began))
		}
	}
	slices.SortFunc(conns, func(a, b *conn) int { return cmp.Compare(ages[b], ages[a]) })
	for _, c := range conns {
		if c.client.bytes > share && p.over(7) {
			p.drop(c)
		}
	}
}

// equalShare divides total among the clients. What one does not use goes to the others.
func equalShare(clients map[string]*client, total int64) int64 {
	held := make([]int64, 0, len(clients))
	for _, c := range clients {
		held = append(held, c.bytes)
	}
	slices.Sort(held)
	for i, bytes := range held {
		if share := total / int64(len(held)-i); bytes > share {
			return share
		}
		total -= bytes
	}
	return held[len(held)-1]
}
