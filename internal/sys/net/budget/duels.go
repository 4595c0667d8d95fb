package budget

import (
	"context"
	"time"
)

// Keys with a bond's worth of money cost an attacker nothing, since the money can move from one to the next. But each duel
// costs one side its bond. So when the stakers' pool is tight, a client counts for more by each duel that its key is in.

// duelsLast is how long a count of duels holds, unless another call renews it.
const duelsLast = 30 * time.Second

// InDuels says how many duels the key of a call's client is in.
func InDuels(ctx context.Context, duels int) {
	c := connOf(ctx)
	c.budget.mu.Lock()
	defer c.budget.mu.Unlock()
	c.client.duels, c.client.counted = duels, time.Now()
}

func (c *client) duelsAt(now time.Time) int {
	if c.duels == 0 || now.Sub(c.counted) > duelsLast {
		return 0
	}
	return c.duels
}

// overweight is positive if a has more connections than b for the duels that each is in. It is 0 if neither is in any.
func overweight(a, b *client, now time.Time) int {
	ofA, ofB := a.duelsAt(now), b.duelsAt(now)
	if ofA+ofB == 0 {
		return 0
	}
	return a.conns*(1+ofB) - b.conns*(1+ofA)
}

// duelShare returns the memory that a client is sure of for each of its duels. All such shares make a quarter of the pool.
func (p *pool) duelShare(now time.Time) int64 {
	var duels int64
	for _, c := range p.clients {
		duels += int64(c.duelsAt(now))
	}
	return p.limits.Bytes / 4 / max(duels, 1)
}
