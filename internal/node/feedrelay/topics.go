package feedrelay

import (
	"slices"
	"sync"
	"time"

	"github.com/tidewell/quayside/internal/core/parallel"
)

// readersPerTask take about 50 µs to queue for, which is worth another core.
const readersPerTask = 512

// crowd is a set of readers that can be split among cores.
type crowd struct {
	list   []*reader
	places map[*reader]int // nil while there are few, as for most accounts
}

func (c *crowd) join(r *reader) {
	const few = 16
	c.list = append(c.list, r)
	if c.places == nil && len(c.list) > few {
		c.places = map[*reader]int{}
	}
	for i := len(c.places); c.places != nil && i < len(c.list); i++ {
		c.places[c.list[i]] = i
	}
}

func (c *crowd) leave(r *reader) (found bool) {
	at, found := c.places[r]
	if c.places == nil {
		at = slices.Index(c.list, r)
		found = at >= 0
	}
	if !found {
		return false
	}
	last := len(c.list) - 1
	c.list[at] = c.list[last]
	if c.places != nil {
		c.places[c.list[at]] = at
		delete(c.places, r)
	}
	c.list = slices.Delete(c.list, last, last+1)
	return true
}

func (c *crowd) each(do func(some []*reader)) {
	parts := slices.Collect(slices.Chunk(c.list, readersPerTask))
	parallel.ForOn(busyCores(), len(parts), func(i int) { do(parts[i]) })
}

// topic is a channel that has readers.
type topic struct {
	channel
	crowd
	name    string
	view    *view     // of a book
	touched uint64    // the last block that had events for it
	toldAt  time.Time // of an account
}

// board is the topics of one source. Its lock orders every message on them, and each subscription among those.
type board struct {
	mu     sync.Mutex
	topics map[channel]*topic
}

// join needs the lock.
func (b *board) join(r *reader, c channel, name string) *topic {
	t := b.topics[c]
	if t == nil {
		t = &topic{channel: c, name: name}
		b.topics[c] = t
	}
	t.join(r)
	r.topics[c] = t
	r.metrics.subscriptions.Add(1)
	return t
}

func (b *board) leave(r *reader, t *topic) {
	b.mu.Lock()
	defer b.mu.Unlock()
	t.leave(r)
	if len(t.list) == 0 {
		delete(b.topics, t.channel)
	}
	delete(r.topics, t.channel)
	r.metrics.subscriptions.Add(-1)
}

// post is messages for some readers.
type post struct {
	to       []*reader
	messages [][]byte
}

func (t *topic) post(messages ...[]byte) post { return post{t.list, messages} }

// visit calls do for each reader of each post, on as many cores as there is work for.
func visit(posts []post, do func(r *reader, messages [][]byte)) {
	var tasks [][]post
	room := 0
	for _, p := range posts {
		for some := range slices.Chunk(p.to, readersPerTask) {
			if room <= 0 {
				tasks, room = append(tasks, nil), readersPerTask
			}
			tasks[len(tasks)-1] = append(tasks[len(tasks)-1], post{some, p.messages})
			room -= len(some)
		}
	}
	parallel.ForOn(busyCores(), len(tasks), func(i int) {
		for _, p := range tasks[i] {
			for _, r := range p.to {
				do(r, p.messages)
			}
		}
	})
}

// queue wakes nobody, so that all of a reader's messages can leave together.
func queue(posts []post, arrived time.Time) {
	visit(posts, func(r *reader, messages [][]byte) {
		for _, message := range messages {
			r.add(message, arrived)
		}
	})
}

func (w *writers) deliver(in lane, posts []post, arrived time.Time) {
	queue(posts, arrived)
	for _, p := range posts {
		w.wake(in, p.to...)
	}
}
