package exchange_test

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/machine"
	"github.com/tidewell/quayside/internal/core/state"
)

type outcomes = []exchange.Outcome

// company is account 1. Ann has its first key, and Bob and Cy have keys with full rights too.
type company struct {
	*venue
	ann, bob, cy uint64
	steps        uint64
}

// The seeds of their keys, and of others'.
const bobs, cys, dees, clerks = 21, 22, 23, 24

var unguard = frame.Op{Kind: frame.Unguard}

func openCompany(t *testing.T) *company {
	setup, rich := testSetup, []exchange.Holding{{Asset: usd, Amount: funds}, {Asset: credit, Amount: funds}}
	setup.Edition, setup.ReferenceRoom = exchange.Edition, 32
	c := &company{venue: openWith(t, setup, rich, rich, rich), ann: 1}
	c.height = 10
	c.bob, c.cy = c.addKeys(bobs, 1), c.addKeys(cys, 1)
	return c
}

func openGuarded(t *testing.T) *company {
	c := openCompany(t)
	c.jointly(exchange.OK, about(frame.Guard, cys))
	return c
}

// plan links some transactions as steps.
func (c *company) plan(approver uint64, txs ...[]frame.Op) (steps [][]frame.Op) {
	var next [32]byte
	for i, ops := range slices.Backward(txs) {
		step := append([]frame.Op{{Kind: frame.UseApproval, Key: approver, Amount: c.steps + uint64(i) + 1, PublicKey: next}}, ops...)
		steps, next = slices.Insert(steps, 0, step), frame.StepHash(step)
	}
	c.steps += uint64(len(txs))
	return steps
}

func (c *company) approval(sender uint64, step []frame.Op) frame.Op {
	return frame.Op{Kind: frame.Approve, Key: sender, LastBlock: c.height + 100, PublicKey: frame.StepHash(step)}
}

// approved returns steps that an approver has let a sender send.
func (c *company) approved(sender, approver uint64, txs ...[]frame.Op) [][]frame.Op {
	steps := c.plan(approver, txs...)
	c.expect(exchange.OK, approver, c.approval(sender, steps[0]))
	return steps
}

// jointly has Ann send what Bob approves.
func (c *company) jointly(want exchange.Outcome, op frame.Op) {
	require.Equal(c.t, outcomes{exchange.OK, want}, c.do(c.ann, c.approved(c.ann, c.bob, []frame.Op{op})[0]...), op.Kind)
}

func (c *company) change(changes frame.Changes) {
	item := frame.UpgradeItem{Image: machine.ImageHash(), DayBlocks: 1, ReferenceRoom: 1, Changes: changes}
	c.apply(frame.Placed{Kind: frame.Upgrade, First: true, Bytes: item.Append(nil)})
}

func (c *company) force(key uint64, ops ...frame.Op) outcomes {
	k, _ := c.Key(key)
	return c.apply(frame.Placed{Kind: frame.Forced, First: true, Bytes: unsigned(key, k.NextForced, ops...)})
}

func payingKey(asset uint16, amount, fees uint64) frame.Op {
	op := about(frame.AddPayingKey, clerks)
	op.Asset, op.Amount, op.Lots = asset, amount, fees
	return op
}

func tradingKey(noLimit bool) frame.Op {
	op := about(frame.AddKey, dees)
	op.TradeOnly, op.NoLimit = true, noLimit
	return op
}

func (c *company) add(op frame.Op) uint64 {
	c.jointly(exchange.OK, op)
	return c.KeyCount() - 1
}

func underInvoice(n int, op frame.Op) frame.Op {
	op.Reference = frame.NewReference(fmt.Sprint("INV-", n))
	return op
}

// everyOperation has one of each kind, which would work for a key with the right. Its keys are a trading key and a full one.
func everyOperation(bot, full uint64) []frame.Op {
	return []frame.Op{
		pay(2, usd, 1), buy(1, 100, 1), cancel(1), cancelAll(0), withdraw(usd, 1), about(frame.OpenAccount, dees), about(frame.AddKey, dees),
		replacing(buy(1, 100, 1)), {Kind: frame.Grant, Key: bot, Price: 1, Lots: 1}, {Kind: frame.Sweep, Key: bot}, {Kind: frame.CancelAfter},
		{Kind: frame.RemoveEnded}, {Kind: frame.CollectFees}, {Kind: frame.HoldTrading}, {Kind: frame.ResumeTrading},
		about(frame.RevokePublicKey, 99), keepOrAdd(dees), revokeOthers, {Kind: frame.RevokeGrants, Key: bot}, {Kind: frame.RevokeKey, Key: 1000},
		payingKey(usd, 1, 0), {Kind: frame.Approve, Key: full, LastBlock: 1000}, {Kind: frame.UseApproval, Key: full, Amount: 1}, about(frame.Guard, dees), unguard,
		earmark(1, 1), release(2, 1, 1), giveBack(2, 1),
	}
}

