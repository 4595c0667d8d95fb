package exchange_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
)

// openWithAsks gives account 1 so many asks in each market, from market 0 on.
func openWithAsks(t *testing.T, counts ...int) *venue {
	setup, rich := testSetup, []exchange.Holding{{Asset: usd, Amount: funds}, {Asset: credit, Amount: funds}, {Asset: 2, Amount: funds}}
	setup.Edition = 4
	x := openWith(t, setup, rich, rich, rich)
	for market, count := range counts {
		x.expect(exchange.OK, 1, many(count, func(i uint32) frame.Op { return in(uint16(market), sell(i, 100, 1)) })...)
	}
	return x
}

func TestAForcedCancelAllEndsTheOrdersThatItCannotRemove(t *testing.T) { // MK63
	x := openWithAsks(t, 1100, 1)
	require.Equal(t, outcomes{exchange.More}, x.forceOps(1, cancelAll(0)))
	require.Len(t, x.ended().Of(1), 77)
	x.expect(exchange.StillCancelling, 1, sell(5000, 100, 1))
	x.expect(exchange.NoSuchOrder, 1, replacing(sell(1099, 101, 1)))
	x.expect(exchange.OK, 1, in(1, sell(5000, 100, 1)))
	x.expect(exchange.OK, 2, in(1, ioc(buy(1, 100, 1))))
	x.expect(exchange.Unfilled, 2, ioc(buy(1, 100, 1)))
	require.Equal(t, exchange.ByCancel, x.events(exchange.Cancelled)[0].Reason)

	x.expect(exchange.OK, 1, sell(5000, 100, 1))
	require.Zero(t, x.sweep())
	x.expect(exchange.OK, 2, ioc(buy(1, 100, 1)))
	x.audit()
}

func TestASequencedCancelAllEndsOnlyWhatItRemoves(t *testing.T) {
	x := openWithAsks(t, 1100)
	x.expect(exchange.More, 1, cancelAll(0))
	require.Zero(t, x.sweep())
}

func TestASecondUnfinishedCancelRevivesNoOrder(t *testing.T) { // MK63
	x := openWithAsks(t, 1100, 1030)
	require.Equal(t, outcomes{exchange.More}, x.forceOps(1, cancelAll(0)))
	require.Equal(t, outcomes{exchange.More}, x.forceOps(1, cancelAll(1)))
	x.expect(exchange.Unfilled, 2, ioc(buy(1, 100, 1)))
	x.expect(exchange.StillCancelling, 1, sell(1, 100, 1))
	require.Equal(t, 7, x.sweep())
	x.expect(exchange.OK, 1, sell(1, 100, 1), in(1, sell(1, 100, 1)))
	require.Zero(t, x.sweep())
}

func TestAFinishedCancelDoesNotWidenTheNext(t *testing.T) { // MK63
	x := openWithAsks(t, 1100, 1030)
	require.Equal(t, outcomes{exchange.More}, x.forceOps(1, cancelAll(0)))
	require.Equal(t, 77, x.sweep())
	require.Equal(t, outcomes{exchange.More}, x.forceOps(1, cancelAll(1)))
	x.expect(exchange.OK, 1, sell(1, 100, 1))
	require.Equal(t, 7, x.sweep())
}
