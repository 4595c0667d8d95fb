package exchange_test

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
)

// The company pays the carrier, and the judge is their arbiter. Each has the key of its own number.
const judge, shipper, carrier = 0, 1, 2

const lastDay, earmarkDay = 100, exchange.DefaultDayBlocks

func earmark(invoice int, amount uint64) frame.Op {
	return underInvoice(invoice, frame.Op{Kind: frame.Earmark, Account: carrier, Amount: amount, LastBlock: lastDay, Lots: 1 + judge})
}

func release(invoice int, remaining, amount uint64) frame.Op {
	return underInvoice(invoice, frame.Op{Kind: frame.ReleaseEarmark, Account: shipper, Lots: remaining, Amount: amount})
}

func giveBack(invoice int, remaining uint64) frame.Op {
	return underInvoice(invoice, frame.Op{Kind: frame.ReturnEarmark, Account: shipper, Lots: remaining})
}

func altered(op frame.Op, change func(*frame.Op)) frame.Op {
	change(&op)
	return op
}

// parts returns what remains, what has been released and what has been returned.
func (c *company) parts(invoice int) [3]uint64 {
	e := c.Earmark(shipper, earmark(invoice, 0).Reference)
	return [3]uint64{e.Remaining, e.Released, e.Returned}
}

func (c *company) asOperator(ops ...frame.Op) outcomes {
	return c.apply(sequenced(frame.MaxFrameWork, frame.OperatorTx(0, ops)))
}

func TestAnEarmarkIsHeldUntilItIsReleasedOrReturned(t *testing.T) {
	c := openCompany(t)
	before, totals := c.Balance(shipper, usd).Available, c.Totals()
	c.expect(exchange.OK, shipper, earmark(1, 900), buy(1, 5, 10))
	require.Equal(t, exchange.Balance{Available: before - 950, Held: 950}, c.Balance(shipper, usd))
	c.expect(exchange.InsufficientFunds, shipper, pay(judge, usd, before-949), withdraw(usd, before-949), buy(2, 1, before-949), earmark(2, before-949))
	c.expect(exchange.OK, shipper, cancelAll(frame.AllMarkets))
	c.audit()

	c.expect(exchange.OK, shipper, release(1, 900, 100))
	require.Equal(t, []exchange.Event{
		{Kind: exchange.Debited, Reason: exchange.ByTransfer, Account: shipper, Other: carrier, Amount: 100, After: before - 100},
		{Kind: exchange.Credited, Reason: exchange.ByTransfer, Account: carrier, Other: shipper, Amount: 100, After: funds + 100},
		{Kind: exchange.EarmarkNoted, Account: judge, Other: carrier, Amount: 100, After: funds, OtherOrderID: lastDay, Price: 900},
	}, c.log.Events)
	c.audit()

	c.expect(exchange.OK, judge, release(1, 800, 500), giveBack(1, 300))
	require.Equal(t, [3]uint64{0, 600, 300}, c.parts(1))
	require.Equal(t, exchange.Balance{Available: before - 600}, c.Balance(shipper, usd))
	require.Equal(t, exchange.Balance{Available: funds + 600}, c.Balance(carrier, usd))
	require.Equal(t, totals, c.Totals())
	c.audit()
}

