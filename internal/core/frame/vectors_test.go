package frame_test

import (
	"crypto/ed25519"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"flag"
	"math"
	"os"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/merkle"
	"github.com/tidewell/quayside/internal/core/sig"
)

var rewrite = flag.Bool("rewrite", false, "write "+vectorsFile+" anew")

const vectorsFile = "testdata/signing.json"

type hexBytes []byte

func (b hexBytes) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, b), nil }

// vectors is the file that other clients are tested against. 64-bit numbers are strings.
type vectors struct {
	Version      int           `json:"version"`
	Chain        frame.ChainID `json:"chain"`
	Seed         hexBytes      `json:"seed"`
	PublicKey    hexBytes      `json:"publicKey"`
	Transactions []txVector    `json:"transactions"`
	// Edition1 has what only that edition and later ones can read.
	Edition1 []txVector    `json:"edition1"`
	Edition2 []txVector    `json:"edition2"`
	Edition3 []txVector    `json:"edition3"`
	Edition4 []txVector    `json:"edition4"`
	Earmarks []txVector    `json:"earmarks"` // of edition 4 too
	Aliases  []aliasVector `json:"aliases"`
	// Frame holds the first three transactions, and declares 100 units of work.
	Frame hexBytes `json:"frame"`
}

// aliasVector has the spellings that a client must make of a reference, and their hashes.
type aliasVector struct {
	Reference string   `json:"reference"`
	Spellings []string `json:"spellings"`
	Aliases   []string `json:"aliases"`
}

func aliasesOf(spellings ...string) (a frame.Aliases) {
	for i, spelling := range spellings {
		sum := sha256.Sum256([]byte(spelling))
		a.Names[i], a.Count = binary.LittleEndian.Uint64(sum[:]), uint8(i+1)
	}
	return a
}

func listAliases(a frame.Aliases) (list []string) {
	for _, alias := range a.Names[:a.Count] {
		list = append(list, strconv.FormatUint(alias, 10))
	}
	return list
}

type txVector struct {
	Name        string           `json:"name"`
	Domain      string           `json:"domain"`
	Key         uint64           `json:"key,string"`
	Sequence    uint64           `json:"sequence,string"`
	LastBlock   uint64           `json:"lastBlock,string,omitempty"`
	Ops         []map[string]any `json:"ops"`
	Body        hexBytes         `json:"body"`
	Message     hexBytes         `json:"message"`
	ID          merkle.Hash      `json:"id"`
	Transaction hexBytes         `json:"transaction"`
}

