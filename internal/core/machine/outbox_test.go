package machine

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/machine/abi"
	"github.com/tidewell/quayside/internal/core/state"
	"github.com/tidewell/quayside/internal/user/devkeys/seeded"
)

func TestGuestNativeAndModelAgreeOnACrowdedOutboxAndALieInItIsFound(t *testing.T) { // RU90, RU91
	const room, rich, poor, refunds = 4, 0, 1, 20
	ok, full := exchange.OK, exchange.StateFull
	out := func(asset uint16) frame.Op {
		return frame.Op{Kind: frame.Withdraw, Asset: asset, Amount: 1, PublicKey: publicKey(0)}
	}
	for edition, want := range map[uint32][][]exchange.Outcome{
		1: {{ok, ok, ok, ok}, {full, full}, {ok, full}, {full}},
		2: {{ok, ok, ok, full}, {ok, full}, {ok, full}, {ok}},
	} {
		setup := setupOf(edition)
		setup.Room.Outbox = room
		x := newExchangeWith(setup, [][32]byte{publicKey(0)})
		add := func(kind frame.Kind, paid uint64, data []byte) {
			x.add(frame.Placed{Kind: kind, First: true, Height: uint64(1 + len(x.frames)), Paid: paid, Bytes: data}, true)
		}
		deposit := func(account uint64, asset uint16) {
			item := frame.DepositItem{Account: account, PublicKey: publicKey(0), Refund: publicKey(0), Asset: asset, Amount: 1}
			add(frame.Deposit, 0, item.Append(nil))
		}
		send := func(key, sequence, paid uint64, ops ...frame.Op) {
			tx := frame.Sign(seeded.PrivateKey(1, 0), testChain, frame.DomainSequenced, key, sequence, ops)
			add(frame.Sequenced, paid, aggregate([][]byte{tx}, [][32]byte{publicKey(0)}, frame.MaxFrameWork))
		}
		for asset := range uint16(6) {
			deposit(frame.NewAccount, 1+asset)
		}
		send(poor, 0, 0, out(1), out(2), out(3), out(4))
		send(rich, 0, 0, out(0), out(0))
		add(frame.Forced, 0, frame.Sign(seeded.PrivateKey(1, 0), testChain, frame.DomainForced, poor, 0, []frame.Op{out(5), out(6)}))
		for range refunds {
			deposit(1000, 0)
		}
		const made = room + 1 + refunds
		send(poor, 1, made, out(6))

		frames, did := x.replay(t)
		requireModelAgrees(t, setup, x)
		withdrawals := slices.DeleteFunc(did.Outcomes[6:], func(o exchange.Outcome) bool { return o == exchange.Refunded })
		require.Equal(t, slices.Concat(want...), withdrawals, "edition %d", edition)

		last, theft := frames[len(frames)-1].run, frame.Withdrawal{To: publicKey(1), Amount: 1000}
		writes := slices.DeleteFunc(must(last.Calls()), func(c HostCall) bool { return c.Call != abi.StoreCell || c.Index < state.Outbox })
		require.NotEmpty(t, writes)
		for _, write := range writes {
			exposes(t, last, WriteCell(write.Step, write.Index, theft.Cell()))
		}
	}
}
