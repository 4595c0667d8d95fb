package game

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
)

// MaxPooled bounds the releases in a pool. Backings are bounded by the bonds that exist, and moves by the duels.
const MaxPooled = 2048

// Signed is a transaction with its signer, and Raw, the bytes that go in a block.
type Signed struct {
	Signer Key
	Tx     Tx
	Raw    []byte
}

// Pool holds the game transactions that wait for a block at one ledger node: one
// valid move for each duel, one backing or release for each stake, and one brake for each key. Every
// call takes the State between blocks, and Update must follow each block. It is
// not safe for concurrent use.
type Pool struct {
	// Defers, if set, names the keys whose backings lock no money in the next block.
	Defers func(Key) bool

	moves     map[DuelID]*pooled
	backings  []*pooled // in turn
	byStake   map[stakeName]*pooled
	releases  map[StakeID]*pooled
	brakes    map[Key]*pooled
	reserved  map[Key]uint64  // by waiting locks
	misproved map[*stake]bool // sent a malformed proof since the last block
	arrivals  uint64
}

type pooled struct {
	Signed
	verdict
	arrival uint64
	name    stakeName
	locks   uint64
	rank    Stake
}

// inTurn orders backings by their stake's last one, and then by its age.
func inTurn(a, b *pooled) int {
	return cmp.Or(cmp.Compare(a.rank.BackedAt, b.rank.BackedAt), cmp.Compare(a.rank.ID, b.rank.ID), cmp.Compare(a.arrival, b.arrival))
}

// NewPool returns an empty pool.
func NewPool() *Pool {
	return &Pool{
		moves: map[DuelID]*pooled{}, byStake: map[stakeName]*pooled{}, releases: map[StakeID]*pooled{},
		reserved: map[Key]uint64{}, misproved: map[*stake]bool{}, brakes: map[Key]*pooled{},
	}
}

// Len returns the number of waiting transactions.
func (p *Pool) Len() int { return len(p.moves) + len(p.backings) + len(p.releases) + len(p.brakes) }

// Reserved returns how much of a key's balance its waiting backings will lock.
func (p *Pool) Reserved(key Key) uint64 { return p.reserved[key] }

// Add takes a transaction that is valid now. Adding one that is waiting already succeeds.
func (p *Pool) Add(s *State, env Env, tx Signed) error {
	if move, ok := tx.Tx.(*Move); ok {
		return p.addMove(s, env, tx, move)
	}
	v, err := s.check(env, tx.Signer, tx.Tx)
	if err != nil {
		return err
	}
	p.arrivals++
	entry := &pooled{Signed: tx, verdict: v, arrival: p.arrivals}
	switch t := tx.Tx.(type) {
	case *Back:
		return p.addBacking(s, env, entry)
	case *Brake:
		p.addBrake(entry)
	case *Release:
		if p.releases[t.Stake] == nil && len(p.releases) == MaxPooled {
			return fmt.Errorf("%w: %d releases are waiting", ErrPoolFull, MaxPooled)
		}
		p.releases[t.Stake] = entry
	}
	return nil
}

// addMove runs a step at most once for each duel, and once more a block for each
// stake, however many proofs are sent: they cost their sender nothing.
func (p *Pool) addMove(s *State, env Env, tx Signed, move *Move) error {
	d, err := s.checkTurn(tx.Signer, move)
	if err != nil {
		return err
	}
	if waiting := p.moves[d.ID]; waiting != nil {
		return waiting.sameAs(tx)
	}
	mover := d.stakes[d.Depth%2]
	if d.Span == 1 && p.misproved[mover] {
		return fmt.Errorf("%w: stake %d has sent one already; try again after the next block", ErrProof, mover.ID)
	}
	v, err := s.checkMove(env, tx.Signer, move)
	if err == nil {
		p.moves[d.ID] = &pooled{Signed: tx, verdict: v}
	} else if errors.Is(err, ErrProof) {
		p.misproved[mover] = true
	}
	return err
}

func (e *pooled) sameAs(tx Signed) error {
	if !bytes.Equal(e.Tx.Append(nil), tx.Tx.Append(nil)) {
		return ErrPending
	}
	return nil
}