func describe(op frame.Op) map[string]any {
	decimal := func(n uint64) string { return strconv.FormatUint(n, 10) }
	key := hexBytes(op.PublicKey[:])
	order := map[string]any{
		"market": op.Market, "orderId": op.OrderID, "side": op.Side.String(),
		"timeInForce": op.TimeInForce.String(), "price": decimal(op.Price), "lots": decimal(op.Lots),
	}
	fields := map[frame.OpKind]map[string]any{
		frame.Transfer:        {"asset": op.Asset, "account": decimal(op.Account), "amount": decimal(op.Amount)},
		frame.PlaceOrder:      order,
		frame.Replace:         order,
		frame.Cancel:          {"market": op.Market, "orderId": op.OrderID},
		frame.CancelAll:       {"market": op.Market},
		frame.Withdraw:        {"asset": op.Asset, "address": key, "amount": decimal(op.Amount)},
		frame.OpenAccount:     {"publicKey": key},
		frame.AddKey:          {"publicKey": key, "tradeOnly": op.TradeOnly},
		frame.RevokeKey:       {"key": decimal(op.Key)},
		frame.RevokePublicKey: {"publicKey": key},
		frame.KeepKey:         {"publicKey": key, "key": decimal(op.Key), "add": op.OrAdd},
		frame.RevokeOtherKeys: {},
		frame.RevokeGrants:    {"key": decimal(op.Key)},
		frame.Sweep:           {"key": decimal(op.Key)},
		frame.CancelAfter:     {"lastBlock": decimal(op.LastBlock)},
		frame.RemoveEnded:     {"account": decimal(op.Account), "market": op.Market, "orderId": op.OrderID},
		frame.CollectFees:     {"market": op.Market},
		frame.AddPayingKey:    {"publicKey": key, "asset": op.Asset, "amount": decimal(op.Amount), "fees": decimal(op.Lots)},
		frame.Approve:         {"sender": decimal(op.Key), "hash": key},
		frame.UseApproval:     {"approver": decimal(op.Key), "step": decimal(op.Amount), "next": key},
		frame.Guard:           {"publicKey": key, "key": decimal(op.Key)},
		frame.Unguard:         {},
		frame.Earmark:         {"asset": op.Asset, "account": decimal(op.Account), "amount": decimal(op.Amount)},
		frame.ReleaseEarmark:  {"payer": decimal(op.Account), "remaining": decimal(op.Lots), "amount": decimal(op.Amount)},
		frame.ReturnEarmark:   {"payer": decimal(op.Account), "remaining": decimal(op.Lots)},
		frame.Grant: {
			"market": op.Market, "key": decimal(op.Key), "price": decimal(op.Price),
			"maxLots": decimal(op.Lots), "maxLoss": decimal(op.Amount), "maxFees": decimal(op.MaxFee),
		},
	}[op.Kind]
	if op.LastBlock != 0 {
		fields["lastBlock"] = decimal(op.LastBlock)
	}
	if arbiter, has := op.Arbiter(); has && op.Kind == frame.Earmark {
		fields["arbiter"] = decimal(arbiter)
	}
	if op.AtMarket {
		fields["slippageBps"] = op.Slippage
	}
	if op.NoLimit {
		fields["noLimit"] = true
	}
	if !op.Reference.IsZero() {
		fields["reference"] = op.Reference.String()
	}
	if op.Aliases.Count > 0 {
		fields["aliases"], fields["after"] = listAliases(op.Aliases), decimal(op.Aliases.After)
	}
	if op.Capped || op.Kind != frame.Grant && op.MaxFee != 0 {
		fields["maxFee"] = decimal(op.MaxFee)
	}
	fields["kind"] = op.Kind.String()
	return fields
}

