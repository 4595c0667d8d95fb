package exchange_test

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
)

// The thief has two keys in two crowded markets. It forces transactions, takes over the owner's orders, and gets frames
// with little work, so that renewals and the final revocations leave ended orders in the books.
func TestTwoStolenKeysLoseNoMoreThanTheirGrantsAndNothingOnceRevoked(t *testing.T) { // M17
	const price, lots, budget, steps = 100, 30, 100, 2000
	setup, rich := testSetup, []exchange.Holding{{Asset: usd, Amount: funds}, {Asset: credit, Amount: funds}, {Asset: 2, Amount: funds}}
	setup.Room = exchange.Room{NewKeys: 2, Orders: 40, CrowdFee: 3, Outbox: 1}
	var nearest float64
	for seed := range uint64(30) {
		x, random := openWith(t, setup, rich, rich, rich, rich), rand.New(rand.NewPCG(seed, 0))
		worth := func() int64 { return int64(x.worth(1, price) + x.Balance(1, 2).Total()*price*10/1000) }
		send := func(key uint64, op frame.Op) []exchange.Outcome {
			p := sequenced(exchange.WorkOf(&op)+random.Uint32N(30), x.next(key, op))
			if entry, _ := x.Key(key); random.IntN(5) == 0 {
				p = frame.Placed{Kind: frame.Forced, Bytes: unsigned(key, entry.NextForced, op)}
			}
			p.First = true
			return x.apply(p)
		}
		x.setFees(uint16(seed%2)*frame.MaxFeeRate, uint16(seed%3)*frame.MaxFeeRate/2)
		x.expect(exchange.OK, 1, addKey(true), addKey(true))
		var allowed, lost int64
		for n := range steps {
			market, key, before := uint16(random.IntN(2)), []uint64{bot, otherBot, thief}[random.IntN(3)], worth()
			op := with(frame.TimeInForce(random.IntN(3)), in(market, buy(random.Uint32N(8), price-2+random.Uint64N(12), 1+random.Uint64N(6))))
			op.Side = frame.Side(random.IntN(2))
			if (op.Side == frame.Buy) == (key == thief) { // most prices favour the thief
				op.Price = 2*price - op.Price
			}
			switch {
			case n == steps*4/5:
				send(1, revoke(bot))
				send(1, revoke(otherBot))
				allowed = lost
			case n < 4 || n == steps/2:
				send(1, in(uint16(n%2), grant(bot+uint64(n/2%2), price, lots, budget)))
				allowed += budget
			case n%50 == 0:
				send(1, in(market, buy(op.OrderID, 1, 5)))
			default:
				ops := []frame.Op{op, op, replacing(with(frame.GoodTillCancelled, op)), in(market, cancel(op.OrderID))}
				send(key, ops[random.IntN(len(ops))])
				lost += before - worth()
				require.True(t, n < steps*4/5 || worth() == before, "seed %d: a revoked key's order traded", seed)
				require.LessOrEqual(t, lost, allowed, "seed %d", seed)
				if n < steps*4/5 {
					nearest = max(nearest, float64(lost)/float64(allowed))
				}
			}
		}
		x.audit()
	}
	require.Greater(t, nearest, 0.7, "no run came near the limit")
}
