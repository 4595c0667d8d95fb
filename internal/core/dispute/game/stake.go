package game

import (
	"cmp"
	"fmt"
	"slices"
)

// Reason says why a stake is out.
type Reason uint8

// The reasons, in the words that String gives.
const (
	NotOut   Reason = iota
	ByProof         // a step that the ledger ran went against it
	ByClock         // it used up its time in a duel
	ByRank          // in the ranked game: a higher stake's root became final
	ByParent        // it built on a root that did not become final
	Retired         // the chain moved to another game, and paid it back
)

// String returns "", "proof", "clock", "rank", "parent" or "retired".
func (r Reason) String() string {
	return [...]string{"", "proof", "clock", "rank", "parent", "retired"}[r]
}

// Stake is money locked to back roots.
type Stake struct {
	ID        StakeID
	Owner     Key
	Tag       uint32
	Amount    uint64
	Chartered bool // in the ranked game
	LockedAt  uint64
	BackedAt  uint64 // when its last backing landed
	Out       Reason
	BeatenBy  Key // if it is out
	Forfeited bool

	Debt       uint64 // for braking; it is burned first when the stake is paid out
	BarredFrom uint64 // the block from which it may not brake, or 0
}

// compareRank orders stakes from the oldest. In the ranked game, chartered and then larger ones come first.
func compareRank(a, b Stake) int {
	return cmp.Or(cmp.Compare(bit(b.Chartered), bit(a.Chartered)), cmp.Compare(b.Amount, a.Amount), cmp.Compare(a.ID, b.ID))
}

type stake struct {
	Stake
	backings []*backing // undecided, by batch
	duels    int        // that have begun and have not been dropped
}

func byRank(a, b *stake) int { return compareRank(a.Stake, b.Stake) }

func (k *stake) inPlay() bool { return k.Out == NotOut && len(k.backings) > 0 }

// find returns where the stake's backing of a batch is, or would go.
func (k *stake) find(batch uint64) (int, bool) {
	return slices.BinarySearchFunc(k.backings, batch, func(b *backing, n uint64) int { return cmp.Compare(b.batch(), n) })
}

// backingOf returns the stake's backing of a batch, or nil. A nil stake backs nothing.
func (k *stake) backingOf(batch uint64) *backing {
	if k != nil {
		if at, ok := k.find(batch); ok {
			return k.backings[at]
		}
	}
	return nil
}

// claimIn returns what the stake backs in a batch, or nil.
func (k *stake) claimIn(batch uint64) *claim {
	if b := k.backingOf(batch); b != nil {
		return b.claim
	}
	return nil
}

func (s *State) lock(owner Key, tag uint32, amount uint64) *stake {
	s.lastStake++
	k := &stake{
		ID: s.lastStake, Owner: owner, Tag: tag, Amount: amount,
		Chartered: s.charterFree(owner), LockedAt: s.now()}
	if k.Chartered {
		s.chartered[owner] = true
	}
	s.stakes.add(k)
	s.transfer(Lock, owner, k.Amount)
	s.emit(Locked{k.Stake})
	return k
}

// knockOut puts a stake out of every batch. Its duels are dropped when the block ends.
func (s *State) knockOut(k *stake, why Reason, by Key, in DuelID) {
	for _, b := range k.backings {
		if b.live() {
			b.claim.addLive(-1)
		}
	}
	k.Out, k.BeatenBy = why, by
	if k.Chartered {
		delete(s.chartered, k.Owner)
	}
	s.stakes.touch(k)
	s.rematch = true
	s.emit(Out{Stake: k.Stake, Duel: in})
}

func (s *State) checkRelease(signer Key, tx *Release) (verdict, error) {
	k := s.stakes.get(tx.Stake)
	switch {
	case k == nil || k.Owner != signer:
		return verdict{}, fmt.Errorf("%w: %d, of key %s", ErrNoStake, tx.Stake, signer)
	case k.Forfeited:
		return verdict{}, fmt.Errorf("%w: stake %d is forfeited", ErrHeld, k.ID)
	case len(k.backings) > 0:
		return verdict{}, fmt.Errorf("%w: stake %d waits for batch %d to be decided",
			ErrHeld, k.ID, k.backings[len(k.backings)-1].batch())
	case s.mayHaveQueued(k):
		return verdict{}, fmt.Errorf("%w: stake %d waits for the crowd of backings to pass, until block %d at the latest",
			ErrHeld, k.ID, k.BackedAt+s.params.Queue())
	}
	return verdict{stake: k}, nil
}

// mayHaveQueued reports whether a backing that the stake went ahead of may still
// be waiting. Its bond must not be locked anew, and go ahead of it again (R9).
func (s *State) mayHaveQueued(k *stake) bool {
	return k.BackedAt != 0 && s.calmAt < k.BackedAt+s.params.Tables.Calm && s.now() < k.BackedAt+s.params.Queue()
}

// Fine returns what is burned of a stake that is released: its debt, and a tenth if it
// lost on the clock. Otherwise throwing duels would delay the chain for nothing (R9).
func (p Params) Fine(k Stake) uint64 {
	if k.Out != ByClock || p.Ranked() {
		return k.Debt
	}
	return k.Debt + k.Amount/10
}

func (s *State) release(k *stake) {
	if k.Chartered && k.Out == NotOut {
		delete(s.chartered, k.Owner)
	}
	s.stakes.remove(k)
	fine := s.params.Fine(k.Stake)
	s.transfer(Pay, k.Owner, k.Amount-fine)
	if fine > 0 {
		s.transfer(Burn, Key{}, fine)
	}
	s.emit(Released{Stake: k.Stake, Fine: fine})
}
