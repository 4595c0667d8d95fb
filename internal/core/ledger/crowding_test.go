package ledger

import (
	"crypto/ed25519"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/genesis"
)

// bidders returns a world whose pool is full of the largest bids, and the keys that made them. Each has just one bond.
func bidders(t *testing.T, waiting func(*world)) (*world, []ed25519.PrivateKey) {
	keys := newCrowd(40).keys
	w := newWorld(t, func(g *genesis.Genesis) {
		for _, key := range keys {
			g.Balances = append(g.Balances, genesis.Balance{Address: addressOf(key), Amount: g.Game.MinBond})
		}
	})
	w.seal()
	waiting(w)
	large := frame.Sign(bob, w.id, frame.DomainForced, 1, 0, slices.Repeat([]frame.Op{{Kind: frame.Withdraw, Amount: 1}}, frame.MaxOps))
	for n, key := range keys {
		bid, room := &Inbox{Tip: w.genesis.Game.MinBond - 1000}, PoolBlocks*w.Limits().OrdinaryLane.Bytes-w.pool.paying.bytes
		for _, item := range [][]byte{large, w.forced(0, 1).Forced[0]} {
			for len(bid.Forced) < 64 && TxOverhead+len(bid.appendTo(nil))+lengthSize+len(item) <= min(room, w.Limits().InboxBytes) {
				bid.Forced = append(bid.Forced, item)
			}
		}
		if len(bid.Forced) == 0 {
			return w, keys[:n]
		}
		raw := w.sign(key, bid)
		if w.submit(raw); room-len(raw) < len(w.sign(alice, w.forced(0, 1))) {
			return w, keys[:n+1]
		}
	}
	t.Fatal("the bids did not fill the pool")
	return nil, nil
}

// lockBids has each bidder lock the money that its bid would have paid.
func (w *world) lockBids(keys []ed25519.PrivateKey) {
	for _, key := range keys {
		w.submit(w.back(key, w.genesis.Game.MinBond, 1, toyHash(1)))
	}
}

func TestBidsThatAreNeverPaidKeepNoExitOut(t *testing.T) {
	exit := func(w *world) { w.submit(w.sign(alice, w.forced(0, 1))) }
	t.Run("it comes after them", func(t *testing.T) {
		w, keys := bidders(t, func(*world) {})
		exit(w)
		w.lockBids(keys)
		require.Len(t, w.block().Inbox, 1)
	})
	t.Run("it is waiting when they outbid one another", func(t *testing.T) {
		w, keys := bidders(t, exit)
		outbid := w.forced(0, 64)
		outbid.Tip = wealth / 2
		w.submit(w.sign(bob, outbid))
		w.lockBids(keys)
		require.Equal(t, 65, len(w.block().Inbox)+len(w.block().Inbox))
	})
	t.Run("it has as many operations as a transaction can", func(t *testing.T) {
		w, keys := bidders(t, func(*world) {})
		ops := slices.Repeat([]frame.Op{{Kind: frame.Withdraw, Amount: 1}}, frame.MaxOps)
		w.submit(w.sign(alice, &Inbox{Forced: [][]byte{frame.Sign(alice, w.id, frame.DomainForced, 1, 0, ops)}}))
		w.lockBids(keys)
		require.Len(t, w.block().Inbox, 1)
	})
	t.Run("it is large", func(t *testing.T) {
		w, keys := bidders(t, func(*world) {})
		w.lockBids(keys)
		require.Len(t, w.block(w.sign(alice, w.forced(0, 64))).Inbox, 64)
	})
}

// The backings come after the large transaction has been refused, and before it can be sent again.
func TestBidsThatKeptALargeTransactionOutCannotBeVoided(t *testing.T) {
	raise := func(w *world, keys []ed25519.PrivateKey) {
		for _, key := range keys {
			small := w.forced(0, 1)
			small.Tip = w.genesis.Game.MinBond - 999
			_ = w.offer(w.sign(key, small)) // it is refused if the bid must stay
		}
	}
	for name, steps := range map[string][]func(*world, []ed25519.PrivateKey){
		"by a backing":             {(*world).lockBids},
		"once they are made small": {raise, (*world).lockBids},
		"by a raise that fails":    {(*world).lockBids, raise},
	} {
		t.Run(name, func(t *testing.T) {
			w, keys := bidders(t, func(*world) {})
			large, ops := w.forced(0, 1), slices.Repeat([]frame.Op{{Kind: frame.Withdraw, Amount: 1}}, frame.MaxOps)
			for TxOverhead+len(large.appendTo(nil)) <= smallPaying {
				large.Forced = append(large.Forced, frame.Sign(alice, w.id, frame.DomainForced, 1, 0, ops))
			}
			raw := w.sign(alice, large)
			require.ErrorIs(t, w.offer(raw), ErrPoolFull)
			for _, step := range steps {
				step(w, keys)
			}
			before := w.burned
			w.block()
			require.Greater(t, w.burned-before, w.genesis.Game.MinBond/2, "the block was bought for nothing")
			require.Len(t, w.block(raw).Inbox, len(large.Forced))
			require.Zero(t, w.pool.Len()[GameLane], "a backing waited for more than a block")
		})
	}
}

func TestShiftedPayoutsCannotCrowdOutLaterOnes(t *testing.T) {
	const withdrawals = 20 * MaxPayoutCells
	w, store := newWorld(t, func(g *genesis.Genesis) { g.Opening.Totals[teu] = withdrawals }), outbox(slices.Repeat([]uint64{1}, withdrawals)...)
	w.finalize(store.Root())
	shifted := func() {
		for first := range uint64(MaxPooledPayouts) {
			w.submit(w.sign(bob, payout(store, first, MaxPayoutCells)))
		}
	}
	shifted()
	for first := uint64(0); first < withdrawals; first += MaxPayoutCells {
		w.submit(w.sign(pauper, payout(store, first, MaxPayoutCells)))
	}
	shifted()
	w.block()
	require.EqualValues(t, withdrawals, w.Paid())
}
