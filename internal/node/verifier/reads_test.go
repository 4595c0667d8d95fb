package verifier

import (
	"context"
	"encoding/hex"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/core/merkle"
	"github.com/tidewell/quayside/internal/core/state"
	"github.com/tidewell/quayside/internal/node/orderevents"
	"github.com/tidewell/quayside/internal/node/validator/validatortest"
	"github.com/tidewell/quayside/internal/sys/keyfile"
)

// day is a chain on which a little of everything has happened and become final.
type day struct {
	*world
	nodes    []*peer
	end      *api.Position
	payment  []byte // posted twice
	newcomer [32]byte
}

func newDay(t *testing.T) *day {
	d := &day{world: newWorld(t, setup{genesis: shortWindow}), newcomer: keyfile.Public(validatortest.Key("newcomer"))}
	d.nodes = []*peer{d.challenger().start(), d.watcher()}
	d.nodes[1].config.HistoryMiB = 8 // many small segments, with none dropped
	d.nodes[1].config.Explorer = http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write([]byte("explorer")) })
	d.trade(8)

	d.payment = d.script.Tx(1, frame.Op{Kind: frame.Transfer, Account: 2, Amount: 125}, frame.Op{Kind: frame.Transfer, Account: 2, Amount: 1 << 62})
	exit := d.script.Tx(2, frame.Op{Kind: frame.Withdraw, PublicKey: keyfile.Public(validatortest.Key("carrier")), Amount: 700})
	paid := d.script.Frame(100, d.payment, exit).Bytes
	garbage := append(frame.Header{Length: 40, Signatures: 3}.Append(nil), make([]byte, 40)...) // fault V4
	d.post(paid, garbage, d.script.Frame(100, d.payment).Bytes)
	d.land(ledger.Sign(validatortest.Key("rich"), d.g.ID(), &ledger.Inbox{
		Deposits: []ledger.Deposit{{Account: frame.NewAccount, PublicKey: d.newcomer, Amount: 5000}, {Account: 1 << 30, Amount: 60}},
		Forced:   [][]byte{frame.Sign(d.people.PrivateKey(1), d.g.ID(), frame.DomainForced, 1, 0, []frame.Op{{Kind: frame.AddKey, PublicKey: d.newcomer, TradeOnly: true}})},
	}))
	d.end = d.nodes[0].settle(d.trade(8))
	d.nodes[1].start().reach(d.end) // from the ledger alone
	return d
}

func TestReads(t *testing.T) {
	t.Parallel()
	d := newDay(t)
	for name, test := range map[string]func(*day, *testing.T, *peer){
		"transactions": (*day).transactions, "statements": (*day).statements, "book": (*day).book,
		"withdrawals": (*day).withdrawals, "proof": (*day).proof, "lists": (*day).lists, "refusals": (*day).refusals,
	} {
		t.Run(name, func(t *testing.T) {
			for _, p := range d.nodes {
				test(d, t, p)
			}
		})
	}
	t.Run("feeds resume on any node", d.feeds)
	if _, page := d.nodes[1].get("/"); page != "explorer" {
		t.Errorf("the root page is %q", page)
	}
}

// collect reads a feed until it has covered the transactions below end, or sent that many messages.
func collect[T any, M interface {
	*T
	GetNext() uint64
}](t *testing.T, stream *connect.ServerStreamForClient[T], end uint64, most int) (messages []M) {
	t.Helper()
	for len(messages) < most && stream.Receive() {
		if messages = append(messages, stream.Msg()); M(stream.Msg()).GetNext() >= end {
			break
		}
	}
	check(t, stream.Err())
	return messages
}

func (d *day) all(t *testing.T, p *peer, account *uint64) (txs []*api.Transaction) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	stream := must(p.WatchTransactions(ctx, &api.WatchTransactionsRequest{From: new(uint64(0)), Account: account}))
	for _, message := range collect(t, stream, d.end.Transactions, 1000) {
		txs = append(txs, message.Transactions...)
	}
	return txs
}

