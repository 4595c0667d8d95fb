package game

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/tidewell/quayside/internal/core/merkle"
)

// Backing is one stake's claim about one batch.
type Backing struct {
	Entry
	Stake  StakeID
	At     uint64 // the block that it landed in
	Opened uint64 // when the window that it landed in had opened
	Late   bool   // its window had closed, so it is only a link in its stake's chain
	// Allowance is what it has left, as of the start of any round under way (R15).
	Allowance uint64
}

// A batch is an open period. It holds its backings twice: as a log, which is what is hashed and
// saved, and grouped by fork and root.
type batch struct {
	Period
	log    []*backing
	order  []*fork               // by their first backing
	forks  map[merkle.Hash]*fork // the first with each parent
	claims map[claimName]*claim
	digest merkle.Hash // of log[:hashed]
	hashed int
}

// A fork is the backings of one batch on one parent root, by stakes that also agree on every earlier batch.
type fork struct {
	batch        uint64
	earlier      uint64 // the period's batches before that one
	parent       merkle.Hash
	opened, last uint64
	backings     []*backing // but for late ones
	live         int        // backers that are not out
	liveRoots    int        // claims that have one
	lost         bool       // it builds on a root that did not become final

	room  int // the load that it was last dealt for
	duels []*duel
}

// A claim is the backings of one root in a fork.
type claim struct {
	fork *fork
	root merkle.Hash
	live int   // backers that are not out
	next *fork // what its backers built on it

	unheard bool // one of its backings is
}

type claimName struct {
	fork *fork
	root merkle.Hash
}

type backing struct {
	stake      *stake
	claim      *claim
	at, opened uint64
	allowance  uint64
	late       bool
	replaced   bool // it was late, and has been sent again in time
	unheard    bool // it is its claim's first in this window that may be a verifier who left before it had met every early rival
}

func (b *backing) live() bool { return !b.late && b.stake.Out == NotOut }

func (b *backing) batch() uint64 { return b.claim.fork.batch }

func (c *claim) entry() Entry { return Entry{Batch: c.fork.batch, Parent: c.fork.parent, Root: c.root} }

func (b *backing) view() Backing {
	return Backing{Entry: b.claim.entry(), Stake: b.stake.ID, At: b.at, Opened: b.opened, Late: b.late, Allowance: b.allowance}
}

func (c *claim) addLive(n int) {
	was := c.live
	c.live += n
	c.fork.live += n
	c.fork.liveRoots += min(c.live, 1) - min(was, 1)
}

// openBatches lets in periods that have ended, up to the first Open that are undecided.
func (s *State) openBatches() {
	for s.now() >= s.backingFrom && len(s.batches) < s.params.Open && s.LastOpen() < cmp.Or(s.holdAfter, s.sealed) {
		s.batches = append(s.batches, &batch{Period: s.PeriodOf(s.LastOpen() + 1), forks: map[merkle.Hash]*fork{}, claims: map[claimName]*claim{}})
	}
}

// batch returns nil unless batch n can be backed.
func (s *State) batch(n uint64) *batch {
	at, open := slices.BinarySearchFunc(s.batches, n, func(in *batch, n uint64) int { return cmp.Compare(in.Last, n) })
	if !open {
		return nil
	}
	return s.batches[at]
}

func (in *batch) earlier() uint64 { return in.Last - in.First }

// forgetDigest follows a change to the log, other than at its end.
func (in *batch) forgetDigest() { in.digest, in.hashed = merkle.Hash{}, 0 }

func (s *State) errBatch(n uint64) error {
	if s.now() < s.backingFrom {
		return fmt.Errorf("%w: the chain has been moved to the open game, which takes backings from block %d", ErrBatch, s.backingFrom)
	}
	if last := s.PeriodOf(n).Last; n > s.final.Batch && last != n {
		return fmt.Errorf("%w: batch %d is inside a period, which is backed by its last, %d", ErrBatch, n, last)
	}
	return fmt.Errorf("%w: batch %d; %d is final, %d is the last sealed, and %d can be open at once",
		ErrBatch, n, s.final.Batch, s.sealed, s.params.Open)
}

// takes reports whether a backing would be live in f, which is nil if it has none yet.
func (s *State) takes(f *fork) bool { return f == nil || f.liveRoots == 0 || !s.rules().closed(f) }

// CanBack reports whether a backing of batch n on parent could be live in the next block.
func (s *State) CanBack(n uint64, parent merkle.Hash) error {
	b := s.batch(n)
	if b == nil {
		return s.errBatch(n)
	}
	if n == s.Next() && parent != s.final.Root {
		return fmt.Errorf("%w: batch %d must build on %s, not %s", ErrParent, n, s.final.Root, parent)
	}
	if f := b.forks[parent]; !s.takes(f) {
		return fmt.Errorf("%w: batch %d took backings from block %d", ErrClosed, n, f.opened)
	}
	return nil
}

