package ledger

import (
	"crypto/ed25519"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/merkle"
)

// wild is a faulty proposer. It has every key, and puts whatever is valid in any order.
type wild struct {
	*world
	*rand.Rand
}

func (w wild) backing(key ed25519.PrivateKey) *game.Back {
	back := &game.Back{Tag: w.Uint32N(4), Amount: w.game.Params().MinBond, Until: w.height + 1}
	stake, _ := w.game.StakeByTag(game.Key(addressOf(key)), back.Tag)
	own, parent := w.game.BackingsOf(stake.ID), w.Final().Root
	for i := range 1 + w.IntN(len(own)+2) {
		entry := game.Entry{Batch: w.Final().Batch + 1 + uint64(i), Parent: parent, Root: toyHash(w.Uint64N(5) / 3)}
		if i < len(own) {
			entry = own[i].Entry
		}
		back.Entries, parent = append(back.Entries, entry), entry.Root
	}
	return back
}

func (w wild) answer(d game.Duel) *game.Move {
	move := &game.Move{Duel: d.ID, Depth: d.Depth, Pick: w.IntN(len(d.Cuts) - 1)}
	switch {
	case d.Span == 1:
		move.Proof = []byte("proof")
	case d.Depth == 0:
		move.Hashes = slices.Repeat([]merkle.Hash{d.Mover().Root}, w.game.Params().Parts)
	default:
		move.Hashes = slices.Repeat([]merkle.Hash{toyHash(w.Uint64())}, w.game.Params().Parts)
	}
	return move
}

func (w wild) offers(keys []ed25519.PrivateKey) (raws [][]byte) {
	for _, key := range keys {
		owner, bodies := game.Key(addressOf(key)), []Body(nil)
		bodies = append(bodies, &Play{w.backing(key)}, &Play{w.backing(key)},
			&Play{&game.Brake{Through: w.height + w.Uint64N(w.game.Params().Window), Tag: w.Uint32N(4)}},
			&Send{Sequence: w.Sequence(addressOf(key)), To: addressOf(keys[w.IntN(len(keys))]), Amount: 1 + w.Uint64N(w.game.Params().MinBond)})
		for _, stake := range w.game.StakesOf(owner) {
			bodies = append(bodies, &Play{&game.Release{Stake: stake.ID}})
			if stake.Debt > 0 && w.IntN(20) == 0 {
				raws = append(raws, w.decree(Decree{Serial: w.decrees, Action: ForgiveDebt, Stake: stake.ID}, 5))
			}
		}
		for d := range w.game.Duels() {
			if d.Mover().Owner == owner {
				bodies = append(bodies, &Play{w.answer(d)})
			}
		}
		for _, body := range bodies {
			if w.IntN(2) == 0 {
				raws = append(raws, w.sign(key, body))
			}
		}
	}
	if _, pending := w.Amendment(); !pending && w.IntN(100) == 0 {
		a := Amendment{Height: w.height + 1 + 2*w.game.Params().Window, Terms: w.Terms()}
		a.Game.Clock++
		raws = append(raws, w.amend(a))
	}
	raws = append(raws, w.sign(operator, &Chunk{Number: w.chunks + 1, Prev: w.lastChunk, Frames: [][]byte{testFrame(100, 1, 1)}}))
	w.Shuffle(len(raws), func(i, j int) { raws[i], raws[j] = raws[j], raws[i] })
	return raws
}

// Validators vote on a plan, and run the block only afterwards. If the two ever differed, every node would stop.
func TestAnyBlockThatIsValidRuns(t *testing.T) {
	seen := map[string]int{}
	for seed := range uint64(2) {
		var keys []ed25519.PrivateKey
		w := wild{Rand: rand.New(rand.NewPCG(seed, 0)), world: newWorld(t, func(g *genesis.Genesis) {
			g.Balances, g.Limits.InboxBlocks, g.Limits.BatchBlocks = nil, 4, 4
			g.Game = g.Game.Shortened(12, g.Ledger())
			for n := range byte(8) { // so poor that locks and sends compete
				keys = append(keys, keyOf(110+n))
				g.Balances = append(g.Balances, genesis.Balance{Address: addressOf(keys[n]), Amount: uint64(1+n*n) * g.Game.MinBond})
			}
			floored(g)
			g.Game.Tables.Backings = 2
		})}
		for range 120 {
			block := w.newPlan()
			for _, raw := range w.offers(keys) {
				if tx, err := w.Decode(raw); err == nil {
					_ = block.add(tx) // many are refused
				}
			}
			for _, event := range w.apply(block.raws()...).Game {
				seen[reflect.TypeOf(event).Name()]++
			}
			w.restart()
		}
	}
	for _, event := range []string{"Braked", "Stepped", "Released", "Forfeited", "Finalized", "Removed"} {
		require.NotZero(t, seen[event], event)
	}
}
