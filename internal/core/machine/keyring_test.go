package machine

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/state"
	"github.com/tidewell/quayside/internal/lab/workload"
	"github.com/tidewell/quayside/internal/user/devkeys/seeded"
)

// changeOfKeys draws an operation on one of an account's keys, or a market buy that overflows at its own price.
func changeOfKeys(random *rand.Rand, keys []exchange.Key) frame.Op {
	key := keys[random.IntN(len(keys))]
	op := frame.Op{Kind: frame.KeepKey, PublicKey: key.PublicKey, Key: key.Index * random.Uint64N(2), OrAdd: random.IntN(3) == 0}
	switch random.IntN(12) {
	case 0:
		op.Kind = frame.RevokePublicKey
	case 1, 2:
		op.Kind = frame.RevokeOtherKeys
	case 3, 4:
		op.Kind, op.Key = frame.RevokeGrants, key.Index
	case 5, 6, 7:
		op.Kind, op.PublicKey, op.TradeOnly = frame.AddKey, publicKey(random.Uint64N(4)), !op.OrAdd
	case 9:
		op.PublicKey, op.OrAdd = publicKey(random.Uint64N(4)), true
	case 8:
		return frame.Op{Kind: frame.PlaceOrder, TimeInForce: frame.ImmediateOrCancel, AtMarket: true, Price: exchange.MaxPrice, Lots: 1 << (32 + random.IntN(32))}
	}
	return op
}

func TestGuestNativeAndModelAgreeOnWhatForcedRevocationsBar(t *testing.T) { // RU106
	setup, seen := testSetup(exchange.Room{NewKeys: 400, Orders: 90, CrowdFee: 5, Outbox: 1}), map[string]bool{}
	x, random := newExchangeWith(setup, [][32]byte{publicKey(0)}), rand.New(rand.NewPCG(1, 2))
	view := exchange.NewView(x.host.State)
	var sent []frame.OpKind
	for n := range uint64(400) {
		op := frame.Op{Kind: []frame.OpKind{frame.AddKey, frame.KeepKey, frame.RevokePublicKey, frame.RevokePublicKey, frame.RevokeGrants, frame.Grant}[random.IntN(6)]}
		op.PublicKey, op.Key, op.TradeOnly, op.OrAdd, op.Price = publicKey(1+random.Uint64N(4)), view.KeyCount()-1, true, true, 1
		key, _ := view.Key(0)
		if sent = append(sent, op.Kind); random.IntN(3) == 0 {
			x.add(frame.Placed{Kind: frame.Forced, First: true, Height: n + 1, Bytes: frame.Sign(seeded.PrivateKey(1, 0), testChain, frame.DomainForced, 0, key.NextForced, []frame.Op{op})}, true)
			continue
		}
		tx := frame.SignExpiring(seeded.PrivateKey(1, 0), testChain, frame.DomainSequenced, 0, key.NextSequence, random.Uint64N(2)*1000, []frame.Op{op})
		x.add(frame.Placed{First: true, Height: n + 1, Bytes: aggregate([][]byte{tx}, [][32]byte{key.PublicKey}, frame.TxWork)}, true)
	}
	_, did := x.replay(t)
	requireModelAgrees(t, setup, x)
	for i, kind := range sent {
		seen[kind.String()+" "+did.Outcomes[i].String()] = true
	}
	for _, want := range []string{"add_key ok", "add_key not_allowed", "keep_key not_allowed", "grant ok", "grant not_allowed"} {
		assert.True(t, seen[want], want)
	}
}

func TestGuestNativeAndModelAgreeOnChangesOfKeys(t *testing.T) {
	seen := map[string]bool{}
	for seed := range uint64(3) {
		setup := testSetup(exchange.Room{NewKeys: 400, Orders: 90, CrowdFee: 5, Outbox: 1})
		setup.Edition = []uint32{exchange.Edition, frame.EndStateEdition}[seed%2]
		setup.DayBlocks, setup.ReferenceRoom, setup.Fees.AddKey = 2, 24, 2<<(62*(seed/2))
		x, random := newExchangeWith(setup, slices.Repeat([][32]byte{publicKey(0)}, 2)), rand.New(rand.NewPCG(seed, 2))
		view := exchange.NewView(x.host.State)
		var finder exchange.Finder
		var sent []frame.Op
		for n := range uint64(600) {
			dealing, account := workload.Dealing{Random: random, View: view, PublicKey: publicKey(1), Height: n + 1}, n%2
			keys := view.Keys(account, 1000)
			if random.IntN(10) > 0 {
				keys = slices.DeleteFunc(keys, func(key exchange.Key) bool { return key.Revoked })
			}
			ops, changes := make([]frame.Op, 1+random.IntN(5)), random.IntN(4) == 0
			for i := range ops {
				if ops[i] = dealing.Op(account); changes {
					ops[i] = changeOfKeys(random, keys)
				}
			}
			key, owner := keys[random.IntN(len(keys))], uint64(0)
			for publicKey(owner) != key.PublicKey {
				owner++
			}
			tx := frame.Sign(seeded.PrivateKey(1, owner), testChain, frame.DomainSequenced, key.Index, key.NextSequence, ops)
			work := exchange.FixedWork(new(must(frame.ParseTx(tx)).Entry)) + random.Uint32N(1<<random.IntN(11))
			if key.Index >= view.OldKeys() {
				work += exchange.YoungKeyWork
			}
			x.add(frame.Placed{First: true, Height: n + 1, Bytes: aggregate([][]byte{tx}, [][32]byte{key.PublicKey}, work)}, true)
			x.requireFinds(t, &finder, n+1)
			sent = append(sent, ops...)
			require.True(t, slices.ContainsFunc(view.Keys(account, 1000), func(key exchange.Key) bool { return !key.Revoked && !key.TradeOnly }))
		}
		_, did := x.replay(t)
		requireModelAgrees(t, setup, x)
		require.Len(t, did.Outcomes, len(sent))
		for i, op := range sent {
			seen[op.Kind.String()+" "+did.Outcomes[i].String()] = true
		}
	}
	for _, want := range []string{
		"revoke_public_key ok", "revoke_public_key own_key", "revoke_public_key cut_short", "keep_key ok", "keep_key no_such_key", "keep_key insufficient_fee",
		"revoke_other_keys ok", "revoke_other_keys more", "revoke_other_keys own_key", "revoke_grants ok", "revoke_grants more", "place_order key_revoked",
	} {
		assert.True(t, seen[want], want)
	}
}

