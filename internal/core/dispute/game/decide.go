package game

import "slices"

// decideAll decides the batches whose time has come, and reports whether the block calls for new duels.
func (s *State) decideAll() bool {
	for s.decide() {
	}
	if s.rematch {
		s.ranking = slices.DeleteFunc(s.ranking, func(k *stake) bool { return !k.inPlay() })
	}
	return s.rematch
}

// decide makes the next batch final if its time has come, and reports whether it did.
func (s *State) decide() bool {
	if len(s.batches) == 0 {
		return false
	}
	// Every backing of this batch is in this fork: the others went with the last decision.
	decided := s.batches[0]
	f := decided.forks[s.final.Root]
	if f == nil || !s.rules().ripe(f) {
		return false
	}
	var top *backing
	for _, b := range decided.log {
		if b.live() && (top == nil || byRank(b.stake, top.stake) < 0) {
			top = b
		}
	}
	heir := top.stake.Owner
	s.emit(Finalized{Entry: top.claim.entry(), Earlier: decided.earlier(), Opened: f.opened, Stake: top.stake.ID, ByRank: f.liveRoots > 1})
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
		if b.claim != top.claim {
			s.rules().removeHeirs(b.stake, heir)
		}
	}
	s.payRewards(top.stake)
	s.batches = slices.Delete(s.batches, 0, 1)
	if s.params.IsLong() {
		s.ends = s.ends[1:]
	}
	s.rules().removeOrphans(heir)
	for _, later := range s.batches {
		if !later.prune() {
			break
		}
	}
	s.openBatches()
	s.rematch = true
	return true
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
