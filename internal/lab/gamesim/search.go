package gamesim

import (
	"fmt"
	"slices"

	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/core/dispute/player"
	"github.com/tidewell/quayside/internal/core/merkle"
)

// Tiny is a game small enough to search whole: one batch, one honest player who
// answers in the next block, and a few liars.
type Tiny struct {
	Params game.Params
	Slots  int
	Liars  int
	// Faulty is how many blocks the liars may build themselves, whenever they like.
	Faulty int
}

// Search plays every line of a tiny game, and returns the number of positions.
// It fails with the line if a false root becomes final, the honest stake goes
// out, or the bound is passed.
//
// In each block, each liar does nothing or backs the true root or either of two
// false ones; and in each duel, does nothing or picks any part and posts any mix
// of true and false hashes, or a proof. A sound block is built by the pool from
// those and the honest player's. A faulty one has only the liars', in any order.
func Search(t Tiny) (positions int, err error) {
	s := &search{Tiny: t, toy: Toy{Real: max(t.Params.Steps()-1, 1)}, seen: map[position]bool{}}
	s.config = game.Config{Params: t.Params, Opening: s.toy.Root(0)}
	s.env = game.Env{Step: s.toy.Step, Balance: func(game.Key) uint64 { return 1 << 40 }}
	start := game.New(s.config)
	start.Seal()
	start.EndBlock()
	err = s.visit(start, t.Faulty)
	return len(s.seen), err
}

type position struct {
	state  merkle.Hash
	faulty int // blocks left
}

type search struct {
	Tiny
	toy    Toy
	config game.Config
	env    game.Env
	seen   map[position]bool
}

func (s *search) visit(state *game.State, faulty int) error {
	at := position{state.Hash(), faulty}
	if s.seen[at] {
		return nil
	}
	s.seen[at] = true
	if final := state.Final(); final.Batch == 1 {
		if final.Root != s.toy.Root(1) {
			return fmt.Errorf("GAME-4: a false root is final in block %d", final.Height)
		}
		return nil
	}
	if stakes := state.StakesOf(verifierKey(0)); len(stakes) > 0 {
		if stakes[0].Out != game.NotOut {
			return fmt.Errorf("GAME-2, GAME-3: the honest stake is out by %s", stakes[0].Out)
		}
		if fork, _ := state.Fork(1, s.toy.Root(0)); state.Height() >= min(fork.First+s.Params.Bound(), fork.Opened+s.Params.WindowBound()) {
			return fmt.Errorf("GAME-5: undecided in block %d", state.Height())
		}
	}
	honest, err := s.honestTxs(state)
	if err != nil {
		return err
	}
	saved := state.Marshal()
	return eachChoice(s.liarOptions(state), nil, func(liars []game.Signed) error {
		pool := game.NewPool()
		for _, tx := range slices.Concat(liars, honest) {
			_ = pool.Add(state, s.env, tx) // a refused honest one shows as a loss
		}
		if err := s.play(saved, pool.Build(state, s.env, s.Slots, laneBytes), faulty); err != nil || faulty == 0 {
			return err
		}
		return eachOrder(slices.Clone(liars), 0, func(lane []game.Signed) error { return s.play(saved, lane, faulty-1) })
	})
}

func (s *search) play(saved []byte, lane []game.Signed, faulty int) error {
	next, err := game.Unmarshal(s.config, saved)
	if err != nil {
		return err
	}
	for _, tx := range lane {
		_, _ = next.Apply(s.env, tx.Signer, tx.Tx) // a faulty block may hold moves in a duel that it has ended
	}
	next.EndBlock()
	if err := s.visit(next, faulty); err != nil {
		for _, tx := range slices.Backward(lane) {
			err = fmt.Errorf("block %d: %x.. %T %x\n%w", next.Height(), tx.Signer[0], tx.Tx, tx.Tx.Append(nil)[:5], err)
		}
		return err
	}
	return nil
}

func (s *search) honestTxs(state *game.State) (txs []game.Signed, err error) {
	key := verifierKey(0)
	back, err := player.Backing(state, key, s.Params.MinBond, func(n uint64) (merkle.Hash, bool) { return s.toy.Root(n), true })
	if back != nil {
		txs = append(txs, game.Signed{Signer: key, Tx: back})
	}
	for _, d := range player.Due(state, key) {
		move, err := player.Answer(s.Params, d, s.toy)
		if err != nil {
			return nil, fmt.Errorf("GAME-3: %w", err)
		}
		txs = append(txs, game.Signed{Signer: key, Tx: move})
	}
	return txs, err
}

// liarOptions returns, for each stake not yet locked and each duel that waits for
// a liar, the valid transactions to choose from.
func (s *search) liarOptions(state *game.State) (options [][]game.Signed) {
	valid := func(txs []game.Tx) (signed []game.Signed) {
		for _, tx := range txs {
			if state.Check(s.env, gangKey, tx) == nil {
				signed = append(signed, game.Signed{Signer: gangKey, Tx: tx})
			}
		}
		return signed
	}
	for tag := range s.Liars {
		var backs []game.Tx
		for off := range uint64(3) {
			entry := game.Entry{Batch: 1, Parent: s.toy.Root(0), Root: add(s.toy.Root(1), off)}
			backs = append(backs, &game.Back{Tag: uint32(tag), Amount: s.Params.MinBond, Entries: []game.Entry{entry}, Until: state.Height() + 1})
		}
		options = append(options, valid(backs))
	}
	for _, d := range player.Due(state, gangKey) {
		options = append(options, valid(s.everyMove(d)))
	}
	return options
}

func (s *search) everyMove(d game.Duel) (moves []game.Tx) {
	parts := s.Params.Parts
	for pick := range len(d.Cuts) - 1 {
		if d.Span == 1 {
			moves = append(moves, &game.Move{Duel: d.ID, Depth: d.Depth, Pick: pick, Proof: d.Cuts[pick][:]})
			continue
		}
		for lies := range uint64(1) << parts {
			move := &game.Move{Duel: d.ID, Depth: d.Depth, Pick: pick}
			for i := range uint64(parts) {
				at := d.Position(pick) + (i+1)*d.Span/uint64(parts)
				move.Hashes = append(move.Hashes, add(s.toy.Root(0), s.toy.sum(1, at)+lies>>i&1))
			}
			if d.Depth == 0 {
				move.Hashes[parts-1] = d.Mover().Root
				if lies>>(parts-1) == 1 {
					continue // the same as one before
				}
			}
			moves = append(moves, move)
		}
	}
	return moves
}

// eachChoice calls do with each way of taking at most one of each of the options.
func eachChoice(options [][]game.Signed, chosen []game.Signed, do func([]game.Signed) error) error {
	if len(options) == 0 {
		return do(chosen)
	}
	err := eachChoice(options[1:], chosen, do)
	for _, tx := range options[0] {
		if err == nil {
			err = eachChoice(options[1:], append(slices.Clip(chosen), tx), do)
		}
	}
	return err
}

// eachOrder calls do with each order of txs[from:].
func eachOrder(txs []game.Signed, from int, do func([]game.Signed) error) (err error) {
	if from >= len(txs)-1 {
		return do(txs)
	}
	for i := from; i < len(txs) && err == nil; i++ {
		txs[from], txs[i] = txs[i], txs[from]
		err = eachOrder(txs, from+1, do)
		txs[from], txs[i] = txs[i], txs[from]
	}
	return err
}
