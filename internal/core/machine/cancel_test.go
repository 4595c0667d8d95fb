package machine

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/state"
)

// cancelling makes it as if an account's sweep and a forced cancel_all had both run out of work.
func (x *venue) cancelling(account uint64, market uint16) {
	x.put(state.At(13, account/4), int(account%4)*16+4, 3<<16)
	at := state.At(13, 1<<32+account/32)
	marks := *x.host.State.Get(at)
	binary.LittleEndian.PutUint16(marks[account%32*2:], market)
	x.host.State.Set(at, &marks)
}

// starved puts a cancel_all last in a transaction that has the work for only a few removals.
func starved(market uint16, removals int) []frame.Op {
	return slices.Concat(slices.Repeat([]frame.Op{{Kind: frame.Withdraw}}, frame.TxWork/exchange.WithdrawWork-1),
		slices.Repeat([]frame.Op{{Kind: frame.Transfer}}, 7-removals), []frame.Op{{Kind: frame.CancelAll, Market: market}})
}

func TestAForcedCancelAllEndsTheRestOnlyFromEdition4(t *testing.T) { // MK63
	inEachEdition(t, func(t *testing.T, edition uint32) {
		_, got := play(t, edition, func(s script) {
			s.send(0, sell(1, 100), sell(2, 100))
			s.force(0, starved(deepMarket, 1)...)
			s.send(0, sell(3, 200))
		})
		require.Equal(t, exchange.More, got[len(got)-2])
		require.Equal(t, edition >= 4, got[len(got)-1] == exchange.StillCancelling)
	})
}

func TestGuestNativeAndModelAgreeOnUnfinishedCancels(t *testing.T) { // MK63
	setup := testSetup(exchange.Room{NewKeys: 200, Orders: 9000, CrowdFee: 5, Outbox: 1})
	setup.Edition = 4
	x, random := newExchangeWith(setup, slices.Repeat([][32]byte{publicKey(0)}, 2)), rand.New(rand.NewPCG(1, 63))
	s, founded := script{x, exchange.NewView(x.host.State)}, uint16(len(setup.Markets))
	for n := range uint16(exchange.Groups + 1) {
		item := frame.ListingItem{Action: frame.ListMarket, Number: founded + n, Base: 1, Lot: 1, Tick: 1}
		s.post(frame.Listing, item.Append(nil))
	}
	markets := []uint16{0, 1, founded, founded + exchange.Groups, frame.AllMarkets}
	var finder exchange.Finder
	for range 500 {
		key, market := random.Uint64N(2), markets[random.IntN(len(markets))]
		order := frame.Op{Kind: frame.PlaceOrder, Market: markets[random.IntN(len(markets)-1)], Side: frame.Side(key), OrderID: random.Uint32N(12), Price: 10 + key, Lots: 1}
		switch random.IntN(12) {
		case 0, 1:
			s.force(key, starved(market, random.IntN(2))...)
		case 2, 3:
			s.send(key, frame.Op{Kind: frame.CancelAll, Market: market})
		case 4:
			order.TimeInForce, order.Price, order.Lots = frame.ImmediateOrCancel, 11-key, 2
			s.send(key, order)
		case 5:
			s.send(key, replacing(order, order.Price+2*key), frame.Op{Kind: frame.RevokeOtherKeys})
		case 6:
			s.post(frame.Sequenced, withWork(s.sequenced(key, order), exchange.OrderWork))
		default:
			s.send(key, order)
		}
		x.requireFinds(t, &finder, s.height)
	}
	_, did := x.replay(t)
	requireModelAgrees(t, setup, x)
	require.Subset(t, did.Outcomes, []exchange.Outcome{exchange.More, exchange.StillCancelling, exchange.OutOfWork, exchange.Unfilled})
	require.True(t, slices.ContainsFunc(did.Events, func(e exchange.Event) bool { return e.Kind == exchange.Filled }))
}