func (d *day) transactions(t *testing.T, p *peer) {
	id := frame.ID(d.g.ID(), frame.DomainSequenced, d.payment[:len(d.payment)-frame.SignatureSize]).String()
	got := must(p.GetTransaction(t.Context(), &api.GetTransactionRequest{By: &api.GetTransactionRequest_Id{Id: id}}))
	tx := got.Transaction
	if got.State != api.PostedState_POSTED_STATE_FINAL || tx.Effect != api.Effect_EFFECT_APPLIED || tx.Number != 8*301 ||
		tx.Operations[0].Outcome != "ok" || tx.Operations[0].Amount != 125 || tx.Operations[1].Outcome != "insufficient_funds" {
		t.Errorf("the payment is %v", got)
	}
	for offset, want := range []api.Effect{0, 0, 2, 2, 2, 1} {
		if next := must(p.GetTransaction(t.Context(), byNumber(tx.Number+uint64(offset)))).Transaction; next.Effect != want {
			t.Errorf("%v, want %v", next, want)
		}
	}
	for _, want := range d.all(t, p, nil) {
		if want.Id == "" || want.Effect != api.Effect_EFFECT_APPLIED || want.Number%7 != 0 && want.Key >= reserved {
			continue
		}
		by := &api.KeySequence{Key: want.Key, Sequence: want.Sequence, Forced: want.Route == api.Route_ROUTE_FORCED}
		for _, r := range []*api.GetTransactionRequest{
			{By: &api.GetTransactionRequest_Id{Id: want.Id}}, {By: &api.GetTransactionRequest_KeySequence{KeySequence: by}},
		} {
			if got := must(p.GetTransaction(t.Context(), r)).Transaction; !proto.Equal(got, want) {
				t.Fatalf("%v gives %v, want %v", r, got, want)
			}
		}
	}
	keys := must(p.FindKeys(t.Context(), &api.FindKeysRequest{PublicKey: hex.EncodeToString(d.newcomer[:])})).Keys
	if len(keys) != 2 || keys[1].Account != 1 || !keys[1].TradeOnly {
		t.Fatalf("the newcomer's key is in %v", keys)
	}
	if b := must(p.GetAccount(t.Context(), &api.GetAccountRequest{Account: keys[0].Account})).Balances; len(b) != 1 || b[0].Available != 5000 {
		t.Errorf("the newcomer has %v", b)
	}
}

func amounts(list []*api.AssetAmount) map[uint32]uint64 {
	byAsset := map[uint32]uint64{}
	for _, a := range list {
		byAsset[a.Asset] = a.Amount
	}
	return byAsset
}

// Each statement runs from the opening file's balances to the account's, in small pages.
func (d *day) statements(t *testing.T, p *peer) {
	number := uint64(0)
	for opening := range d.people.Opening() {
		owned, lines := map[uint32]uint64{}, []*api.StatementLine(nil)
		for _, holding := range opening.Holdings {
			owned[uint32(holding.Asset)] = holding.Amount
		}
		for request := (&api.GetStatementRequest{Account: number, Limit: 40}); request != nil; {
			page := must(p.GetStatement(t.Context(), request))
			opened := maps.Equal(owned, amounts(page.Opening))
			for _, line := range page.Lines {
				if owned[line.Asset] += line.Credit - line.Debit; owned[line.Asset] != line.Balance {
					t.Fatalf("account %d: the sum is %d at %v", number, owned[line.Asset], line)
				}
			}
			if maps.DeleteFunc(owned, func(_ uint32, amount uint64) bool { return amount == 0 }); !opened || !maps.Equal(owned, amounts(page.Closing)) {
				t.Fatalf("account %d: the sums are %v, and the page is %v", number, owned, page)
			}
			if lines, request.From = append(lines, page.Lines...), &page.Next; !page.More {
				request = nil
			}
		}
		for _, b := range must(p.GetAccount(t.Context(), &api.GetAccountRequest{Account: number})).Balances {
			if owned[b.Asset] == b.Available+b.Held {
				delete(owned, b.Asset)
			}
		}
		latest := must(p.GetStatement(t.Context(), &api.GetStatementRequest{Account: number, Limit: 5, Latest: true})).Lines
		if len(owned) > 0 || len(latest) < min(5, len(lines)) || !equal(latest, lines[len(lines)-len(latest):]) {
			t.Fatalf("account %d: the statement differs from the balance in %v, or its latest lines are wrong: %v", number, owned, latest)
		}
		number++
	}
}

func equal[M proto.Message](a, b []M) bool {
	return slices.EqualFunc(a, b, func(a, b M) bool { return proto.Equal(a, b) })
}

