package machine

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/state"
	"github.com/tidewell/quayside/internal/lab/workload"
	"github.com/tidewell/quayside/internal/user/devkeys/seeded"
)

// officers is how many public keys the companies share, so that they often repeat one.
const officers = 5

// companies draws the transactions of accounts that guard themselves, add clerks, and approve and send plans, rightly and wrongly.
type companies struct {
	*venue
	exchange.View
	random *rand.Rand
	plans  map[uint64][][]frame.Op // by sender, the steps that are left
	step   uint64
	sent   []frame.Op
	mostly func(signer exchange.Key) frame.Op // draws half of the operations, unless it is nil
}

func (c *companies) keys(account uint64) []exchange.Key {
	keys := c.Keys(account, 1000)
	if c.random.IntN(20) > 0 {
		keys = slices.DeleteFunc(keys, func(key exchange.Key) bool { return key.Revoked })
	}
	return keys
}

func (c *companies) anyKey(account uint64, full bool) exchange.Key {
	keys := c.keys(account)
	if full {
		keys = slices.DeleteFunc(keys, func(key exchange.Key) bool { return !key.HasFullRights() })
	}
	return keys[c.random.IntN(len(keys))]
}

func (c *companies) op(signer exchange.Key) frame.Op {
	if c.mostly != nil && c.random.IntN(2) == 0 {
		return c.mostly(signer)
	}
	n, public := c.random.Uint64N, publicKey(c.random.Uint64N(officers))
	switch roll := n(40); {
	case roll < 6 || signer.Paying && roll < 34:
		op := frame.Op{Kind: frame.Transfer, Asset: uint16(n(2)), Account: n(3), Amount: n(30)}
		if n(2) == 0 {
			op.Reference = frame.NewReference(fmt.Sprint(n(60)))
		}
		return op
	case roll < 9:
		return frame.Op{Kind: frame.AddPayingKey, PublicKey: public, Asset: uint16(n(9) / 4 * (1 + 8*n(2))), Amount: n(5) * 20, Lots: n(40)}
	case roll < 11:
		return frame.Op{Kind: frame.AddKey, PublicKey: public}
	case roll < 13:
		return frame.Op{Kind: frame.Guard, PublicKey: public, Key: c.anyKey(signer.Account, true).Index}
	case roll < 15:
		return frame.Op{Kind: frame.Unguard}
	case roll < 16:
		return frame.Op{Kind: frame.Withdraw, PublicKey: public, Amount: 1}
	case roll < 19:
		op := changeOfKeys(c.random, c.keys(signer.Account))
		if op.Kind == frame.RevokeOtherKeys && n(3) > 0 {
			return frame.Op{Kind: frame.RevokeKey, Key: c.anyKey(signer.Account, false).Index}
		}
		return op
	}
	return workload.Dealing{Random: c.random, View: c.View, PublicKey: public, Height: c.height}.Op(signer.Account)
}

func (c *companies) ops(signer exchange.Key) (ops []frame.Op) {
	for range 1 + c.random.IntN(5) {
		ops = append(ops, c.op(signer))
	}
	return ops
}

// propose returns an approval of a new plan, whose numbers are sometimes used.
func (c *companies) propose(approver exchange.Key) frame.Op {
	sender := c.anyKey(approver.Account, c.random.IntN(10) > 0)
	steps, next := make([][]frame.Op, 1+c.random.IntN(3)), [32]byte{}
	c.step += 3
	for i := range slices.Backward(steps) {
		number := c.step + uint64(i)
		if c.random.IntN(20) == 0 {
			number = c.Controls(sender.Index).LastStep()
		}
		steps[i] = append([]frame.Op{{Kind: frame.UseApproval, Key: approver.Index, Amount: number, PublicKey: next}}, c.ops(sender)...)
		next = frame.StepHash(steps[i])
	}
	c.plans[sender.Index] = steps
	return frame.Op{Kind: frame.Approve, Key: sender.Index, LastBlock: c.height + c.random.Uint64N(40) - 1, PublicKey: next}
}

func (c *companies) next() (exchange.Key, []frame.Op) {
	account := c.random.Uint64N(2)
	for _, sender := range c.keys(account) {
		if steps := c.plans[sender.Index]; len(steps) > 0 && c.random.IntN(3) > 0 {
			switch c.random.IntN(12) {
			case 0:
				return c.anyKey(account, false), steps[0]
			case 1:
				return sender, append(slices.Clone(steps[0]), c.op(sender))
			case 2: // so that it is sent twice
			default:
				c.plans[sender.Index] = steps[1:]
			}
			return sender, steps[0]
		}
	}
	if c.random.IntN(3) == 0 {
		approver := c.anyKey(account, c.random.IntN(10) > 0)
		return approver, []frame.Op{c.propose(approver)}
	}
	signer := c.anyKey(account, false)
	return signer, c.ops(signer)
}

