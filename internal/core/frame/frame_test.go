package frame_test

import (
	"bytes"
	"encoding/hex"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/tidewell/quayside/internal/core/frame"
)

var noSignature = make([]byte, frame.SignatureSize)

// anyOp draws an operation with only its own kind's fields set.
func anyOp(t *rapid.T) frame.Op {
	number, small := rapid.Uint64(), rapid.Uint8()
	key := [32]byte(rapid.SliceOfN(small, 32, 32).Draw(t, "key"))
	subject := rapid.OneOf(rapid.Uint16(), rapid.Uint16Range(254, 256))
	a, b, c := subject.Draw(t, "a"), number.Draw(t, "b"), number.Draw(t, "c")
	id, invoice := rapid.Uint32().Draw(t, "id"), frame.NewReference(rapid.StringN(1, -1, -1).Draw(t, "invoice"))
	return rapid.SampledFrom([]frame.Op{
		{Kind: frame.Transfer, Asset: a, Account: b, Amount: c},
		{Kind: frame.PlaceOrder, Market: a, OrderID: id, Price: b, Lots: c, Side: frame.Side(key[0] % 2), TimeInForce: frame.TimeInForce(key[1] % 3)},
		{Kind: frame.Transfer, Asset: a, Account: b, Amount: c, Reference: frame.NewReference(rapid.String().Draw(t, "reference"))},
		{Kind: frame.Cancel, Market: a, OrderID: id},
		{Kind: frame.CancelAll, Market: a},
		{Kind: frame.Withdraw, Asset: a, PublicKey: key, Amount: b},
		{Kind: frame.OpenAccount, PublicKey: key},
		{Kind: frame.AddKey, PublicKey: key, TradeOnly: a%2 == 1},
		{Kind: frame.AddKey, PublicKey: key, TradeOnly: a%2 == 1, MaxFee: b},
		{Kind: frame.RevokeKey, Key: b},
		{Kind: frame.AddKey, PublicKey: key, TradeOnly: true, NoLimit: true, MaxFee: b},
		{Kind: frame.Replace, Market: a, OrderID: id, Price: b, Lots: c, Side: frame.Side(key[0] % 2), TimeInForce: frame.TimeInForce(key[1] & 2)},
		{Kind: frame.Grant, Market: a, Key: b, Price: c, Lots: uint64(id), Amount: b ^ c, MaxFee: b + c},
		{Kind: frame.Sweep, Key: b},
		{Kind: frame.PlaceOrder, Market: a, OrderID: id, Price: b, Lots: c, TimeInForce: frame.FillOrKill},
		{Kind: frame.PlaceOrder, Market: a, Price: b, TimeInForce: frame.TimeInForce(key[1]&2 | 1), AtMarket: true, Slippage: uint16(c % frame.SlippageScale)},
		{Kind: frame.Replace, Market: a, Price: b, Side: frame.Sell, TimeInForce: frame.TimeInForce(key[1] & 2), LastBlock: uint64(id)},
		{Kind: frame.CancelAfter, LastBlock: uint64(id)},
		{Kind: frame.RemoveEnded, Market: a, Account: b, OrderID: id},
		{Kind: frame.CollectFees, Market: a},
		{Kind: frame.HoldTrading},
		{Kind: frame.ResumeTrading},
		{Kind: frame.AddPayingKey, Asset: a, PublicKey: key, Amount: b, Lots: c, MaxFee: b ^ c},
		{Kind: frame.Approve, Key: b, LastBlock: uint64(id), PublicKey: key},
		{Kind: frame.Guard, PublicKey: key, Key: b, MaxFee: c},
		{Kind: frame.Unguard},
		{Kind: frame.Earmark, Asset: a, Account: b, Amount: c, Reference: invoice, LastBlock: uint64(id), Lots: b ^ c},
		{Kind: frame.Earmark, Reference: invoice, Capped: true, MaxFee: b, Hint: c, Aliases: frame.Aliases{Names: [3]uint64{b}, Count: 1, After: c}},
		{Kind: frame.ReleaseEarmark, Account: b, Reference: invoice, Lots: c, Amount: b ^ c},
		{Kind: frame.ReturnEarmark, Account: b, Reference: invoice, Lots: c},
	}).Draw(t, "op")
}

// reencode decodes a frame into its transactions, each with the frame's s.
func reencode(kind frame.Kind, data []byte) (txs [][]byte, ok bool) {
	r := frame.NewReader(kind, data)
	for tx := (frame.Entry{}); r.Next(&tx); {
		var ops []frame.Op
		reader := tx.OpReader(data)
		for op := (frame.Op{}); reader.Next(&op); {
			ops = append(ops, op)
		}
		body := frame.AppendExpiringBody(nil, tx.Key, tx.Sequence, tx.LastBlock, ops)
		if head := len(frame.AppendExpiringBody(nil, tx.Key, tx.Sequence, tx.LastBlock, nil)); data[tx.Start+head] == 0x8a {
			body = slices.Insert(body, head, data[tx.Start+head:][:9]...) // the salt
		}
		txs = append(txs, slices.Concat(body, tx.R(data)[:], frame.S(data)[:]))
	}
	return txs, r.Done()
}

