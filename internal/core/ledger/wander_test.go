package ledger

import (
	"crypto/ed25519"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/core/dispute/player"
	"github.com/tidewell/quayside/internal/core/era"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/merkle"
)

var wanders = flag.Uint64("wanders", 3, "how many seeds TestALongWindowBearsAnyOrderOfDecreesActsAndLiars plays")

// A wander is a chain on which decrees, acts, data and liars come in any order. Alice is its verifier.
type wander struct {
	*world
	r       *rand.Rand
	rules   merkle.Hash // the image that replay would run, by the ledger's frames
	batches []Batch     // by number
}

func trueRoot(batch uint64) (merkle.Hash, bool) { return toyHash(batch), batch > 0 }

func (w *wander) oneIn(n int) bool { return w.r.IntN(n) == 0 }

func (w *wander) offerDecree() {
	at := w.height + 2*w.game.Params().Window + 1 + w.r.Uint64N(40)
	if from, pending := w.PausesAt(); pending && w.oneIn(2) {
		at = max(at, from+w.r.Uint64N(3))
	}
	d := Decree{Serial: w.Decrees(), Action: []Action{ScheduleUpgrade, ScheduleAmendment}[w.r.IntN(2)]}
	if taken := d.Action == ScheduleUpgrade && w.upgrade != nil || d.Action == ScheduleAmendment && w.amendment != nil; taken {
		if !w.oneIn(300) {
			return
		}
		d.Action++ // which cancels it
	}
	terms := w.Terms()
	switch w.r.IntN(4) {
	case 0:
		terms = terms.WithWindow([]uint64{100, 700, 800}[w.r.IntN(3)], 7)
	case 1:
		terms.Limits.InboxWork--
	default:
		terms.Game.MinBond++
	}
	d.Upgrade, d.Amendment = Upgrade{[]merkle.Hash{oldImage, newImage}[w.r.IntN(2)], at}, Amendment{Height: at, Terms: terms}
	_ = w.offer(w.decree(d, 7)) // many are refused, as is much that follows
}

func (w *wander) offerBacking(key ed25519.PrivateKey, tag uint32, roots player.Roots) {
	if entries := player.Entries(w.game, game.Key(addressOf(key)), tag, roots); entries != nil {
		back := &game.Back{Tag: tag, Amount: w.game.Params().MinBond, Until: w.until(), Entries: entries, Bases: w.BasesOf(entries)}
		_ = w.offer(w.sign(key, &Play{back}))
	}
}

// offerSplits makes the first few moves of a key's duels, after which the liars fall silent.
func (w *wander) offerSplits(key ed25519.PrivateKey, depth int) {
	for _, d := range player.Due(w.game, game.Key(addressOf(key))) {
		if d.Depth < depth {
			hashes := slices.Repeat([]merkle.Hash{d.Mover().Root}, w.game.Params().Parts)
			w.submit(w.sign(key, &Play{&game.Move{Duel: d.ID, Depth: d.Depth, Hashes: hashes, Basis: w.BasisOf(d)}}))
		}
	}
}

func (w *wander) step() *Effects {
	from, pending := w.PausesAt()
	nearPause := pending && w.height+40 > from && w.height < from+5
	if w.oneIn(2000) || nearPause && w.oneIn(15) {
		return w.act([]era.Kind{era.Resume, era.Restore}[w.r.IntN(2)])
	}
	if w.oneIn(12) {
		w.offerDecree()
	}
	if w.oneIn(20) {
		_ = w.offer(w.sign(operator, &Chunk{Number: w.chunks + 1, Prev: w.lastChunk, Frames: [][]byte{testFrame(100, 1, 1)}}))
	}
	if w.oneIn(50) || nearPause {
		_ = w.offer(w.sign(carol, deposits(w.bank.sequence(addressOf(carol)), 1)))
	}
	if w.oneIn(100) {
		lie, salt := w.game.Next()+w.r.Uint64N(20), 1+w.r.Uint64N(2)
		w.offerBacking(bob, uint32(w.height), func(batch uint64) (merkle.Hash, bool) { return trueRoot(batch + min(batch/lie, 1)*salt<<32) })
	}
	if w.oneIn(200) {
		w.offerSplits(bob, 3)
	}
	w.offerBacking(alice, 0, trueRoot)
	w.offerSplits(alice, 4)
	return w.block()
}

func (w *wander) check(e *Effects, image merkle.Hash) {
	for _, f := range e.Frames {
		if f.Kind == frame.Upgrade {
			w.rules = ownFrameOf(w, f).Image
		}
		require.Equal(w, image, w.rules, "block %d has a frame that is replayed under one image and judged by another", e.Height)
	}
	if e.Sealed != nil {
		w.batches = append(w.batches, *e.Sealed)
	}
	for _, event := range e.Game {
		switch event := event.(type) {
		case game.Out:
			require.NotEqual(w, game.Key(addressOf(alice)), event.Stake.Owner)
		case game.Finalized:
			require.Equal(w, toyHash(event.Batch), event.Root)
			for _, b := range w.batches[event.Batch-event.Earlier : event.Batch+1] {
				require.Equal(w, e.Image, b.Image)
				require.Equal(w, w.batches[event.Batch].Chain, b.Chain)
			}
		}
	}
	if e.Upgraded || e.Amended || w.oneIn(40) {
		w.restart()
		require.True(w, slices.Equal(w.sealed, w.follower.sealed), "block %d: the saved state has other records", e.Height)
	}
}

func TestALongWindowBearsAnyOrderOfDecreesActsAndLiars(t *testing.T) {
	for seed := range *wanders {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			shortestLong := func(g *genesis.Genesis) { g.Devnet = true; g.UseWindow(700, 7) }
			w := &wander{world: newWorld(t, shortestLong), r: rand.New(rand.NewPCG(seed, 0)), rules: oldImage, batches: []Batch{{}}}
			for switches := 0; switches < 5 || w.Final().Batch == 0; {
				require.Less(t, w.height, uint64(40_000), "the chain is stuck")
				image := w.Image()
				e := w.step()
				w.check(e, image)
				if e.Upgraded || e.Amended {
					switches++
				}
			}
		})
	}
}
