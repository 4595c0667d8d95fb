package game

import "fmt"

// A Draft checks the game transactions of a proposed block without changing the
// State. If it takes them all, Apply will too, in that order, provided nothing
// else has spent the funds that they lock.
//
// It is a little stricter than Apply: a block has one Back or Release for a
// stake and one move for a duel, each valid at the block's start. It
// also keeps the moves within Tables.Moves, and a Brake comes first.
type Draft struct {
	state  *State
	env    Env
	stakes map[stakeName]bool
	duels  map[*duel]bool
	out    map[*stake]bool
	locked map[Key]uint64
	load   int // of its moves

	braked        bool
	lockedByBrake *stakeName
}

type stakeName struct {
	owner Key
	tag   uint32
}

// NewDraft starts an empty draft of the next block.
func NewDraft(s *State, env Env) *Draft {
	return &Draft{
		state: s, env: env,
		stakes: map[stakeName]bool{}, duels: map[*duel]bool{}, out: map[*stake]bool{}, locked: map[Key]uint64{},
	}
}

// Add appends tx to the draft, or says why it cannot come next.
func (d *Draft) Add(signer Key, tx Tx) error {
	v, err := d.state.check(d.env, signer, tx)
	if err != nil {
		return err
	}
	return d.add(signer, tx, v)
}

// Locked returns how much of a key's balance the draft locks.
func (d *Draft) Locked(key Key) uint64 { return d.locked[key] }

func (d *Draft) add(signer Key, tx Tx, v verdict) error {
	if brake, ok := tx.(*Brake); ok {
		return d.addBrake(signer, brake, v)
	}
	if v.duel != nil {
		if d.duels[v.duel] || d.out[v.duel.stakes[0]] || d.out[v.duel.stakes[1]] {
			return fmt.Errorf("%w: duel %d has moved or ended", ErrConflict, v.duel.ID)
		}
		load := 1
		if v.loser != nil {
			load = ProofLoad
		}
		if most := d.state.params.Tables.Moves; most > 0 && d.load+load > most { // the ranked game had no such limit
			return ErrLaneFull
		}
		d.duels[v.duel], d.load = true, d.load+load
		if v.loser != nil {
			d.out[v.loser] = true
		}
		return nil
	}
	name, locks := footprint(signer, tx, v)
	if d.stakes[name] || d.out[v.stake] {
		return fmt.Errorf("%w: stake with tag %d has been used or is out", ErrConflict, name.tag)
	}
	if locks > 0 && (d.lockedByBrake == nil || *d.lockedByBrake != name) {
		if free := d.env.Balance(signer) - d.locked[signer]; locks > free {
			return fmt.Errorf("%w: locking %d of the %d left", ErrFunds, locks, free)
		}
		d.locked[signer] += locks
	}
	d.stakes[name] = true
	return nil
}

// footprint returns the stake that a valid Back or Release is for, and the funds that it locks.
func footprint(signer Key, tx Tx, v verdict) (name stakeName, locks uint64) {
	if back, ok := tx.(*Back); ok && v.stake == nil {
		return stakeName{signer, back.Tag}, back.Amount
	}
	return stakeName{signer, v.stake.Tag}, 0
}