func buildVectors() vectors {
	// The key of RFC 8032's first test.
	seed, _ := hex.DecodeString("9d61b19deffd5a60ba844af492ec2cc44449c5697b326919703bac031cae7f60")
	private := ed25519.NewKeyFromSeed(seed)
	public := [32]byte(private.Public().(ed25519.PublicKey))
	v := vectors{Version: 1, Seed: seed, PublicKey: public[:]}
	for i := range v.Chain {
		v.Chain[i] = byte(i + 1)
	}
	sign := func(name string, domain frame.Domain, key, sequence, lastBlock uint64, ops ...frame.Op) txVector {
		body := frame.AppendExpiringBody(nil, key, sequence, lastBlock, ops)
		tx := txVector{
			Name: name, Domain: string(domain), Key: key, Sequence: sequence, LastBlock: lastBlock, Body: body,
			Message: frame.AppendMessage(nil, v.Chain, domain, body), ID: frame.ID(v.Chain, domain, body),
			Transaction: frame.SignExpiring(private, v.Chain, domain, key, sequence, lastBlock, ops),
		}
		for _, op := range ops {
			tx.Ops = append(tx.Ops, describe(op))
		}
		return tx
	}
	add := func(name string, domain frame.Domain, key, sequence uint64, ops ...frame.Op) {
		v.Transactions = append(v.Transactions, sign(name, domain, key, sequence, 0, ops...))
	}
	order := func(side frame.Side, tif frame.TimeInForce) frame.Op {
		return frame.Op{Kind: frame.PlaceOrder, Side: side, TimeInForce: tif, Market: 3, OrderID: 128, Price: 1250, Lots: 40}
	}
	const sequenced, most = frame.DomainSequenced, math.MaxUint64
	transfer := frame.Op{Kind: frame.Transfer, Account: 300, Amount: 1250}
	withdraw := frame.Op{Kind: frame.Withdraw, Asset: 1, PublicKey: public, Amount: 16_384}

	add("transfer", sequenced, 7, 2, transfer)
	add("replace a quote", sequenced, 7, 3, frame.Op{Kind: frame.Cancel, Market: 3, OrderID: 127}, order(frame.Sell, frame.PostOnly))
	add("withdraw", sequenced, 7, 4, withdraw)
	add("every side and time in force", sequenced, 0, 0,
		order(frame.Buy, frame.GoodTillCancelled), order(frame.Buy, frame.ImmediateOrCancel), order(frame.Buy, frame.PostOnly),
		order(frame.Sell, frame.GoodTillCancelled), order(frame.Sell, frame.ImmediateOrCancel), order(frame.Sell, frame.PostOnly))
	add("cancel all in one market", sequenced, 2_999_999, 16_383, frame.Op{Kind: frame.CancelAll, Market: 11})
	add("open an account", sequenced, 7, 5, frame.Op{Kind: frame.OpenAccount, PublicKey: public})
	add("keys", sequenced, 7, 6, frame.Op{Kind: frame.AddKey, PublicKey: public},
		frame.Op{Kind: frame.AddKey, PublicKey: public, TradeOnly: true}, frame.Op{Kind: frame.RevokeKey, Key: 3_000_000})
	add("largest numbers", sequenced, most, most, frame.Op{Kind: frame.Transfer, Asset: 63, Account: 1<<53 + 1, Amount: most},
		frame.Op{Kind: frame.PlaceOrder, Market: 254, OrderID: math.MaxUint32, Price: math.MaxUint32, Lots: most})
	add("forced exit", frame.DomainForced, 7, 0, frame.Op{Kind: frame.CancelAll, Market: frame.AllMarkets}, withdraw)
	add("forced transfer", frame.DomainForced, 7, 2, transfer)

	invoice := func(name, text string, lastBlock uint64) txVector {
		op := transfer
		op.Reference = frame.NewReference(text)
		tx := sign(name, sequenced, 7, 2, lastBlock, op)
		tx.Ops[0]["reference"] = text
		return tx
	}
	v.Edition1 = []txVector{
		invoice("a readable reference and a last block", "INV-7", 500),
		invoice("the longest readable reference", "123e4567-e89b-12d3-a456-426614174000", 0),
		invoice("a long reference is hashed", "123e4567-e89b-12d3-a456-426614174000!", 0),
		invoice("so is one that is not ASCII", "Fattura n° 5", 0),
		invoice("a digest stands for itself", frame.NewReference("Fattura n° 5").String(), 0),
		sign("an order that expires", sequenced, 7, 3, most, order(frame.Buy, frame.GoodTillCancelled)),
		sign("a forced withdrawal that expires", frame.DomainForced, 7, 0, 1, withdraw),
		sign("keys for up to a fee", sequenced, 7, 6, 0,
			frame.Op{Kind: frame.AddKey, PublicKey: public, MaxFee: 200}, frame.Op{Kind: frame.AddKey, PublicKey: public, TradeOnly: true, MaxFee: most}),
	}

	v.Edition2 = []txVector{
		sign("replacements", sequenced, 7, 3, 500, frame.Op{Kind: frame.Replace, Market: 3, OrderID: 128, Price: 1251, Lots: 30},
			frame.Op{Kind: frame.Replace, Side: frame.Sell, TimeInForce: frame.PostOnly, Market: 3, OrderID: 129, Price: 1253, Lots: 30}),
		sign("orders with options", sequenced, 7, 4, 500, ordersWithOptions...),
		sign("a dead man's switch, and tending a book", sequenced, 7, 5, 0, frame.Op{Kind: frame.CancelAfter, LastBlock: 515}, frame.Op{Kind: frame.CancelAfter},
			frame.Op{Kind: frame.RemoveEnded, Market: 3, Account: 300, OrderID: 128}, frame.Op{Kind: frame.CollectFees, Market: 3}),
		sign("a grant and a sweep", sequenced, 7, 6, 0,
			frame.Op{Kind: frame.Grant, Market: 3, Key: 300, Price: 1250, Lots: 400, Amount: most, MaxFee: 20}, frame.Op{Kind: frame.Sweep, Key: 300}),
		sign("a trading key with no limit", sequenced, 7, 6, 0, frame.Op{Kind: frame.AddKey, PublicKey: public, TradeOnly: true, NoLimit: true}),
		sign("numbers that need a high byte", sequenced, 7, 3, 500, frame.Op{Kind: frame.CancelAll, Market: 255},
			frame.Op{Kind: frame.Cancel, Market: 511, OrderID: 1}, frame.Op{Kind: frame.Transfer, Asset: 1000, Account: 300, Amount: 5}),
		sign("a forced cancel with a dated number", frame.DomainForced, 7, frame.Dated+500, 560, frame.Op{Kind: frame.CancelAll, Market: frame.AllMarkets}),
	}

	v.Edition3 = edition3Vectors(public, func(name string, n uint64, ops ...frame.Op) txVector { return sign(name, sequenced, 7, n, 0, ops...) })
	v.Edition4 = edition4Vectors(public, func(name string, n uint64, ops ...frame.Op) txVector { return sign(name, sequenced, 7, n, 0, ops...) })
	v.Earmarks = earmarkVectors(func(name string, n uint64, ops ...frame.Op) txVector { return sign(name, sequenced, 7, n, 0, ops...) })

	aliased := transfer
	aliased.Reference, aliased.Aliases = frame.NewReference("Inv 2027/07"), aliasesOf("INV2027-7", "INV202707")
	aliased.Aliases.After = 300
	v.Edition2 = append(v.Edition2, sign("a reference with aliases", sequenced, 7, 2, 0, aliased))
	v.Aliases = aliasVectors()

	v.Frame = frameOf(v.Transactions[:3], public)
	return v
}