func TestWhatIsEncodedDecodes(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var txs [][]byte
		for range rapid.IntRange(1, 8).Draw(t, "txs") {
			key, sequence := rapid.Uint64().Draw(t, "key"), rapid.Uint64().Draw(t, "sequence")
			ops := rapid.SliceOfN(rapid.Custom(anyOp), 1, 20).Draw(t, "ops")
			data := append(frame.AppendExpiringBody(nil, key, sequence, rapid.Uint64().Draw(t, "last block"), ops), noSignature...)
			tx, err := frame.ParseTx(data)
			require.NoError(t, err)
			require.Equal(t, []any{key, sequence, len(ops), ops}, []any{tx.Key, tx.Sequence, tx.Ops, tx.AppendOps(nil)})
			require.True(t, frame.WellFormed(frame.Forced, data))
			txs = append(txs, data)
		}
		got, ok := reencode(frame.Sequenced, frame.AppendFrame(nil, txs, new([32]byte), 9))
		require.True(t, ok)
		require.Equal(t, txs, got)
	})
}

func TestMalformedTransactionsNameTheirFlaw(t *testing.T) {
	for body, cause := range map[string]string{
		"":                             "cannot hold",
		"0702":                         "middle of a field",
		"07028100ac02e209":             "middle of a field", // promises another operation
		"8700020400":                   "shortest form",
		"07ffffffffffffffffff020400":   "passes 64 bits",
		"07ffffffffffffffffff81000400": "passes 64 bits",
		"070203008080808010":           "passes 32 bits",
		"070200":                       "unknown kind",
		"070209":                       "unknown kind",
		"07021a000001010100":           "has no reference",
		"07023a0501016101":             "undefined flags",
		"070299003a0101016101":         "only a transfer with a reference",
		"07024a":                       "unknown kind",
		"07020e":                       "middle of a field",
		"07022b00010101":               "undefined flags",
		"07021c000101010101":           "undefined flags",
		"07020c0001010101":             "middle of a field",
		"07021400":                     "undefined flags",
		"07026200010101":               "middle of a field",
		"0702620001010100":             "options are not valid",
		"070262000101010400":           "options are not valid",
		"070262000101010501":           "options are not valid",
		"070262000101010800":           "options are not valid",
		"0702620001010109914e":         "options are not valid",
		"0702620001010113":             "options are not valid",
		"07026b0001010103":             "undefined flags",
		"07020e8080808010":             "passes 32 bits",
		"07021e00":                     "undefined flags",
		"070289000400":                 "last block is 0",
		"07028901":                     "middle of a field",
		"0702890189010400":             "unknown kind",
		"0702840089010400":             "unknown kind",
		"07028a01020304050607":         "middle of a field",
		"07021100010100":               "printable ASCII",
		"070211000101010a":             "printable ASCII",
		"07021100010125" + strings.Repeat("61", 37): "printable ASCII",
		"07022100010100": "middle of a field",
		"070231000101":   "undefined flags",

		"07028a0102030405060708" + "89010400":                "unknown kind",
		"07028a0102030405060708" + "8a01020304050607080400":  "unknown kind",
		"070227" + strings.Repeat("01", 32) + "00":           "highest fee is 0",
		"070247" + strings.Repeat("01", 32):                  "undefined flags",
		"070260":                                             "unknown kind",
		"0702d030" + "0101" + strings.Repeat("01", 32):       "not the first operation",
		"07022001" + "8080808010" + strings.Repeat("01", 32): "passes 32 bits",
		"0702800150": "high byte",
		"0702990050": "only a transfer",
		"0702040000": "bytes follow",
		"0702" + strings.Repeat("8400", 256) + "0400": "more than 256",
		strings.Repeat("00", frame.MaxTxSize):         "the limit is",
	} {
		data, err := hex.DecodeString(body)
		require.NoError(t, err)
		data = append(data, noSignature...)
		_, err = frame.ParseTx(data)
		require.ErrorIs(t, err, frame.ErrMalformed, body)
		require.ErrorContains(t, err, cause, body)
		require.False(t, frame.WellFormed(frame.Forced, data), body)
	}
}

func TestAnUndefinedOperationNeverPassesForAnother(t *testing.T) {
	for _, op := range []frame.Op{
		{}, {Kind: 0x14}, {Kind: 0x84}, {Kind: frame.PlaceOrder, Side: 2}, {Kind: frame.PlaceOrder, TimeInForce: 4},
		{Kind: 9}, {Kind: 10}, {Kind: frame.Replace, Side: 2}, {Kind: frame.Replace, TimeInForce: frame.ImmediateOrCancel}, {Kind: frame.AddKey, NoLimit: true},
	} {
		_, err := frame.ParseBody(frame.AppendBody(nil, 0, 0, []frame.Op{op, {Kind: frame.CancelAll}}))
		require.ErrorIs(t, err, frame.ErrMalformed, "%+v", op)
	}
}