func TestARefusedEarmarkNamesItsCauseAndChangesNothing(t *testing.T) {
	c := openCompany(t)
	c.expect(exchange.OK, shipper, underInvoice(2, pay(carrier, usd, 900)), underInvoice(3, pay(carrier, usd, 1)), earmark(4, 900))
	before := c.Balance(shipper, usd)
	for want, changes := range map[exchange.Outcome][]func(*frame.Op){
		exchange.NoSuchAsset:        {func(op *frame.Op) { op.Asset = 3 }},
		exchange.NoSuchAccount:      {func(op *frame.Op) { op.Account = 3 }, func(op *frame.Op) { op.Lots = 4 }, func(op *frame.Op) { op.Lots = 1 << 32 }},
		exchange.ZeroAmount:         {func(op *frame.Op) { op.Amount = 0 }},
		exchange.BadParty:           {func(op *frame.Op) { op.Account = shipper }, func(op *frame.Op) { op.Lots = 1 + shipper }, func(op *frame.Op) { op.Lots = 1 + carrier }},
		exchange.Expired:            {func(op *frame.Op) { op.LastBlock = c.height - 1 }},
		exchange.TooLong:            {func(op *frame.Op) { op.LastBlock = c.height + exchange.ReferenceDays*earmarkDay + 1 }},
		exchange.DuplicateReference: {func(op *frame.Op) { *op = earmark(2, 900) }},
		exchange.ReferenceConflict:  {func(op *frame.Op) { *op = earmark(3, 900) }},
		exchange.Earmarked:          {func(op *frame.Op) { *op = earmark(4, 900) }, func(op *frame.Op) { *op = earmark(4, 1) }},
		exchange.InsufficientFunds:  {func(op *frame.Op) { op.Amount = math.MaxUint64 }},
		exchange.NoSuchEarmark: {
			func(op *frame.Op) { *op = release(1, 900, 1) }, func(op *frame.Op) { *op = release(2, 900, 1) },
			func(op *frame.Op) { *op = release(4, 900, 1); op.Account += 1 << 32 },
		},
	} {
		for _, change := range changes {
			c.expect(want, shipper, altered(earmark(1, 900), change))
		}
	}
	c.expect(exchange.ZeroAmount, shipper, release(4, 900, 0))
	c.expect(exchange.InsufficientFunds, shipper, release(4, 900, 901))
	require.Equal(t, before, c.Balance(shipper, usd))
	require.EqualValues(t, 4, c.NextReference())
}

func TestOnlyItsPartiesCanSettleAnEarmarkUntilItRunsOut(t *testing.T) {
	c := openCompany(t)
	c.expect(exchange.OK, shipper, altered(earmark(1, 900), func(op *frame.Op) { op.Lots = 0 }), earmark(2, 900))
	c.height = lastDay
	c.expect(exchange.NotAllowed, carrier, release(1, 900, 900), release(2, 900, 900))
	c.expect(exchange.NotAllowed, judge, release(1, 900, 900), giveBack(1, 900))
	c.expect(exchange.NotAllowed, shipper, giveBack(1, 900), giveBack(2, 900))
	require.Equal(t, outcomes{exchange.NotAllowed, exchange.NotAllowed}, c.asOperator(release(1, 900, 900), giveBack(1, 900)), "it is no missing arbiter")
	c.expect(exchange.OK, carrier, giveBack(2, 900))

	c.height++
	c.expect(exchange.OK, shipper, release(1, 900, 1))
	require.Equal(t, outcomes{exchange.OK, exchange.EarmarkChanged}, c.asOperator(giveBack(1, 900), giveBack(1, 900)), "a last unit cannot hold off the return")
	require.Equal(t, [3]uint64{0, 1, 899}, c.parts(1))
	c.audit()
}

func TestARepeatedReleaseOrReturnDoesNothing(t *testing.T) {
	c := openCompany(t)
	c.expect(exchange.OK, shipper, earmark(1, 900), release(1, 900, 300))
	c.expect(exchange.EarmarkChanged, c.bob, release(1, 900, 300))
	require.Equal(t, outcomes{exchange.EarmarkChanged, exchange.EarmarkChanged}, c.force(judge, release(1, 900, 600), giveBack(1, 300)), "half a split")
	c.expect(exchange.OK, judge, giveBack(1, 600))
	c.expect(exchange.EarmarkChanged, judge, giveBack(1, 600), release(1, 600, 1))
	c.expect(exchange.ZeroAmount, judge, giveBack(1, 0))
	c.expect(exchange.InsufficientFunds, judge, release(1, 0, 1))
	require.Equal(t, [3]uint64{0, 300, 600}, c.parts(1))
}

func TestAReturnedInvoiceNeverLooksPaid(t *testing.T) {
	c := openCompany(t)
	c.expect(exchange.OK, shipper, earmark(1, 900))
	c.expect(exchange.OK, carrier, giveBack(1, 900))
	c.expect(exchange.Earmarked, shipper, underInvoice(1, pay(carrier, usd, 900)))
	paid, _ := c.Reference(shipper, earmark(1, 0).Reference)
	listed, _ := c.ListReferences(shipper, 0, 10)
	require.Zero(t, paid.Amount)
	require.Equal(t, paid, listed[0].Payment)
}