func (c *companies) frame() frame.Placed {
	p := frame.Placed{First: true, Height: c.height}
	if c.random.IntN(30) == 0 {
		account := c.random.Uint64N(2)
		item := frame.UpgradeItem{Image: Guest().Hash(), DayBlocks: 8, ReferenceRoom: 48, NextNumber: c.AccountCount() * c.random.Uint64N(3) / 2}
		item.Revoke, item.Keeper = 1+c.anyKey(account, false).Index+frame.GuardAgain*c.random.Uint64N(2), 1+c.anyKey(account, false).Index
		p.Kind, p.Bytes = frame.Upgrade, item.Append(nil)
		return p
	}
	key, ops := c.next()
	c.sent = append(c.sent, ops...)
	seed := uint64(0)
	for publicKey(seed) != key.PublicKey {
		seed++
	}
	if c.random.IntN(5) == 0 {
		p.Kind, p.Bytes = frame.Forced, frame.Sign(seeded.PrivateKey(1, seed), testChain, frame.DomainForced, key.Index, key.NextForced, ops)
		return p
	}
	tx := frame.Sign(seeded.PrivateKey(1, seed), testChain, frame.DomainSequenced, key.Index, key.NextSequence, ops)
	work := exchange.FixedWork(new(must(frame.ParseTx(tx)).Entry)) + exchange.YoungKeyWork + c.random.Uint32N(1<<c.random.IntN(9))
	p.Bytes = aggregate([][]byte{tx}, [][32]byte{key.PublicKey}, work)
	return p
}

// requireSound holds each account to what its owners rely on.
func (c *companies) requireSound(t *testing.T) {
	for account := range uint64(2) {
		keys := slices.DeleteFunc(c.Keys(account, 1000), func(key exchange.Key) bool { return key.Revoked })
		full, owners, unlimited := 0, map[[32]byte]bool{}, false
		for _, key := range keys {
			if unlimited = unlimited || key.TradeOnly && !key.Limited; key.HasFullRights() {
				full++
			}
			if key.Owner {
				owners[key.PublicKey] = true
			}
		}
		require.NotZero(t, full)
		require.True(t, len(owners) == 0 || len(owners) == full && full >= 2 && full <= 3 && !unlimited, "%+v", keys)
	}
}

// runCompanies returns each kind of operation with each outcome that it had.
func runCompanies(t *testing.T, seed uint64, frames int) map[string]bool {
	setup := testSetup(exchange.Room{NewKeys: 2000, Orders: 90, CrowdFee: 5, Outbox: 1000})
	setup.Edition, setup.DayBlocks, setup.ReferenceRoom = exchange.Edition, 8, 48
	x := newExchangeWith(setup, slices.Repeat([][32]byte{publicKey(0)}, 2))
	c := &companies{venue: x, View: exchange.NewView(x.host.State), random: rand.New(rand.NewPCG(seed, 4)), plans: map[uint64][][]frame.Op{}}
	var finder exchange.Finder
	for range frames {
		c.height++
		x.add(c.frame(), true)
		x.requireFinds(t, &finder, c.height)
		c.requireSound(t)
	}
	_, did := x.replay(t)
	requireModelAgrees(t, setup, x)
	require.Len(t, did.Outcomes, len(c.sent))
	seen := map[string]bool{}
	for i, op := range c.sent {
		seen[op.Kind.String()+" "+did.Outcomes[i].String()] = true
	}
	return seen
}

func TestGuestNativeAndModelAgreeOnSpendingControls(t *testing.T) {
	seen := map[string]bool{}
	for seed := range uint64(4) {
		for pair := range runCompanies(t, seed, 1200) {
			seen[pair] = true
		}
	}
	for _, want := range []string{
		"add_paying_key ok", "add_paying_key no_such_asset", "add_paying_key zero_amount", "add_paying_key not_approved", "approve ok", "approve no_such_key",
		"approve expired", "approve not_allowed", "use_approval ok", "use_approval not_approved", "guard ok", "guard more", "guard bad_key", "guard not_approved",
		"unguard ok", "unguard more", "transfer over_limit", "transfer not_approved", "withdraw not_approved", "revoke_key not_allowed", "place_order not_allowed",
	} {
		assert.True(t, seen[want], want)
	}
}

func FuzzSpendingControls(f *testing.F) {
	f.Add(uint64(4))
	f.Fuzz(func(t *testing.T, seed uint64) { runCompanies(t, seed, 300) })
}