func frameOf(vectors []txVector, public [32]byte) []byte {
	var txs [][]byte
	var challenges []sig.Challenge
	var scalars [][32]byte
	for _, tx := range vectors {
		r := (*[32]byte)(tx.Transaction[len(tx.Body):])
		txs, scalars = append(txs, tx.Transaction), append(scalars, *frame.S(tx.Transaction))
		challenges = append(challenges, sig.ChallengeOf(r, &public, tx.Message))
	}
	s := sig.Aggregate(challenges, scalars)
	return frame.AppendFrame(nil, txs, &s, 100)
}

func TestPublishedVectorsAreCurrent(t *testing.T) {
	want, err := json.MarshalIndent(buildVectors(), "", "  ")
	require.NoError(t, err)
	if *rewrite {
		require.NoError(t, os.WriteFile(vectorsFile, append(want, '\n'), 0o644))
	}
	got, err := os.ReadFile(vectorsFile)
	require.NoError(t, err)
	require.JSONEq(t, string(want), string(got), "the signed format has changed, which breaks every client")
	require.Equal(t, "07020100ac02e209", hex.EncodeToString(buildVectors().Transactions[0].Body), "the example in the docs")
}

func TestATransactionNamesTheFirstEditionThatReadsIt(t *testing.T) {
	v := buildVectors()
	for edition, vectors := range [][]txVector{v.Transactions, v.Edition1, v.Edition2, v.Edition3, append(v.Edition4, v.Earmarks...)} {
		for _, vector := range vectors {
			tx, err := frame.ParseTx(vector.Transaction)
			require.NoError(t, err)
			if vector.Sequence != frame.Dated+500 { // older rules read that as a gap
				require.EqualValues(t, edition, tx.Edition, vector.Name)
			}
		}
	}
}

func TestASignatureServesOneChainAndDomain(t *testing.T) { // fault E3
	v := buildVectors()
	for _, vector := range v.Transactions {
		tx, err := frame.ParseTx(vector.Transaction)
		require.NoError(t, err)
		var served [][]byte
		for _, chain := range []frame.ChainID{v.Chain, {}} {
			for _, domain := range []frame.Domain{frame.DomainSequenced, frame.DomainForced, frame.DomainLedger} {
				if message := frame.AppendMessage(nil, chain, domain, tx.Body); sig.Verify(v.PublicKey, message, tx.Signature[:]) {
					served = append(served, message)
				}
			}
		}
		require.Equal(t, [][]byte{vector.Message}, served, vector.Name)
	}
}

var ordersWithOptions = []frame.Op{
	{Kind: frame.PlaceOrder, TimeInForce: frame.FillOrKill, Market: 3, OrderID: 1, Price: 1251, Lots: 30},
	{Kind: frame.PlaceOrder, Side: frame.Sell, TimeInForce: frame.ImmediateOrCancel, Market: 3, OrderID: 2, Price: 1200, Lots: 30, AtMarket: true, Slippage: 150},
	{Kind: frame.PlaceOrder, TimeInForce: frame.FillOrKill, Market: 3, OrderID: 3, Price: 1300, Lots: 30, AtMarket: true},
	{Kind: frame.PlaceOrder, TimeInForce: frame.PostOnly, Market: 3, OrderID: 4, Price: 1240, Lots: 30, LastBlock: 900},
	{Kind: frame.Replace, Market: 3, OrderID: 4, Price: 1241, Lots: 30, LastBlock: 1<<32 - 1},
}

