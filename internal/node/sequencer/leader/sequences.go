package leader

import (
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/node/sequencer/backlog"
	"github.com/tidewell/quayside/internal/node/sequencer/job"
	"github.com/tidewell/quayside/internal/node/sequencer/posted"
)

// keysPerPage keeps the table of a session that sees few of many keys small.
const keysPerPage = 1 << 12

// sequences knows each key's next number, and the tickets of recent transactions.
type sequences struct {
	pages   []*[keysPerPage]keyState
	tickets *tickets
	// Empty tables for [bursts] and [unposted]. See [sequences.prepare].
	used   []*[keysPerPage]use
	newest []*[keysPerPage]uint64
	// run is a ticket through which the posted state had run all when the session began.
	run  uint64
	warm []*keyState
	sum  uint64 // keeps the loads of [sequences.fetch] from being optimised away
}

// keyState is what a session knows of one key.
type keyState struct {
	next uint64
	// last holds the key's newest ticket, or 0, and the flag lookedUp.
	last    uint64
	account uint64 // once it is looked up
}

// lookedUp says that next allows for the posted state. Until then it is what the log alone implies.
const lookedUp = 1 << 63

func (k *keyState) known() bool        { return k != nil && k.last&lookedUp != 0 }
func (k *keyState) lastTicket() uint64 { return k.last &^ lookedUp }

func newSequences(nextTicket uint64) *sequences { return &sequences{tickets: newTickets(nextTicket)} }

// preparedAtOnce are 11 MB of pages.
const preparedAtOnce = 64

// prepare makes some more of the pages that a session will need for so many keys. A new leader's first
// batches meet keys of every page, and would wait some hundreds of milliseconds for the memory.
func (s *sequences) prepare(keys uint64) {
	for n := 0; n < preparedAtOnce && uint64(len(s.used))*keysPerPage < keys; n++ {
		if first := uint64(len(s.used)) * keysPerPage; s.find(first) == nil {
			s.state(first)
			touch(s.pages[len(s.used)][:])
		}
		used, newest := new([keysPerPage]use), new([keysPerPage]uint64)
		s.used, s.newest = append(s.used, used), append(s.newest, newest)
		touch(used[:])
		touch(newest[:])
	}
}

// touch writes an empty page, since the system gives memory only then.
//
//go:noinline
func touch[T any](page []T) { clear(page) }

// read accepts the transactions of the log's next steps.
func (s *sequences) read(steps []backlog.Step) {
	var txs []frame.Entry
	for _, step := range steps {
		txs = txs[:0]
		reader := frame.NewReader(frame.Sequenced, step.Frame)
		for tx := (frame.Entry{}); reader.Next(&tx); {
			txs = append(txs, tx)
		}
		if frame.IsOperators(frame.Sequenced, txs) {
			continue
		}
		s.fetch(len(txs), func(i int) uint64 { return txs[i].Key })
		for i := range txs {
			tx := &txs[i]
			s.accept(slot{tx.Key, tx.Sequence}, s.tickets.hash(step.Frame[tx.Start:tx.End+frame.PointSize]))
		}
	}
}

// find returns nil if no key near this one has been seen.
func (s *sequences) find(key uint64) *keyState {
	if page := key / keysPerPage; page < uint64(len(s.pages)) && s.pages[page] != nil {
		return &s.pages[page][key%keysPerPage]
	}
	return nil
}

// state is for keys that exist, since the table grows to hold them.
func (s *sequences) state(key uint64) *keyState {
	if k := s.find(key); k != nil {
		return k
	}
	page := int(key / keysPerPage)
	if page >= len(s.pages) {
		s.pages = append(s.pages, make([]*[keysPerPage]keyState, page+1-len(s.pages))...)
	}
	s.pages[page] = new([keysPerPage]keyState)
	return s.find(key)
}

func (s *sequences) next(key uint64) (sequence uint64, known bool) {
	if k := s.find(key); k.known() {
		return k.next, true
	}
	return 0, false
}

func (s *sequences) fetchFor(j *job.Job) []*keyState {
	return s.fetch(len(j.Txs), func(i int) uint64 { return j.Txs[i].Key })
}

// fetch returns the states of some keys, having brought them into the cache
// in a loop short enough for the misses to overlap. The result is good until the next call.
func (s *sequences) fetch(count int, key func(i int) uint64) []*keyState {
	s.warm = s.warm[:0]
	for i := range count {
		s.warm = append(s.warm, s.find(key(i)))
	}
	var sum uint64
	for _, k := range s.warm {
		if k != nil {
			sum += k.last
		}
	}
	s.sum = sum
	return s.warm
}

// lacks appends the batch's keys that have not been looked up.
func (s *sequences) lacks(keys []uint64, batch []sketched) []uint64 {
	for _, j := range batch {
		for i, k := range s.fetchFor(j.Job) {
			if !k.known() {
				keys = append(keys, j.Txs[i].Key)
			}
		}
	}
	return keys
}

// learn looks up keys. The posted state must hold all that these sequences have not read: see [Standby.suffices].
func (s *sequences) learn(keys []uint64, signers *posted.Signers) {
	signers.WarmKeys(len(keys), func(i int) uint64 { return keys[i] })
	for _, index := range keys {
		if key, ok := signers.Key(index); ok {
			k := s.state(index)
			if !k.known() && k.lastTicket() <= s.run && k.next > key.NextSequence {
				*k = keyState{} // what a standby read was posted, and had no effect
			}
			s.skip(index, k, key.NextSequence)
			k.last, k.account = k.last|lookedUp, key.Account
		}
	}
}

// skip moves a key past numbers that were spent outside this session's sight.
func (s *sequences) skip(key uint64, k *keyState, to uint64) {
	if to > k.next {
		if k.lastTicket() != 0 {
			s.tickets.endGroup(slot{key, k.next - 1}, k.lastTicket())
		}
		k.next = to
	}
}

// accept gives the next ticket to a transaction with that [tickets.hash].
func (s *sequences) accept(at slot, hash uint64) (ticket uint64) {
	k := s.state(at.key)
	s.skip(at.key, k, at.sequence)
	ticket = s.tickets.add(at, hash, k.lastTicket())
	k.next, k.last = max(k.next, at.sequence+1), k.last&lookedUp|ticket
	return ticket
}

// ticketOf is for a key that is known.
func (s *sequences) ticketOf(tx *job.Tx) (uint64, bool) {
	k := s.find(tx.Key)
	return s.tickets.find(slot{tx.Key, tx.Sequence}, tx.Posted(), k.lastTicket(), k.next)
}
