package game

import (
	"fmt"
	"slices"

	"github.com/tidewell/quayside/internal/core/merkle"
)

// A stake backs one chain of roots, from the last final one
// (R2). The forks make a tree: each root of a fork leads to a fork of the next batch.

// follow returns the root that stake k must build on in batch n, and the fork
// that it would join there, which may be nil. It fails if k's chain stops short.
func (s *State) follow(k *stake, n uint64) (parent merkle.Hash, f *fork, ok bool) {
	before := s.PeriodOf(n).First - 1
	if before == s.final.Batch {
		return s.final.Root, s.batch(n).forks[s.final.Root], true
	}
	if c := k.claimIn(before); c != nil {
		return c.root, c.next, true
	}
	return merkle.Hash{}, nil, false
}

func (s open) countFresh(k *stake, entries []Entry) (fresh int, err error) {
	var parent merkle.Hash
	var f *fork
	for i, e := range entries {
		if i > 0 && !s.follows(entries[i-1].Batch, e.Batch) {
			return 0, fmt.Errorf("%w: batch %d follows batch %d", ErrMalformed, e.Batch, entries[i-1].Batch)
		}
		if e.Batch <= s.final.Batch {
			continue // a decision must not void a backing that is waiting
		}
		in := s.batch(e.Batch)
		if in == nil {
			return 0, s.errBatch(e.Batch)
		}
		if i == 0 || e.Batch == s.Next() {
			var linked bool
			if parent, f, linked = s.follow(k, e.Batch); !linked {
				return 0, fmt.Errorf("%w: the stake must back batch %d before batch %d", ErrParent, in.First-1, e.Batch)
			}
		}
		own := k.backingOf(e.Batch)
		switch {
		case own != nil && own.claim.entry() != e:
			return 0, fmt.Errorf("%w: stake %d has another root for batch %d", ErrBacked, k.ID, e.Batch)
		case e.Parent != parent:
			return 0, fmt.Errorf("%w: batch %d must build on %s, not %s", ErrParent, e.Batch, parent, e.Parent)
		case (own == nil || own.late) && s.takes(f):
			fresh++
		}
		parent, f = e.Root, in.after(f, e.Root)
	}
	return fresh, nil
}

// follows reports whether period n can be the one after period before. Where decided ones ended is not kept.
func (s *State) follows(before, n uint64) bool {
	if n <= s.final.Batch && s.params.IsLong() {
		return before < n
	}
	return s.PeriodOf(n).First == before+1
}

// after returns the fork that follows a root of f, if there is one.
func (in *batch) after(f *fork, root merkle.Hash) *fork {
	if f != nil {
		if c := in.claims[claimName{f, root}]; c != nil {
			return c.next
		}
	}
	return nil
}

// countCrowd notes whether the block that is ending was crowded (R3).
func (s *State) countCrowd() {
	if s.landed >= s.params.Tables.Backings {
		s.crowdedAt = s.now()
	}
	if s.now() >= s.crowdedAt+s.params.Tables.Calm {
		s.calmAt = s.now()
	}
}

// rankedDuels is more than a ranked game can have numbered, in any history. Its moves name no basis and never
// expire, so one from blocks that a restore has lost would count in a later duel of the same number.
const rankedDuels = 1_000_000_000_000

func (s *State) adopt(p Params) {
	if s.params.Ranked() {
		s.lastDuel += rankedDuels
	}
	s.params, s.charters, s.chartered = p, nil, map[Key]bool{}
}

// Move voids the game, and goes on with the open game's parameters p. No batch can be backed before block from.
func (s *State) Move(p Params, from uint64) Effects {
	s.backingFrom = from
	voided := s.Void()
	s.adopt(p)
	return voided
}

// Reopen moves a game with no batch that can be backed to the open game's parameters p. It
// keeps the final root and the counters. Every stake is retired, and paid back whole at once:
// a verifier may need that money for its new bond, and a crowd could keep its release out of every block.
func (s *State) Reopen(p Params) Effects {
	if len(s.batches) > 0 || p.Ranked() {
		panic("game: only a game with every open batch decided can move, and only to the open game")
	}
	s.adopt(p)
	for _, k := range slices.Collect(s.stakes.all()) {
		k.Chartered, k.Out, k.Debt = false, Retired, 0
		s.release(k)
	}
	return s.takeEffects()
}
