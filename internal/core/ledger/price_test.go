package ledger

import (
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/genesis"
)

// crowd is one person with many funded keys, who keeps a node's pool full.
type crowd struct {
	keys    []ed25519.PrivateKey
	waiting [][]byte // by key
}

func newCrowd(size int) *crowd {
	c := &crowd{waiting: make([][]byte, size)}
	for i := range size {
		seed := sha256.Sum256(fmt.Append(nil, "crowd ", i))
		c.keys = append(c.keys, ed25519.NewKeyFromSeed(seed[:]))
	}
	return c
}

func (c *crowd) fund(g *genesis.Genesis) {
	for _, key := range c.keys {
		g.Balances = append(g.Balances, genesis.Balance{Address: addressOf(key), Amount: 1 << 30})
	}
}

// press offers a transaction of each key that has none waiting.
func (c *crowd) press(w *world, body func(sequence uint64) Body) {
	for i, key := range c.keys {
		if c.waiting[i] == nil || w.pooled.find(c.waiting[i]) == nil {
			c.waiting[i] = w.sign(key, body(w.Sequence(addressOf(key))))
			_ = w.offer(c.waiting[i]) // most of the time the pool is full
		}
	}
}

// getsIn reports whether raw is in one of the next few blocks, though the crowd always sends first.
func (c *crowd) getsIn(w *world, body func(uint64) Body, raw []byte) bool {
	for range 3 {
		c.press(w, body)
		_ = w.offer(raw) // only a block is an answer
		if slices.ContainsFunc(w.block().Txs, func(tx *Tx) bool { return slices.Equal(tx.Raw, raw) }) {
			return true
		}
	}
	return false
}

// Only one of these fits a block's intake, so a full pool of them would last
// for hours at the price of one a block.
func TestHeavyInboxTransactionsKeepNoUserOut(t *testing.T) {
	for name, heavy := range map[string]struct{ keys, items, ops int }{"work": {MaxPooledPaying, 64, 1}, "bytes": {40, 28, frame.MaxOps}} {
		t.Run(name, func(t *testing.T) {
			c := newCrowd(heavy.keys)
			w := newWorld(t, c.fund)
			ops := slices.Repeat([]frame.Op{{Kind: frame.Withdraw, Amount: 1}}, heavy.ops)
			items := slices.Repeat([][]byte{frame.Sign(bob, w.id, frame.DomainForced, 1, 0, ops)}, heavy.items)
			if !c.getsIn(w, func(n uint64) Body { return &Inbox{Sequence: n, Forced: items} }, w.sign(alice, w.forced(0, 1))) {
				t.Error("a forced transaction at the usual fee was kept out")
			}
		})
	}
}

func TestATipOutbidsACrowd(t *testing.T) {
	c := newCrowd(MaxPooledPaying + 300)
	w := newWorld(t, c.fund)
	same, tipped := func(n uint64) Body { return w.forced(n, 1) }, w.forced(0, 1)
	expect(t, "at the crowd's price it gets in", c.getsIn(w, same, w.sign(alice, tipped)), false)
	tipped.Tip = 1
	expect(t, "with a tip it gets in", c.getsIn(w, same, w.sign(alice, tipped)), true)
	expect(t, "paid", wealth-w.Balance(addressOf(alice), usd), w.genesis.Fees.Ledger+w.genesis.Fees.InboxItem+1)
	expect(t, "decoded transactions held", len(w.pooled), w.pool.Len()[OrdinaryLane])
}

func TestATipCanBeRaised(t *testing.T) {
	w := newWorld(t)
	send := func(tip uint64) []byte {
		return w.sign(alice, &Send{To: addressOf(bob), Asset: teu, Amount: wealth, Tip: tip})
	}
	w.submit(send(0), send(5))
	for tip, want := range map[uint64]error{4: ErrConflict, wealth: ErrFunds, 1<<64 - 1: ErrFunds} {
		if err := w.offer(send(tip)); !errors.Is(err, want) {
			t.Errorf("with a tip of %d: %v, want %v", tip, err, want)
		}
	}
	w.rejects(ErrFunds, send(1<<64-1))
	w.refuses(ErrMalformed, slices.Insert(send(0), len(send(0))-ed25519.SignatureSize, make([]byte, 8)...))
	expect(t, "transactions", len(w.block().Txs), 1)
	expect(t, "burned", w.Burned(), w.genesis.Fees.Ledger+5)
}