func aliasVectors() (all []aliasVector) {
	for _, texts := range [][]string{
		{"INV-1001", "INV1001"}, {"Inv 2027/07", "INV2027-7", "INV202707"}, {"01,002.50", "1-2-50", "0100250", "10025"}, {"00123", "123", "00123"},
		{"Straße ẞ ０７", "STRASSESS7", "STRASSESS07"}, {"İzmir, März", "IZMIRMARZ"}, {"οδός ٠٧", "ΟΔΟΣ٠٧"}, {"三月 1-0-2", "三月1--2", "三月102"}, {"--", ""},
	} {
		all = append(all, aliasVector{texts[0], texts[1:], listAliases(aliasesOf(texts[1:]...))})
	}
	return all
}

func edition3Vectors(public [32]byte, sign func(string, uint64, ...frame.Op) txVector) []txVector {
	return []txVector{
		sign("a highest fee for a reference", 7,
			frame.Op{Kind: frame.Transfer, Asset: 1000, Account: 300, Amount: 5, Reference: frame.NewReference("INV-7"), Capped: true}),
		sign("these keys and no others", 8, frame.Op{Kind: frame.KeepKey, PublicKey: public, Key: 300},
			frame.Op{Kind: frame.KeepKey, PublicKey: public, OrAdd: true, MaxFee: 200}, frame.Op{Kind: frame.RevokeOtherKeys}),
		sign("revocations of a public key and of grants", 9,
			frame.Op{Kind: frame.RevokePublicKey, PublicKey: public}, frame.Op{Kind: frame.RevokeGrants, Key: 300}),
	}
}

// The second is another key's approval of the two steps that follow it.
func edition4Vectors(public [32]byte, sign func(string, uint64, ...frame.Op) txVector) []txVector {
	second := []frame.Op{{Kind: frame.UseApproval, Key: 300, Amount: 501}, {Kind: frame.Guard, PublicKey: public, Key: 301, MaxFee: 200}}
	first := []frame.Op{{Kind: frame.UseApproval, Key: 300, Amount: 500, PublicKey: frame.StepHash(second)}, {Kind: frame.Unguard}}
	return []txVector{
		sign("paying keys", 10, frame.Op{Kind: frame.AddPayingKey, PublicKey: public, Amount: 500_000},
			frame.Op{Kind: frame.AddPayingKey, PublicKey: public, Asset: 1000, Amount: math.MaxUint64, Lots: 20, MaxFee: 200}),
		sign("an approval", 11, frame.Op{Kind: frame.Approve, Key: 7, LastBlock: 900, PublicKey: frame.StepHash(first)}),
		sign("its first step", 12, first...),
		sign("its last step", 13, second...),
	}
}

func earmarkVectors(sign func(string, uint64, ...frame.Op) txVector) []txVector {
	invoice, hashed := frame.NewReference("INV-7"), frame.NewReference("Fattura n° 5")
	return []txVector{
		sign("an earmark", 14, frame.Op{Kind: frame.Earmark, Account: 300, Amount: 1250, Reference: invoice, LastBlock: 900}),
		sign("one with arbiter 0, aliases and a highest fee", 15, frame.Op{
			Kind: frame.Earmark, Asset: 1, Account: 300, Amount: 1250, Reference: invoice, Aliases: aliasesOf("INV7"), Capped: true, MaxFee: 2,
			LastBlock: math.MaxUint32, Lots: 1,
		}),
		sign("a release, and a return of the rest", 16, frame.Op{Kind: frame.ReleaseEarmark, Account: 7, Reference: invoice, Lots: 1250, Amount: 1000},
			frame.Op{Kind: frame.ReturnEarmark, Account: 7, Reference: invoice, Lots: 250}),
		sign("a hashed reference", 17, frame.Op{Kind: frame.Earmark, Account: 300, Amount: 5, Reference: hashed, LastBlock: 900, Lots: 10},
			frame.Op{Kind: frame.ReleaseEarmark, Account: 7, Reference: hashed, Lots: 5, Amount: 5}),
	}
}

func TestAStepsHashCoversAllButItsApprover(t *testing.T) {
	v := buildVectors().Edition4
	sum := sha512.Sum512(v[2].Body[len("\x07\x0c\xb0\xac\x02"):])
	require.Equal(t, hexBytes(sum[:32]), v[1].Ops[0]["hash"])
}
