package game

import (
	"crypto/sha256"
	"maps"
	"slices"

	"github.com/tidewell/quayside/internal/core/merkle"
)

// A lie that comes late in the trace beats every earlier one, so winning a duel proves nothing. Half
// of a forfeit is therefore held until the roots of the stake that claims it are final (R9).

// A reward is half of a stake that has lost. Its amount is 0 while that has only lost on time.
type reward struct {
	amount   uint64
	claimant StakeID // 0 for whoever inherits it at the next decision
	after    uint64  // the claimant's last batch, when it got the claim
}

// rewardTable holds the rewards by the stake that lost.
type rewardTable struct {
	byLoser map[StakeID]reward
	digest  *merkle.Hash // nil after a change
}

// Rewarded reports that the half which was held of the stake Loser has been paid to the owner of another.
type Rewarded struct {
	Loser  StakeID
	Stake  Stake
	Amount uint64
}

func (Rewarded) event() {}

func (t *rewardTable) set(loser StakeID, r reward) { t.byLoser[loser], t.digest = r, nil }

func (t *rewardTable) drop(loser StakeID) {
	delete(t.byLoser, loser)
	t.digest = nil
}

func (t *rewardTable) losers() []StakeID { return slices.Sorted(maps.Keys(t.byLoser)) }

// holdsRewards is false under the rules before edition 2, which pay the winner's key at once.
func (s *State) holdsRewards() bool {
	return !s.params.Ranked() && (s.paysAtOnce == nil || !s.paysAtOnce())
}

// claim gives k the claim to r.
func (s *State) claim(r reward, k *stake) reward {
	r.claimant, r.after = k.ID, s.final.Batch
	if len(k.backings) > 0 {
		r.after = k.backings[len(k.backings)-1].batch()
	}
	return r
}

// forfeit takes the whole stake. Its debt and half of the rest are burned, so a liar who loses to an ally still loses.
func (s *State) forfeit(k *stake) {
	k.Forfeited = true
	s.stakes.touch(k)
	half := (k.Amount - k.Debt) / 2
	lost := Forfeited{Stake: k.Stake, Burned: k.Amount - half}
	if s.holdsRewards() {
		r := s.rewards.byLoser[k.ID]
		r.amount, lost.Held = half, half
		s.rewards.set(k.ID, r)
	} else {
		lost.To, lost.Reward = k.BeatenBy, half
		s.transfer(Pay, lost.To, half)
	}
	s.transfer(Burn, Key{}, lost.Burned)
	s.emit(lost)
}

// payRewards follows a decision. The heir, which is the final root's oldest live stake, takes over the claims of forfeited stakes.
func (s *State) payRewards(heir *stake) {
	for _, loser := range s.rewards.losers() {
		r := s.rewards.byLoser[loser]
		k := s.stakes.get(r.claimant)
		if k == nil || k.Forfeited {
			k, r = heir, s.claim(r, heir)
			s.rewards.set(loser, r)
		}
		if r.after > s.final.Batch {
			continue
		}
		s.rewards.drop(loser)
		if r.amount > 0 {
			s.transfer(Pay, k.Owner, r.amount)
			s.emit(Rewarded{Loser: loser, Stake: k.Stake, Amount: r.amount})
		}
	}
}

// burnRewards is for void backings, of which no root will be final.
func (s *State) burnRewards() (burned uint64) {
	for loser, r := range s.rewards.byLoser {
		burned += r.amount
		s.rewards.drop(loser)
	}
	if burned > 0 {
		s.transfer(Burn, Key{}, burned)
	}
	return burned
}

func (t *rewardTable) append(b []byte) []byte {
	b = appendInts(b, uint64(len(t.byLoser)))
	for _, loser := range t.losers() {
		r := t.byLoser[loser]
		b = appendInts(b, uint64(loser), r.amount, uint64(r.claimant), r.after)
	}
	return b
}

func (t *rewardTable) hash() merkle.Hash {
	if t.digest == nil {
		t.digest = new(merkle.Hash(sha256.Sum256(t.append(nil))))
	}
	return *t.digest
}

func (s *State) readRewards(r *reader) {
	var last StakeID
	for range r.count() {
		loser := StakeID(r.upTo(uint64(s.lastStake)))
		held := reward{amount: r.uint(), claimant: StakeID(r.upTo(uint64(s.lastStake))), after: r.upTo(s.sealed)}
		if r.failed || loser <= last {
			r.fail()
			return
		}
		s.rewards.set(loser, held)
		last, s.held = loser, s.held+held.amount
	}
	if last == 0 {
		r.fail()
	}
}
