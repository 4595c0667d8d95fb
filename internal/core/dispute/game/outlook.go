package game

import (
	"math"
	"slices"

	"github.com/tidewell/quayside/internal/core/merkle"
)

// Outlook is how soon a false root could be final, as of one block. It assumes the worst of everyone: liars join every window that they
// can, strangers throw their duels, and the watcher's own stakes make no further move. It stays good while the game goes on.
type Outlook struct {
	// Horizon is the soonest for a window that has yet to open.
	Horizon uint64
	periods []exposure
}

// exposure is one open period of the chain that is thought to be true.
type exposure struct {
	batch uint64
	root  merkle.Hash
	// The first blocks that could make any root final, and one other than root.
	decided, lost uint64
}

// Outlook returns that of a watcher with these true roots, and with the stakes of own unless that is nil.
func (s *State) Outlook(own *Key, roots func(batch uint64) (merkle.Hash, bool)) Outlook {
	o, falls := Outlook{Horizon: s.height + s.params.Window}, s.falls(own, roots)
	var c *claim
	decided := s.now()
	for _, in := range s.batches {
		f := s.forkOn(in, c)
		if f == nil || f.live == 0 {
			break // it needs a whole window, and the later ones wait for it
		}
		root, known := roots(in.Last)
		if !known { // a wrong guess only makes SafeUntil sooner
			root = f.backings[slices.IndexFunc(f.backings, (*backing).live)].claim.root
		}
		c, decided = in.claims[claimName{f, root}], max(decided, f.opened+s.params.Window)
		e := exposure{batch: in.Last, root: root, decided: decided, lost: decided}
		if !s.canLoseInWindow(f, c) {
			e.lost = math.MaxUint64
		}
		for k, at := range falls {
			if b := k.backingOf(in.Last); b != nil && b.live() && b.claim == c {
				e.lost = max(e.lost, at)
			}
		}
		if o.periods = append(o.periods, e); c == nil {
			break
		}
	}
	return o
}

// forkOn returns the fork that is built on a claim of the period before, or with nil on the final root.
func (s *State) forkOn(in *batch, parent *claim) *fork {
	switch {
	case parent == nil:
		return in.forks[s.final.Root]
	case s.params.Ranked():
		return in.forks[parent.root]
	}
	return parent.next
}

// canLoseInWindow reports whether a rival of c has a backer, or can get one, who would win with no restart (R3).
func (s *State) canLoseInWindow(f *fork, c *claim) bool {
	lastEarly := f.opened + s.params.Early()
	if s.params.MaxRestarts() == 0 || f.batch == s.Next() && s.RestartsLeft() == 0 {
		lastEarly = math.MaxUint64
	}
	rival := func(b *backing) bool { return b.live() && b.claim != c && b.at <= lastEarly }
	return s.takes(f) && s.now() <= lastEarly || (c == nil || c.live < f.live) && slices.ContainsFunc(f.backings, rival)
}

// falls returns the first block that could put each of a key's stakes out. It leaves out those that have a false root.
// One lost clock puts a stake out of every period, so its least allowance counts, even one that it has yet to get.
func (s *State) falls(own *Key, roots func(uint64) (merkle.Hash, bool)) map[*stake]uint64 {
	if own == nil || s.params.Ranked() { // a richer liar can win the ranked game with no duel
		return nil
	}
	falls := map[*stake]uint64{}
	isFalse := func(b *backing) bool {
		root, known := roots(b.batch())
		return known && root != b.claim.root
	}
	for _, k := range s.stakes.byOwner[*own] {
		if k.Out == NotOut && !slices.ContainsFunc(k.backings, isFalse) {
			allowance, _ := s.LeastAllowance(k.ID)
			falls[k] = s.height + s.params.Clock + allowance
		}
	}
	for _, d := range s.duels {
		for side, k := range d.stakes {
			if k.Owner == *own && falls[k] != 0 && d.running() {
				falls[k] = min(falls[k], s.height+d.ClockLeft(s.params, side, s.height))
			}
		}
	}
	return falls
}

// LeastAllowance returns the least that a stake had in any period when its round began, and that period, or 0 if it has all.
// A period that it has yet to back counts for what it would get in the next block.
func (s *State) LeastAllowance(id StakeID) (least, period uint64) {
	k, least := s.stakes.get(id), s.params.Long.Allowance
	for i := 0; i < len(s.batches) && least > 0; i++ {
		n, has := s.batches[i].Last, least
		if b := k.backingOf(n); b != nil {
			has = b.allowance
		} else if opened, open := s.Opened(n); open {
			has = s.params.AllowanceAt(s.now() - opened)
		}
		if has < least {
			least, period = has, n
		}
	}
	return least, period
}

// Then allows for the game that follows this one, from a block on, and once all of this one's periods are final.
func (o Outlook) Then(next Params, from uint64) Outlook {
	for _, e := range o.periods {
		from = max(from, e.decided)
	}
	o.Horizon = min(o.Horizon, from+next.Window)
	return o
}

// SafeUntil returns the first block that could make a root final which is not among roots. Those may have grown since.
func (o Outlook) SafeUntil(roots func(batch uint64) (merkle.Hash, bool)) uint64 {
	until := o.Horizon
	for _, e := range o.periods {
		if root, known := roots(e.batch); !known || root != e.root {
			return min(until, e.decided)
		}
		until = min(until, e.lost)
	}
	return until
}
