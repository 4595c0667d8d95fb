package budget

import (
	"context"
	"sync"
)

// Turns lets a few callers at a time do costly work. Clients take turns, and so
// do the connections of one client, so a thousand waiting calls delay another's
// no more than a few would. Each standing has its own turns.
type Turns struct {
	pools [standings]queue
}

// queue lets so many in at once, and has the rest wait in a [Line].
type queue struct {
	size int

	mu     sync.Mutex
	inside int
	line   Line[chan struct{}]
}

// enter reports whether the caller is in, and must leave. One whose ctx has ended is not.
func (q *queue) enter(ctx context.Context) bool {
	if ctx.Err() != nil {
		return false
	}
	q.mu.Lock()
	if q.inside < q.size {
		q.inside++
		q.mu.Unlock()
		return true
	}
	turn := make(chan struct{})
	place := q.line.Join(turn)
	q.mu.Unlock()
	select {
	case <-turn:
	case <-ctx.Done():
	}
	if ctx.Err() == nil {
		return true
	}
	q.mu.Lock()
	called := !q.line.Leave(place)
	q.mu.Unlock()
	if called {
		q.leave()
	}
	return false
}

func (q *queue) leave() {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.line.Len() > 0 {
		close(q.line.Next())
	} else {
		q.inside--
	}
}

// lines are the places that one client or connection has in each queue.
type lines map[*queue]*queue

func (l *lines) of(pool *queue) *queue {
	if *l == nil {
		*l = lines{}
	}
	if (*l)[pool] == nil {
		(*l)[pool] = &queue{size: pool.size}
	}
	return (*l)[pool]
}

// NewTurns lets n callers of each standing work at once.
func NewTurns(n int) *Turns {
	t := new(Turns)
	for i := range t.pools {
		t.pools[i].size = max(1, n)
	}
	return t
}

// Take waits for the turn of the client whose call ctx belongs to.
func (t *Turns) Take(ctx context.Context) (done func(), err error) {
	_, standing := Identity(ctx)
	return t.TakeAs(ctx, standing)
}

// TakeAs is [Turns.Take] among the callers of a standing that may not be the client's own.
func (t *Turns) TakeAs(ctx context.Context, standing Standing) (done func(), err error) {
	c, pool := connOf(ctx), &t.pools[standing]
	c.budget.mu.Lock()
	queues := [...]*queue{c.lines.of(pool), c.client.lines.of(pool), pool}
	c.budget.mu.Unlock()
	entered := 0
	done = func() {
		for _, q := range queues[:entered] {
			q.leave()
		}
	}
	for _, q := range queues {
		if !q.enter(ctx) {
			done()
			return nil, ctx.Err()
		}
		entered++
	}
	return done, nil
}
