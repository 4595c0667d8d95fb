package exchange_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/sys/knownbug"
	"github.com/tidewell/quayside/internal/user/devkeys/seeded"
)

var revokeOthers = frame.Op{Kind: frame.RevokeOtherKeys}

func about(kind frame.OpKind, owner uint64) frame.Op {
	return frame.Op{Kind: kind, PublicKey: [32]byte(seeded.PrivateKey(1, owner)[32:])}
}

func keepOrAdd(owner uint64) frame.Op {
	op := about(frame.KeepKey, owner)
	op.OrAdd = true
	return op
}

// addKeys gives account 1 so many entries of an owner's key, and returns the first.
func (x *venue) addKeys(owner uint64, count int) uint64 {
	first := x.KeyCount()
	for some := range slices.Chunk(slices.Repeat([]frame.Op{about(frame.AddKey, owner)}, count), 100) {
		x.expect(exchange.OK, 1, some...)
	}
	return first
}

func (x *venue) liveKeys(account uint64) (live []uint64) {
	for _, key := range x.Keys(account, 1<<20) {
		if !key.Revoked {
			live = append(live, key.Index)
		}
	}
	return live
}

func TestAPublicKeyIsRevokedUnderAllItsNumbers(t *testing.T) { // RU82
	x := open(t)
	first, other := x.addKeys(7, 2), x.addKeys(8, 1)
	x.expect(exchange.OK, first, sell(1, 100, 1))
	x.expect(exchange.OK, 1, about(frame.AddKey, 7), about(frame.RevokePublicKey, 7))
	require.Equal(t, []uint64{1, other}, x.liveKeys(1))
	require.Empty(t, x.Orders(1, 0))
	x.expect(exchange.OK, 1, about(frame.RevokePublicKey, 7))
	x.expect(exchange.OwnKey, other, about(frame.RevokePublicKey, 8))

	x.addKeys(9, 2100)
	x.expect(exchange.CutShort, 1, about(frame.RevokePublicKey, 8))
	x.audit()
}

func TestOneTransactionLeavesOnlyTheNamedKeysOfThousands(t *testing.T) { // AP5
	x := open(t)
	paper, thief := x.addKeys(7, 1), x.addKeys(8, 5000)
	x.expect(exchange.OK, thief, many(600, func(i uint32) frame.Op { return sell(i, 100, 1) })...)
	keep, phone := about(frame.KeepKey, 7), x.KeyCount()
	keep.Key = paper
	require.Equal(t, []exchange.Outcome{exchange.OK, exchange.OK, exchange.More}, x.do(1, keep, keepOrAdd(9), revokeOthers))
	require.Equal(t, []uint64{paper, phone}, x.liveKeys(1))
	for _, key := range []uint64{1, thief, phone - 1} {
		x.expect(exchange.KeyRevoked, key, pay(2, usd, 1))
	}
	x.expect(exchange.Unfilled, 2, with(frame.ImmediateOrCancel, buy(1, 100, 1)))

	before := x.Balance(1, usd)
	x.expect(exchange.OK, phone, keep, keepOrAdd(9), revokeOthers)
	require.Equal(t, before, x.Balance(1, usd), "a repeat costs nothing")
	x.expect(exchange.OK, phone, revokeOthers)
	require.Equal(t, []exchange.Outcome{exchange.NoSuchKey, exchange.OwnKey}, x.do(phone, keep, revokeOthers))
	require.Equal(t, []uint64{phone}, x.liveKeys(1))
	x.audit()
}

func TestAnAccountWithNoMoneyReplacesOneKeyAndIsNeverLeftWithout(t *testing.T) {
	x := openWith(t, testSetup, nil, nil)
	x.expect(exchange.OK, 1, keepOrAdd(7))
	require.Equal(t, []exchange.Outcome{exchange.InsufficientFee, exchange.OwnKey}, x.do(2, keepOrAdd(8), revokeOthers))
	require.Equal(t, []uint64{2}, x.liveKeys(1))

	x = open(t)
	bot, spare := about(frame.AddKey, 7), x.addKeys(8, 1)
	require.Equal(t, exchange.OwnKey, x.do(1, about(frame.KeepKey, 8), frame.Op{Kind: frame.RevokeKey, Key: spare}, revokeOthers)[2])
	bot.TradeOnly = true
	require.Equal(t, exchange.OwnKey, x.do(1, bot, about(frame.KeepKey, 7), revokeOthers)[2])
	require.Equal(t, []uint64{1, spare + 1}, x.liveKeys(1))
}

