package game_test

import (
	"errors"
	"testing"

	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/core/dispute/player"
	"github.com/tidewell/quayside/internal/core/merkle"
	"github.com/tidewell/quayside/internal/lab/gamesim"
	"github.com/tidewell/quayside/internal/lab/liar/cast"
)

var hal, lia, mia, cal = game.Key{'h'}, game.Key{'l'}, game.Key{'m'}, game.Key{'c'}

const funds = 1_000_000

// small has a trace of 16 steps, so a duel is two splits and a proof.
// No test crowds its blocks.
var small = game.Params{
	Window: 30, Clock: 10, Parts: 4, Splits: 2, Open: 4, MinBond: bond,
	Tables: game.Tables{Stakes: 64, Seats: 8, Duels: 7, SideDuels: 1, Moves: 64, Backings: 16, Calm: 3},
}

// A table is a game that a test plays by hand, one transaction at a time.
type table struct {
	*game.State
	t        testing.TB
	config   game.Config
	toy      gamesim.Toy
	truth    cast.Story
	env      game.Env
	balances map[game.Key]uint64
	events   []game.Event
	edition3 bool
}

// newTable returns the game after block 1, which sealed that many batches.
func newTable(t testing.TB, p game.Params, batches int) *table {
	g := &table{t: t, toy: gamesim.Toy{Real: 12}, balances: map[game.Key]uint64{hal: funds, lia: funds, mia: funds, cal: funds}}
	g.truth = cast.Truth{Trace: g.toy, Roots: func(n uint64) (merkle.Hash, bool) { return g.toy.Root(n), true }}
	g.config = game.Config{Params: p, Opening: g.toy.Root(0), Edition3: func() bool { return g.edition3 }}
	g.env = game.Env{Step: g.toy.Step, Balance: func(k game.Key) uint64 { return g.balances[k] }}
	g.State = game.New(g.config)
	for range batches {
		g.Seal()
	}
	g.end()
	return g
}

func (g *table) lie(at, salt uint64) cast.Divergence {
	return cast.Divergence{Story: g.truth, Steps: g.Params().Steps(), At: at, Salt: salt}
}

func backing(tag uint32, story cast.Story, batches ...uint64) *game.Back {
	back := &game.Back{Tag: tag, Amount: bond, Until: 1 << 20}
	for _, n := range batches {
		entry, _ := story.Claim(n)
		back.Entries = append(back.Entries, entry)
	}
	return back
}

func (g *table) take(effects game.Effects) {
	for _, t := range effects.Transfers {
		switch t.Kind {
		case game.Lock:
			g.balances[t.Key] -= t.Amount
		case game.Pay:
			g.balances[t.Key] += t.Amount
		}
	}
	g.events = append(g.events, effects.Events...)
}

func (g *table) apply(signer game.Key, tx game.Tx) {
	g.t.Helper()
	effects, err := g.Apply(g.env, signer, tx)
	if err != nil {
		g.t.Fatalf("block %d: %v", g.Height()+1, err)
	}
	g.take(effects)
}

// refuse also checks that the refusal changed nothing (GAME-8).
func (g *table) refuse(signer game.Key, tx game.Tx, want error) {
	g.t.Helper()
	before := g.Hash()
	effects, err := g.Apply(g.env, signer, tx)
	if !errors.Is(err, want) || !errors.Is(g.Check(g.env, signer, tx), want) {
		g.t.Fatalf("block %d: got %v, want %v", g.Height()+1, err, want)
	}
	if g.Hash() != before || len(effects.Events)+len(effects.Transfers) > 0 {
		g.t.Fatalf("a transaction refused with %q changed the game", err)
	}
}

func (g *table) end() { g.take(g.EndBlock()) }

func (g *table) endThrough(height uint64) {
	for g.Height() < height {
		g.end()
	}
}

func (g *table) answer(id game.DuelID, trace player.Trace) *game.Move {
	g.t.Helper()
	d, ok := g.Duel(id)
	if !ok {
		g.t.Fatalf("duel %d is not running", id)
	}
	move, err := player.Answer(g.Params(), d, trace)
	if err != nil {
		g.t.Fatal(err)
	}
	return move
}

// fight plays every duel promptly until none is left. Keys with no story stay silent.
func (g *table) fight(stories map[game.Key]cast.Story) {
	g.t.Helper()
	for g.Counts().Duels > 0 {
		for _, key := range []game.Key{hal, lia, mia} {
			for _, d := range player.Due(g.State, key) {
				if _, running := g.Duel(d.ID); running && stories[key] != nil {
					g.apply(key, g.answer(d.ID, stories[key]))
				}
			}
		}
		g.end()
	}
}

func (g *table) wantFinal(batch, height uint64) {
	g.t.Helper()
	for g.Final().Batch < batch && g.Height() < height+100 {
		g.end()
	}
	if want := (game.Final{Batch: batch, Root: g.toy.Root(batch), Height: height}); g.Final() != want {
		g.t.Fatalf("final is %+v, want %+v", g.Final(), want)
	}
}

func (g *table) wantBalance(key game.Key, change int) {
	g.t.Helper()
	if got := int(g.balances[key]) - funds; got != change {
		g.t.Errorf("%c's balance changed by %d, want %d", key[0], got, change)
	}
}

func eventsOf[E game.Event](g *table) (found []E) {
	for _, event := range g.events {
		if e, ok := event.(E); ok {
			found = append(found, e)
		}
	}
	return found
}