// The book feed builds the book, and its levels are the sums of the accounts' orders.
func (d *day) book(t *testing.T, p *peer) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	type level struct {
		side  api.OrderSide
		price uint64
	}
	fed, read, ordered := map[level]uint64{}, map[level]uint64{}, map[level]uint64{}
	for _, message := range collect(t, must(p.WatchBook(ctx, &api.WatchBookRequest{From: new(uint64(0))})), d.end.Transactions, 1000) {
		for _, change := range message.Changes {
			if fed[level{change.Side, change.Price}] = change.Lots; change.Lots == 0 {
				delete(fed, level{change.Side, change.Price})
			}
		}
	}
	book := must(p.GetBook(ctx, &api.GetBookRequest{Depth: 10_000}))
	for side, levels := range map[api.OrderSide][]*api.Level{api.OrderSide_ORDER_SIDE_BUY: book.Bids, api.OrderSide_ORDER_SIDE_SELL: book.Asks} {
		for _, l := range levels {
			read[level{side, l.Price}] = l.Lots
		}
	}
	for account := range uint64(d.people.Size()) {
		for _, o := range must(p.ListOrders(ctx, &api.ListOrdersRequest{Account: account, Market: new(uint32(0))})).Orders {
			ordered[level{o.Side, o.Price}] += o.Lots
		}
	}
	if len(read) == 0 || !maps.Equal(fed, read) || !maps.Equal(ordered, read) {
		t.Errorf("the feed gives %v\nthe book is %v\nthe orders are %v", fed, read, ordered)
	}
}

func (d *day) withdrawals(t *testing.T, p *peer) {
	var escrow *api.GetEscrowResponse
	d.until("all withdrawals are paid", func() bool {
		escrow = must(p.GetEscrow(t.Context(), &api.GetEscrowRequest{}))
		return escrow.WithdrawalsPaid == escrow.Withdrawals
	})
	var count, dollars uint64
	for _, tx := range d.all(t, p, nil) {
		for _, op := range tx.Operations {
			if op.Withdrawal == nil {
				continue
			}
			if count++; op.Withdrawal.Asset == 0 {
				dollars += op.Withdrawal.Amount
			}
			got := must(p.GetWithdrawal(t.Context(), &api.GetWithdrawalRequest{Number: op.Withdrawal.Number}))
			if !got.Paid || got.State != api.PostedState_POSTED_STATE_FINAL || !proto.Equal(got.Withdrawal, op.Withdrawal) {
				t.Errorf("%v, want %v paid", got, op.Withdrawal)
			}
		}
	}
	usd := escrow.Assets[0]
	if count < 2 || count != escrow.WithdrawalsFinal || usd.PaidOut != dollars || usd.Deposited != d.g.Opening.Totals[0]+5060 || usd.Escrow != usd.Deposited-usd.PaidOut {
		t.Errorf("%d withdrawals took %d, and escrow is %v", count, dollars, escrow)
	}
	if got := d.balance("carrier"); got != 700 {
		t.Errorf("the carrier has %d on the ledger", got)
	}
}

func (d *day) proof(t *testing.T, p *peer) {
	got := must(p.ProveBalance(t.Context(), &api.ProveBalanceRequest{Account: 7, Asset: 5}))
	var cells []exchange.ProvedCell
	for _, c := range got.Cells {
		cell := exchange.ProvedCell{Index: state.Index(c.Index), Cell: state.Cell(must(hex.DecodeString(c.Cell)))}
		for _, sibling := range c.Siblings {
			cell.Siblings = append(cell.Siblings, merkle.Hash(must(hex.DecodeString(sibling))))
		}
		cells = append(cells, cell)
	}
	final := must(d.up.FinalRoot(t.Context()))
	account, exists, err := exchange.VerifyAccount(final.Root, 7, cells)
	if err != nil || !exists || got.Batch != final.Batch || !proto.Equal(orderevents.Balance(account.Balance(5)), got.Balance) {
		t.Errorf("the proof of %v shows %v, %v", got.Balance, account, err)
	}
}