func TestTheTableOfRightsHasEveryKindOfOperation(t *testing.T) {
	for tag := range 128 {
		kind := frame.OpKind(tag)
		defined := kind.String() != fmt.Sprintf("undefined(%d)", tag)
		require.Equal(t, defined, slices.ContainsFunc(everyOperation(0, 0), func(op frame.Op) bool { return op.Kind == kind }), kind)
	}
}

func TestAThiefWithOneKeyCanSendOnlyTheListedOperationsByEitherRoute(t *testing.T) {
	c := openGuarded(t)
	bot, clerk := c.add(tradingKey(false)), c.add(payingKey(usd, 100, 0))
	for key, want := range map[uint64][]string{
		c.cy:  {"cancel", "cancel_all", "sweep", "remove_ended", "collect_fees", "revoke_public_key", "revoke_grants", "revoke_key", "approve", "return_earmark"},
		clerk: {"transfer", "remove_ended", "collect_fees", "earmark", "release_earmark", "return_earmark"},
		bot:   {"place_order", "cancel", "cancel_all", "replace", "sweep", "cancel_after", "remove_ended", "collect_fees", "return_earmark"},
	} {
		for _, send := range []func(uint64, ...frame.Op) outcomes{c.do, c.force} {
			var passed []string
			for _, op := range everyOperation(bot, c.bob) {
				if outcome := send(key, op)[0]; outcome != exchange.NotAllowed && outcome != exchange.NotApproved {
					passed = append(passed, op.Kind.String())
				}
			}
			require.Equal(t, want, passed)
		}
	}
	require.EqualValues(t, funds+2, c.Balance(2, usd).Available, "the clerk's two payments")
	c.audit()
}

func TestOnlyAGuardChangesTheOwners(t *testing.T) {
	c := openGuarded(t)
	for _, op := range []frame.Op{
		{Kind: frame.RevokeKey, Key: c.cy}, about(frame.RevokePublicKey, cys), revokeOthers, keepOrAdd(dees), about(frame.AddKey, dees), tradingKey(true), buy(1, 100, 1),
	} {
		c.expect(exchange.NotAllowed, c.ann, op)
		c.jointly(exchange.NotAllowed, op)
	}
	require.Equal(t, []uint64{c.ann, c.bob, c.cy}, c.liveKeys(1))
}

func TestTwoOwnersReplaceTheThirdWhateverItDoes(t *testing.T) {
	c := openGuarded(t)
	c.jointly(exchange.OK, pay(2, usd, c.Balance(1, usd).Available))
	step := c.approved(c.ann, c.bob, []frame.Op{about(frame.Guard, dees)})[0]
	require.Equal(t, outcomes{exchange.OK, exchange.OK}, c.force(c.cy, about(frame.RevokePublicKey, dees), c.approval(c.ann, step[:1])))
	c.expect(exchange.OK, c.ann, step...)
	dee := c.KeyCount() - 1
	require.Equal(t, []uint64{c.ann, c.bob, dee}, c.liveKeys(1))
	c.expect(exchange.KeyRevoked, c.cy, cancelAll(0))
	c.expect(exchange.NotApproved, dee, pay(2, credit, 1))
	c.expect(exchange.OK, dee, c.approved(dee, c.ann, []frame.Op{pay(2, credit, 1)})[0]...)
}

func TestAGuardNeedsThreeDifferentPublicKeysAndAnApproval(t *testing.T) {
	c := openCompany(t)
	c.expect(exchange.NotApproved, c.ann, about(frame.Guard, cys))
	c.jointly(exchange.BadKey, about(frame.Guard, bobs))
	c.jointly(exchange.BadKey, frame.Op{Kind: frame.Guard, PublicKey: goodKey()})
	c.jointly(exchange.BadKey, frame.Op{Kind: frame.Guard, PublicKey: [32]byte{1}})

	second := c.addKeys(bobs, 1)
	step := c.plan(second, []frame.Op{about(frame.Guard, cys)})[0]
	c.expect(exchange.NoSuchKey, second, c.approval(c.bob, step))
	c.expect(exchange.NotApproved, c.bob, step...)

	step = c.approved(c.ann, c.bob, []frame.Op{{Kind: frame.RevokeKey, Key: c.bob}, about(frame.Guard, cys)})[0]
	require.Equal(t, outcomes{exchange.OK, exchange.OK, exchange.NotApproved}, c.do(c.ann, step...))
	c.expect(exchange.OK, c.ann, pay(2, usd, 1))
}

