package exchange_test

import (
	"encoding/hex"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
)

func addKey(tradeOnly bool) frame.Op {
	return frame.Op{Kind: frame.AddKey, PublicKey: goodKey(), TradeOnly: tradeOnly}
}

func openAccount() frame.Op { return frame.Op{Kind: frame.OpenAccount, PublicKey: goodKey()} }

func revoke(key uint64) frame.Op { return frame.Op{Kind: frame.RevokeKey, Key: key} }

func TestTransfers(t *testing.T) {
	x := open(t)
	x.expect(exchange.NoSuchAsset, 1, pay(2, 3, 1), pay(2, 255, 1))
	x.expect(exchange.NoSuchAccount, 1, pay(4, usd, 1), pay(1<<32+2, usd, 1), pay(math.MaxUint64, usd, 1))
	x.expect(exchange.ZeroAmount, 1, pay(2, usd, 0))
	x.expect(exchange.OK, 1, buy(1, 10, 1))
	x.expect(exchange.InsufficientFunds, 1, pay(2, usd, funds-9)) // ten are held
	x.expect(exchange.OK, 1, pay(2, usd, funds-10))
	require.Equal(t, []exchange.Event{
		{Kind: exchange.Debited, Reason: exchange.ByTransfer, Account: 1, Other: 2, Amount: funds - 10, After: 10},
		{Kind: exchange.Credited, Reason: exchange.ByTransfer, Account: 2, Other: 1, Amount: funds - 10, After: 2*funds - 10},
	}, x.log.Events)
	x.audit()
}

func TestATradingKeyOnlyTrades(t *testing.T) {
	x := open(t)
	x.expect(exchange.OK, 1, addUnlimitedKey())
	require.Equal(t, []exchange.Key{{Index: 4, PublicKey: goodKey(), Account: 1, TradeOnly: true}}, x.log.Keys)
	require.EqualValues(t, funds-testFees.AddKey, x.Balance(1, usd).Available)

	x.expect(exchange.OK, 4, buy(1, 1, 1), cancel(1), cancelAll(frame.AllMarkets))
	x.expect(exchange.NotAllowed, 4, pay(2, usd, 1), withdraw(usd, 1), addKey(false), openAccount(), revoke(1))
	x.expect(exchange.NoSuchKey, 2, revoke(4), revoke(5), revoke(math.MaxUint64))
	x.expect(exchange.OwnKey, 1, revoke(1))
	x.expect(exchange.OK, 1, revoke(4))
	x.expect(exchange.NoSuchKey, 1, revoke(4))
	x.expect(exchange.KeyRevoked, 4, buy(1, 1, 1))

	keys := x.Keys(1, 10)
	require.Len(t, keys, 2)
	require.Equal(t, exchange.Key{Index: 4, PublicKey: goodKey(), Account: 1, NextSequence: 3, TradeOnly: true, Revoked: true}, keys[1])
}

func TestNewNumbersWaitForTheNextBlock(t *testing.T) {
	x := open(t)
	require.Equal(t, []exchange.Outcome{exchange.OK, exchange.NoSuchAccount}, x.do(1, openAccount(), pay(4, usd, 1)))
	require.Equal(t, []exchange.Outcome{exchange.Refunded}, x.deposit(frame.DepositItem{Account: 4, Amount: 1}))

	var public [32]byte
	require.False(t, exchange.SignerKey(x.host, false, 4, &public))
	require.True(t, exchange.SignerKey(x.host, true, 4, &public))
	require.Equal(t, goodKey(), public)
	x.apply(sequenced(10, x.next(1, pay(2, usd, 1)), x.next(4, cancelAll(0))))
	require.Equal(t, []exchange.FrameResult{{Verdict: exchange.NotAuthentic}}, x.log.Frames)

	x.apply(frame.Placed{First: true, Bytes: []byte("skipped, yet it begins a block")})
	require.Equal(t, []exchange.Outcome{exchange.OK, exchange.OK}, x.apply(sequenced(32, x.next(1, pay(4, usd, 1)), x.next(4, pay(1, usd, 1)))))
	x.expect(exchange.InsufficientFee, 4, openAccount(), addKey(false))
}