func (d *day) lists(t *testing.T, p *peer) {
	var next, trades uint64
	for i, b := range must(p.ListBlocks(t.Context(), &api.ListBlocksRequest{From: 1, Limit: 2000})).Blocks {
		if b.Height != uint64(i+1) || b.FirstTransaction != next || b.Transactions > 0 && b.DataSlots == 0 && b.Transactions != 3 {
			t.Fatalf("after %d transactions comes %v", next, b)
		}
		next, trades = next+uint64(b.Transactions), trades+uint64(b.Trades)
	}
	if next != d.end.Transactions || trades == 0 {
		t.Errorf("the blocks have %d transactions and %d trades", next, trades)
	}
	next = 0
	batches := must(p.ListBatches(t.Context(), &api.ListBatchesRequest{}))
	for i, b := range batches.Batches {
		if b.Number != uint64(i+1) || b.FirstTransaction != next || b.State != api.PostedState_POSTED_STATE_FINAL || b.TrueRoot != b.FinalRoot {
			t.Fatalf("after %d transactions comes %v", next, b)
		}
		next += b.Transactions
	}
	if two := must(p.ListBatches(t.Context(), &api.ListBatchesRequest{From: 2, Limit: 2})); next != d.end.Transactions || !equal(two.Batches, batches.Batches[1:3]) {
		t.Errorf("the batches have %d transactions, and the two from batch 2 are %v", next, two)
	}
	code, text := p.get("/quayside.v1.VerifierService/GetAccount?encoding=json&message=" + url.QueryEscape(`{"account":1}`))
	if code != 200 || !strings.Contains(text, `"available"`) {
		t.Errorf("a plain GET gives %d: %s", code, text)
	}
}

func (d *day) refusals(t *testing.T, p *peer) {
	ctx := t.Context()
	requireCode(t, "not_found", second(p.GetAccount(ctx, &api.GetAccountRequest{Account: 1 << 63})))
	requireCode(t, "not_found", second(p.GetKey(ctx, &api.GetKeyRequest{Index: 1 << 63})))
	requireCode(t, "not_found", second(p.ListOrders(ctx, &api.ListOrdersRequest{Account: 1 << 63})))
	requireCode(t, "not_found", second(p.GetStatement(ctx, &api.GetStatementRequest{Account: 1 << 63})))
	requireCode(t, "not_found", second(p.ProveBalance(ctx, &api.ProveBalanceRequest{Account: 1 << 63})))
	requireCode(t, "not_found", second(p.GetWithdrawal(ctx, &api.GetWithdrawalRequest{Number: 1 << 63})))
	requireCode(t, "not_found", second(p.GetDispute(ctx, &api.GetDisputeRequest{Batch: 1 << 63})))
	requireCode(t, "not_found", second(p.GetTransaction(ctx, byNumber(d.end.Transactions))))
	requireCode(t, "not_found", second(p.GetTransaction(ctx, &api.GetTransactionRequest{By: &api.GetTransactionRequest_Id{Id: strings.Repeat("0", 64)}})))
	requireCode(t, "invalid_argument", second(p.GetTransaction(ctx, &api.GetTransactionRequest{By: &api.GetTransactionRequest_Id{Id: "abc"}})))
	requireCode(t, "invalid_argument", second(p.GetTransaction(ctx, &api.GetTransactionRequest{})))
	requireCode(t, "invalid_argument", second(p.GetBook(ctx, &api.GetBookRequest{Market: 256})))
	requireCode(t, "invalid_argument", second(p.ProveBalance(ctx, &api.ProveBalanceRequest{Asset: 256})))
	requireCode(t, "invalid_argument", second(p.ListBlocks(ctx, &api.ListBlocksRequest{Limit: 1 << 31})))
	requireCode(t, "resource_exhausted", second(p.FindKeys(ctx, &api.FindKeysRequest{PublicKey: strings.Repeat("0", 1<<16)})))
	requireCode(t, "unavailable", second(p.GetAccount(ctx, &api.GetAccountRequest{AtLeast: &api.Position{Transactions: d.end.Transactions + 1}})))
	if far := must(p.ListBlocks(ctx, &api.ListBlocksRequest{From: 1<<64 - 1})); len(far.Blocks) > 0 {
		t.Errorf("from the last number there is: %v", far)
	}
	if far := must(p.ListBatches(ctx, &api.ListBatchesRequest{From: 1<<64 - 1})); len(far.Batches) > 0 {
		t.Errorf("from the last number there is: %v", far)
	}
}

