package game_test

import (
	"errors"
	"slices"
	"testing"

	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/core/merkle"
)

func signed(key game.Key, tx game.Tx) game.Signed {
	return game.Signed{Signer: key, Tx: tx, Raw: tx.Append(nil)}
}

func (g *table) offer(p *game.Pool, key game.Key, tx game.Tx, want error) {
	g.t.Helper()
	if err := p.Add(g.State, g.env, signed(key, tx)); !errors.Is(err, want) {
		g.t.Fatalf("got %v, want %v", err, want)
	}
}

func txsOf(lane []game.Signed) (txs []game.Tx) {
	for _, s := range lane {
		txs = append(txs, s.Tx)
	}
	return txs
}

// chained builds a backing's second root on its first.
func chained(back *game.Back) *game.Back {
	back.Entries[1].Parent = back.Entries[0].Root
	return back
}

func TestLaneOrder(t *testing.T) { // R11
	p := small
	p.Tables.Backings = 2
	g := newTable(t, p, 2)
	g.apply(hal, backing(0, g.truth, 1))
	g.end()
	g.apply(lia, backing(0, g.lie(0, 0), 1))
	g.end()
	g.apply(lia, backing(1, g.lie(0, 1), 1))
	g.end()

	// New stakes go first, then the moves, which take no slot, and then the stake that backed longest ago.
	pool := game.NewPool()
	want := []game.Tx{
		backing(0, g.truth, 1), backing(0, g.truth, 1, 2),
		g.answer(1, g.truth), g.answer(2, g.truth), backing(0, g.truth, 1, 2), chained(backing(0, g.lie(0, 0), 1, 2)),
	}
	keys := []game.Key{cal, mia, hal, hal, hal, lia}
	for _, i := range []int{5, 4, 3, 2, 0, 1} {
		g.offer(pool, keys[i], want[i], nil)
	}
	for slots, count := range map[int]int{2: 4, 3: 5, 4: 6} {
		if got := txsOf(pool.Build(g.State, g.env, slots, 1<<20)); !slices.Equal(got, want[:count]) {
			t.Errorf("with %d slots: %v", slots, got)
		}
	}
	size := len(want[0].Append(nil)) + len(want[1].Append(nil))
	if got := txsOf(pool.Build(g.State, g.env, 10, size+1)); !slices.Equal(got, want[:2]) {
		t.Errorf("within %d bytes: %v", size+1, got)
	}
	for _, s := range pool.Build(g.State, g.env, 10, 1<<20) {
		g.apply(s.Signer, s.Tx)
	}
	g.end()
	if pool.Update(g.State, g.env); pool.Len() != 0 || pool.Reserved(mia) != 0 {
		t.Errorf("%d left in the pool, reserving %d", pool.Len(), pool.Reserved(mia))
	}
}

func TestPoolKeepsTheBestBackingOfAStake(t *testing.T) {
	g, pool := newTable(t, small, 2), game.NewPool()
	older, newer := backing(0, g.truth, 1), backing(0, g.truth, 1, 2)
	g.offer(pool, hal, older, nil)
	g.offer(pool, hal, newer, nil)
	g.offer(pool, hal, newer, nil)
	g.offer(pool, hal, older, game.ErrPending)
	g.apply(hal, older) // as a faulty proposer might
	g.end()
	pool.Update(g.State, g.env)
	if got := txsOf(pool.Build(g.State, g.env, 10, 1<<20)); !slices.Equal(got, []game.Tx{newer}) {
		t.Errorf("the lane is %v", got)
	}
}

func TestPoolCountsFundsOnce(t *testing.T) {
	g, pool := newTable(t, small, 1), game.NewPool()
	g.balances[lia] = bond
	g.offer(pool, lia, backing(0, g.truth, 1), nil)
	g.offer(pool, lia, backing(1, g.truth, 1), game.ErrFunds)
	g.balances[lia]--
	if pool.Update(g.State, g.env); pool.Len() != 0 {
		t.Errorf("%d are waiting after Lia spent her funds", pool.Len())
	}
}

func TestADraftRefusesWhatItsOwnTransactionsVoid(t *testing.T) {
	g := newTable(t, small, 2)
	lie := g.lie(9, 0)
	g.apply(hal, backing(0, g.truth, 1))
	g.apply(mia, backing(0, g.truth, 1))
	g.apply(lia, backing(0, lie, 1))
	g.end()
	g.apply(hal, g.answer(1, g.truth))
	g.apply(lia, g.answer(1, lie))
	g.end()
	g.balances[lia] = bond
	draft, before := game.NewDraft(g.State, g.env), g.Hash()
	for i, step := range []struct {
		key  game.Key
		tx   game.Tx
		want error
	}{
		{hal, g.answer(1, g.truth), nil},
		{hal, g.answer(1, g.truth), game.ErrConflict},
		{mia, g.answer(2, g.truth), game.ErrConflict},
		{lia, chained(backing(0, lie, 1, 2)), game.ErrConflict},
		{lia, backing(1, g.truth, 1, 2), nil},
		{lia, backing(1, lie, 1), game.ErrConflict},
		{lia, backing(2, lie, 1), game.ErrFunds},
	} {
		if err := draft.Add(step.key, step.tx); !errors.Is(err, step.want) {
			t.Errorf("transaction %d: got %v, want %v", i, err, step.want)
		}
	}
	if g.Hash() != before {
		t.Error("a draft changed the game")
	}
}

func TestAFloodOfProofsRunsOneStepABlock(t *testing.T) {
	g, pool := newTable(t, small, 1), game.NewPool()
	lie := g.lie(9, 0)
	g.apply(lia, backing(0, lie, 1))
	g.apply(hal, backing(0, g.truth, 1))
	g.end()
	g.apply(lia, g.answer(1, lie))
	g.apply(hal, g.answer(1, g.truth))
	g.end()
	steps := 0
	g.env.Step = func(batch, position uint64, pre merkle.Hash, proof []byte) (merkle.Hash, error) {
		steps++
		return g.toy.Step(batch, position, pre, proof)
	}
	for i := range byte(100) {
		g.offer(pool, lia, &game.Move{Duel: 1, Depth: 2, Proof: []byte{i}}, game.ErrProof)
	}
	g.end()
	pool.Update(g.State, g.env)
	for range 100 {
		g.offer(pool, lia, g.answer(1, lie), nil)
	}
	if lane := pool.Build(g.State, g.env, 10, 1<<20); steps != 2 || len(lane) != 1 {
		t.Errorf("%d steps were run, for %d moves", steps, len(lane))
	}
}
