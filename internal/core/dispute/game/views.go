package game

import (
	"cmp"
	"iter"
	"slices"

	"github.com/tidewell/quayside/internal/core/merkle"
)

// The views return copies, which stay good while the game goes on. They are
// meant for use between blocks.

// Params returns the game's constants.
func (s *State) Params() Params { return s.params }

// Height returns the number of blocks ended.
func (s *State) Height() uint64 { return s.height }

// Final returns the last final root. It is batch 0's until a batch is decided.
func (s *State) Final() Final { return s.final }

// Sealed returns the last period that has ended.
func (s *State) Sealed() uint64 { return s.sealed }

// LastOpen returns the last period that can be backed, or else the final one. The first is [State.Next].
func (s *State) LastOpen() uint64 {
	if len(s.batches) == 0 {
		return s.final.Batch
	}
	return s.batches[len(s.batches)-1].Last
}

// Held returns the sum of the stakes that are locked and not forfeited, and of the rewards that wait for a decision.
func (s *State) Held() uint64 { return s.held }

// Counts is the size of the game.
type Counts struct{ Stakes, InPlay, Backings, Duels int }

// Counts returns the size of the game.
func (s *State) Counts() Counts {
	c := Counts{Stakes: s.stakes.count, InPlay: len(s.ranking), Duels: len(s.duels)}
	for _, b := range s.batches {
		c.Backings += len(b.log)
	}
	return c
}

func (k *stake) view() (Stake, bool) {
	if k == nil {
		return Stake{}, false
	}
	return k.Stake, true
}

// Stake returns a stake that is locked, or is forfeited and still has a backing to be decided.
func (s *State) Stake(id StakeID) (Stake, bool) { return s.stakes.get(id).view() }

// StakeByTag returns a stake by its owner's name for it.
func (s *State) StakeByTag(owner Key, tag uint32) (Stake, bool) {
	return s.stakes.byOwner[owner][tag].view()
}

// StakesOf returns a key's stakes, oldest first.
func (s *State) StakesOf(owner Key) []Stake {
	var stakes []Stake
	for _, k := range s.stakes.byOwner[owner] {
		stakes = append(stakes, k.Stake)
	}
	slices.SortFunc(stakes, compareRank)
	return stakes
}

// DuelsOf counts the duels that a key's stakes are in.
func (s *State) DuelsOf(owner Key) (count int) {
	for _, k := range s.stakes.byOwner[owner] {
		count += k.duels
	}
	return count
}

// Stakes yields every stake, oldest first.
func (s *State) Stakes() iter.Seq[Stake] {
	return func(yield func(Stake) bool) {
		for k := range s.stakes.all() {
			if !yield(k.Stake) {
				return
			}
		}
	}
}

// BackingsOf returns a stake's undecided backings, by batch.
func (s *State) BackingsOf(id StakeID) []Backing {
	k := s.stakes.get(id)
	if k == nil {
		return nil
	}
	backings := make([]Backing, len(k.backings))
	for i, b := range k.backings {
		backings[i] = b.view()
	}
	return backings
}

// Duel returns a running duel.
func (s *State) Duel(id DuelID) (Duel, bool) {
	if d := s.duel(id); d != nil {
		return d.Duel, true
	}
	return Duel{}, false
}

// Duels yields the running duels, oldest first.
func (s *State) Duels() iter.Seq[Duel] {
	return func(yield func(Duel) bool) {
		for _, d := range s.duels {
			if d.running() && !yield(d.Duel) {
				return
			}
		}
	}
}

// Fork is the backings of one undecided batch on one parent root.
type Fork struct {
	Batch  uint64
	Parent merkle.Hash
	First  uint64 // when its window first opened
	Opened uint64 // and when it last did
	Closed bool   // its window is over, so it takes a backing only if it has no live one
	Last   uint64 // when it was last backed
	// Live counts its backers that are not out, and LiveRoots their roots.
	Live, LiveRoots int
	Duels           int // running
}

func (s *State) viewFork(f *fork) Fork {
	return Fork{
		Batch: f.batch, Parent: f.parent, First: f.backings[0].opened, Opened: f.opened, Closed: s.rules().closed(f), Last: f.last,
		Live: f.live, LiveRoots: f.liveRoots, Duels: len(f.duels),
	}
}

// Fork returns the fork of batch n on parent, if anyone has backed it. Chains
// that have parted can each have one, and this is the first.
func (s *State) Fork(n uint64, parent merkle.Hash) (Fork, bool) {
	if b := s.batch(n); b != nil && b.forks[parent] != nil {
		return s.viewFork(b.forks[parent]), true
	}
	return Fork{}, false
}

// Opened returns when the earliest window of period n opened, of those that have a live backer.
func (s *State) Opened(n uint64) (at uint64, open bool) {
	if in := s.batch(n); in != nil {
		for _, f := range in.order {
			if f.live > 0 && (!open || f.opened < at) {
				at, open = f.opened, true
			}
		}
	}
	return at, open
}

// ForkOf returns the fork of batch n that a stake's chain is in, or would join next.
func (s *State) ForkOf(id StakeID, n uint64) (Fork, bool) {
	if s.batch(n) == nil {
		return Fork{}, false
	}
	k := s.stakes.get(id)
	if c := k.claimIn(n); c != nil {
		return s.viewFork(c.fork), true
	}
	if _, f, _ := s.follow(k, n); f != nil {
		return s.viewFork(f), true
	}
	return Fork{}, false
}

// Overtime returns the next batch's fork, if it has a live root and is undecided after
// a whole window. Duels have not left one root, or the window has restarted, or a crowd holds it open.
func (s *State) Overtime() (Fork, bool) {
	f, ok := s.Fork(s.Next(), s.final.Root)
	return f, ok && f.LiveRoots > 0 && s.height >= f.First+s.params.Window
}

// Crowded reports whether a crowd of backings keeps windows from closing (R3).
func (s *State) Crowded() bool { return s.crowdedAt != 0 && s.calmAt < s.crowdedAt }

// WouldBack reports whether entries are a valid backing by a key's stake, apart from its funds.
func (s *State) WouldBack(owner Key, tag uint32, entries []Entry) bool {
	if len(entries) == 0 {
		return false
	}
	_, err := s.checkEntries(s.stakes.byOwner[owner][tag], entries)
	return err == nil
}

// Claim is one root in a fork. With no Live backer it is beaten.
type Claim struct {
	Entry
	Fork          Fork
	Backers, Live int
	First         uint64  // when it was first backed
	Top           StakeID // its oldest backer that is not out, or 0
}

// Claims returns every root backed for an undecided batch, the oldest first.
// It takes time in proportion to the batch's backings.
func (s *State) Claims(n uint64) []Claim {
	in := s.batch(n)
	if in == nil {
		return nil
	}
	var claims []Claim
	var tops []*stake
	index := map[*claim]int{}
	for _, b := range in.log {
		i, seen := index[b.claim]
		if !seen {
			i, index[b.claim] = len(claims), len(claims)
			claims = append(claims, Claim{Entry: b.claim.entry(), Fork: s.viewFork(b.claim.fork), Live: b.claim.live, First: b.at})
			tops = append(tops, nil)
		}
		if !b.replaced {
			claims[i].Backers++
		}
		if b.live() && byRank(b.stake, cmp.Or(tops[i], b.stake)) <= 0 {
			tops[i], claims[i].Top = b.stake, b.stake.ID
		}
	}
	return claims
}