func TestTheLargestTransactionFitsAFrame(t *testing.T) {
	op := frame.Op{Kind: frame.Transfer, Account: 1 << 63, Amount: 1 << 63, Reference: frame.NewReference(strings.Repeat("a", frame.MaxReferenceText))}
	tx := append(frame.AppendExpiringBody(nil, 1<<63, 1<<63, 1<<63, slices.Repeat([]frame.Op{op}, frame.MaxOps)), noSignature...)
	require.True(t, frame.WellFormed(frame.Sequenced, frame.AppendFrame(nil, [][]byte{tx}, new([32]byte), frame.TxWork)))
	require.Panics(t, func() { frame.AppendFrame(nil, [][]byte{tx, tx}, new([32]byte), 0) })
}

func TestATransferIsPostedInAtMost50Bytes(t *testing.T) {
	// The last of 30 million accounts, after 2 million transactions, pays another 20,000.00.
	op := frame.Op{Kind: frame.Transfer, Account: 29_999_998, Amount: 2_000_000}
	tx := append(frame.AppendBody(nil, 29_999_999, 2_000_000, []frame.Op{op}), noSignature...)
	data := frame.AppendFrame(nil, slices.Repeat([][]byte{tx}, frame.MaxSignatures), new([32]byte), 0)
	require.LessOrEqual(t, len(data), 50*frame.MaxSignatures)
}

func TestALeafCoversEverythingAboutAFrame(t *testing.T) {
	data := bytes.Repeat([]byte{1}, 2*frame.PageSize)
	seen := map[[32]byte]bool{}
	for i, p := range []frame.Placed{
		{Bytes: data}, {Bytes: data, First: true}, {Bytes: data, Paid: 1}, {Bytes: data, Kind: frame.Forced},
		{Bytes: data[1:]}, {Bytes: append(data[1:], 2)}, {Bytes: data[:frame.PageSize]}, {},
	} {
		require.False(t, seen[p.Leaf()], i)
		seen[p.Leaf()] = true
	}
}

func TestBridgeEncodings(t *testing.T) {
	item := frame.DepositItem{Account: frame.NewAccount, PublicKey: [32]byte{1, 31: 2}, Refund: [32]byte{3, 31: 4}, Asset: 5, Amount: 1<<63 + 6}
	var decoded frame.DepositItem
	require.True(t, decoded.Decode(item.Append(nil)))
	require.Equal(t, item, decoded)
	require.False(t, decoded.Decode(append(item.Append(nil), 0)))
	item.Asset = 1000
	require.True(t, decoded.Decode(item.Append(nil)))
	require.Equal(t, item, decoded)
	require.False(t, decoded.Decode(item.Append([]byte{0})))

	for _, w := range []frame.Withdrawal{{}, {To: [32]byte{1, 31: 2}, Asset: 3, Amount: 1<<63 + 4}, {Asset: 1000}} {
		cell := w.Cell()
		got, ok := frame.DecodeWithdrawal(cell)
		require.True(t, ok)
		require.Equal(t, w, got)
		cell[63] = 1
		_, ok = frame.DecodeWithdrawal(cell)
		require.False(t, ok)
	}
	_, ok := frame.DecodeWithdrawal([64]byte{})
	require.False(t, ok, "an empty cell is no withdrawal")
}

// Whatever decodes must encode back to the same bytes, and admission must
// agree with replay on what is a transaction.
func FuzzDecode(f *testing.F) { // fault V4
	f.Add(append([]byte("\x07\x02\x89\x01\x8athe salt\x04\x00"), noSignature...))
	for _, v := range slices.Concat(buildVectors().Transactions, buildVectors().Edition1, buildVectors().Edition2, buildVectors().Edition3, buildVectors().Edition4) {
		f.Add([]byte(v.Transaction))
		f.Add(frame.AppendFrame(nil, [][]byte{v.Transaction, v.Transaction}, new([32]byte), 1))
		f.Add(frame.AppendDeclared(nil, frame.AppendFrame(nil, [][]byte{v.Transaction}, new([32]byte), 0), 1, []uint32{200}))
		f.Add(frame.AppendTurn(nil, frame.AppendFrame(nil, [][]byte{v.Transaction}, new([32]byte), 0), 1, frame.Turn{Txs: 1, Spare: 8}, []uint32{200}))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		_, err := frame.ParseTx(data)
		txs, ok := reencode(frame.Forced, data)
		require.Equal(t, err == nil, ok)
		if ok {
			require.Equal(t, [][]byte{data}, txs)
		}
		if txs, ok = reencode(frame.Sequenced, data); ok {
			_, work := frame.Cost(frame.Sequenced, data)
			extras, _, _ := readExtras(data)
			require.Equal(t, data, frame.AppendTurn(nil, frame.AppendFrame(nil, txs, frame.S(data), 0), work, turnOf(data), extras))
		}
	})
}
