package budget

import "context"

// Turns lets a few callers at a time do costly work. Clients take turns, and so
// do the connections of one client, so a thousand waiting calls delay another's
// no more than a few would. Each standing has its own turns.
type Turns struct {
	pools [standings]chan struct{}
}

// lines are the places that one client or connection has in each queue.
type lines map[chan struct{}]chan struct{}

func (l *lines) of(queue chan struct{}) chan struct{} {
	if *l == nil {
		*l = lines{}
	}
	if (*l)[queue] == nil {
		(*l)[queue] = make(chan struct{}, cap(queue))
	}
	return (*l)[queue]
}

// NewTurns lets n callers of each standing work at once.
func NewTurns(n int) *Turns {
	t := new(Turns)
	for i := range t.pools {
		t.pools[i] = make(chan struct{}, max(1, n))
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
	c, pool := connOf(ctx), t.pools[standing]
	c.budget.mu.Lock()
	queues := [...]chan struct{}{c.lines.of(pool), c.client.lines.of(pool), pool}
	c.budget.mu.Unlock()
	entered := 0
	done = func() {
		for _, queue := range queues[:entered] {
			<-queue
		}
	}
	for _, queue := range queues {
		select {
		case queue <- struct{}{}:
			entered++
		case <-ctx.Done():
			done()
			return nil, ctx.Err()
		}
	}
	return done, nil
}
