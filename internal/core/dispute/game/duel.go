package game

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/tidewell/quayside/internal/core/merkle"
)

// Side is one stake's part in a duel.
type Side struct {
	Stake StakeID
	Owner Key
	Root  merkle.Hash // that it backed
	Used  uint64      // blocks of its clock, not counting a turn in progress
	// Allowance is what its backing had when the duel began, and is added to its clock.
	Allowance uint64
}

// Duel is two stakes narrowing their disagreement down to one step. It holds
// all that a player needs to make the next move.
type Duel struct {
	ID      DuelID
	Batch   uint64 // the last of its period
	Earlier uint64 // the period's batches before that one
	Parent  merkle.Hash
	Sides   [2]Side // the first to split, and its rival
	Started uint64
	Depth   int    // moves made
	Since   uint64 // the block in which the turn began

	// The last split: part i has Span steps, from Cuts[i] at Position(i) to
	// Cuts[i+1]. Before the first move there is one part, the whole trace, from
	// the parent to the root of Sides[1]. Cuts is never changed in place.
	Start, Span uint64
	Cuts        []merkle.Hash
}

// Mover returns the side whose turn it is.
func (d Duel) Mover() Side { return d.Sides[d.Depth%2] }

// Splitter returns the side whose hashes are in Cuts.
func (d Duel) Splitter() Side { return d.Sides[1-d.Depth%2] }

// Position returns where in the trace Cuts[i] stands.
func (d Duel) Position(i int) uint64 { return d.Start + uint64(i)*d.Span }

// Deadline returns the last block in which the move that is due can land.
func (d Duel) Deadline(p Params) uint64 {
	mover := &d.Sides[d.Depth%2]
	return d.Since + p.Clock + mover.Allowance - mover.Used
}

// LastChance is [Duel.Deadline], or the end of the duel's round if that is sooner.
func (d Duel) LastChance(p Params) uint64 {
	if p.IsLong() {
		return min(d.Deadline(p), d.Started+p.Long.Round)
	}
	return d.Deadline(p)
}

// ClockLeft returns the blocks that a side has left after the block at height, with its allowance.
func (d Duel) ClockLeft(p Params, side int, height uint64) uint64 {
	whole, used := p.Clock+d.Sides[side].Allowance, d.Sides[side].Used
	if side == d.Depth%2 {
		used += height - min(height, d.Since)
	}
	return whole - min(used, whole)
}

type pair = [2]*stake // the first to split, and its rival

type duel struct {
	Duel
	stakes  pair
	fork    *fork
	ended   bool // in this block, by proof or clock
	dropped bool // from the game, at the end of this block
	digest  merkle.Hash
	hashed  bool
}

func (d *duel) running() bool { return d.stakes[0].Out == NotOut && d.stakes[1].Out == NotOut }

// byTurn orders duels by when their turn began.
func byTurn(a, b *duel) int { return cmp.Or(cmp.Compare(a.Since, b.Since), cmp.Compare(a.ID, b.ID)) }

// duel returns nil unless that duel is running.
func (s *State) duel(id DuelID) *duel {
	i, ok := slices.BinarySearchFunc(s.duels, id, func(d *duel, id DuelID) int { return cmp.Compare(d.ID, id) })
	if !ok || !s.duels[i].running() {
		return nil
	}
	return s.duels[i]
}

// begin starts a duel between two backings of one fork.
func (s *State) begin(first, second *backing) *duel {
	s.lastDuel++
	d := &duel{
		ID: s.lastDuel, Batch: first.batch(), Started: s.now(), Since: s.now(),
		Span: s.params.duelSteps(), Cuts: []merkle.Hash{first.claim.fork.parent, second.claim.root}}
	d.seat(0, first)
	d.seat(1, second)
	s.duels = append(s.duels, d)
	s.emit(DuelStarted{d.Duel})
	return d
}

func (d *duel) seat(side int, b *backing) {
	d.stakes[side], d.fork, d.Parent = b.stake, b.claim.fork, b.claim.fork.parent
	d.Earlier = d.fork.earlier
	d.Sides[side] = Side{Stake: b.stake.ID, Owner: b.stake.Owner, Root: b.claim.root, Allowance: b.allowance}
	b.stake.duels++
}

// drop marks a duel to be taken off the list, and reports its end unless that has been done.
func (s *State) drop(d *duel) {
	d.dropped = true
	var absent StakeID
	for _, k := range d.stakes {
		k.duels--
		if k.Out != NotOut && absent == 0 {
			absent = k.ID
		}
	}
	if !d.ended {
		s.emit(DuelEnded{Duel: d.Duel, Loser: absent})
	}
}

