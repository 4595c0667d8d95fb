package game

import (
	"fmt"
	"slices"

	"github.com/tidewell/quayside/internal/core/merkle"
)

// Config is the game's part of genesis.
type Config struct {
	Params   Params
	Charters []Key       // of the ranked game
	Opening  merkle.Hash // the root of batch 0
	// BackingFrom is as given to [State.Move], if the game has been moved.
	BackingFrom uint64
	// HoldAfter is as last given to [State.HoldAfter].
	HoldAfter uint64
	// PaysAtOnce, if it is set, says whether the chain still runs the rules that paid half of a forfeit to whoever won the duel.
	PaysAtOnce func() bool
	// Edition3, if it is set, says whether the chain has reached the rules that have retrials, and a restart for every stake.
	Edition3 func() bool
}

// Env is all that the game knows of the ledger around it.
type Env struct {
	// Step runs the step at position in a batch's trace, from the machine with
	// hash pre. It fails if the proof is malformed or is not of that machine.
	Step func(batch, position uint64, pre merkle.Hash, proof []byte) (post merkle.Hash, err error)
	// Balance returns the funds that a key can lock.
	Balance func(Key) uint64
	// HasFloor says that the ledger can be braked.
	HasFloor bool
}

// Final is the last root to become final.
type Final struct {
	Batch  uint64
	Root   merkle.Hash
	Height uint64
}

// State is the game after some number of blocks. Check, Marshal and the views
// only read it, and may run together. All else needs it alone, Hash included.
type State struct {
	params     Params
	charters   []Key
	paysAtOnce func() bool
	edition3   func() bool
	// backingFrom is the first block in which a batch can be backed.
	backingFrom uint64
	holdAfter   uint64

	height    uint64 // blocks ended
	final     Final
	sealed    uint64   // the last batch of the last period that has ended
	ends      []uint64 // under a long window, that of each undecided period
	lastStake StakeID
	lastDuel  DuelID
	stakes    stakeTable
	rewards   rewardTable
	batches   []*batch // the undecided that can be backed, in order
	duels     []*duel  // by ID
	crowdedAt uint64   // the last block that was crowded
	calmAt    uint64   // the last block that ended a run of Tables.Calm that were not
	restarts  uint64   // of the next batch's window, since the last decision

	brakedThrough uint64

	// The rest follows from the above.
	held      uint64
	chartered map[Key]bool // keys with a chartered stake that is not out
	ranking   []*stake     // the stakes in play, highest first
	rematch   bool         // the ranking or a backing changed in this block
	landed    int          // backing transactions in this block
	effects   Effects      // of the call in progress
}

// New returns the game before block 1.
func New(cfg Config) *State {
	return &State{
		params:      cfg.Params,
		charters:    slices.Clone(cfg.Charters),
		paysAtOnce:  cfg.PaysAtOnce,
		edition3:    cfg.Edition3,
		rewards:     rewardTable{byLoser: map[StakeID]reward{}},
		backingFrom: cfg.BackingFrom,
		holdAfter:   cfg.HoldAfter,
		final:       Final{Root: cfg.Opening},
		stakes:      stakeTable{byOwner: map[Key]map[uint32]*stake{}},
		chartered:   map[Key]bool{},
	}
}

// now returns the height of the block in progress.
func (s *State) now() uint64 { return s.height + 1 }

// Check reports whether Apply would take tx now.
func (s *State) Check(env Env, signer Key, tx Tx) error {
	_, err := s.check(env, signer, tx)
	return err
}

// A verdict is what checking a transaction found out, so that it is found once.
type verdict struct {
	stake *stake      // that the transaction is for; nil for a Back or a Brake that locks one
	fresh int         // of a Back: its entries that would become live
	duel  *duel       // of a Move
	post  merkle.Hash // of a last move: the step's result
	loser *stake      // of a last move
}

func (s *State) check(env Env, signer Key, tx Tx) (verdict, error) {
	switch tx := tx.(type) {
	case *Back:
		return s.checkBack(env, signer, tx)
	case *Move:
		return s.checkMove(env, signer, tx)
	case *Release:
		return s.checkRelease(signer, tx)
	case *Brake:
		return s.checkBrake(env, signer, tx)
	}
	return verdict{}, fmt.Errorf("%w: %T", ErrMalformed, tx)
}

// Apply runs tx in the block in progress. If it fails, nothing has changed.
// The ledger must carry out the transfers before the next call.
func (s *State) Apply(env Env, signer Key, tx Tx) (Effects, error) {
	v, err := s.check(env, signer, tx)
	if err != nil {
		return Effects{}, err
	}
	switch tx := tx.(type) {
	case *Back:
		s.back(v.stake, signer, tx)
	case *Move:
		s.move(v, tx)
	case *Release:
		s.release(v.stake)
	case *Brake:
		s.brake(v.stake, signer, tx)
	}
	return s.takeEffects(), nil
}

// EndBlock ends the block in progress: first the clocks, then restarts, then
// decisions, then who duels (R10).
func (s *State) EndBlock() Effects {
	s.runClocks()
	s.rules().endBlock()
	s.height, s.rematch, s.landed = s.height+1, false, 0
	s.openBatches()
	return s.takeEffects()
}

func (s *State) emit(e Event) { s.effects.Events = append(s.effects.Events, e) }

func (s *State) transfer(kind TransferKind, key Key, amount uint64) {
	if kind == Lock {
		s.held += amount
	} else {
		s.held -= amount
	}
	s.effects.Transfers = append(s.effects.Transfers, Transfer{Kind: kind, Key: key, Amount: amount})
}

func (s *State) takeEffects() Effects {
	taken := s.effects
	s.effects = Effects{}
	return taken
}
