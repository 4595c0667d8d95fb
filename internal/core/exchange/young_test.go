package exchange_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
)

func TestAFrameThatNamesAYoungKeyPaysForAllItsSignatures(t *testing.T) {
	const young, price = 4, 2 * exchange.YoungKeyWork
	both := func(x *venue, work uint32, first bool) []exchange.Outcome {
		p := sequenced(work, x.next(2, pay(3, usd, 1)), x.next(young, pay(3, usd, 1)))
		p.First = first
		return x.apply(p)
	}
	paid := []exchange.Outcome{exchange.OK, exchange.OK}
	x, old := open(t), openOld(t)
	for _, x := range []*venue{x, old} {
		x.expect(exchange.OK, 1, frame.Op{Kind: frame.AddKey, PublicKey: goodKey()})
	}
	require.Equal(t, paid, both(old, 4, true), "edition 0 asks nothing")

	require.Empty(t, both(x, price+7, true))
	require.Equal(t, exchange.NotAuthentic, x.log.Frames[0].Verdict)
	require.Equal(t, paid, both(x, price+8, false))
	require.Equal(t, paid[:1], x.apply(sequenced(4, x.next(2, pay(3, usd, 1)))), "other frames pay nothing")
	require.Equal(t, paid[:1], x.apply(frame.Placed{Kind: frame.Forced, Bytes: unsigned(young, 0, pay(3, usd, 1))}))
	require.Equal(t, paid, both(x, 8, true), "a block later it is old")
}
