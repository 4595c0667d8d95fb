package ledger

import (
	"fmt"

	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/core/merkle"
)

// Play is a backing, a move, a release or a brake. It has no fee and no sequence number.
type Play struct{ Tx game.Tx }

// Kind implements [Body].
func (*Play) Kind() Kind { return KindPlay }

func (b *Play) appendTo(dst []byte) []byte { return b.Tx.Append(dst) }

func decodePlay(r *reader) (Body, error) {
	tx, err := game.Decode(r.rest)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrMalformed, err)
	}
	return &Play{tx}, nil
}

func (s *State) gameConfig() game.Config {
	config := game.Config{Params: s.Terms().Game, Opening: s.genesis.Opening.Root, BackingFrom: s.moved.BackingFrom, HoldAfter: s.hold.Through}
	config.PaysAtOnce = func() bool { return s.Edition() < 2 }
	config.Edition3 = s.HasEdition3
	if !config.Params.Ranked() {
		return config
	}
	for _, key := range s.genesis.Charters {
		config.Charters = append(config.Charters, game.Key(key))
	}
	return config
}

// Env returns the ledger as the game sees it.
func (s *State) Env() game.Env {
	balance := func(key game.Key) uint64 { return s.bank.balance(bond(Address(key))) }
	return game.Env{Step: s.step, Balance: balance, HasFloor: s.Limits().HasFloor()}
}

// rememberedPlays bounds the decoded moves and the results of step proofs that
// are kept, so that each is checked once on its way from the pool to a block.
// It is more than there can be duels.
const rememberedPlays = 3 << 14

func (s *State) step(number, position uint64, pre merkle.Hash, proof []byte) (merkle.Hash, error) {
	batch, proof, err := s.provenBatch(number, proof)
	if err != nil {
		return merkle.Hash{}, err
	}
	key := merkle.Leaf(appendU64(nil, number, position), pre[:], proof)
	if post, ok := s.steps.Get(key); ok {
		return post, nil
	}
	run, err := s.machine(batch.Image)
	if err != nil {
		return merkle.Hash{}, err
	}
	post, err := run(batch.Chain, batch, position, pre, proof)
	if err == nil {
		s.steps.Add(key, post)
	}
	return post, err
}

// settle moves the money that the game asks for. Stakes never touch escrow.
func (s *State) settle(played game.Effects, e *Effects) {
	for _, t := range played.Transfers {
		switch t.Kind {
		case game.Lock:
			s.bank.debit(bond(Address(t.Key)), t.Amount)
		case game.Pay:
			s.bank.credit(bond(Address(t.Key)), t.Amount)
		case game.Burn:
			s.burned += t.Amount
		}
	}
	e.Game = append(e.Game, played.Events...)
}
