package ledger

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/core/era"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/machine/retired"
)

// A chain founded before 0.2.0 may still have the ranked game, whole chunks or edition 0. Its blocks replay, but
// validators make no more of them. Its next block is an act with a move, which ends all three:
//
//	the act            the open game, references and the floor begin; undecided backings are void
//	two windows        nobody can back a root, so that watchers can install this release; under
//	                   edition 0 only the inbox goes on, and owners can leave by the old rules
//	one window         the open game decides the old batches, by the old image
//	then               the books move to edition 1, by an ordinary upgrade

// noticeBlocks is the weight of the chunks that a moved chain takes under edition 0, in blocks at the caps. It is four blocks
// of the first releases, which is all that their sequencers hold. No floor is safe under those rules, so more could outrun the verifiers.
const noticeBlocks = 8

// Move is the part of an act that takes a chain off the rules of the first releases.
type Move struct {
	Terms genesis.Terms `json:"terms"`
	// Payments are signed sends and reserves, which run first. The ledger is stopped, so there is no other way to give a verifier its bond.
	Payments [][]byte `json:"payments,omitempty"`
	// BooksFit vouches that the books can be moved, though the genesis gives them more room than edition 1 can take over.
	BooksFit bool `json:"books_fit,omitempty"`
}

// Encode returns the move as [era.Act] carries it.
func (m Move) Encode() []byte { return appendJSON(nil, m)[lengthSize:] }

// DecodeMove reads what [Move.Encode] wrote.
func DecodeMove(data []byte) (m Move, err error) {
	if !readJSON(&reader{rest: appendBytes(nil, data)}, &m) {
		return Move{}, fmt.Errorf("%w: a move that is not in its one encoding", ErrMalformed)
	}
	return m, nil
}

// moved is what the state keeps of a move. It is zero on a chain that has had none.
type moved struct {
	BackingFrom uint64 `json:"backing_from"`
	BooksFit    bool   `json:"books_fit,omitempty"`
	ChunkWeight uint64 `json:"chunk_weight,omitempty"` // taken since, under edition 0
}

// MustMove reports whether the chain's next block must be an act with a move.
func (s *State) MustMove() bool {
	return s.moved.BackingFrom == 0 && (s.game.Params().Ranked() || !s.Limits().References() || s.Edition() == 0)
}

// BackingFrom returns the first block that takes backings after a move, or the soonest that can for the periods behind a [Hold]. Otherwise it is 0.
func (s *State) BackingFrom() uint64 { return max(s.moved.BackingFrom, s.holdEnds()) }

// checkMove says why the chain could not carry out an act's move. It changes nothing.
func (s *State) checkMove(a *era.Act) error {
	switch {
	case s.MustMove() && len(a.Move) == 0:
		return fmt.Errorf("%w: the chain has rules from before 0.2.0, and the act does not move it", ErrTerms)
	case !s.MustMove() && len(a.Move) > 0:
		return fmt.Errorf("%w: the act has a move, and this chain needs none", ErrMalformed)
	case len(a.Move) == 0:
		return nil
	}
	_, _, err := s.planMove(a)
	return err
}

func (s *State) planMove(a *era.Act) (Move, []*Tx, error) {
	m, err := DecodeMove(a.Move)
	if err != nil {
		return m, nil, err
	}
	payments, inUse, err := s.planPayments(m.Payments)
	if err != nil {
		return m, nil, err
	}
	return m, payments, s.CheckMovedTerms(m.Terms, inUse, len(a.Validators))
}

// CheckMovedTerms says why a move could not bring these terms, with that much money in use and that many validators.
func (s *State) CheckMovedTerms(to genesis.Terms, inUse uint64, validators int) error {
	from := s.Terms()
	if to.Game.Ranked() || to.Game.IsLong() || !to.Limits.References() || !to.Limits.HasFloor() || to.Game.Window != from.Game.Window || to.ChangesExchange() ||
		to.Limits.Width != from.Limits.Width {
		return fmt.Errorf("%w: a move brings the open game, chunk references and a floor, and keeps the window, fees and rooms", ErrTerms)
	}
	if err := cmp.Or(s.genesis.CheckTerms(from, to, inUse, validators), checkChunkLimit(from.Limits, to.Limits)); err != nil {
		return fmt.Errorf("%w: %w", ErrTerms, err)
	}
	return nil
}

// planPayments checks a move's payments, and returns them with the money that is in use after them.
func (s *State) planPayments(raws [][]byte) (txs []*Tx, inUse uint64, err error) {
	if most := s.Limits().OrdinaryLane.Slots; len(raws) > most {
		return nil, 0, fmt.Errorf("%w: a move has %d payments, and may have %d", ErrTooLarge, len(raws), most)
	}
	inUse = s.InUse()
	money := s.newPlan().money
	for i, raw := range raws {
		tx, err := s.Decode(raw)
		if err == nil && tx.Body.Kind() != KindSend && tx.Body.Kind() != KindReserve {
			err = fmt.Errorf("%w: it is a %v", ErrMalformed, tx.Body.Kind())
		}
		if err == nil {
			err = money.pay(tx)
		}
		if err != nil {
			return nil, 0, fmt.Errorf("payment %d of the move: %w", i, err)
		}
		if reserve, ok := tx.Body.(*Reserve); ok {
			inUse -= reserve.Amount
		}
		txs = append(txs, tx)
	}
	return txs, inUse, nil
}

// move carries out a move that has been checked. It runs in the act's block, before the open batch is sealed.
func (s *State) move(a *era.Act, e *Effects) {
	if len(a.Move) == 0 {
		return
	}
	m, payments, err := s.planMove(a)
	if err != nil {
		panic(fmt.Sprintf("ledger: the move fails that was checked: %v", err))
	}
	for _, tx := range payments {
		s.commit(tx, e)
	}
	if s.game.Params().Ranked() { // which weighed nothing
		s.weights = weights{sealed: make([]uint64, len(s.sealed))}
	}
	s.moved = moved{BackingFrom: e.Height + 2*m.Terms.Game.Window, BooksFit: m.BooksFit}
	s.settle(s.game.Move(m.Terms.Game, s.moved.BackingFrom), e)
	s.inForce.Store(&m.Terms)
	s.amendment, e.Amended = nil, true
	if s.Edition() > 0 {
		return
	}
	s.upgrade = nil
	if next := retired.Images()[1].Hash; s.checkSuccessor(next) == nil {
		s.upgrade = &Upgrade{Image: next, Height: s.moved.BackingFrom}
	}
}

// inNotice reports whether the chain has been moved, and still runs edition 0.
func (s *State) inNotice() bool { return s.moved.BackingFrom != 0 && s.Edition() == 0 }

// weighNotice counts a block's chunks against [noticeBlocks].
func (s *State) weighNotice(e *Effects) {
	if !s.inNotice() {
		return
	}
	load, size := loadOfAll(slices.DeleteFunc(slices.Clone(e.Frames), func(f frame.Placed) bool { return f.Kind != frame.Sequenced }))
	s.moved.ChunkWeight += weightOf(load, size, s.Limits().AtCaps())
}

// checkNotice refuses a chunk once the notice has had all that the sequencers could have accepted.
func (s *State) checkNotice() error {
	if s.inNotice() && s.moved.ChunkWeight >= noticeBlocks*game.FloorBlock {
		return fmt.Errorf("%w: it goes on once the chain has left edition 0", ErrPaused)
	}
	return nil
}
