package game

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
)

// BrakeBlocks is how many blocks of braking a whole bond would buy (R13).
const BrakeBlocks = 30_000

// FloorBlock is the weight of a block that just reaches the floor (R12).
const FloorBlock = 1 << 20

// MaxOverFloor is the most times that a cap may be its floor. It bounds how far
// a verifier falls behind before its brake lands.
const MaxOverFloor = 8

// Brake holds every later block, up to and including block Through, to the floor (R13).
// It is charged to the signer's oldest stake that may brake. A signer with none locks one,
// under the first free tag from Tag on. So a verifier can sign it knowing only the tip.
// Once the ledger is braked that far it is refused, so sending it twice costs nothing more.
type Brake struct {
	Through uint64
	Tag     uint32
	Most    uint64 // that it may lock, from edition 3; 0 for any bond
}

// Append implements Tx.
func (t *Brake) Append(b []byte) []byte {
	if b = appendInts(b, kindBrake, t.Through, uint64(t.Tag)); t.Most != 0 {
		b = appendInts(b, t.Most)
	}
	return b
}

func readBrake(r *reader) *Brake {
	brake := &Brake{Through: r.uint(), Tag: uint32(r.upTo(math.MaxUint32))}
	if len(r.rest) > 0 {
		if brake.Most = r.uint(); brake.Most == 0 {
			r.fail()
		}
	}
	return brake
}

// Braked reports a brake that added Blocks to the braked time. Stake has its new debt.
type Braked struct {
	Stake           Stake
	Through, Blocks uint64
}

func (Braked) event() {}

// BrakedThrough returns the last block that a brake has held to the floor, or will.
func (s *State) BrakedThrough() uint64 { return s.brakedThrough }

// MaxDebt is the most that a stake can owe. Past it braking is free, since an
// operator can keep an honest verifier braking for ever.
func (k Stake) MaxDebt() uint64 { return k.Amount / 2 }

// DebtFor returns what braking for so many blocks costs a stake that owes nothing.
func (k Stake) DebtFor(blocks uint64) uint64 {
	return min(min(blocks, BrakeBlocks)*((k.Amount+BrakeBlocks-1)/BrakeBlocks), k.MaxDebt())
}

func (s *State) mayBrake(k *stake) bool {
	return k.Out == NotOut && (k.BarredFrom == 0 || s.now() < k.BarredFrom)
}

func (s *State) checkBrake(env Env, signer Key, tx *Brake) (verdict, error) {
	switch braked := max(s.brakedThrough, s.now()); {
	case !env.HasFloor:
		return verdict{}, fmt.Errorf("%w: this chain has no floor to brake to", ErrOtherGame)
	case tx.Most != 0 && !s.renewed():
		return verdict{}, fmt.Errorf("%w: a brake can name the most that it may lock only from edition 3", ErrOtherGame)
	case tx.Through <= braked:
		return verdict{}, fmt.Errorf("%w: it is through block %d, and must pass block %d", ErrBraked, tx.Through, braked)
	case tx.Through > s.now()+s.params.PaceWindow():
		return verdict{}, fmt.Errorf("%w: it is through block %d, and can reach block %d", ErrBrakeSpan, tx.Through, s.now()+s.params.PaceWindow())
	}
	var oldest *stake
	for _, k := range s.stakes.byOwner[signer] {
		if s.mayBrake(k) && (oldest == nil || k.ID < oldest.ID) {
			oldest = k
		}
	}
	if oldest == nil && tx.Most != 0 && tx.Most < s.params.MinBond {
		return verdict{}, fmt.Errorf("%w: the key has no stake that may brake, a bond is %d, and the brake may lock %d", ErrBond, s.params.MinBond, tx.Most)
	}
	if balance := env.Balance(signer); oldest == nil && balance < s.params.MinBond {
		return verdict{}, fmt.Errorf("%w: the key has no stake that may brake, a bond is %d, and it has %d", ErrFunds, s.params.MinBond, balance)
	}
	return verdict{stake: oldest}, nil
}

func (s *State) freeTag(owner Key, tag uint32) uint32 {
	for s.stakes.byOwner[owner][tag] != nil {
		tag++
	}
	return tag
}

func (s *State) brake(k *stake, signer Key, tx *Brake) {
	if k == nil {
		k = s.lock(signer, s.freeTag(signer, tx.Tag), s.params.MinBond)
	}
	blocks := tx.Through - max(s.brakedThrough, s.now())
	k.Debt = min(k.Debt+k.DebtFor(blocks), k.MaxDebt())
	s.brakedThrough = tx.Through
	s.stakes.touch(k)
	s.emit(Braked{Stake: k.Stake, Through: tx.Through, Blocks: blocks})
}

// CheckDebtor says why a decree could not forgive a stake's debt, or could not bar the stake from braking.
func (s *State) CheckDebtor(id StakeID, bar bool) error {
	switch k := s.stakes.get(id); {
	case k == nil || k.Forfeited:
		return fmt.Errorf("%w: %d", ErrNoStake, id)
	case k.Debt == 0:
		return fmt.Errorf("%w: stake %d owes nothing", ErrDebt, id)
	case bar && k.Debt < k.MaxDebt():
		return fmt.Errorf("%w: stake %d owes %d, and can be barred once it owes %d", ErrDebt, id, k.Debt, k.MaxDebt())
	case bar && k.BarredFrom != 0:
		return fmt.Errorf("%w: stake %d is barred from block %d already", ErrDebt, id, k.BarredFrom)
	}
	return nil
}

// Forgive clears a stake's debt, and any bar. It does nothing if [State.CheckDebtor] fails.
func (s *State) Forgive(id StakeID) {
	if s.CheckDebtor(id, false) == nil {
		k := s.stakes.get(id)
		k.Debt, k.BarredFrom = 0, 0
		s.stakes.touch(k)
	}
}

// Bar keeps a stake from braking after two windows, in which users can leave. It does nothing if [State.CheckDebtor] fails.
func (s *State) Bar(id StakeID) {
	if s.CheckDebtor(id, true) == nil {
		k := s.stakes.get(id)
		k.BarredFrom = s.now() + 2*s.params.Window
		s.stakes.touch(k)
	}
}

// addBrake takes a brake only as the block's first game transaction, so that it meets the state that it was checked against.
func (d *Draft) addBrake(signer Key, tx *Brake, v verdict) error {
	if d.braked || len(d.stakes)+len(d.duels) > 0 {
		return fmt.Errorf("%w: a brake must be the game's first", ErrConflict)
	}
	if d.braked = true; v.stake == nil {
		d.locked[signer] = d.state.params.MinBond
		d.lockedByBrake = &stakeName{signer, d.state.freeTag(signer, tx.Tag)}
	}
	return nil
}

// reach returns the last block of a waiting brake.
func (e *pooled) reach() uint64 {
	brake, _ := e.Tx.(*Brake)
	return brake.Through
}

// addBrake keeps each key's longest. A valid brake needs a bond, so there are no more than there can be stakes.
func (p *Pool) addBrake(e *pooled) {
	if old := p.brakes[e.Signer]; old == nil || e.reach() > old.reach() {
		p.brakes[e.Signer] = e
	}
}

// longestBrake returns the waiting brake that does the work of all the others, if any waits.
func (p *Pool) longestBrake() []*pooled {
	if len(p.brakes) == 0 {
		return nil
	}
	return []*pooled{slices.MaxFunc(slices.Collect(maps.Values(p.brakes)), func(a, b *pooled) int {
		return cmp.Or(cmp.Compare(a.reach(), b.reach()), cmp.Compare(b.arrival, a.arrival))
	})}
}