// checkTurn is the cheap part of checking a move: that it is the one due.
func (s *State) checkTurn(signer Key, tx *Move) (*duel, error) {
	d := s.duel(tx.Duel)
	switch {
	case d == nil:
		return nil, fmt.Errorf("%w: duel %d has ended, or never began", ErrNoDuel, tx.Duel)
	case tx.Depth != d.Depth:
		return nil, fmt.Errorf("%w: duel %d is at depth %d, not %d", ErrDepth, d.ID, d.Depth, tx.Depth)
	case signer != d.Mover().Owner:
		return nil, fmt.Errorf("%w: duel %d waits for %s", ErrTurn, d.ID, d.Mover().Owner)
	}
	return d, nil
}

func (s *State) checkMove(env Env, signer Key, tx *Move) (verdict, error) {
	d, err := s.checkTurn(signer, tx)
	if err != nil {
		return verdict{}, err
	}
	if tx.Pick < 0 || tx.Pick >= len(d.Cuts)-1 {
		return verdict{}, fmt.Errorf("%w: picks part %d of %d", ErrSplit, tx.Pick, len(d.Cuts)-1)
	}
	v := verdict{stake: d.stakes[d.Depth%2], duel: d}
	if d.Span > 1 {
		return v, s.checkSplit(d, tx)
	}
	if len(tx.Hashes) > 0 || len(tx.Proof) > MaxProof {
		return verdict{}, fmt.Errorf("%w: %d hashes and %d bytes; a last move has only a proof, of up to %d bytes",
			ErrProof, len(tx.Hashes), len(tx.Proof), MaxProof)
	}
	if v.post, err = s.step(env, d, d.Position(tx.Pick), d.Cuts[tx.Pick], tx.Proof); err != nil {
		return verdict{}, err
	}
	if v.loser = d.stakes[1-d.Depth%2]; v.post == d.Cuts[tx.Pick+1] {
		v.loser = v.stake
	}
	return v, nil
}

func (s *State) checkSplit(d *duel, tx *Move) error {
	if len(tx.Hashes) != s.params.Parts || len(tx.Proof) > 0 {
		return fmt.Errorf("%w: %d hashes and a proof of %d bytes; want %d and none", ErrSplit, len(tx.Hashes), len(tx.Proof), s.params.Parts)
	}
	end := tx.Hashes[len(tx.Hashes)-1]
	if d.Depth == 0 && end != d.Mover().Root {
		return fmt.Errorf("%w: the first split must end at the root backed, %s", ErrSplit, d.Mover().Root)
	}
	if end == d.Cuts[tx.Pick+1] {
		return fmt.Errorf("%w: it agrees with the end of part %d, which it disputes", ErrSplit, tx.Pick)
	}
	return nil
}

func (s *State) move(v verdict, tx *Move) {
	d := v.duel
	waited := s.now() - d.Since
	if v.loser != nil {
		s.emit(Stepped{
			Duel: d.Duel, Pick: tx.Pick, Waited: waited, Position: d.Position(tx.Pick),
			Pre: d.Cuts[tx.Pick], Post: v.post, Claimed: d.Cuts[tx.Pick+1], Proof: tx.Proof,
		})
		s.lose(d, v.loser, ByProof)
		s.forfeit(v.loser)
		return
	}
	d.Sides[d.Depth%2].Used += waited
	d.Start, d.Span = d.Position(tx.Pick), d.Span/uint64(s.params.Parts)
	d.Cuts = slices.Concat(d.Cuts[tx.Pick:tx.Pick+1], tx.Hashes)
	d.Depth, d.Since, d.hashed = d.Depth+1, s.now(), false
	s.emit(Split{Duel: d.Duel, Pick: tx.Pick, Waited: waited})
}

func (s *State) lose(d *duel, loser *stake, why Reason) {
	winner := d.stakes[0]
	if winner == loser {
		winner = d.stakes[1]
	}
	d.Sides[d.Depth%2].Used += s.now() - d.Since
	d.ended = true
	s.emit(DuelEnded{Duel: d.Duel, Reason: why, Loser: loser.ID})
	s.knockOut(loser, why, winner.Owner, d.ID)
	if s.holdsRewards() {
		s.rewards.set(loser.ID, s.claim(reward{}, winner))
	}
}

// runClocks puts out each stake that has used up its time, oldest turn first.
func (s *State) runClocks() {
	var late []*duel
	for _, d := range s.duels {
		if s.now() >= d.Deadline(s.params) {
			late = append(late, d)
		}
	}
	slices.SortFunc(late, byTurn)
	early := s.earlyDuels(late)
	for _, d := range late {
		if d.running() {
			if k := d.stakes[d.Depth%2]; early != nil {
				s.markUnheard(k, early[k])
			}
			s.lose(d, d.stakes[d.Depth%2], ByClock)
		}
	}
}