// keepAll makes it as if each of the first accounts had kept its first key in a revoke_other_keys.
func (x *venue) keepAll(accounts uint64) {
	for n := range accounts {
		x.put(state.At(5, n/2), int(n%2)*32, 1)
		x.put(state.At(5, n/2), int(n%2)*32+8, uint32(n+1))
		x.put(state.At(5, 1<<32+n/2), int(n%2)*32, 1)
	}
}

func (x *venue) addKeys(account uint64, count int) {
	for some := range slices.Chunk(slices.Repeat([]frame.Op{{Kind: frame.AddKey, PublicKey: publicKey(1)}}, count), 100) {
		x.forced(account, some)
	}
}

func TestHeaviestChangesOfKeysFitTheStepLimit(t *testing.T) {
	each := func(keys int, before []frame.Op, ops ...frame.Op) func(*venue) [][]frame.Op {
		return func(x *venue) [][]frame.Op {
			signers := max(fullTxs, frame.MaxSignatures*16/keys)
			for account := range uint64(signers) {
				x.addKeys(account, keys)
				if before != nil {
					x.forced(account, before)
				}
			}
			return slices.Repeat([][]frame.Op{ops}, min(signers, 200))
		}
	}
	revoke, others := frame.Op{Kind: frame.RevokePublicKey, PublicKey: publicKey(1)}, frame.Op{Kind: frame.RevokeOtherKeys}
	keep := frame.Op{Kind: frame.KeepKey, PublicKey: publicKey(1), OrAdd: true}
	for name, prepare := range map[string]func(*venue) [][]frame.Op{
		"a public key's 16 numbers":       each(16, nil, revoke),
		"a public key's 2,047 numbers":    each(2047, nil, revoke),
		"a key that is sought, and added": each(16, []frame.Op{others}, keep),
		"all other keys":                  each(16, nil, keep, others),
		"all grants": func(x *venue) [][]frame.Op {
			return fill(1, func(n int) frame.Op { return frame.Op{Kind: frame.RevokeGrants, Key: x.addBot(uint64(n))} })
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			x := heavyVenue()
			txs := prepare(x)
			x.host.NewBlock()
			full, idle, did := x.weigh(t, txs, 0)
			require.Equal(t, []exchange.Outcome{exchange.OK}, slices.Compact(did.Outcomes))
			requireFits(t, full, idle)
		})
	}
}

func TestTheLedgerRevokesAKeyAgainOnlyIfItsOwnerKeepsAnother(t *testing.T) { // ER113
	setup := testSetup(exchange.Room{NewKeys: 400, Orders: 90, CrowdFee: 5, Outbox: 1})
	setup.DayBlocks, setup.ReferenceRoom = 2, 24
	x := newExchangeWith(setup, slices.Repeat([][32]byte{publicKey(0)}, 2))
	adds := []frame.Op{{Kind: frame.AddKey, PublicKey: publicKey(1)}, {Kind: frame.AddKey, PublicKey: publicKey(2), TradeOnly: true, NoLimit: true}} // keys 2 and 3
	x.add(frame.Placed{Kind: frame.Forced, First: true, Height: 1, Bytes: frame.Sign(seeded.PrivateKey(1, 0), testChain, frame.DomainForced, 0, 0, adds)}, true)
	for _, step := range []struct {
		key, keeper uint64
		revoked     bool
	}{{2, 1, false}, {2, 2, false}, {2, 3, false}, {2, 4, false}, {4, 0, false}, {3, 3, false}, {3, 0, true}, {2, 0, true}, {2, 0, true}, {0, 2, false}} {
		item := frame.UpgradeItem{Image: Guest().Hash(), DayBlocks: 2, ReferenceRoom: 24, Revoke: 1 + step.key, Keeper: 1 + step.keeper}
		x.add(frame.Placed{Kind: frame.Upgrade, First: true, Height: 2, Bytes: item.Append(nil)}, true)
		key, _ := exchange.NewView(x.host.State).Key(step.key)
		require.Equal(t, step.revoked, key.Revoked, step)
	}
	x.replay(t)
	requireModelAgrees(t, setup, x)
}