func TestAnEarmarkAndAPaymentCannotSpellOneInvoiceTwice(t *testing.T) {
	c := openCompany(t)
	aliased := func(op *frame.Op) { op.Aliases = frame.Aliases{Names: [3]uint64{7}, Count: 1} }
	c.expect(exchange.OK, shipper, altered(earmark(1, 900), aliased), altered(underInvoice(2, pay(carrier, usd, 5)), aliased))
	c.expect(exchange.SimilarReference, shipper, altered(underInvoice(3, pay(carrier, usd, 900)), aliased), altered(earmark(4, 5), aliased))
}

func TestAClerksEarmarksAndReleasesAllCountAndReturnsRefillNothing(t *testing.T) {
	c := openCompany(t)
	c.expect(exchange.OK, shipper, payingKey(usd, 100, 0), earmark(9, 5000), altered(earmark(8, 5), func(op *frame.Op) { op.Asset = credit }))
	clerk := c.KeyCount() - 1
	c.expect(exchange.OverLimit, clerk, earmark(1, 101), release(9, 5000, 101), release(8, 5, 1))
	c.expect(exchange.OK, clerk, earmark(1, 40), release(1, 40, 30))
	c.expect(exchange.OK, carrier, giveBack(1, 10))
	c.expect(exchange.OverLimit, clerk, earmark(2, 31), release(9, 5000, 31), pay(carrier, usd, 31))
	c.expect(exchange.OK, clerk, release(9, 5000, 30))
	c.audit()
}

func TestAThiefWithOneKeyCannotGiveAwayWhatIsEarmarked(t *testing.T) {
	c := openGuarded(t)
	bot, clerk := c.add(tradingKey(false)), c.add(payingKey(usd, 100, 0))
	incoming := func(op frame.Op) frame.Op { return altered(op, func(op *frame.Op) { op.Account = carrier }) }
	c.jointly(exchange.OK, earmark(1, 900))
	c.expect(exchange.OK, carrier, altered(earmark(2, 900), func(op *frame.Op) { op.Account = shipper }),
		altered(earmark(3, 900), func(op *frame.Op) { op.Account, op.Lots = judge, 1+shipper }))
	attempts := []frame.Op{earmark(4, 900), release(1, 900, 900), incoming(giveBack(2, 900)), incoming(release(3, 900, 900)), incoming(giveBack(3, 900))}
	const limit, barred = exchange.OverLimit, exchange.NotAllowed
	for key, want := range map[uint64]outcomes{
		c.cy: slices.Repeat(outcomes{exchange.NotApproved}, 5), bot: slices.Repeat(outcomes{barred}, 5), clerk: {limit, limit, barred, limit, barred},
	} {
		require.Equal(t, want, c.do(key, attempts...))
		require.Equal(t, want, c.force(key, attempts...))
	}
	for _, op := range attempts[:4] {
		c.jointly(exchange.OK, op)
	}
	c.height = lastDay + 1
	c.expect(exchange.OK, c.cy, giveBack(4, 900))
	c.audit()
}

func TestTheOperatorCanNeitherHastenNorBlockAReturn(t *testing.T) {
	c := openCompany(t)
	c.expect(exchange.OK, shipper, earmark(1, 900))
	c.height = lastDay + 50
	pause := frame.UpgradeItem{Image: [32]byte{1}, DayBlocks: 1, ReferenceRoom: 1, TradesFrom: c.height + 60}
	c.apply(frame.Placed{Kind: frame.Upgrade, First: true, Bytes: pause.Append(nil)})
	c.height += 59
	require.Equal(t, outcomes{exchange.NotAllowed, exchange.OK}, c.asOperator(giveBack(1, 900), frame.Op{Kind: frame.HoldTrading}))
	require.Equal(t, outcomes{exchange.OK}, c.force(judge, release(1, 900, 600)))
	c.height++
	require.Equal(t, outcomes{exchange.OK}, c.force(shipper, giveBack(1, 300)))
	require.Equal(t, [3]uint64{0, 600, 300}, c.parts(1))
}

func TestEarmarksPayForTwoPlacesOfTheReferencesRoom(t *testing.T) {
	c := openCompany(t)
	c.expect(exchange.OK, shipper, underInvoice(99, pay(carrier, usd, 1)))
	for n := range 15 {
		_, fee := c.References()
		if burned := c.burned; fee > 0 {
			c.expect(exchange.StateFull, shipper, altered(earmark(n, 1), func(op *frame.Op) { op.Capped, op.MaxFee = true, 2*fee-1 }))
			c.expect(exchange.OK, shipper, earmark(n, 1))
			require.Equal(t, burned+2*fee, c.burned)
		} else {
			c.expect(exchange.OK, shipper, earmark(n, 1))
		}
	}
	room, _ := c.References()
	require.Equal(t, exchange.Usage{Used: 31, Limit: 32}, room)
	c.expect(exchange.StateFull, shipper, earmark(15, 1))
	c.audit()
}

