package game

import (
	"fmt"
	"slices"

	"github.com/tidewell/quayside/internal/merkle"
)

// Backing is one stake's claim about one batch.
type Backing struct {
	Entry
	Stake  StakeID
	At     uint64 // the block that it landed in
	Opened uint64 // when the window that it landed in had opened
}

// A batch holds its backings twice: as a log, which is what is hashed and
// saved, and grouped by parent and root.
type batch struct {
	log    []*backing
	forks  map[merkle.Hash]*fork // by parent
	digest merkle.Hash           // of log[:hashed]
	hashed int
}

// A fork is the backings of one batch on one parent root.
type fork struct {
	batch        uint64
	parent       merkle.Hash
	opened, last uint64
	claims       map[merkle.Hash]*claim // by root
	liveRoots    int                    // claims with a backer that is not out
}

// A claim is the backings of one root in a fork.
type claim struct {
	fork *fork
	root merkle.Hash
	live int // backers that are not out
}

type backing struct {
	stake      *stake
	claim      *claim
	at, opened uint64
}

func (b *backing) batch() uint64 { return b.claim.fork.batch }

func (c *claim) entry() Entry { return Entry{Batch: c.fork.batch, Parent: c.fork.parent, Root: c.root} }

func (b *backing) view() Backing {
	return Backing{Entry: b.claim.entry(), Stake: b.stake.ID, At: b.at, Opened: b.opened}
}

func (c *claim) addLive(n int) {
	was := c.live
	c.live += n
	c.fork.liveRoots += min(c.live, 1) - min(was, 1)
}

// openBatches lets in sealed batches, up to the first Open that are undecided.
func (s *State) openBatches() {
	for uint64(len(s.batches)) < min(s.sealed-s.final.Batch, uint64(s.params.Open)) {
		s.batches = append(s.batches, &batch{forks: map[merkle.Hash]*fork{}})
	}
}

// batch returns nil unless batch n can be backed.
func (s *State) batch(n uint64) *batch {
	if n <= s.final.Batch || n-s.final.Batch > uint64(len(s.batches)) {
		return nil
	}
	return s.batches[n-s.final.Batch-1]
}

// CanBack reports whether a backing of batch n on parent could land in the next block.
func (s *State) CanBack(n uint64, parent merkle.Hash) error {
	b := s.batch(n)
	if b == nil {
		return fmt.Errorf("%w: batch %d; %d is final, %d is the last sealed, and %d can be open at once",
			ErrBatch, n, s.final.Batch, s.sealed, s.params.Open)
	}
	if n == s.final.Batch+1 && parent != s.final.Root {
		return fmt.Errorf("%w: batch %d must build on %s, not %s", ErrParent, n, s.final.Root, parent)
	}
	if f := b.forks[parent]; f != nil && f.liveRoots > 0 && s.now() >= f.opened+s.params.Window {
		return fmt.Errorf("%w: batch %d took backings until block %d", ErrClosed, n, f.opened+s.params.Window-1)
	}
	return nil
}

func (s *State) checkBack(env Env, signer Key, tx *Back) (verdict, error) {
	k := s.stakes.byOwner[signer][tx.Tag]
	switch {
	case len(tx.Entries) == 0 || len(tx.Entries) > MaxEntries:
		return verdict{}, fmt.Errorf("%w: %d entries, want 1 to %d", ErrMalformed, len(tx.Entries), MaxEntries)
	case k == nil && tx.Amount < s.params.MinBond:
		return verdict{}, fmt.Errorf("%w: %d is under the minimum bond of %d", ErrBond, tx.Amount, s.params.MinBond)
	case k == nil && tx.Amount > env.Balance(signer):
		return verdict{}, fmt.Errorf("%w: locking %d of %d", ErrFunds, tx.Amount, env.Balance(signer))
	case k != nil && k.Out != NotOut:
		return verdict{}, fmt.Errorf("%w: stake %d lost by %s", ErrOut, k.ID, k.Out)
	case k != nil && k.Amount != tx.Amount:
		return verdict{}, fmt.Errorf("%w: stake %d is %d, not %d", ErrBond, k.ID, k.Amount, tx.Amount)
	}
	v := verdict{stake: k}
	for i, e := range tx.Entries {
		if i > 0 && e.Batch <= tx.Entries[i-1].Batch {
			return verdict{}, fmt.Errorf("%w: batch %d follows batch %d", ErrMalformed, e.Batch, tx.Entries[i-1].Batch)
		}
		if c := k.claimIn(e.Batch); c != nil {
			if c.entry() != e {
				return verdict{}, fmt.Errorf("%w: stake %d has another root for batch %d", ErrBacked, k.ID, e.Batch)
			}
			// An exact repeat is passed over. Otherwise a proposer could void a
			// player's waiting transaction by landing an older, shorter one.
			continue
		}
		if err := s.CanBack(e.Batch, e.Parent); err != nil {
			return verdict{}, err
		}
		v.fresh++
	}
	if v.fresh == 0 {
		return verdict{}, fmt.Errorf("%w: stake %d has all %d entries", ErrBacked, k.ID, len(tx.Entries))
	}
	return v, nil
}

func (s *State) back(k *stake, signer Key, tx *Back) {
	if k == nil {
		k = s.lock(signer, tx)
	}
	for _, e := range tx.Entries {
		if k.claimIn(e.Batch) != nil {
			continue
		}
		opened := s.now()
		if f := s.batch(e.Batch).forks[e.Parent]; f != nil && f.liveRoots > 0 {
			opened = f.opened
		}
		b := Backing{Entry: e, Stake: k.ID, At: s.now(), Opened: opened}
		s.insert(k, b)
		s.emit(Backed{Backing: b, Owner: k.Owner})
	}
	s.rematch = true
}

// insert files a backing under its batch, fork, claim and stake.
func (s *State) insert(k *stake, from Backing) {
	in := s.batch(from.Batch)
	f := in.forks[from.Parent]
	if f == nil {
		f = &fork{batch: from.Batch, parent: from.Parent, claims: map[merkle.Hash]*claim{}}
		in.forks[from.Parent] = f
	}
	f.opened, f.last = from.Opened, from.At
	c := f.claims[from.Root]
	if c == nil {
		c = &claim{fork: f, root: from.Root}
		f.claims[from.Root] = c
	}
	b := &backing{stake: k, claim: c, at: from.At, opened: from.Opened}
	in.log = append(in.log, b)
	at, _ := k.find(from.Batch)
	k.backings = slices.Insert(k.backings, at, b)
	if k.Out != NotOut {
		return
	}
	c.addLive(1)
	if at, ranked := slices.BinarySearchFunc(s.ranking, k, byRank); !ranked {
		s.ranking = slices.Insert(s.ranking, at, k)
	}
}
