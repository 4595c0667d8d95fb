package game

import (
	"maps"
	"slices"

	"github.com/tidewell/quayside/internal/merkle"
)

// decidesAt returns the block at whose end a fork with a live backer is ripe
// for decision, unless a backing or a duel changes it first (R8).
func (s *State) decidesAt(f *fork) uint64 {
	closes := f.opened + s.params.Window
	if f.liveRoots > 1 {
		return max(closes, f.last+s.params.Grace())
	}
	return closes
}

// decide makes the next batch final if its time has come, and reports whether it did.
func (s *State) decide() bool {
	if len(s.batches) == 0 {
		return false
	}
	// Every backing of this batch is in this fork: the others went with the last decision.
	decided := s.batches[0]
	f := decided.forks[s.final.Root]
	if f == nil || f.liveRoots == 0 || s.now() < s.decidesAt(f) {
		return false
	}
	var top *backing
	for _, b := range decided.log {
		if b.stake.Out == NotOut && (top == nil || byRank(b.stake, top.stake) < 0) {
			top = b
		}
	}
	s.emit(Finalized{Entry: top.claim.entry(), Opened: f.opened, Stake: top.stake.ID, ByRank: f.liveRoots > 1})
	s.final = Final{Batch: f.batch, Root: top.claim.root, Height: s.now()}
	for _, b := range decided.log {
		if b.claim != top.claim {
			s.remove(b, ByRank, top.stake.Owner)
		}
		s.settle(b)
	}
	s.batches = slices.Delete(s.batches, 0, 1)
	if len(s.batches) > 0 {
		s.removeOrphans(s.batches[0], top.stake.Owner)
	}
	s.openBatches()
	s.rematch = true
	return true
}

// removeOrphans removes the next batch's backings on any parent but the final root.
func (s *State) removeOrphans(next *batch, heir Key) {
	next.log = slices.DeleteFunc(next.log, func(b *backing) bool {
		if b.claim.fork.parent == s.final.Root {
			return false
		}
		s.remove(b, ByParent, heir)
		s.settle(b)
		return true
	})
	maps.DeleteFunc(next.forks, func(parent merkle.Hash, _ *fork) bool { return parent != s.final.Root })
	next.digest, next.hashed = merkle.Hash{}, 0
}

// remove throws out a backing, and with it the stake (R9).
func (s *State) remove(b *backing, why Reason, heir Key) {
	k := b.stake
	s.emit(Removed{Backing: b.view(), Owner: k.Owner, FalseParent: why == ByParent})
	if k.Out == NotOut {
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
