package leader

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"
)

func signedAs(at slot, signature uint64) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(binary.AppendUvarint(nil, at.key), at.sequence), signature)
}

// One key sends half of all, some skip numbers as after a theft, and the ledger stays a few pages behind.
func TestEveryRecentTicketIsFound(t *testing.T) {
	const first, count, unposted, promised = 1001, 12 * ticketsPerPage, 50_000, 98_000
	random := rand.New(rand.NewPCG(1, 2))
	s, next := newSequences(first), map[uint64]uint64{}
	var given []slot
	for ticket := uint64(first); ticket < first+count; ticket++ {
		key := random.Uint64N(2) * random.Uint64N(1+random.Uint64N(20_000))
		if random.IntN(100) == 0 {
			next[key] += random.Uint64N(40)
		}
		at := slot{key, next[key]}
		next[key], given = at.sequence+1, append(given, at)
		if got := s.accept(at, s.tickets.hash(signedAs(at, 0))); got != ticket {
			t.Fatalf("ticket %d came as %d", ticket, got)
		}
		if ticket%10_000 == 0 && ticket > unposted {
			s.tickets.forget(ticket - unposted)
		}
	}
	forgotten := 0
	for i, at := range given {
		last := s.find(at.key).lastTicket()
		ticket, found := s.tickets.find(at, signedAs(at, 0), last, next[at.key])
		if found && ticket != first+uint64(i) || !found && i >= count-unposted-promised {
			t.Fatalf("ticket %d, of %v: got %d, %v", first+i, at, ticket, found)
		}
		if !found {
			forgotten++
		}
		if _, found := s.tickets.find(at, signedAs(at, 1), last, next[at.key]); found {
			t.Fatalf("a rival of %v has a ticket", at)
		}
	}
	if forgotten < count/3 || len(s.tickets.groups) > (count-forgotten)/8 {
		t.Errorf("only %d of %d tickets are forgotten, and %d groups are kept", forgotten, count, len(s.tickets.groups))
	}
}
