package budget

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"connectrpc.com/connect"
)

// Seats bounds calls that hold something scarce for long, such as a feed or an open file.
// When all are taken, the client with the most gives way to one with fewer. Each standing has its own.
type Seats struct {
	limit int
	what  string

	mu    sync.Mutex
	taken [standings][]*seat
}

type seat struct {
	conn   *conn
	client *client
}

// NewSeats allows limit calls at once. What names them in a refusal, in the plural.
func NewSeats(limit int, what string) *Seats { return &Seats{limit: limit, what: what} }

// Take seats the call that ctx belongs to, or returns the refusal to send.
func (s *Seats) Take(ctx context.Context) (leave func(), err error) {
	c := connOf(ctx)
	c.budget.mu.Lock()
	mine := &seat{c, c.client}
	c.budget.mu.Unlock()
	taken := &s.taken[mine.client.pool.standing]

	s.mu.Lock()
	defer s.mu.Unlock()
	if len(*taken) >= s.limit {
		victim := greediest(*taken, mine.client)
		if victim == nil {
			return nil, connect.NewError(connect.CodeResourceExhausted,
				fmt.Errorf("this node has %d %s open, which is its limit; retry later, or ask another node", s.limit, s.what))
		}
		victim.evict()
		*taken = slices.DeleteFunc(*taken, func(other *seat) bool { return other.conn == victim })
	}
	*taken = append(*taken, mine)
	return func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		if at := slices.Index(*taken, mine); at >= 0 {
			*taken = slices.Delete(*taken, at, at+1)
		}
	}, nil
}

// Taken counts the seats in use.
func (s *Seats) Taken() (count int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, taken := range s.taken {
		count += len(taken)
	}
	return count
}

// greediest returns a connection of the client with the most seats, if that has two more than asker.
func greediest(taken []*seat, asker *client) *conn {
	counts, worst := map[*client]int{}, taken[0]
	for _, s := range taken {
		counts[s.client]++
		if counts[s.client] >= counts[worst.client] {
			worst = s
		}
	}
	if counts[worst.client] < counts[asker]+2 {
		return nil
	}
	return worst.conn
}