func TestRevokedGrantsAllowNothingThoughTheyAreFromEdition2(t *testing.T) {
	setup, rich := testSetup, []exchange.Holding{{Asset: usd, Amount: funds}}
	setup.Edition = 2
	x, add := openWith(t, setup, rich, rich), about(frame.AddKey, 7)
	const bot = 2
	add.TradeOnly = true
	x.expect(exchange.OK, 1, add)
	limit := frame.Op{Kind: frame.Grant, Key: bot, Price: 100, Lots: 10}
	x.expect(exchange.OK, 1, limit, limit, in(1, limit), in(1, limit))
	x.expect(exchange.OK, bot, buy(1, 100, 1), in(1, buy(1, 100, 1)))
	require.Empty(t, x.do(1, frame.Op{Kind: frame.RevokeGrants, Key: bot}), "edition 2 cannot read it")
	x.apply(upgradeTo(3, 0, frame.Changes{}))
	for _, market := range []uint16{0, 1, 0} {
		x.expect(exchange.OK, 1, frame.Op{Kind: frame.RevokeGrants, Key: bot}, in(market, limit))
		require.Empty(t, x.Orders(1, frame.AllMarkets))
		require.Len(t, x.Grants(bot), 1)
		x.expect(exchange.OK, bot, in(market, buy(1, 100, 1)))
		x.expect(exchange.NoGrant, bot, in(1-market, buy(1, 100, 1)))
	}
}

func TestAViewListsTheKeysThatWereRevokedSinceADay(t *testing.T) {
	x := open(t)
	first := x.addKeys(7, 3)
	x.expect(exchange.OK, 1, frame.Op{Kind: frame.RevokeKey, Key: first})
	x.height = exchange.DefaultDayBlocks + 1
	x.expect(exchange.OK, 1, frame.Op{Kind: frame.RevokeKey, Key: first + 1}, revokeOthers)
	require.Equal(t, []uint64{first + 2, first + 1}, x.RevokedAfter(x.height-1))
	require.Empty(t, x.RevokedAfter(2*x.height))
}

func TestTheLedgerCanEndTheGrantsOfAKeyThatWasLimitedSinceADay(t *testing.T) { // ER116
	x, add := open(t), about(frame.AddKey, 7)
	bot := x.KeyCount()
	add.TradeOnly = true
	x.expect(exchange.OK, 1, add)
	require.Empty(t, x.LimitedAfter(0))
	x.expect(exchange.OK, 1, frame.Op{Kind: frame.Grant, Key: bot, Price: 100, Lots: 10})
	require.Equal(t, []uint64{bot}, x.LimitedAfter(0))
	require.Empty(t, x.LimitedAfter(exchange.DefaultDayBlocks))
	x.change(frame.Changes{Revoke: 1 + bot, Keeper: 1 + bot})
	x.expect(exchange.NoGrant, bot, buy(1, 100, 1))
}

func TestAForcedOrderRestsButNeverTakes(t *testing.T) { // RU84
	x := open(t)
	x.expect(exchange.OK, 1, sell(1, 100, 5))
	forced := unsigned(2, 0, buy(1, 100, 1), with(frame.ImmediateOrCancel, buy(1, 100, 1)), buy(1, 99, 1), replacing(buy(1, 100, 1)))
	require.Equal(t, []exchange.Outcome{exchange.WouldCross, exchange.WouldCross, exchange.OK, exchange.WouldCross},
		x.apply(frame.Placed{Kind: frame.Forced, Bytes: forced}))
	require.EqualValues(t, 5, x.openLots(1, 1))
}

func TestAMarketBuyAtTheHighestPriceIsValuedAtItsSlippage(t *testing.T) { // RU104
	buyAtTheHighestPrice(t, exchange.Edition)
}

const marketBuyRefused = "the market buy is refused"

func TestUnderEdition2AMarketBuyAtTheHighestPriceIsValuedAtItsSlippage(t *testing.T) {
	knownbug.Expect(t, knownbug.Bug{ID: "RU104", Symptom: marketBuyRefused}, func(t *testing.T) { buyAtTheHighestPrice(t, 2) })
}

func buyAtTheHighestPrice(t *testing.T, edition uint32) {
	setup := testSetup
	setup.Edition = edition
	setup.Markets = []exchange.Market{{Base: credit, Lot: 1, Tick: 10_000_000}}
	x := openWith(t, setup, []exchange.Holding{{Asset: usd, Amount: 20 * funds}}, []exchange.Holding{{Asset: credit, Amount: 500}})
	x.expect(exchange.OK, 1, sell(1, 2500, 500))
	order := with(frame.ImmediateOrCancel, buy(1, exchange.MaxPrice, 500))
	x.expect(exchange.Overflow, 0, order)
	order.AtMarket, order.Slippage = true, 50
	require.Equal(t, []exchange.Outcome{exchange.OK}, x.do(0, order), marketBuyRefused)
	require.EqualValues(t, 500, x.Balance(0, credit).Available)
}