func (s *State) checkBack(env Env, signer Key, tx *Back) (verdict, error) {
	k := s.stakes.byOwner[signer][tx.Tag]
	if len(tx.Entries) == 0 || len(tx.Entries) > MaxEntries {
		return verdict{}, fmt.Errorf("%w: %d entries, want 1 to %d", ErrMalformed, len(tx.Entries), MaxEntries)
	}
	if err := s.rules().checkTerms(tx); err != nil {
		return verdict{}, err
	}
	switch {
	case k == nil && tx.Amount > env.Balance(signer):
		return verdict{}, fmt.Errorf("%w: locking %d of %d", ErrFunds, tx.Amount, env.Balance(signer))
	case k != nil && k.Out != NotOut:
		return verdict{}, fmt.Errorf("%w: stake %d (%s)", ErrOut, k.ID, k.Out)
	}
	fresh, err := s.checkEntries(k, tx.Entries)
	return verdict{stake: k, fresh: fresh}, err
}

// checkEntries returns how many entries would become live, which must be some.
func (s *State) checkEntries(k *stake, entries []Entry) (int, error) {
	fresh, err := s.rules().countFresh(k, entries)
	if err != nil || fresh > 0 {
		return fresh, err
	}
	last := entries[len(entries)-1].Batch
	switch own := k.backingOf(last); {
	case last <= s.final.Batch:
		return 0, s.errBatch(last)
	case own == nil || own.late:
		return 0, fmt.Errorf("%w: no entry through batch %d is in time", ErrClosed, last)
	}
	return 0, fmt.Errorf("%w: stake %d has all %d entries", ErrBacked, k.ID, len(entries))
}

func (s *State) back(k *stake, signer Key, tx *Back) {
	if k == nil {
		k = s.lock(signer, tx.Tag, tx.Amount)
	}
	for _, e := range tx.Entries {
		if e.Batch <= s.final.Batch {
			continue
		}
		f := s.rules().forkFor(k, e)
		b := Backing{Entry: e, Stake: k.ID, At: s.now(), Opened: s.now(), Late: !s.takes(f)}
		if own := k.backingOf(e.Batch); own != nil && (b.Late || !own.late) {
			continue
		}
		if f != nil && f.liveRoots > 0 {
			b.Opened = f.opened
		} else if f != nil {
			s.spendRestart(f) // it opens even if none is left, or the batch could never be decided
			s.forgetUnheard(f)
		}
		b.Allowance = s.params.AllowanceAt(b.At - b.Opened)
		s.insert(k, b)
		s.rank(k)
		s.emit(Backed{Backing: b, Owner: k.Owner})
	}
	s.rules().backed(k)
	s.landed++
	s.rematch = true
}

// insert files a backing under its batch, fork, claim and stake.
func (s *State) insert(k *stake, from Backing) {
	in, f := s.batch(from.Batch), s.rules().forkFor(k, from.Entry)
	if f == nil {
		f = &fork{batch: from.Batch, earlier: in.earlier(), parent: from.Parent}
		in.addFork(f)
		s.rules().forked(k, f)
	}
	c := in.claims[claimName{f, from.Root}]
	if c == nil {
		c = &claim{fork: f, root: from.Root}
		in.claims[claimName{f, from.Root}] = c
	}
	b := &backing{stake: k, claim: c, at: from.At, opened: from.Opened, late: from.Late, allowance: from.Allowance}
	in.log = append(in.log, b)
	if at, again := k.find(from.Batch); again {
		k.backings[at].replaced, k.backings[at] = true, b
	} else {
		k.backings = slices.Insert(k.backings, at, b)
	}
	if !b.late {
		f.opened, f.last, f.backings = from.Opened, from.At, append(f.backings, b)
	}
	if b.live() {
		c.addLive(1)
	}
}

// rank puts a stake in the ranking at its first backing.
func (s *State) rank(k *stake) {
	if k.Out != NotOut || len(k.backings) > 1 {
		return
	}
	if at, ranked := slices.BinarySearchFunc(s.ranking, k, byRank); !ranked {
		s.ranking = slices.Insert(s.ranking, at, k)
	}
}

func (in *batch) addFork(f *fork) {
	in.order = append(in.order, f)
	if in.forks[f.parent] == nil {
		in.forks[f.parent] = f
	}
}

// prune forgets the forks that are lost, and reports whether there were any.
func (in *batch) prune() bool {
	if !slices.ContainsFunc(in.order, func(f *fork) bool { return f.lost }) {
		return false
	}
	in.log = slices.DeleteFunc(in.log, func(b *backing) bool { return b.claim.fork.lost })
	maps.DeleteFunc(in.claims, func(name claimName, _ *claim) bool { return name.fork.lost })
	forks := in.order
	in.order, in.forks = nil, map[merkle.Hash]*fork{}
	in.forgetDigest()
	for _, f := range forks {
		if !f.lost {
			in.addFork(f)
		}
	}
	return true
}
