package ledger

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/core/merkle"
)

// randomTx returns a transaction that is often, but not always, valid.
func (w *world) randomTx(r *rand.Rand, roots [2]*Payout) []byte {
	people := []ed25519.PrivateKey{alice, bob, carol, pauper}
	key, other := people[r.IntN(4)], addressOf(people[r.IntN(4)])
	sequence, amount := w.Sequence(addressOf(key))+r.Uint64N(2), uint64(1)<<r.IntN(51)
	switch r.IntN(8) {
	case 0:
		return w.sign(key, &Send{Sequence: sequence, To: other, Asset: uint16(r.IntN(2)), Amount: amount})
	case 1:
		return w.sign(key, &Inbox{Sequence: sequence, Deposits: []Deposit{{Asset: uint16(r.IntN(2)), Amount: amount>>8 + 1}}})
	case 2:
		return w.sign(key, w.forced(sequence, 1+r.IntN(3)))
	case 3:
		return w.sign(key, roots[r.IntN(2)])
	case 4:
		return w.sign(key, &Play{&game.Release{Stake: game.StakeID(r.IntN(20))}})
	case 5:
		entry := game.Entry{Batch: w.Final().Batch + 1, Parent: w.Final().Root, Root: roots[r.IntN(2)].Root}
		return w.sign(key, &Play{&game.Back{Tag: r.Uint32N(4), Amount: w.game.Params().MinBond, Entries: []game.Entry{entry}, Until: w.until()}})
	default:
		last, hash := w.LastChunk()
		frames := [][]byte{testFrame(8+r.IntN(2000), 1, 1)}
		return w.sign(operator, &Chunk{Number: last + 1, Prev: hash, Inbox: r.Uint64N(w.InboxAdded()/2 + 1), Frames: frames})
	}
}

// The harness checks after every block that money adds up, that the inbox is on
// time, and that a follower with no pool, restarted now and then, agrees.
func TestRandomBlocksKeepEveryInvariant(t *testing.T) {
	for seed := range uint64(3) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			w, r := newWorld(t), rand.New(rand.NewPCG(seed, 0))
			roots := [2]*Payout{payout(outbox(5, 1<<61, 7), 0, 3), payout(outbox(1, 2, 3, 4), 0, 4)}
			for range 1000 {
				var raws [][]byte
				for range r.IntN(5) {
					raws = append(raws, w.randomTx(r, roots))
				}
				if r.IntN(3) == 0 && w.Validate(raws) == nil { // another proposer's block
					w.apply(raws...)
					continue
				}
				for _, raw := range raws {
					if err := w.offer(raw); Code(err) == "refused" {
						t.Fatalf("a refusal has no code: %v", err)
					}
				}
				if w.block(); r.IntN(20) == 0 {
					w.restart()
				}
			}
			if w.Final().Batch == 0 || w.Paid() == 0 || w.InboxPlaced() == 0 {
				t.Errorf("the run reached only final batch %d, %d payouts and %d items", w.Final().Batch, w.Paid(), w.InboxPlaced())
			}
		})
	}
}

// busyWorld has something in every part of its state.
func busyWorld(tb testing.TB) *world {
	w := newWorld(tb, withAdmin)
	w.finalize(outbox(1, 2).Root())
	batch, bond := w.seal().Number, w.genesis.Game.MinBond
	_, decree := w.schedule(newImage, 700)
	w.block(decree, w.sign(alice, deposits(0, 2)), w.sign(bob, w.forced(0, 1)), w.chunk(0, testFrame(9, 1, 1)),
		w.back(alice, bond, batch, merkle.Hash{1}), w.back(bob, bond, batch, merkle.Hash{2}))
	w.block(w.listing(newAsset(2, "LANE"), newMarket(0, "LANE-USD", 2)))
	w.block(w.sign(bob, supply(1, 2, 10, false)))
	return w
}

func TestEveryByteOfASavedStateIsChecked(t *testing.T) {
	w := busyWorld(t)
	saved := w.Marshal()
	for i := range saved {
		damaged := bytes.Clone(saved)
		damaged[i] ^= 1
		if i == 0 {
			damaged[0] = 0 // the next version has a message of its own
		}
		for _, data := range [][]byte{damaged, saved[:i]} {
			if _, err := toys.Unmarshal(w.genesis, data); !errors.Is(err, ErrDamaged) {
				t.Fatalf("byte %d of %d changed or cut off: %v", i, len(saved), err)
			}
		}
	}
	saved[0] = stateVersion + 1
	if _, err := toys.Unmarshal(w.genesis, saved); err == nil || !strings.Contains(err.Error(), "upgrade quayside") {
		t.Errorf("a newer version gave %v", err)
	}
}

func FuzzUnmarshal(f *testing.F) {
	w := busyWorld(f)
	f.Add(w.Marshal())
	f.Fuzz(func(t *testing.T, data []byte) {
		if s, err := toys.Unmarshal(w.genesis, data); err == nil && !bytes.Equal(s.Marshal(), data) {
			t.Error("a state has two encodings")
		}
	})
}

// FuzzBlock signs whatever decodes, so that it reaches the pool and a block.
func FuzzBlock(f *testing.F) {
	w := busyWorld(f)
	saved := w.Marshal()
	_, decree := w.schedule(newImage, 800)
	for _, raw := range [][]byte{
		decree, w.chunk(1, testFrame(20, 1, 1)), w.sign(alice, deposits(2, 1)), w.sign(alice, w.forced(2, 1)),
		w.sign(alice, &Send{Sequence: 2, To: addressOf(bob), Amount: 1}), w.sign(alice, payout(outbox(1, 2), 0, 2)),
		w.sign(operator, &Rotate{Key: addressOf(bob)}), w.sign(alice, &Play{&game.Move{Duel: 1, Hashes: make([]merkle.Hash, 64)}}),
		w.change(w.Validators()[1:]), w.amend(w.roomier()), w.purchase(alice, w.sale(pauper, 0, 1, 1)),
		w.listing(newAsset(3, "NEXT"), newMarket(1, "NEXT-USD", 3)), w.sign(alice, supply(2, 2, 1, false)), w.sign(alice, supply(2, 2, 1, true)),
	} {
		f.Add(raw[0], raw[headSize:len(raw)-64])
	}
	f.Fuzz(func(t *testing.T, kind byte, data []byte) {
		if _, err := w.Decode(append([]byte{kind}, data...)); err == nil {
			t.Fatal("an unsigned transaction decoded")
		}
		body, err := w.decodeBody(Kind(kind), &reader{rest: data}, w.era.Load())
		if err != nil {
			return
		}
		if !slices.Equal(body.appendTo(nil), data) {
			t.Fatal("a body has two encodings")
		}
		s, _ := toys.Unmarshal(w.genesis, saved)
		fresh := &world{TB: t, State: s, pool: NewPool(s)}
		fresh.restart()
		for _, key := range []ed25519.PrivateKey{alice, operator} {
			_ = fresh.offer(w.sign(key, body)) // either answer is fine, if the block is sound
		}
		fresh.block()
	})
}