func TestAnApprovalServesOnlyItsSenderItsAccountAndItsTime(t *testing.T) {
	c := openGuarded(t)
	clerk := c.add(payingKey(usd, 100, 0))
	step := c.approved(c.ann, c.bob, []frame.Op{pay(2, usd, 5)})[0]
	for _, other := range []uint64{c.cy, c.bob, clerk, 2} {
		c.expect(exchange.NotApproved, other, step...)
	}
	c.expect(exchange.NoSuchKey, c.bob, c.approval(2, step))
	c.expect(exchange.NoSuchKey, c.bob, c.approval(clerk, step))
	late := c.approval(c.ann, step)
	c.height += 101
	c.expect(exchange.NotApproved, c.ann, step...)
	c.expect(exchange.Expired, c.bob, late)

	c.expect(exchange.OK, c.bob, c.approval(c.ann, step), frame.Op{Kind: frame.Approve, Key: c.ann, LastBlock: c.height})
	c.expect(exchange.NotApproved, c.ann, step...)
	c.expect(exchange.OK, c.bob, c.approval(c.ann, step))
	require.Equal(t, outcomes{exchange.OK, exchange.OK}, c.force(c.ann, step...))
}

func TestRowsCannotBeChangedSwappedRepeatedOrReordered(t *testing.T) {
	c := openGuarded(t)
	steps := c.approved(c.ann, c.bob, []frame.Op{pay(2, usd, 1), pay(0, usd, 2)}, []frame.Op{pay(2, usd, 10)}, []frame.Op{pay(2, usd, 100)})
	use, one, two := steps[0][0], steps[0][1], steps[0][2]
	skipping := use
	skipping.PublicKey = frame.StepHash(steps[2])
	for _, forged := range [][]frame.Op{
		steps[1], {use, two, one}, {use, one}, {use, one, two, two}, {use, pay(2, usd, 2), two}, {skipping, one, two},
	} {
		c.expect(exchange.NotApproved, c.ann, forged...)
	}
	for _, step := range steps {
		c.expect(exchange.OK, c.ann, step...)
		c.expect(exchange.NotApproved, c.ann, step...)
	}
	require.EqualValues(t, funds+111, c.Balance(2, usd).Available)
	_, open := c.Controls(c.bob).Approval(c.height)
	require.False(t, open)
}

func TestAStepRunsOnceHoweverOftenItIsApproved(t *testing.T) {
	c := openGuarded(t)
	step := c.approved(c.ann, c.bob, []frame.Op{withdraw(usd, 5)})[0]
	c.expect(exchange.OK, c.cy, c.approval(c.ann, step))
	c.expect(exchange.OK, c.ann, step...)
	c.expect(exchange.OK, c.bob, c.approval(c.ann, step))
	c.expect(exchange.NotApproved, c.ann, step...)
	step[0].Key = c.cy
	c.expect(exchange.NotApproved, c.ann, step...)
	require.Equal(t, step[0].Amount, c.Controls(c.ann).LastStep())
}

func TestAnOperatorCannotUseUpAnApprovalByDelayingOrStarvingItsStep(t *testing.T) {
	c := openGuarded(t)
	step := c.approved(c.ann, c.bob, []frame.Op{pay(2, usd, 5)})[0]
	key, _ := c.Key(c.ann)
	late := append(frame.AppendExpiringBody(nil, c.ann, key.NextSequence, c.height-1, step), make([]byte, frame.SignatureSize)...)
	require.Equal(t, outcomes{exchange.Expired, exchange.Expired}, c.apply(sequenced(frame.MaxFrameWork, late)))
	require.Empty(t, c.apply(sequenced(exchange.GrantWork, c.next(c.ann, step...))))
	c.expect(exchange.OK, c.ann, step...)
}

