package machine

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/user/devkeys/seeded"
)

// An unused key's cell reads as a key of account 0 that has small order, so the identity and a scalar of 0 sign anything for it.
func TestGuestAndNativeAgreeThatNobodySignsForOrPaysASkippedNumber(t *testing.T) {
	const next = 4_000_000_000
	x := withOneKey(2)
	add := func(kind frame.Kind, data []byte) {
		x.add(frame.Placed{Kind: kind, First: true, Height: 1, Bytes: data}, true)
	}
	item := frame.UpgradeItem{Image: Editions()[exchange.Edition].Hash(), DayBlocks: 1, ReferenceRoom: 1, NextNumber: next}
	add(frame.Upgrade, item.Append(nil))
	want := []exchange.Outcome{}
	for n, skipped := range []uint64{2, 70_000, next - 1} {
		theft := frame.AppendBody(nil, skipped, 0, []frame.Op{{Kind: frame.Transfer, Account: 1, Amount: 1}})
		theft = slices.Concat(theft, []byte{1}, make([]byte, frame.SignatureSize-1))
		add(frame.Forced, theft)
		add(frame.Sequenced, frame.AppendFrame(nil, [][]byte{theft}, new([32]byte), frame.TxWork))
		add(frame.Forced, frame.Sign(seeded.PrivateKey(1, 0), testChain, frame.DomainForced, 0, uint64(n), []frame.Op{
			{Kind: frame.Transfer, Account: skipped, Amount: 1}, {Kind: frame.Transfer, Account: skipped, Amount: 1, Reference: frame.NewReference("a")},
			{Kind: frame.RevokeKey, Key: skipped}, {Kind: frame.Sweep, Key: skipped}, grantOf(skipped),
		}))
		add(frame.Deposit, (&frame.DepositItem{Account: skipped, Amount: 1}).Append(nil))
		want = append(want, exchange.NoSuchAccount, exchange.NoSuchAccount, exchange.NoSuchKey, exchange.NoSuchKey, exchange.NoSuchKey, exchange.Refunded)
	}
	for n, op := range []frame.Op{{Kind: frame.OpenAccount, PublicKey: [32]byte(seeded.PrivateKey(1, 9)[32:])}, {Kind: frame.Transfer, Account: next, Amount: 1}} {
		tx := frame.Sign(seeded.PrivateKey(1, 0), testChain, frame.DomainForced, 0, uint64(3+n), []frame.Op{op})
		x.add(frame.Placed{Kind: frame.Forced, First: true, Height: 2, Bytes: tx}, true)
		want = append(want, exchange.OK)
	}
	runs, did := x.replay(t)
	require.Equal(t, want, did.Outcomes)
	for _, r := range runs[:4] {
		for _, call := range must(r.run.Calls()) {
			agree(t, r.run, call.Step)
		}
	}
}
