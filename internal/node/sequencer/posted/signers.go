package posted

import (
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/hint"
	"github.com/tidewell/quayside/internal/core/parallel"
	"github.com/tidewell/quayside/internal/core/state"
)

// signersPerPage fill several huge pages, since they are read at random.
const signersPerPage = 1 << 18

// changesAtOnce are worth waking a core for. Each is a miss in a line that readers hold, which would cost the run a tenth of its time.
const changesAtOnce = 1 << 12

// Signers is what it takes to accept a transaction, copied out of the posted state so that reading it never waits for a block's run.
// Any goroutine may read it. It has all of block [View.Ran], and may have some of the next.
type Signers struct {
	pages   atomic.Pointer[[]*[signersPerPage]signer]
	count   atomic.Uint64 // rises once the keys below it are written
	edition atomic.Uint32

	// These are the run's, and last for a block.
	changes, writing []change // which wait, and which writer has
	writer           sync.WaitGroup
	revokers         map[uint64]bool // accounts whose keys have been copied again, and whether they have changed since
	amended          bool            // any key may have changed
}

type signer struct {
	public  [32]byte
	next    atomic.Uint64
	account uint32
	revoked atomic.Bool // written after next and read before it, so that no revoked key shows a spent number as unspent
}

type change struct {
	key, next uint64
	revokes   bool // which is for good
}

// Signer is a key of the posted state.
type Signer struct {
	PublicKey             *[32]byte
	Account, NextSequence uint64
	Revoked               bool
}

// NewSigners copies those of a state.
func NewSigners(cells exchange.View) *Signers {
	s := &Signers{revokers: map[uint64]bool{}}
	s.pages.Store(new([]*[signersPerPage]signer))
	s.grow(cells)
	return s
}

// Edition returns that of the rules in force.
func (s *Signers) Edition() uint32 { return s.edition.Load() }

// KeyCount returns how many keys there are.
func (s *Signers) KeyCount() uint64 { return s.count.Load() }

// Key returns the key at index, if there is one.
func (s *Signers) Key(index uint64) (Signer, bool) {
	if index >= s.KeyCount() {
		return Signer{}, false
	}
	k := &s.at(index)[0]
	revoked := k.revoked.Load()
	return Signer{&k.public, uint64(k.account), k.next.Load(), revoked}, true
}

// WarmKeys starts to bring some keys into the cache.
func (s *Signers) WarmKeys(count int, index func(i int) uint64) {
	for i, keys := 0, s.KeyCount(); i < count; i++ {
		if key := index(i); key < keys {
			hint.WillRead(s.at(key))
		}
	}
}

func (s *Signers) at(index uint64) []signer {
	return (*s.pages.Load())[index/signersPerPage][index%signersPerPage:][:1]
}

// grow adds the keys that are new.
func (s *Signers) grow(cells exchange.View) {
	const atOnce = 1 << 14
	s.edition.Store(cells.Edition())
	first, end := s.KeyCount(), cells.KeyCount()
	if first == end {
		return
	}
	for pages := *s.pages.Load(); uint64(len(pages))*signersPerPage < end; s.pages.Store(new(pages)) {
		page := new([signersPerPage]signer)
		if end >= signersPerPage {
			state.AdviseHugePages(page[:])
		}
		pages = append(pages, page)
	}
	parallel.For(int((end-first+atOnce-1)/atOnce), func(part int) {
		from := first + uint64(part)*atOnce
		for index := from; index < min(from+atOnce, end); index++ {
			key, _ := cells.Key(index)
			k := &s.at(index)[0]
			k.public, k.account = key.PublicKey, uint32(key.Account)
			s.apply(change{index, key.NextSequence, key.Revoked})
		}
	})
	s.count.Store(end)
}

// apply never lowers a number. One that was read from the state is as of its frame's end, so earlier ones can follow it.
func (s *Signers) apply(c change) {
	k := &s.at(c.key)[0]
	if k.next.Store(max(c.next, k.next.Load())); c.revokes {
		k.revoked.Store(true)
	}
}

func (s *Signers) update(key exchange.Key) { s.note(change{key.Index, key.NextSequence, key.Revoked}) }

func (s *Signers) note(c change) {
	if s.changes = append(s.changes, c); len(s.changes) == changesAtOnce {
		s.handOver()
	}
}

// handOver has another goroutine write the changes, after all earlier ones.
func (s *Signers) handOver() {
	s.writer.Wait()
	s.changes, s.writing = s.writing[:0], s.changes
	s.writer.Go(func() {
		for some := range slices.Chunk(s.writing, frame.MaxSignatures) {
			s.WarmKeys(len(some), func(i int) uint64 { return some[i].key })
			for _, c := range some {
				s.apply(c)
			}
		}
	})
}

// follow is given each frame once it has run, with its transactions and their results.
func (s *Signers) follow(cells exchange.View, p *frame.Placed, txs []frame.Entry, results []exchange.TxResult) {
	s.grow(cells)
	if item := (frame.UpgradeItem{}); p.Kind == frame.Upgrade && item.Decode(p.Bytes) && !item.Bare {
		s.amended = true
	}
	if !p.Kind.Signed() {
		return
	}
	for i := range results {
		switch tx := &txs[i]; {
		case results[i].Status != exchange.Executed || tx.Key >= s.KeyCount():
		case p.Kind == frame.Sequenced && tx.Desk != frame.NoDesk: // it only pays or trades
			s.note(change{key: tx.Key, next: tx.Sequence + 1})
		default:
			key, _ := cells.Key(tx.Key)
			if s.update(key); tx.Revocations+tx.Grants+tx.PublicKeys > 0 { // to guard an account revokes its other keys
				s.followRevocation(cells, key.Account)
			}
		}
	}
}

// followRevocation copies an account's keys at most twice in a block, since it may have very many.
func (s *Signers) followRevocation(cells exchange.View, account uint64) {
	_, again := s.revokers[account]
	if s.revokers[account] = again; !again {
		s.updateAccount(cells, account)
	}
}

func (s *Signers) updateAccount(cells exchange.View, account uint64) {
	for _, key := range cells.Keys(account, math.MaxInt) {
		s.update(key)
	}
}

// endBlock returns once all that [Signers.follow] was given can be read.
func (s *Signers) endBlock(cells exchange.View) {
	for account, changed := range s.revokers {
		if changed {
			s.updateAccount(cells, account)
		}
	}
	for index := uint64(0); s.amended && index < s.KeyCount(); index++ {
		key, _ := cells.Key(index)
		s.update(key)
	}
	s.handOver()
	s.writer.Wait()
	clear(s.revokers)
	s.amended = false
}