// Each case fails if one of the rules' switches is stuck, either way.
func TestEachSwitchOfSpendingControlsGivesItsImagesRoots(t *testing.T) {
	type outcomes = []exchange.Outcome
	const ok = exchange.OK
	for name, c := range map[string]struct {
		write         func(script)
		before, after outcomes
	}{
		"a frame with a new operation is read": {
			func(s script) { s.send(0, frame.Op{Kind: frame.AddPayingKey, PublicKey: publicKey(0), Amount: 1}) },
			outcomes{}, outcomes{ok},
		},
		"the ledger guards an account again": {
			func(s script) {
				s.send(0, frame.Op{Kind: frame.AddKey, PublicKey: publicKey(1)})
				s.upgrade(s.Edition(), frame.Changes{Revoke: 1 + frame.GuardAgain, Keeper: 1 + addedKey})
				s.send(0, frame.Op{Kind: frame.Transfer, Account: 1, Amount: 1})
			},
			outcomes{ok, ok}, outcomes{ok, exchange.NotApproved},
		},
		"a balance of exactly the fee leaves": { // PR1
			func(s script) {
				fee := s.Setup().Fees.Withdrawal
				s.send(0, frame.Op{Kind: frame.Transfer, Account: 1, Amount: s.Balance(0, 0).Available - fee})
				s.send(0, frame.Op{Kind: frame.Withdraw, PublicKey: publicKey(0), Amount: fee})
			},
			outcomes{ok, exchange.InsufficientFee}, outcomes{ok, ok},
		},
	} {
		t.Run(name, func(t *testing.T) {
			for edition, want := range map[uint32]outcomes{frame.ControlsEdition - 1: c.before, frame.ControlsEdition: c.after} {
				x := newExchangeWith(setupOf(edition), slices.Repeat([][32]byte{publicKey(0)}, 2))
				c.write(script{x, exchange.NewView(x.host.State)})
				_, did := x.replay(t)
				requireModelAgrees(t, setupOf(edition), x)
				require.Equal(t, want, did.Outcomes, "edition %d", edition)
			}
		})
	}
}

// approvedSteps gives each of the first accounts 16 more keys, and has the oldest of those approve a step for the account's first key.
func (x *venue) approvedSteps(count int, ops ...frame.Op) (txs [][]frame.Op) {
	for account := range uint64(count) {
		approver := exchange.NewView(x.host.State).KeyCount()
		x.addKeys(account, 16)
		x.host.NewBlock()
		step := append([]frame.Op{{Kind: frame.UseApproval, Key: approver, Amount: 1}}, ops...)
		x.forced(approver, []frame.Op{{Kind: frame.Approve, Key: account, LastBlock: 1, PublicKey: frame.StepHash(step)}})
		txs = append(txs, step)
	}
	return txs
}

func TestHeaviestSpendingControlsFitTheStepLimit(t *testing.T) {
	longest := frame.Op{Kind: frame.Transfer, Account: 9, Amount: 1 << 40, Reference: frame.NewReference(strings.Repeat("1", frame.MaxReferenceText))}
	for name, prepare := range map[string]func(*venue) [][]frame.Op{
		"guards that seek and add their third key": func(x *venue) [][]frame.Op {
			return x.approvedSteps(128, frame.Op{Kind: frame.Guard, PublicKey: publicKey(2)})
		},
		"unguards":    func(x *venue) [][]frame.Op { return x.approvedSteps(128, frame.Op{Kind: frame.Unguard}) },
		"empty steps": func(x *venue) [][]frame.Op { return x.approvedSteps(220) },
		"one step of the most bytes": func(x *venue) [][]frame.Op {
			ops := slices.Repeat([]frame.Op{longest}, 254)
			for i := range ops {
				ops[i].Reference = frame.NewReference(fmt.Sprintf("%036d", i))
			}
			return x.approvedSteps(1, ops...)
		},
		"paying keys": func(*venue) [][]frame.Op {
			return fill(50, always(frame.Op{Kind: frame.AddPayingKey, PublicKey: publicKey(1), Amount: 1}))
		},
		"a paying key's transfers": func(x *venue) [][]frame.Op {
			txs := fill(frame.MaxOps, func(n int) frame.Op {
				return frame.Op{Kind: frame.Transfer, Asset: 7, Account: uint64(n * 5 % heavyAccounts), Amount: 1}
			})
			txs[0][0].Reference = frame.NewReference("1") // so that it is not tried as a turn, under an edition that has no paying keys
			for account := range uint64(len(txs)) {       // its first key becomes a copy of the new one
				added := exchange.NewView(x.host.State).KeyCount()
				x.forced(account, []frame.Op{{Kind: frame.AddPayingKey, PublicKey: publicKey(0), Asset: 7, Amount: 1 << 40}})
				x.host.State.Set(state.At(1, account), x.host.State.Get(state.At(1, added)))
				x.host.State.Set(state.At(5, 3<<32+account), x.host.State.Get(state.At(5, 3<<32+added)))
			}
			return txs
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			x := newExchangeWith(setupOf(exchange.Edition), slices.Repeat([][32]byte{publicKey(0)}, heavyAccounts))
			txs := prepare(x)
			x.host.NewBlock()
			full, idle, did := x.weigh(t, txs, 0)
			require.Equal(t, []exchange.Outcome{exchange.OK}, slices.Compact(did.Outcomes))
			requireFits(t, full, idle)
		})
	}
}
