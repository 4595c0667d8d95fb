package leader

import (
	"hash/maphash"
	"math"
)

const (
	// Tickets are remembered in pages of this many, so that forgetting is cheap.
	ticketsPerPage = 1 << 15
	// keptPages stay after they are posted, so that a late resend learns its ticket.
	keptPages = 4
	// groupSize of a key's sequence numbers share an entry in a map, and are searched one by one.
	groupSize = 16
)

// tickets finds the ticket of a transaction that is sent again.
//
// Nearly all are sent once, so adding one must cost next to nothing: it is written in
// ticket order, with the distance to its key's one before. A search follows that chain
// back. So that it is short even for a key that sends a million, it starts from the
// last of the transaction's group, and only those are in a map.
type tickets struct {
	seed        maphash.Seed
	first, next uint64        // the oldest ticket that is kept, and the one to give
	pages       []*ticketPage // from first on
	posted      uint64
	groups      map[slot]uint64 // the last ticket of each group that is complete
}

type ticketPage struct {
	groups []slot // whose last ticket is here
	// A hash is of the body and R, under a secret seed, so two of one key are confused with probability 2^-64.
	// A resend has the same R, and another program that signs the same body with randomness has another.
	hashes [ticketsPerPage]uint64
	back   [ticketsPerPage]uint32 // 0 if the key has none before
}

func newTickets(next uint64) *tickets {
	return &tickets{seed: maphash.MakeSeed(), first: next, next: next, groups: map[slot]uint64{}}
}

func groupOf(at slot) slot { return slot{at.key, at.sequence / groupSize} }

func (t *tickets) place(ticket uint64) (*ticketPage, uint64) {
	return t.pages[(ticket-t.first)/ticketsPerPage], (ticket - t.first) % ticketsPerPage
}

// hash is of a transaction's body and R.
func (t *tickets) hash(posted []byte) uint64 { return maphash.Bytes(t.seed, posted) }

// add gives the next ticket. Before is the key's last one, or 0.
func (t *tickets) add(at slot, hash, before uint64) uint64 {
	ticket := t.next
	if ticket-t.first == uint64(len(t.pages))*ticketsPerPage {
		t.grow()
	}
	t.next++
	page, i := t.place(ticket)
	page.hashes[i], page.back[i] = hash, 0
	if before >= t.first && ticket-before <= math.MaxUint32 {
		page.back[i] = uint32(ticket - before)
	}
	if at.sequence%groupSize == groupSize-1 {
		t.endGroup(at, ticket)
	}
	return ticket
}

func (t *tickets) grow() {
	page := t.dropOldest()
	if page == nil {
		page = new(ticketPage)
	}
	t.pages = append(t.pages, page)
}

// endGroup notes the last ticket that a group has so far. If the group goes on, its later tickets lead back to this one.
func (t *tickets) endGroup(at slot, ticket uint64) {
	if ticket >= t.first {
		page, _ := t.place(ticket)
		page.groups, t.groups[groupOf(at)] = append(page.groups, groupOf(at)), ticket
	}
}

// find returns the ticket of a transaction whose key's newest is last, and whose next number is next.
func (t *tickets) find(at slot, posted []byte, last, next uint64) (uint64, bool) {
	hash := t.hash(posted)
	if next-at.sequence <= groupSize {
		return t.search(hash, last)
	}
	if ticket, ok := t.search(hash, t.groups[groupOf(at)]); ok {
		return ticket, true
	}
	return t.search(hash, last)
}

func (t *tickets) search(hash, ticket uint64) (uint64, bool) {
	for steps := 0; steps < groupSize && ticket >= t.first; steps++ {
		page, i := t.place(ticket)
		if page.hashes[i] == hash {
			return ticket, true
		}
		if page.back[i] == 0 {
			break
		}
		ticket -= uint64(page.back[i])
	}
	return 0, false
}

// forget lets tickets go that are well below the last one posted. It drops one page, and each new page replaces
// another, since dropping a busy block's at once would hold up every answer for 10 ms.
func (t *tickets) forget(posted uint64) {
	t.posted = posted
	t.dropOldest()
}

// dropOldest returns nil if that page must stay.
func (t *tickets) dropOldest() *ticketPage {
	if len(t.pages) <= keptPages || t.first+keptPages*ticketsPerPage > t.posted+1 {
		return nil
	}
	page := t.pages[0]
	t.pages[0], t.pages, t.first = nil, t.pages[1:], t.first+ticketsPerPage
	for _, group := range page.groups {
		if t.groups[group] < t.first {
			delete(t.groups, group)
		}
	}
	page.groups = page.groups[:0]
	return page
}
