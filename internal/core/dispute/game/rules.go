package game

import "fmt"

// rules are the steps in which the open game differs from the ranked one. Stakes, forks, duels and clocks are common.
type rules interface {
	// checkTerms checks a backing's amount and last block.
	checkTerms(tx *Back) error
	// countFresh returns how many of a stake's entries would become live.
	countFresh(k *stake, entries []Entry) (int, error)
	// forkFor returns the fork that an entry of stake k belongs in, or nil if it is the first there.
	forkFor(k *stake, e Entry) *fork
	// forked and backed follow a stake's first entry in a new fork, and its whole backing.
	forked(k *stake, f *fork)
	backed(k *stake)
	// closed reports whether a fork's window was over before the block in progress (R3).
	closed(f *fork) bool
	// ripe reports whether a fork on the final root can be decided in this block (R8).
	ripe(f *fork) bool
	// These two remove what was built on a batch's losing roots: for each stake that had one, and then once for all.
	removeHeirs(lost *stake, heir Key)
	removeOrphans(heir Key)
	// endBlock makes the block's restarts and decisions, and says who duels next (R10).
	endBlock()
}

func (s *State) rules() rules {
	if s.params.Ranked() {
		return ranked{s}
	}
	if s.params.IsLong() {
		return long{open{s}}
	}
	return open{s}
}

type open struct{ *State }

func (s open) checkTerms(tx *Back) error {
	switch {
	case tx.Until == 0:
		return fmt.Errorf("%w: a backing must name its last block", ErrOtherGame)
	case tx.Until < s.now():
		return fmt.Errorf("%w: it was for block %d at the latest, and the next is %d", ErrExpired, tx.Until, s.now())
	case tx.Amount != s.params.MinBond:
		return fmt.Errorf("%w: every stake is %d, not %d", ErrBond, s.params.MinBond, tx.Amount)
	}
	return nil
}

func (s open) forkFor(k *stake, e Entry) *fork {
	_, f, _ := s.follow(k, e.Batch)
	return f
}

func (open) forked(k *stake, f *fork) {
	if before := k.claimIn(f.batch - f.earlier - 1); before != nil {
		before.next = f
	}
}

func (s open) backed(k *stake) {
	k.BackedAt = s.now()
	s.stakes.touch(k)
}

func (s open) closed(f *fork) bool { return s.closedAt(f, s.now(), s.calmAt) }

func (s open) closedAt(f *fork, now, calmAt uint64) bool {
	return calmAt+1 >= f.opened+s.params.Window || now >= f.opened+s.params.LongestWindow()
}

func (s open) ripe(f *fork) bool { return f.liveRoots == 1 && s.closed(f) }

func (s open) removeHeirs(lost *stake, heir Key) {
	for len(lost.backings) > 0 {
		b := lost.backings[0]
		b.claim.fork.lost = true
		s.remove(b, true, heir)
		s.settle(b)
	}
}

// removeOrphans has nothing to do, since every entry is part of a chain.
func (open) removeOrphans(Key) {}

func (s open) endBlock() {
	if s.rematch {
		s.restartWindows()
	}
	if s.decideAll() {
		s.dealAll()
	}
	s.countCrowd()
}