func TestKeysThatAnybodyCanSignForAreRefused(t *testing.T) { // fault E2
	x := open(t)
	for _, text := range []string{
		"0000000000000000000000000000000000000000000000000000000000000000",
		"0000000000000000000000000000000000000000000000000000000000000080",
		"0100000000000000000000000000000000000000000000000000000000000000",
		"0100000000000000000000000000000000000000000000000000000000000080",
		"26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05",
		"26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc85",
		"c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a",
		"c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac03fa",
		"ecffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
		"ecffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff",
		"edffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
		"edffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff",
		"eeffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
		"eeffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff",
		"0200000000000000000000000000000000000000000000000000000000000000", // not on the curve
	} {
		decoded, err := hex.DecodeString(text)
		require.NoError(t, err)
		key := [32]byte(decoded)
		x.expect(exchange.BadKey, 1, frame.Op{Kind: frame.OpenAccount, PublicKey: key}, frame.Op{Kind: frame.AddKey, PublicKey: key})
		require.Equal(t, []exchange.Outcome{exchange.Refunded}, x.deposit(frame.DepositItem{Account: frame.NewAccount, PublicKey: key, Amount: 1}))
	}
	require.EqualValues(t, 4, x.KeyCount())
	require.EqualValues(t, funds, x.Balance(1, usd).Available)

	// An unopened key's cell is all zero, and a zero signature is valid for the zero key.
	require.Empty(t, x.do(4, pay(1, usd, 1)))
	require.Equal(t, exchange.NotAuthentic, x.log.Frames[0].Verdict)
}

func TestAnAccountHoldsAllAssetsAndProvesThem(t *testing.T) {
	var all []exchange.Holding
	var want []exchange.Balance
	for asset := range uint16(exchange.MaxAssets) {
		all = append(all, exchange.Holding{Asset: asset, Amount: 1000})
		want = append(want, exchange.Balance{Asset: asset, Available: uint64(asset) + 1})
	}
	x := openWith(t, exchange.Setup{Assets: exchange.MaxAssets}, all, nil)
	for i := range uint16(exchange.MaxAssets) {
		asset := uint16((int(i)*37 + 5) % exchange.MaxAssets)
		x.expect(exchange.InsufficientFunds, 1, pay(0, asset, 1))
		x.expect(exchange.OK, 0, pay(1, asset, uint64(asset)+1))
	}
	x.audit()

	root, proof := x.host.State.Root(), x.ProveAccount(1)
	account, exists, err := exchange.VerifyAccount(root, 1, proof)
	require.NoError(t, err)
	require.True(t, exists)
	require.Equal(t, want, account.Balances)

	for name, bad := range map[string][]exchange.ProvedCell{
		"none": nil, "short": proof[:len(proof)-1], "long": append(x.ProveAccount(1), proof[0]), "another's": x.ProveAccount(0),
	} {
		_, _, err = exchange.VerifyAccount(root, 1, bad)
		require.ErrorIs(t, err, exchange.ErrBadProof, name)
	}
	proof[3].Cell[0]++
	_, _, err = exchange.VerifyAccount(root, 1, proof)
	require.ErrorIs(t, err, exchange.ErrBadProof)

	for _, absent := range []uint64{2, 1<<36 + 1, math.MaxUint64} {
		_, exists, err = exchange.VerifyAccount(root, absent, x.ProveAccount(absent))
		require.NoError(t, err)
		require.False(t, exists)
	}
}

func TestAKeyOpensOneAccountIfItIsToOpenOnce(t *testing.T) {
	x, once := open(t), openAccount()
	once.Once = true
	require.Equal(t, []exchange.Outcome{exchange.OK, exchange.OK, exchange.AlreadyOpen}, x.do(1, addKey(false), once, once))
	x.expect(exchange.AlreadyOpen, 2, once)
	require.EqualValues(t, funds, x.Balance(2, usd).Available)

	const opened, firstKey, secondKey = 4, 5, 6
	x.expect(exchange.OK, 1, pay(opened, usd, testFees.AddKey))
	x.expect(exchange.OK, firstKey, addKey(false))
	x.expect(exchange.OK, secondKey, revoke(firstKey))
	x.expect(exchange.AlreadyOpen, 2, once)
	x.expect(exchange.OK, 2, openAccount())
	x.audit()
}