func TestAGuardEndsTheKeysOrdersAndGrantsThatWerePlantedBeforeIt(t *testing.T) {
	c := openCompany(t)
	planted, bot, limited := c.addKeys(dees, 1), c.add(tradingKey(true)), c.add(tradingKey(false))
	c.expect(exchange.OK, c.ann, frame.Op{Kind: frame.Grant, Key: limited, Price: 1, Lots: 1000})
	c.expect(exchange.OK, c.cy, many(1200, func(i uint32) frame.Op { return sell(i, 1, 1) })...)
	for i, key := range []uint64{planted, bot, limited} {
		c.expect(exchange.OK, key, sell(uint32(2000+i), 1, 1))
	}
	c.jointly(exchange.More, about(frame.Guard, cys))
	require.Equal(t, []uint64{c.ann, c.bob, c.cy}, c.liveKeys(1))

	c.jointly(exchange.More, unguard) // or Cy's orders would trade again
	c.expect(exchange.NotApproved, c.ann, pay(2, usd, 1))
	c.expect(exchange.Unfilled, 2, with(frame.ImmediateOrCancel, buy(1, 100, 1)))
	c.jointly(exchange.OK, unguard)
	require.EqualValues(t, funds, c.Balance(1, credit).Available)
	c.expect(exchange.OK, c.cy, pay(2, usd, 1), sell(1, 100, 1))
	c.expect(exchange.OK, 2, buy(1, 100, 1))
	c.audit()
}

func TestAGuardedAccountTradesOnlyWithinAnApprovedGrant(t *testing.T) {
	c := openGuarded(t)
	bot := c.add(tradingKey(false))
	c.expect(exchange.NoGrant, bot, sell(1, 1, 10))
	c.jointly(exchange.OK, frame.Op{Kind: frame.Grant, Key: bot, Price: 100, Lots: 10, Amount: 20})
	c.expect(exchange.OverBudget, bot, sell(1, 1, 10))
	c.expect(exchange.OK, bot, sell(1, 98, 10))
	c.expect(exchange.NotApproved, c.cy, frame.Op{Kind: frame.CancelAfter, LastBlock: c.height})
	c.expect(exchange.OK, c.cy, frame.Op{Kind: frame.CancelAfter, LastBlock: 1}) // as a forced cancel may
	c.expect(exchange.SwitchTripped, bot, sell(2, 100, 1))
	c.expect(exchange.OK, c.cy, frame.Op{Kind: frame.RevokeKey, Key: bot})
	require.Empty(t, c.Orders(1, 0))
}

func TestAClerkCannotPassItsDailyLimitBySplittingForcingOrAnotherAsset(t *testing.T) {
	c := openGuarded(t)
	c.jointly(exchange.NoSuchAsset, payingKey(9, 100, 0))
	c.jointly(exchange.ZeroAmount, payingKey(usd, 0, 0))
	clerk := c.add(payingKey(usd, 100, 0))
	c.expect(exchange.OverLimit, clerk, pay(2, usd, 101), pay(2, credit, 1), pay(2, usd, math.MaxUint64), underInvoice(1, pay(2, usd, 2*funds)))
	c.expect(exchange.OK, clerk, underInvoice(1, pay(2, usd, 40)), pay(1, usd, 30))
	require.Equal(t, outcomes{exchange.OK, exchange.OverLimit}, c.force(clerk, pay(2, usd, 30), pay(2, usd, 1)))
	c.expect(exchange.OK, 2, pay(1, usd, 70))
	c.expect(exchange.OverLimit, clerk, pay(2, usd, 1))
	c.expect(exchange.DuplicateReference, clerk, underInvoice(1, pay(2, usd, 40)))

	allowance, _ := c.Controls(clerk).Allowance(c.height)
	require.Equal(t, exchange.Allowance{Amount: 100, Spent: 100, NextDay: exchange.DefaultDayBlocks}, allowance)
	c.height = allowance.NextDay - 1
	c.expect(exchange.OverLimit, clerk, pay(2, usd, 1))
	c.height = 5 * allowance.NextDay
	c.expect(exchange.OverLimit, clerk, pay(2, usd, 101))
	c.expect(exchange.OK, clerk, pay(2, usd, 100))
	c.audit()
}

func TestAFailedPaymentCostsAClerkNothingOfItsLimit(t *testing.T) {
	c := openCompany(t)
	clerk := c.add(payingKey(credit, 2*funds, 0))
	c.expect(exchange.InsufficientFunds, clerk, pay(2, credit, funds+1), underInvoice(1, pay(2, credit, funds+1)))
	allowance, _ := c.Controls(clerk).Allowance(c.height)
	require.Zero(t, allowance.Spent)
}