// A reader that changes node after every message, and resumes in the middle of one, sees the same as one that stays.
func (d *day) feeds(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	want := d.all(t, d.nodes[0], nil)
	var got []*api.Transaction
	for turn := 0; len(got) < len(want); turn++ {
		stream := must(d.nodes[turn%2].WatchTransactions(ctx, &api.WatchTransactionsRequest{From: new(uint64(len(got)))}))
		txs := collect(t, stream, d.end.Transactions, 1)[0].Transactions
		got = append(got, txs[:min(len(txs), 333)]...)
	}
	if uint64(len(want)) != d.end.Transactions || !equal(got, want) {
		t.Fatalf("the nodes' feeds differ, or do not have all %d transactions", d.end.Transactions)
	}

	names, number := must(d.nodes[0].GetChain(ctx, &api.GetChainRequest{})).OutcomeNames, uint64(17)
	for _, m := range collect(t, must(d.nodes[1].WatchOutcomes(ctx, &api.WatchOutcomesRequest{From: &number, Ids: true})), d.end.Transactions, 1000) {
		for i := range m.Keys {
			tx := want[number]
			same := m.First+uint64(i) == number && m.PostedHeight == tx.Height && m.Keys[i] == tx.Key && m.Sequences[i] == tx.Sequence &&
				api.Effect(m.Effects[i]) == tx.Effect && api.Route(m.Routes[i]) == tx.Route && strings.HasPrefix(hex.EncodeToString(m.Ids[32*i:][:32]), tx.Id)
			for j := range m.OperationCounts[i] {
				same = same && names[m.Outcomes[j]] == tx.Operations[j].Outcome
			}
			if m.Outcomes, number = m.Outcomes[m.OperationCounts[i]:], number+1; !same {
				t.Fatalf("the compact feed differs at %v", tx)
			}
		}
	}

	var trades, fedTrades []*api.Trade
	for _, tx := range want {
		for _, op := range tx.Operations {
			trades = append(trades, slices.DeleteFunc(slices.Clone(op.Trades), func(t *api.Trade) bool { return t.Market != 0 })...)
		}
	}
	for _, m := range collect(t, must(d.nodes[1].WatchTrades(ctx, &api.WatchTradesRequest{From: new(uint64(0)), Market: new(uint32(0))})), d.end.Transactions, 1000) {
		fedTrades = append(fedTrades, m.Trades...)
	}
	latest := must(d.nodes[1].ListTrades(ctx, &api.ListTradesRequest{Limit: 3})).Trades
	if number != d.end.Transactions || len(trades) < 3 || !equal(trades, fedTrades) || !equal(latest, trades[len(trades)-3:]) {
		t.Errorf("the outcomes end at %d; the transactions have %d trades, the feed %d, and the latest are %v", number, len(trades), len(fedTrades), latest)
	}
	if own := d.all(t, d.nodes[1], new(uint64(2))); !slices.ContainsFunc(own, func(tx *api.Transaction) bool { return tx.Account == 1 }) ||
		!slices.ContainsFunc(own, func(tx *api.Transaction) bool { return tx.Account == 2 }) || len(own) > len(want)/4 {
		t.Errorf("account 2's feed has %d transactions, and should have one that it signed and one that paid it", len(own))
	}
}

func TestReaderThatStopsReadingIsDropped(t *testing.T) {
	t.Parallel()
	w := newWorld(t, setup{genesis: shortWindow})
	p := w.watcher().start()
	stalled := must(p.WatchTransactions(t.Context(), &api.WatchTransactionsRequest{}))
	var end *api.Position
	for range 5 { // past what the connection buffers
		var frames [][]byte
		for range 40 {
			frames = append(frames, w.traffic.Frame(200))
		}
		end = w.post(frames...)
	}
	end = p.reach(end)
	collect(t, must(p.WatchOutcomes(t.Context(), &api.WatchOutcomesRequest{From: new(uint64(0))})), end.Transactions, 1000)
	p.until("the stalled reader is dropped", func(s *status) bool { return s.OpenFeeds == 1 })
	for stalled.Receive() {
		end.Transactions -= uint64(len(stalled.Msg().Transactions))
	}
	if stalled.Err() == nil || end.Transactions == 0 {
		t.Errorf("the stalled feed ended with %v, and %d transactions unread", stalled.Err(), end.Transactions)
	}
}
