package game_test

import (
	"bytes"
	"errors"
	"testing"

	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/lab/liar/cast"
)

// busy returns a game with a stake that is forfeited, and duels at two depths.
func busy(t testing.TB) *table {
	g := newTable(t, small, 2)
	g.apply(hal, backing(0, g.truth, 1, 2))
	g.apply(lia, backing(0, g.lie(9, 0), 1))
	g.end()
	g.fight(map[game.Key]cast.Story{hal: g.truth, lia: g.lie(9, 0)})
	g.apply(mia, backing(0, g.lie(3, 0), 1))
	g.apply(cal, backing(0, g.lie(4, 0), 1))
	g.end()
	g.apply(hal, g.answer(3, g.truth))
	g.end()
	return g
}

// A snapshot from a stranger is trusted on its hash, so the hash must cover every byte.
func TestEveryByteOfTheStateIsHashed(t *testing.T) { checkEveryByteIsHashed(t, busy(t)) }

func checkEveryByteIsHashed(t *testing.T, g *table) {
	saved := g.Marshal()
	if loaded, err := game.Unmarshal(g.config, saved); err != nil || loaded.Hash() != g.Hash() {
		t.Fatalf("loading: %v", err)
	}
	for i := range saved {
		damaged := bytes.Clone(saved)
		damaged[i] ^= 1
		if loaded, err := game.Unmarshal(g.config, damaged); err == nil && loaded.Hash() == g.Hash() {
			t.Errorf("byte %d changed, and the hash did not", i)
		}
		if _, err := game.Unmarshal(g.config, saved[:i]); !errors.Is(err, game.ErrDamaged) {
			t.Errorf("cut to %d bytes: %v", i, err)
		}
	}
}

func FuzzUnmarshal(f *testing.F) {
	g := busy(f)
	f.Add(g.Marshal())
	f.Fuzz(func(t *testing.T, data []byte) {
		if loaded, err := game.Unmarshal(g.config, data); err == nil {
			if loaded.Hash(); !bytes.Equal(loaded.Marshal(), data) {
				t.Error("a state has two encodings")
			}
		}
	})
}

// No bytes stop the game, a transaction has one encoding, and it changes the game only if it is taken.
func FuzzTx(f *testing.F) {
	g := busy(f)
	fuzzTx(f, g, backing(1, g.truth, 1, 2), g.answer(2, g.truth), g.answer(3, g.lie(4, 0)),
		&game.Move{Duel: 3, Proof: []byte{1}}, &game.Release{Stake: 2})
}

func fuzzTx(f *testing.F, g *table, seeds ...game.Tx) {
	for _, tx := range seeds {
		f.Add(tx.Append(nil))
	}
	saved := g.Marshal()
	f.Fuzz(func(t *testing.T, data []byte) {
		tx, err := game.Decode(data)
		if err != nil {
			return
		}
		if !bytes.Equal(tx.Append(nil), data) {
			t.Fatal("a transaction has two encodings")
		}
		for _, key := range []game.Key{hal, lia, mia, cal} {
			s, _ := game.Unmarshal(g.config, saved)
			if _, err := s.Apply(g.env, key, tx); (err == nil) == bytes.Equal(s.Marshal(), saved) {
				t.Fatalf("Apply returned %v, and the state says otherwise", err)
			}
			s.EndBlock()
		}
	})
}
