package leader

import (
	"sort"

	"github.com/tidewell/quayside/internal/node/sequencer/job"
)

// The session numbers transactions as it takes them, and a turn can then change their order within a frame.
// So what the session knows is a transaction's *place*. It becomes a ticket only in the answer, once its frame is fixed.

// move is a frame whose order has changed.
type move struct {
	first uint64  // place, and ticket
	to    []uint8 // for each place, its ticket less first
}

func newMove(first uint64, order []int) move {
	m := move{first, make([]uint8, len(order))}
	for n, i := range order {
		m.to[i] = uint8(n)
	}
	return m
}

func (m *move) end() uint64 { return m.first + uint64(len(m.to)) }

// moves are in order.
type moves []move

// from returns those that end after a place.
func (ms moves) from(place uint64) moves {
	return ms[sort.Search(len(ms), func(i int) bool { return ms[i].end() > place }):]
}

// giveTickets turns the places in some answers into tickets.
func (ms moves) giveTickets(answers []job.Answer) {
	rest, last := ms, uint64(0)
	for i := range answers {
		a := &answers[i]
		if !a.Verdict.HasTicket() {
			continue
		}
		if a.Number < last || len(rest) > 0 && a.Number >= rest[0].end() {
			rest = ms.from(a.Number)
		}
		last = a.Number
		if len(rest) > 0 && a.Number >= rest[0].first {
			a.Number = rest[0].first + uint64(rest[0].to[a.Number-rest[0].first])
		}
	}
}