func TestAnEarmarkThatHoldsMoneyIsNeverForgotten(t *testing.T) {
	c := openCompany(t)
	c.expect(exchange.OK, shipper, earmark(1, 900))
	c.height = (exchange.ReferenceDays + 1) * earmarkDay
	c.expect(exchange.Earmarked, shipper, underInvoice(1, pay(carrier, usd, 900)))
	c.expect(exchange.OK, shipper, giveBack(1, 900), underInvoice(1, pay(carrier, usd, 900)))
	room, _ := c.References()
	require.EqualValues(t, 1, room.Used)
	c.expect(exchange.NoSuchEarmark, shipper, release(1, 900, 900))
	c.audit()
}

func TestAnEarlierEditionSkipsAFrameWithAnEarmark(t *testing.T) {
	setup := testSetup
	setup.Edition = frame.EarmarksEdition - 1
	x := openWith(t, setup, nil, []exchange.Holding{{Amount: funds}}, nil)
	for _, op := range []frame.Op{earmark(1, 900), release(1, 900, 1), giveBack(1, 900)} {
		require.Empty(t, x.do(shipper, op))
		require.Equal(t, exchange.Malformed, x.log.Frames[0].Verdict)
	}
}

// The ring turns many times, and some of the accounts share a chain.
func TestEachPartyListsExactlyItsEarmarksAndHoldsCoverThem(t *testing.T) {
	c, random := openCompany(t), rand.New(rand.NewPCG(1, 2))
	c.change(frame.Changes{NextNumber: 1 << 20})
	keys := map[uint64]uint64{0: 0, 1: 1, 2: 2}
	for n := range uint64(2) {
		keys[1<<20+n] = c.KeyCount()
		c.deposit(frame.DepositItem{Account: frame.NewAccount, PublicKey: about(frame.AddKey, 40+n).PublicKey, Amount: funds})
	}
	accounts, totals, made := []uint64{0, 1, 2, 1 << 20, 1<<20 + 1}, c.Totals(), 0
	for n := range 600 {
		c.height += random.Uint64N(15 * earmarkDay)
		parties := random.Perm(len(accounts))
		op := earmark(n, 1+random.Uint64N(900))
		op.Account, op.Lots, op.LastBlock = accounts[parties[1]], (1+accounts[parties[2]])*random.Uint64N(2), c.height+random.Uint64N(90*earmarkDay)
		if random.IntN(4) == 0 {
			op = underInvoice(n, pay(op.Account, usd, 1))
		}
		if c.do(keys[accounts[parties[0]]], op)[0] == exchange.OK && op.Kind == frame.Earmark {
			made++
		}
		want, held := map[uint64][]*exchange.Earmark{}, map[uint64]uint64{}
		for number := c.OldestReference(); number < c.NextReference(); number++ {
			if e := c.EarmarkNumbered(number); e != nil {
				kind := []frame.OpKind{frame.ReleaseEarmark, frame.ReturnEarmark}[random.IntN(2)]
				c.do(keys[accounts[random.IntN(len(accounts))]], frame.Op{Kind: kind, Account: e.Payer, Reference: e.Reference, Lots: e.Remaining, Amount: e.Remaining / 2})
				e = c.EarmarkNumbered(number)
				held[e.Payer] += e.Remaining
				for _, party := range []uint64{e.Payer, e.Payee, e.Arbiter} {
					want[party] = slices.Insert(want[party], 0, e)
				}
			}
		}
		sum := c.burned
		for _, account := range accounts {
			var got []*exchange.Earmark
			for from, more := uint64(0), true; more; { // in pages of one
				read := 0
				more = false
				for number, e := range c.Earmarks(account, from) {
					if read++; read > 1 {
						from, more = number+1, true
						break
					} else if e != nil {
						got = append(got, e)
					}
				}
			}
			require.Equal(t, want[account], got)
			require.Equal(t, held[account], c.Balance(account, usd).Held)
			sum += c.Balance(account, usd).Total()
		}
		require.Equal(t, totals[usd], sum)
	}
	require.Equal(t, totals, c.Totals())
	require.Greater(t, made, 300)
}