func TestTheFeesThatAClerkBurnsCount(t *testing.T) {
	c := openGuarded(t)
	cash, other := c.add(payingKey(usd, 10, 1000)), c.add(payingKey(credit, 1000, 4))
	c.expect(exchange.OK, 2, many(16, func(i uint32) frame.Op { return underInvoice(int(i), pay(0, usd, 1)) })...) // the next cost 1, 2, 4 and 8
	before := c.Balance(1, usd).Available
	require.Equal(t, outcomes{exchange.OK, exchange.OK, exchange.OverLimit},
		c.do(other, underInvoice(1, pay(2, credit, 1)), underInvoice(2, pay(2, credit, 1)), underInvoice(3, pay(2, credit, 1))))
	require.Equal(t, outcomes{exchange.OverLimit, exchange.OK, exchange.OverLimit}, c.do(cash, underInvoice(4, pay(2, usd, 7)), underInvoice(4, pay(2, usd, 6)), pay(2, usd, 1)))
	require.EqualValues(t, 3+10, before-c.Balance(1, usd).Available)
}

func TestAPayingKeyNeverPassesForAFullOrATradingOne(t *testing.T) {
	c := openCompany(t)
	clerk := c.add(payingKey(usd, 100, 0))
	c.expect(exchange.NoSuchKey, c.ann, frame.Op{Kind: frame.Grant, Key: clerk, Price: 1, Lots: 1}, frame.Op{Kind: frame.RevokeGrants, Key: clerk})
	c.change(frame.Changes{Revoke: 1 + c.ann, Keeper: 1 + clerk})
	c.change(frame.Changes{Revoke: 1 + frame.GuardAgain + c.ann, Keeper: 1 + clerk})
	require.Equal(t, outcomes{exchange.OK, exchange.OwnKey}, c.do(c.ann, about(frame.KeepKey, clerks), revokeOthers))
	require.Equal(t, []uint64{c.ann, clerk}, c.liveKeys(1))

	c.bob = c.addKeys(bobs, 1)
	c.jointly(exchange.OK, about(frame.Guard, clerks))
	require.Equal(t, []uint64{c.ann, c.bob, c.bob + 1}, c.liveKeys(1), "it is added anew, as an owner")
}

func TestARestoreVoidsApprovalsAndLeavesTwoOwners(t *testing.T) {
	c := openGuarded(t)
	step := c.approved(c.ann, c.bob, []frame.Op{pay(2, usd, 5)})[0]
	c.change(frame.Changes{NextNumber: exchange.MaxAccounts + 1})
	c.expect(exchange.NotApproved, c.ann, step...)

	c.change(frame.Changes{Revoke: 1 + c.cy, Keeper: 1 + c.ann})
	c.change(frame.Changes{Revoke: 1 + c.bob, Keeper: 1 + c.ann})
	require.Equal(t, []uint64{c.ann, c.bob}, c.liveKeys(1))
	c.expect(exchange.NotApproved, c.ann, pay(2, usd, 1))
	c.jointly(exchange.OK, about(frame.Guard, dees))
	require.Len(t, c.liveKeys(1), 3)
}

func TestARestoreRepeatsAFirstGuardThatItHasLost(t *testing.T) {
	c := openCompany(t)
	bot := c.add(tradingKey(true))
	c.expect(exchange.OK, c.ann, sell(1, 1, 1))
	c.change(frame.Changes{Revoke: 1 + frame.GuardAgain + c.ann, Keeper: 1 + c.bob})
	require.Equal(t, []uint64{c.ann, c.bob, c.cy}, c.liveKeys(1))
	c.expect(exchange.NotApproved, c.ann, pay(2, usd, 1))
	c.expect(exchange.NotApproved, c.cy, pay(2, usd, 1))
	c.expect(exchange.KeyRevoked, bot, sell(2, 1, 1))
	c.expect(exchange.Unfilled, 2, with(frame.ImmediateOrCancel, buy(1, 100, 1)))
	c.jointly(exchange.OK, pay(2, usd, 1))
}

func TestOnlyAKeyThatUsesControlsHasACellForThem(t *testing.T) {
	c := openCompany(t)
	written := func() (cells int) {
		for key := range c.KeyCount() {
			if *c.host.State.Get(state.At(5, 3<<32+key)) != (state.Cell{}) {
				cells++
			}
		}
		return cells
	}
	for _, op := range everyOperation(0, 0) { // account 2 begins with one key, and so has nobody to approve for
		if op.Kind != frame.AddPayingKey {
			c.do(2, op)
		}
	}
	require.Zero(t, written())
	c.add(payingKey(usd, 1, 0))
	require.Equal(t, 3, written(), "the approver's, the sender's and the new key's")
}
