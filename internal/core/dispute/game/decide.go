package game

import "slices"

// decidesAt returns the block at whose end a fork with a live backer is ripe
// for decision, unless a backing or a duel changes it first. In the open game
// it is only an estimate, which counts the round in progress and no other.
func (s *State) decidesAt(f *fork) uint64 {
	at := f.opened + s.params.Window
	switch {
	case !s.params.Ranked():
		if len(f.duels) > 0 {
			at = max(at, f.duels[len(f.duels)-1].Started+2*s.params.Clock)
		}
		return max(at, s.now())
	case f.liveRoots > 1:
		return max(at, f.last+s.params.Grace())
	}
	return at
}

// ripe reports whether a fork on the final root can be decided in this block (R8).
func (s *State) ripe(f *fork) bool {
	if s.params.Ranked() {
		return f.liveRoots > 0 && s.now() >= s.decidesAt(f)
	}
	return f.liveRoots == 1 && s.closed(f)
}

// decide makes the next batch final if its time has come, and reports whether it did.
func (s *State) decide() bool {
	if len(s.batches) == 0 {
		return false
	}
	// Every backing of this batch is in this fork: the others went with the last decision.
	decided := s.batches[0]
	f := decided.forks[s.final.Root]
	if f == nil || !s.ripe(f) {
		return false
	}
	var top *backing
	for _, b := range decided.log {
		if b.live() && (top == nil || byRank(b.stake, top.stake) < 0) {
			top = b
		}
	}
	heir := top.stake.Owner
	s.emit(Finalized{Entry: top.claim.entry(), Opened: f.opened, Stake: top.stake.ID, ByRank: f.liveRoots > 1})
	s.final = Final{Batch: f.batch, Root: top.claim.root, Height: s.now()}
	s.restarts = 0
	for _, b := range decided.log {
		if b.replaced {
			continue
		}
		if b.claim != top.claim {
			s.remove(b, false, heir)
		}
		s.settle(b)
		if b.claim != top.claim && !s.params.Ranked() {
			s.removeChain(b.stake, heir)
		}
	}
	s.batches = slices.Delete(s.batches, 0, 1)
	if len(s.batches) > 0 && s.params.Ranked() {
		s.removeOrphans(s.batches[0], heir)
	}
	for _, later := range s.batches {
		if !later.prune() {
			break
		}
	}
	s.openBatches()
	s.rematch = true
	return true
}

// removeOrphans removes the next batch's backings on any parent but the final root.
func (s *State) removeOrphans(next *batch, heir Key) {
	for _, b := range next.log {
		if b.claim.fork.parent != s.final.Root {
			b.claim.fork.lost = true
			s.remove(b, true, heir)
			s.settle(b)
		}
	}
}

// remove throws out a backing, and with it the stake (R9).
func (s *State) remove(b *backing, falseParent bool, heir Key) {
	k := b.stake
	s.emit(Removed{Backing: b.view(), Owner: k.Owner, FalseParent: falseParent})
	if k.Out == NotOut {
		why := ByRank
		if falseParent || b.late {
			why = ByParent
		}
		s.knockOut(k, why, heir, 0)
	}
	if !k.Forfeited {
		s.forfeit(k)
	}
}

// settle takes a decided backing, which is always its stake's earliest, off the
// stake. A forfeited stake is remembered until its last one, so that nobody can
// lock it again by replaying its transactions.
func (s *State) settle(b *backing) {
	k := b.stake
	k.backings = slices.Delete(k.backings, 0, 1)
	if k.Forfeited && len(k.backings) == 0 {
		s.stakes.remove(k)
	}
}
