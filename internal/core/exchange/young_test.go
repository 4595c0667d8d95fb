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
	paid, add := []exchange.Outcome{exchange.OK, exchange.OK}, frame.Op{Kind: frame.AddKey, PublicKey: goodKey()}
	old := openOld(t)
	old.expect(exchange.OK, 1, add)
	require.Equal(t, paid, both(old, 4, true), "edition 0 asks nothing")

	atEachPrices(t, func(t *testing.T, p prices) {
		x, fixed := openOn(t, p.edition), 2*p.transfer
		x.expect(exchange.OK, 1, add)
		require.Empty(t, both(x, price+fixed-1, true))
		require.Equal(t, exchange.NotAuthentic, x.log.Frames[0].Verdict)
		require.Equal(t, paid, both(x, price+fixed, false))
		require.Equal(t, paid[:1], x.apply(sequenced(p.transfer, x.next(2, pay(3, usd, 1)))), "other frames pay nothing")
		require.Equal(t, paid[:1], x.apply(frame.Placed{Kind: frame.Forced, Bytes: unsigned(young, 0, pay(3, usd, 1))}))
		if p.edition > lastUnpriced {
			require.Empty(t, both(x, price+fixed-1, true), "it is young for one more first frame")
		}
		require.Equal(t, paid, both(x, fixed, true), "a block later it is old")
	})
}
