package leader

import (
	"hash/maphash"
	"slices"

	"github.com/tidewell/quayside/internal/frame"
	"github.com/tidewell/quayside/internal/rules"
	"github.com/tidewell/quayside/internal/sequencer/backlog"
	"github.com/tidewell/quayside/internal/sequencer/job"
)

const (
	// Tickets are remembered in generations of this many, so that forgetting is cheap.
	generationSize = 1 << 15
	// keptGenerations stay after they are posted, so that a late resend learns its ticket.
	keptGenerations = 4
	// keysPerPage keeps the table of a session that sees few of many keys small.
	keysPerPage = 1 << 12
)

// sequences knows each key's next number, and the tickets of recent transactions.
type sequences struct {
	// Each entry is the next number plus one, or 0 if the key has not been looked up.
	pages []*[keysPerPage]uint64
	// unposted has the next numbers that the log alone implies, until the key is looked up.
	unposted    map[uint64]uint64
	seed        maphash.Seed
	generations []generation // oldest first
}

type generation struct {
	tickets map[identity]uint64
	last    uint64
}

// identity names a transaction. The hash is of its body and R, under a secret seed,
// so two of one key are confused with probability 2^-64. A resend has the same R,
// and another program that signs the same body with randomness has another.
type identity struct{ key, hash uint64 }

func newSequences(log *backlog.Log) *sequences {
	s := &sequences{seed: maphash.MakeSeed(), unposted: map[uint64]uint64{}}
	for _, step := range log.From(log.Start()) {
		ticket, reader := step.Ticket, frame.NewReader(frame.Sequenced, step.Frame)
		for tx := (frame.Entry{}); reader.Next(&tx); ticket++ {
			s.unposted[tx.Key] = max(s.unposted[tx.Key], tx.Sequence+1)
			s.remember(tx.Key, step.Frame[tx.Start:tx.End+frame.PointSize], ticket)
		}
	}
	return s
}

func (s *sequences) next(key uint64) (sequence uint64, known bool) {
	if page := key / keysPerPage; page < uint64(len(s.pages)) && s.pages[page] != nil {
		stored := s.pages[page][key%keysPerPage]
		return stored - 1, stored != 0
	}
	return 0, false
}

func (s *sequences) set(key, next uint64) {
	page := int(key / keysPerPage)
	if page >= len(s.pages) {
		s.pages = append(s.pages, make([]*[keysPerPage]uint64, page+1-len(s.pages))...)
	}
	if s.pages[page] == nil {
		s.pages[page] = new([keysPerPage]uint64)
	}
	s.pages[page][key%keysPerPage] = next + 1
}

// lacks reports whether the batch names a key that has not been looked up.
func (s *sequences) lacks(batch []*job.Job) bool {
	for _, j := range batch {
		for i := range j.Txs {
			if _, known := s.next(j.Txs[i].Key); !known {
				return true
			}
		}
	}
	return false
}

// learn looks up the batch's keys. The posted state must hold every chunk that
// the log had dropped when the session began.
func (s *sequences) learn(batch []*job.Job, posted rules.View) {
	for _, j := range batch {
		for i := range j.Txs {
			index := j.Txs[i].Key
			if _, known := s.next(index); known {
				continue
			}
			if key, ok := posted.Key(index); ok {
				s.set(index, max(key.NextSequence, s.unposted[index]))
			}
		}
	}
}

func (s *sequences) accept(tx *job.Tx, ticket uint64) {
	s.set(tx.Key, tx.Sequence+1)
	s.remember(tx.Key, tx.Posted(), ticket)
}

func (s *sequences) remember(key uint64, posted []byte, ticket uint64) {
	if n := len(s.generations); n == 0 || len(s.generations[n-1].tickets) >= generationSize {
		s.generations = append(s.generations, generation{tickets: make(map[identity]uint64, generationSize)})
	}
	newest := &s.generations[len(s.generations)-1]
	newest.tickets[identity{key, maphash.Bytes(s.seed, posted)}], newest.last = ticket, ticket
}

func (s *sequences) ticketOf(tx *job.Tx) (uint64, bool) {
	id := identity{tx.Key, maphash.Bytes(s.seed, tx.Posted())}
	for _, g := range slices.Backward(s.generations) {
		if ticket, ok := g.tickets[id]; ok {
			return ticket, true
		}
	}
	return 0, false
}

// forget drops tickets that are well below the last one posted.
func (s *sequences) forget(posted uint64) {
	for len(s.generations) > keptGenerations && s.generations[keptGenerations-1].last <= posted {
		s.generations[0] = generation{}
		s.generations = s.generations[1:]
	}
}