func (p *Pool) addBacking(s *State, env Env, e *pooled) error {
	e.name, e.locks = footprint(e.Signer, e.Tx, e.verdict)
	reserved := p.reserved[e.Signer]
	old := p.byStake[e.name]
	if old != nil {
		// Only a better one replaces it, so replaying a player's older ones does nothing.
		if !e.improves(old) {
			return old.sameAs(e.Signed)
		}
		reserved, e.arrival = reserved-old.locks, old.arrival
	}
	if balance := env.Balance(e.Signer); e.locks > 0 && reserved > balance-e.locks {
		return fmt.Errorf("%w: locking %d of %d, with %d reserved by waiting backings", ErrFunds, e.locks, balance, reserved)
	}
	if old != nil {
		p.dropBacking(old)
	}
	p.insertBacking(e)
	if limit := max(MaxPooled, s.params.Tables.Stakes); len(p.backings) > limit {
		lowest := p.backings[limit]
		if p.dropBacking(lowest); lowest == e {
			return fmt.Errorf("%w: %d backings are waiting", ErrPoolFull, limit)
		}
	}
	return nil
}

// improves reports whether a stake's backing is better than its old one: it reaches a later batch, or else lives longer.
func (e *pooled) improves(old *pooled) bool {
	a, _ := e.Tx.(*Back)
	b, _ := old.Tx.(*Back)
	reach := cmp.Compare(a.Entries[len(a.Entries)-1].Batch, b.Entries[len(b.Entries)-1].Batch)
	return cmp.Or(reach, cmp.Compare(a.Until, b.Until), cmp.Compare(e.fresh, old.fresh)) > 0
}

// insertBacking counts a stake that is not yet locked as the youngest.
func (p *Pool) insertBacking(e *pooled) {
	if e.stake != nil {
		e.rank = e.stake.Stake
	} else {
		e.rank = Stake{ID: math.MaxUint64}
		p.reserved[e.Signer] += e.locks
	}
	at, _ := slices.BinarySearchFunc(p.backings, e, inTurn)
	p.backings = slices.Insert(p.backings, at, e)
	p.byStake[e.name] = e
}

func (p *Pool) dropBacking(e *pooled) {
	at, _ := slices.BinarySearchFunc(p.backings, e, inTurn)
	p.backings = slices.Delete(p.backings, at, at+1)
	delete(p.byStake, e.name)
	if e.stake != nil {
		return
	}
	if p.reserved[e.Signer] -= e.locks; p.reserved[e.Signer] == 0 {
		delete(p.reserved, e.Signer)
	}
}

// Update drops what the last block took or made invalid.
func (p *Pool) Update(s *State, env Env) {
	maps.DeleteFunc(p.moves, func(_ DuelID, e *pooled) bool {
		move, _ := e.Tx.(*Move)
		d, err := s.checkTurn(e.Signer, move)
		return err != nil || d != e.duel
	})
	recheck := func(e *pooled) (err error) {
		e.verdict, err = s.check(env, e.Signer, e.Tx)
		return err
	}
	maps.DeleteFunc(p.releases, func(_ StakeID, e *pooled) bool { return recheck(e) != nil })
	maps.DeleteFunc(p.brakes, func(_ Key, e *pooled) bool { return recheck(e) != nil })
	waiting := p.backings
	p.backings = make([]*pooled, 0, len(waiting))
	clear(p.byStake)
	clear(p.reserved)
	clear(p.misproved)
	for _, e := range waiting {
		if recheck(e) == nil {
			_ = p.addBacking(s, env, e) // refused only if its funds have gone, and then it should go too
		}
	}
}

// Build returns the game's lane for the next block, within slots and size bytes
// of Raw: a brake, the backings that a block is sure to take, then moves by the age of
// their turn, then the other backings, then releases (R11). A Draft takes the
// result, and with more room the result is only longer. Moves
// are limited by their load and take no slot here, since the ledger bundles them.
func (p *Pool) Build(s *State, env Env, slots, size int) []Signed {
	draft := NewDraft(s, env)
	var lane []Signed
	take := func(from []*pooled, limit int) (rest []*pooled) {
		for ; len(from) > 0 && len(lane) < limit; from = from[1:] {
			e := from[0]
			if e.locks > 0 && p.Defers != nil && p.Defers(e.Signer) {
				continue
			}
			if len(e.Raw) > size {
				slots = len(lane)
				return nil
			}
			if draft.add(e.Signer, e.Tx, e.verdict) == nil {
				lane, size = append(lane, e.Signed), size-len(e.Raw)
			}
		}
		return from
	}
	take(p.longestBrake(), slots)
	others := take(p.backings, min(slots, len(lane)+s.params.Tables.Backings))
	moves := slices.SortedFunc(maps.Values(p.moves), func(a, b *pooled) int { return byTurn(a.duel, b.duel) })
	backings := len(lane)
	take(moves, math.MaxInt)
	slots += len(lane) - backings
	take(others, slots)
	take(slices.SortedFunc(maps.Values(p.releases), func(a, b *pooled) int { return cmp.Compare(a.arrival, b.arrival) }), slots)
	return lane
}
